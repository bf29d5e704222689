package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/frames"
	"kestrelgrid.example/assay/internal/wire/schedule"
)

const (
	// A connection that has been silent for pingAfter is pinged, and closed after as long again.
	pingAfter = schedule.Limit / 2
	idleLimit = time.Minute
	// maxFrame is HTTP/2's smallest. A connection keeps a buffer as large as its largest frame.
	maxFrame = 16 << 10
)

// These are the protocols that a dial offers.
var (
	onlyHTTP     = []string{"h2", "http/1.1"}
	framesOrHTTP = append([]string{frames.Protocol}, onlyHTTP...)
)

type dialFunc = tcp.Func

// link is the way to one endpoint. It has one connection, which speaks frames if the endpoint can.
// It adds connections of HTTP only for calls that frames do not carry, or when one runs out of streams.
// It dials when a call needs it, and hangs up when it has no user left.
type link struct {
	target
	cluster *cluster
	// hasStranger is set if the last dial found a server with another key at a relay's address.
	hasStranger atomic.Bool
	// redialledAt is when a new connection was last raced against a silent one.
	redialledAt atomic.Pointer[time.Time]

	mu sync.Mutex
	// calls are those of its users that are attempts.
	users, calls int
	framed       *frames.Client
	connections  []*http.ClientConn
	// dialling is the one dial under way, or nil. It goes on if its call leaves.
	dialling *pendingDial
	heard    *arrivals
	// The last handshake ended at connectedAt, handshakeTook after TCP had connected. A silent connection was last replaced at replacedAt.
	connectedAt, replacedAt time.Time
	handshakeTook           time.Duration
}

// arrivals has when the last byte arrived on each lane, and when a whole segment did on either. They count from born.
type arrivals struct {
	born                  time.Time
	frames, http, segment atomic.Int64
	// onFrames fires when bytes arrive in frames.
	onFrames wake.Signal
}

func (a *arrivals) on(overHTTP bool) *atomic.Int64 {
	if overHTTP {
		return &a.http
	}
	return &a.frames
}

func (a *arrivals) timeOf(arrival *atomic.Int64) time.Time {
	return a.born.Add(time.Duration(arrival.Load()))
}

type pendingDial struct {
	cancel    context.CancelFunc
	protocols []string
	heard     *arrivals
	// acceptedAt is set once TCP has connected, so that only the handshake is left.
	acceptedAt atomic.Pointer[time.Time]
	// err is set before done is closed.
	done chan struct{}
	err  error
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
	if l.users == 0 || l.calls == 0 && l.cluster.closed.Load() {
		l.hangUpLocked()
	}
}

// countCalls adds to the attempts that are under way.
func (l *link) countCalls(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls += more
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
	if l.framed != nil {
		l.framed.Close()
	}
	l.connections, l.dialling, l.framed = nil, nil, nil
}

// takeOver hangs up, and goes on with the connection of another link to the same target, which is then of no more use.
func (l *link) takeOver(other *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUpLocked()
	if l.users == 0 {
		return
	}
	other.mu.Lock()
	defer other.mu.Unlock()
	l.heard, l.connectedAt, l.handshakeTook, l.replacedAt = other.heard, other.connectedAt, other.handshakeTook, time.Now()
	l.framed, l.connections, other.framed, other.connections = other.framed, other.connections, nil, nil
}

// closeIfIdle hangs up unless a call is under way on a connection.
func (l *link) closeIfIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	busy := slices.ContainsFunc(l.connections, func(c *http.ClientConn) bool { return c.InFlight() > 0 })
	if !busy && (l.framed == nil || l.framed.InFlight() == 0) {
		l.hangUpLocked()
	}
}

// connected reports whether a connection has finished its handshake, and is still open.
func (l *link) connected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.connectedLocked()
}

func (l *link) connectedLocked() bool {
	if l.framed != nil && l.framed.Err() != nil {
		l.framed = nil
	}
	l.connections = slices.DeleteFunc(l.connections, func(c *http.ClientConn) bool { return c.Err() != nil })
	return l.framed != nil || len(l.connections) > 0
}

// frames returns the connection of frames, or nil.
func (l *link) frames() *frames.Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.framed
}

// awaitPing pings the link's connection of frames, and returns at the next byte.
func (l *link) awaitPing(ctx context.Context, framed *frames.Client) error {
	l.mu.Lock()
	heard := l.heard.onFrames.Wait()
	l.mu.Unlock()
	framed.Ping()
	select {
	case <-heard:
		return nil
	case <-framed.Done():
		return framed.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *link) replacedSince(at time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.replacedAt.After(at)
}

// Do sends a request to the link's address, whatever its URL says.
func (l *link) Do(r *http.Request) (*http.Response, error) {
	var connection *http.ClientConn
	err := l.await(r.Context(), onlyHTTP, func() bool {
		for _, connection = range l.connections {
			if connection.Reserve() == nil {
				return true
			}
		}
		return false
	})
	if err != nil {
		return nil, err
	}
	r.Host = l.address
	return connection.RoundTrip(r)
}

// open returns once the link is connected, with its connection of frames if it has one.
func (l *link) open(ctx context.Context) (framed *frames.Client, _ error) {
	err := l.await(ctx, framesOrHTTP, func() bool {
		connected := l.connectedLocked()
		framed = l.framed
		return connected
	})
	return framed, err
}

// await dials with the given protocols until take, which runs under the lock, finds a connection.
func (l *link) await(ctx context.Context, protocols []string, take func() bool) error {
	for ctx.Err() == nil {
		l.mu.Lock()
		taken := take()
		if !taken && l.dialling == nil {
			// The limit covers the name server, any proxy and the handshake.
			limited, cancel := context.WithTimeout(context.Background(), schedule.Limit)
			l.dialling = &pendingDial{cancel: cancel, protocols: protocols, heard: l.heard, done: make(chan struct{})}
			go l.connect(limited, l.dialling)
		}
		dial := l.dialling
		l.mu.Unlock()
		if taken {
			return nil
		}
		start := time.Now()
		select {
		case <-dial.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if dial.err != nil && !l.replacedSince(start) || !l.connected() {
			return cmp.Or(dial.err, net.ErrClosed)
		}
		if waiter, bound := ctx.Value(boundAttempt{}).(interface{ connected() }); bound {
			waiter.connected()
		}
	}
	return ctx.Err()
}

func (l *link) connect(ctx context.Context, dial *pendingDial) {
	defer close(dial.done)
	defer dial.cancel()
	framed, connection, err := l.handshake(ctx, dial)
	l.hasStranger.Store(errors.Is(err, pki.ErrOtherRelay))

	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.dialling == dial
	if wanted {
		l.dialling = nil
	}
	if wanted && err == nil {
		l.connectedAt, l.handshakeTook = time.Now(), time.Since(*dial.acceptedAt.Load())
	}
	switch {
	case err != nil:
		dial.err = err
	case wanted && framed != nil:
		l.framed = framed
	case wanted:
		l.connections = append(l.connections, connection)
	case framed != nil:
		dial.err = net.ErrClosed
		framed.Close()
	default:
		dial.err = net.ErrClosed
		go connection.Close()
	}
}

// handshake returns a new connection, of frames or of HTTP. The HTTP transport makes both, since it knows proxies.
func (l *link) handshake(ctx context.Context, dial *pendingDial) (framed *frames.Client, _ *http.ClientConn, _ error) {
	overHTTP := new(atomic.Bool)
	overHTTP.Store(!slices.Contains(dial.protocols, frames.Protocol))
	dialMetered := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := tcp.Promptly(ctx, l.cluster.dial, l.cluster.slowdown(), network, address)
		if err != nil {
			return nil, err
		}
		dial.acceptedAt.Store(new(time.Now()))
		return meteredConn{Conn: conn, heard: dial.heard, overHTTP: overHTTP}, nil
	}
	takeOver := func(_ string, conn *tls.Conn) http.RoundTripper {
		framed = frames.NewClient(conn, frames.Timeouts{Ping: pingAfter, Idle: idleLimit})
		return takenOver{}
	}
	transport := &http.Transport{
		DialContext: dialMetered, TLSClientConfig: l.secure(l.cluster.networkID),
		Protocols: new(http.Protocols), IdleConnTimeout: idleLimit,
		TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{frames.Protocol: takeOver},
		// Answers are mostly hashes, which do not compress.
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter, MaxReadFrameSize: maxFrame},
	}
	if !l.cluster.noProxy {
		if err := useProxy(transport, l.address); err != nil {
			return nil, nil, err
		}
	}
	transport.Protocols.SetHTTP1(true)
	transport.Protocols.SetHTTP2(true)
	transport.TLSClientConfig.NextProtos = slices.Clone(dial.protocols)
	connection, err := transport.NewClientConn(ctx, "https", l.address)
	if framed != nil {
		return framed, nil, nil // the transport's error says only that it has no use for the connection
	}
	if err == nil && !overHTTP.Swap(true) {
		dial.heard.http.Store(dial.heard.frames.Load())
	}
	return nil, connection, err
}

// takenOver is what the transport gets in place of a connection that speaks frames.
type takenOver struct{}

func (takenOver) RoundTrip(*http.Request) (*http.Response, error) { return nil, http.ErrNotSupported }

// meteredConn notes when bytes arrive.
type meteredConn struct {
	net.Conn
	heard    *arrivals
	overHTTP *atomic.Bool
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	now := int64(time.Since(c.heard.born))
	if n > 0 {
		c.heard.on(c.overHTTP.Load()).Store(now)
	}
	if n > 0 && !c.overHTTP.Load() {
		c.heard.onFrames.Fire()
	}
	if n >= schedule.Segment {
		c.heard.segment.Store(now)
	}
	return n, err
}
