package listen

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// handshakeRecord is the first byte of a TLS record that holds a ServerHello.
	handshakeRecord = 22
	// firstNotice is when a client first hears that its greeting is in the queue. The time doubles for each further notice.
	firstNotice = 100 * time.Millisecond
	// ownProtocols begins the names of the protocols that only Assay's programs offer.
	ownProtocols = "assay-"
)

var (
	// notice is a TLS record with the warning user_canceled, which Go's client skips before a ServerHello.
	notice = []byte{21, 3, 3, 0, 2, 1, 90}
	// retryMark is in a ServerHello that only asks for a second greeting (RFC 8446, section 4.1.3).
	retryMark = sha256.Sum256([]byte("HelloRetryRequest"))

	errNoTurn = errors.New("the handshake got no turn in time")
	errGone   = errors.New("the client left before its handshake had a turn")
)

// handshakeTurns is how many handshakes one port computes at a time.
func handshakeTurns() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// handshake is a connection's place in the queue of handshakes.
type handshake struct {
	// turns is the queue, from the client's first whole greeting until the server's reply, and nil otherwise.
	turns    chan struct{}
	deadline time.Time
	// held is the queue while the connection has a turn in it.
	held atomic.Pointer[chan struct{}]
}

// queueHandshakes returns settings under which TLS handshakes take turns on half
// of the cores. Thousands at once would all finish late, and starve the clients
// that are connected already.
//
// A turn lasts from a client's greeting to the server's reply. That is where the
// key exchange and the signature are computed. No turn is held during a read or
// a write, so a client that stalls holds up no other.
func queueHandshakes(config *tls.Config, timeout time.Duration) *tls.Config {
	turns := make(chan struct{}, handshakeTurns())
	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := unwrap(hello.Conn)
		// A handshake that is begun has the other half of its time to finish.
		c.handshake.turns, c.handshake.deadline = turns, time.Now().Add(timeout/2)
		own := slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return strings.HasPrefix(name, ownProtocols) })
		if err := c.awaitTurn(own); err != nil {
			return nil, err
		}
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return queued
}

// Read makes a second greeting wait for a turn, as the first did.
func (c *connection) Read(p []byte) (int, error) {
	if c.handshake.turns == nil {
		return c.Conn.Read(p)
	}
	c.endTurn()
	n, err := c.Conn.Read(p)
	if err != nil {
		return n, err
	}
	if err := c.awaitTurn(false); err != nil {
		return 0, err
	}
	return n, nil
}

// Write ends a turn. After a request for a second greeting it waits for another,
// since a client may have sent both greetings at once.
func (c *connection) Write(p []byte) (int, error) {
	if c.handshake.turns == nil {
		return c.Conn.Write(p)
	}
	hadTurn := c.endTurn()
	if bytes.HasPrefix(p, []byte{handshakeRecord}) && !bytes.Contains(p, retryMark[:]) {
		c.handshake.turns = nil
	}
	n, err := c.Conn.Write(p)
	if err != nil || !hadTurn || c.handshake.turns == nil {
		return n, err
	}
	return n, c.awaitTurn(false)
}

// awaitTurn waits in the address's own line first, so that one address cannot fill the port's.
// With notices, the client can tell the queue from a server that hangs, and dials no other.
func (c *connection) awaitTurn(notices bool) error {
	turns := c.handshake.turns
	late := time.NewTimer(time.Until(c.handshake.deadline))
	defer late.Stop()
	if notices {
		defer c.sendNotices()()
	}
	select {
	case c.address.handshakes <- struct{}{}:
	case <-late.C:
		return errNoTurn
	}
	select {
	case turns <- struct{}{}:
	case <-late.C:
		<-c.address.handshakes
		return errNoTurn
	}
	c.handshake.held.Store(&turns)
	if hungUp(c.Conn) {
		c.endTurn()
		return errGone
	}
	return nil
}

// sendNotices writes ever rarer notices. None follows the return of stop.
func (c *connection) sendNotices() (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	start := time.Now()
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(firstNotice, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			_, _ = c.Conn.Write(notice) // the socket is empty, and the handshake notices a client that has gone
			timer.Reset(time.Since(start))
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// endTurn reports whether the connection had a turn.
func (c *connection) endTurn() bool {
	turns := c.handshake.held.Swap(nil)
	if turns == nil {
		return false
	}
	<-*turns
	<-c.address.handshakes
	return true
}
