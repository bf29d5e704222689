package virtual

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
)

// network is TCP in memory. Every connection runs over a link, as behind the proxies of a real run.
type network struct {
	mu    sync.Mutex
	ports map[string]*port
}

// port is a program's listener.
type port struct {
	owner    *program
	address  net.Addr
	accepted chan net.Conn
	closed   context.Context
	close    context.CancelFunc
}

func (p *port) Addr() net.Addr { return p.address }

func (p *port) Close() error {
	p.close()
	return nil
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

func (n *network) listen(owner *program, address string) net.Listener {
	p := &port{owner: owner, address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), accepted: make(chan net.Conn)}
	p.closed, p.close = context.WithCancel(owner.life)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports[address] = p
	return p
}

// dial returns at once. If nothing listens at the address, the connection ends a round trip later.
func (n *network) dial(from *program, link *proxy.Link, address string) (net.Conn, error) {
	if from.life.Err() != nil {
		return nil, net.ErrClosed
	}
	near := from.connect(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	go link.Carry(from.world, near.wire(), func() (net.Conn, error) { return n.reach(address) })
	return near, nil
}

// reach hands a new connection to the program at an address, and returns its other end.
func (n *network) reach(address string) (net.Conn, error) {
	n.mu.Lock()
	p := n.ports[address]
	n.mu.Unlock()
	if p == nil {
		return nil, syscall.ECONNREFUSED
	}
	far := p.owner.connect(p.address)
	select {
	case p.accepted <- far:
		return far.wire(), nil
	case <-p.closed.Done():
		far.Close()
		return nil, syscall.ECONNREFUSED
	}
}
