package serve

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/socket"
)

// listener gives each connection a client in the server's memory.
type listener struct {
	net.Listener
	memory *admit.Memory
}

// connection is not read while its client is over its share of the cores. A flood
// then waits in the flooder's own buffers, where it costs neither parsing nor refusals.
type connection struct {
	net.Conn
	out     socket.Gatherer
	client  *admit.Client
	records units
	// writing is how long a write of HTTP/2 has waited for room in the socket.
	writing admit.ClientWait
	// open ends when the connection is closed.
	open   context.Context
	closed context.CancelFunc
	// isRelays is done once a relay's token has come on it.
	isRelays sync.Once
	// uncheckedNotes counts the notes that are passed on with no look at their signatures.
	uncheckedNotes *rate.Limiter
	// onRead, if set, is told of the bytes of each read.
	onRead func(bytes int)
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, out: socket.Gatherer{Conn: conn}, records: tlsRecords(), uncheckedNotes: newNoteLimiter()}
	c.open, c.closed = context.WithCancel(context.Background())
	c.client = l.memory.Connect(listen.AddressOf(conn.RemoteAddr()), c.hangUp)
	return c, nil
}

// NetConn returns the socket, by which package listen sees that a client has gone.
func (c *connection) NetConn() net.Conn { return c.Conn }

// Read charges for what TLS does with the bytes, whatever they turn out to be.
// It waits after reading, since a connection that is quiet is inside Read already when its next bytes come.
func (c *connection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	work := readWork + time.Duration(n)*byteWork + time.Duration(c.records.count(p[:n]))*frameWork
	if err == nil && !c.pay(work) {
		return 0, net.ErrClosed
	}
	if c.onRead != nil && n > 0 {
		c.onRead(n)
	}
	return n, err
}

func (c *connection) Write(p []byte) (int, error) { return c.out.Write(p) }

// pay charges the client and waits until it is within its share. It reports whether the connection is still open.
func (c *connection) pay(work time.Duration) bool {
	c.client.Charge(work)
	return c.client.Wait(c.open) == nil
}

func (c *connection) Close() error {
	c.closed()
	c.client.Close()
	return c.Conn.Close()
}

func (c *connection) hangUp() { _ = c.Close() }
