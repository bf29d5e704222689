package peer

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/listen"
)

// countingListener knows the most connections that were open at one time.
type countingListener struct {
	net.Listener
	open, most atomic.Int32
}

type countedConn struct {
	net.Conn
	closed func()
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.most.Store(max(l.most.Load(), l.open.Add(1)))
	return countedConn{conn, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestStrangersIdleConnectionsAreBoundedAndKeepNoMemberOut(t *testing.T) {
	ca := must(pki.NewAuthority("test"))
	listener := &countingListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	one, two := start(t, ca, 1, nil), startOn(t, listener, ca, 2, nil)
	for range 4 * listen.Few {
		defer must(net.Dial("tcp", two.address)).Close()
	}
	members := map[uint64]string{1: one.address, 2: two.address}
	two.SetMembers(members)
	one.SetMembers(members)
	resendUntilHeard(t, one, two, "past the strangers")
	const lanesAndNewest = 3
	if most := listener.most.Load(); most > listen.Few+lanesAndNewest {
		t.Errorf("the keeper held %d connections", most)
	}
}
