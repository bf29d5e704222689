package listen

import (
	"net"
	"net/netip"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/keeper/admit"
)

// ipv6Prefix is how much of an IPv6 address tells clients apart. One machine may own all the rest.
const ipv6Prefix = 64

// listener gives each connection a source, and closes those for which there is no room.
type listener struct {
	net.Listener
	limit    *admit.Budget
	accepted uint64
}

type connection struct {
	net.Conn
	source admit.Source
	hold   *admit.Hold
	// turn is set while the connection has a turn at this gate for its handshake.
	turn atomic.Pointer[admit.Gate]
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.accepted++
		source := admit.Source{Address: addressOf(conn.RemoteAddr()), Connection: l.accepted}
		hangUp := func() { _ = conn.Close() }
		hold := l.limit.Take(source, 1, hangUp)
		if hold != nil {
			return &connection{Conn: conn, source: source, hold: hold}, nil
		}
		hangUp()
	}
}

func (c *connection) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *connection) Close() error {
	c.endTurn()
	c.hold.Release()
	return c.Conn.Close()
}

func addressOf(remote net.Addr) string {
	parsed, _ := netip.ParseAddrPort(remote.String()) // any other kind of address shares the zero one
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6Prefix).Masked().String()
	}
	return address.String()
}
