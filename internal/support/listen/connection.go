package listen

import (
	"container/list"
	"net"
	"net/netip"
)

// ipv6Prefix is how much of an IPv6 address tells clients apart. One machine may own all the rest.
const ipv6Prefix = 64

// Source is where a request comes from.
type Source struct {
	// Address is an IPv4 address or an IPv6 /64.
	Address string
	// Connection tells the connections from one address apart.
	Connection uint64
}

// listener gives each connection a source, and closes those for which there is no room.
type listener struct {
	net.Listener
	limit    *Connections
	accepted uint64
}

type connection struct {
	net.Conn
	source  Source
	limit   *Connections
	address *address
	// inAll and inIdle are its places in its address's lists, or nil. The limit's lock guards them.
	inAll, inIdle *list.Element
	handshake     handshake
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.accepted++
		c := &connection{Conn: conn, limit: l.limit, source: Source{Address: AddressOf(conn.RemoteAddr()), Connection: l.accepted}}
		evicted := l.limit.add(c)
		if evicted != nil {
			_ = evicted.Conn.Close()
		}
		if evicted != c {
			return c, nil
		}
	}
}

func (c *connection) Close() error {
	c.endTurn()
	c.limit.remove(c)
	return c.Conn.Close()
}

// AddressOf returns the Address of the requests that come from a remote end.
func AddressOf(remote net.Addr) string {
	parsed, _ := netip.ParseAddrPort(remote.String()) // any other kind of address shares the zero one
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6Prefix).Masked().String()
	}
	return address.String()
}
