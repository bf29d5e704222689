package client

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/pki"
)

const (
	// A connection that has been silent for pingAfter is pinged, and closed after as long again.
	pingAfter = 15 * time.Second
	idleLimit = time.Minute
	// maxFrame is HTTP/2's smallest. A connection keeps a buffer as large as its largest frame.
	maxFrame = 16 << 10
)

// link is the way to one endpoint: one connection, and more only if that runs out of streams.
// It dials when a call needs it, and hangs up when it has no user left.
type link struct {
	target
	trust *pki.Trust
	dial  dialFunc
	// heardAt is when the last byte arrived, counted from born.
	born    time.Time
	heardAt atomic.Int64

	mu          sync.Mutex
	users       int
	connections []*http.ClientConn
	// dialling is the one dial under way, or nil. It goes on if its call leaves.
	dialling *pendingDial
}

type pendingDial struct {
	cancel context.CancelFunc
	done   chan struct{}
	// accepted is set once TCP has connected, so that only the handshake is left.
	accepted atomic.Bool
	// err is set before done is closed.
	err error
}

// use keeps the link's connections open until the matching release.
func (l *link) use() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users++
}

func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users--
	if l.users == 0 {
		l.hangUpLocked()
	}
}

// hangUp ends the link's dial and connections, and so every call on them.
func (l *link) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUpLocked()
}

func (l *link) hangUpLocked() {
	if l.dialling != nil {
		l.dialling.cancel()
	}
	for _, connection := range l.connections {
		go connection.Close() // which may wait for a full socket
	}
	l.connections, l.dialling = nil, nil
}

// closeIfIdle hangs up unless a call is under way on a connection.
func (l *link) closeIfIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	busy := slices.ContainsFunc(l.connections, func(c *http.ClientConn) bool { return c.InFlight() > 0 })
	if !busy {
		l.hangUpLocked()
	}
}

// connected reports whether a connection has finished its handshake, and is still open.
func (l *link) connected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connections = slices.DeleteFunc(l.connections, isClosed)
	return len(l.connections) > 0
}

// inHandshake reports whether the endpoint's machine has accepted a dial that is not finished.
func (l *link) inHandshake() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dialling != nil && l.dialling.accepted.Load()
}

func isClosed(c *http.ClientConn) bool { return c.Err() != nil }

// quietFor returns how long nothing has arrived.
func (l *link) quietFor() time.Duration {
	return time.Since(l.born) - time.Duration(l.heardAt.Load())
}

// Do sends a request to the link's address, whatever its URL says.
func (l *link) Do(r *http.Request) (*http.Response, error) {
	connection, err := l.reserve(r.Context())
	if err != nil {
		return nil, err
	}
	r.Host = l.address
	return connection.RoundTrip(r)
}

// reserve returns a connection on which the caller must make one request, or release it.
func (l *link) reserve(ctx context.Context) (*http.ClientConn, error) {
	for ctx.Err() == nil {
		connection, dial := l.reserveOrDial()
		if connection != nil {
			return connection, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-dial.done:
		}
		if dial.err != nil {
			return nil, dial.err
		}
		if !l.connected() {
			return nil, net.ErrClosed
		}
	}
	return nil, ctx.Err()
}

func (l *link) reserveOrDial() (*http.ClientConn, *pendingDial) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, connection := range l.connections {
		if connection.Reserve() == nil {
			return connection, nil
		}
	}
	if l.dialling == nil {
		// One deadline covers the name server, any proxy and the handshake.
		ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
		l.dialling = &pendingDial{cancel: cancel, done: make(chan struct{})}
		go l.connect(ctx, l.dialling)
	}
	return nil, l.dialling
}

func (l *link) connect(ctx context.Context, dial *pendingDial) {
	defer close(dial.done)
	defer dial.cancel()
	dialMetered := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialPromptly(ctx, l.dial, network, address)
		if err != nil {
			return nil, err
		}
		dial.accepted.Store(true)
		return meteredConn{Conn: conn, link: l}, nil
	}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: dialMetered, TLSClientConfig: l.secure(l.trust),
		ForceAttemptHTTP2: true, IdleConnTimeout: idleLimit,
		// Answers are mostly hashes, which do not compress.
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter, MaxReadFrameSize: maxFrame},
	}
	connection, err := transport.NewClientConn(ctx, "https", l.address)

	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.dialling == dial
	if wanted {
		l.dialling = nil
	}
	switch {
	case err != nil:
		dial.err = err
	case wanted:
		l.connections = append(l.connections, connection)
	default:
		dial.err = net.ErrClosed
		go connection.Close()
	}
}

// meteredConn tells its link when bytes arrive.
type meteredConn struct {
	net.Conn
	link *link
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.link.heardAt.Store(int64(time.Since(c.link.born)))
	}
	return n, err
}
