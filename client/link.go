package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectLimit is short because TCP repeats a lost greeting ever more rarely, and
	// a fresh dial repeats it at once. It costs a keeper nothing until one arrives.
	connectLimit = 3500 * time.Millisecond
	// handshakeLimit outlasts a keeper's queue of handshakes, so that none is computed in vain.
	handshakeLimit = 30 * time.Second
	// lossLimit ends a connection on which the keeper's machine acknowledges nothing.
	// A busy keeper still does, unless it reads nothing for so long that its buffer stays full.
	lossLimit = 6 * time.Second
	// Behind a proxy only a ping shows that a connection is dead. One is sent after pingAfter of silence.
	pingAfter = 15 * time.Second
	pingLimit = 15 * time.Second
	idleLimit = time.Minute
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// link is the way to one keeper: as a rule one connection, opened when a call needs it.
type link struct {
	transport *http.Transport
	dial      dialFunc
	// moved counts the bytes sent and received, and received the latter alone.
	moved, received atomic.Int64

	mu  sync.Mutex
	now linkState
	// handshakeAt is when the newest connection's handshake began.
	handshakeAt time.Time
	// lost is set once a connection has ended, or a dial has failed.
	lost bool
}

// linkState is a link at one moment.
type linkState struct {
	// connections includes one that is being dialled.
	connections int
	// dialledAt and establishedAt are when the link last went from none to one, and finished that handshake.
	dialledAt, establishedAt time.Time
	// handshake is how long the newest one took.
	handshake time.Duration
	// regained is set if a connection had ended before it, or a dial had failed.
	regained bool
	// spread is a random factor for waits that follow from it, from a half to one.
	spread float64
}

// open means that a call would cause no dial.
func (s linkState) open() bool { return s.connections > 0 }

// established means that a call would wait for no dial.
func (s linkState) established() bool { return !s.establishedAt.IsZero() }

// newLink returns a link that calls greeted after each handshake.
func newLink(secure *tls.Config, dial dialFunc, greeted func()) *link {
	l := &link{dial: dial}
	verify := secure.VerifyConnection
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		l.noteHandshake()
		greeted()
		return nil
	}
	l.transport = &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         l.connect,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: handshakeLimit,
		ForceAttemptHTTP2:   true,
		// This allows one dial at a time, which goes on if its call leaves.
		// A connection that is out of streams no longer counts.
		MaxConnsPerHost: 1,
		// Answers are mostly hashes, which do not compress.
		DisableCompression: true,
		IdleConnTimeout:    idleLimit,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingLimit},
	}
	return l
}

// Do sends a request.
func (l *link) Do(r *http.Request) (*http.Response, error) { return l.transport.RoundTrip(r) }

func (l *link) state() linkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.now
}

func (l *link) connect(ctx context.Context, network, address string) (net.Conn, error) {
	l.mu.Lock()
	l.now.connections++
	if l.now.connections == 1 {
		l.now.dialledAt = time.Now()
	}
	l.mu.Unlock()

	conn, err := l.dialBriefly(ctx, network, address)
	if err != nil {
		l.noteEnd()
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.handshakeAt = time.Now()
	return &meteredConn{Conn: conn, link: l}, nil
}

func (l *link) dialBriefly(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := patientTimeout(ctx, connectLimit)
	defer cancel()
	conn, err := l.dial(ctx, network, address)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// Keep-alives cover a connection that has nothing to send, as during a long poll.
		keepAlive := net.KeepAliveConfig{Enable: true, Idle: lossLimit / 2, Interval: lossLimit / 6, Count: 3}
		if err := errors.Join(tcp.SetKeepAliveConfig(keepAlive), limitRetransmission(tcp)); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	return conn, nil
}

func (l *link) noteHandshake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now.handshake = time.Since(l.handshakeAt)
	l.now.regained = l.lost
	l.now.spread = (1 + rand.Float64()) / 2
	if !l.now.established() {
		l.now.establishedAt = time.Now()
	}
}

func (l *link) noteEnd() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost = true
	l.now.connections--
	if l.now.connections == 0 {
		l.now = linkState{}
	}
}

// meteredConn tells its link of its traffic and its end.
type meteredConn struct {
	net.Conn
	link  *link
	ended sync.Once
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.link.received.Add(int64(n))
	return c.note(n, err)
}

func (c *meteredConn) Write(p []byte) (int, error) { return c.note(c.Conn.Write(p)) }

// note runs before any call learns of a failure, so that the call finds the link closed.
func (c *meteredConn) note(n int, err error) (int, error) {
	c.link.moved.Add(int64(n))
	if err != nil {
		c.ended.Do(c.link.noteEnd)
	}
	return n, err
}

func (c *meteredConn) Close() error {
	c.ended.Do(c.link.noteEnd)
	return c.Conn.Close()
}
