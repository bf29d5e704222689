// Package peer carries opaque messages and HTTP requests between keepers, on
// one port, over mutual TLS 1.3. A keeper is known by its key in the roster, and
// is heard only while it is a member.
//
// Each keeper dials each other keeper twice, for an urgent lane and a bulk lane,
// so that a heartbeat never waits behind log entries. Messages in one lane
// arrive in order, at most once. Any may be lost: Raft sends them again.
// Openings' proofs have a pair of lanes of their own, so that the log never
// waits behind them.
package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/socket"
)

// Limits on one message. A bulk message may hold a snapshot.
const (
	MaxUrgentBytes = 1 << 20
	MaxBulkBytes   = 512 << 20
	maxProofBytes  = 32 << 20
)

const (
	dialTimeout = 3 * time.Second
	// The receiver of a lane sends a byte each pulse. A sender that hears none
	// for the length of silence dials again, because after a partition TCP's
	// own retries come up to two minutes apart.
	pulse   = 500 * time.Millisecond
	silence = 3 * time.Second
	// On a full link TCP can stall one connection for longer, and to dial again would lose all that it holds.
	// So a lane waits for up to fullSilence while messages arrive slowly, if that member's other lanes have a pulse.
	fullSilence = 4 * silence
	// A message arrives slowly if it takes longer than arrivingGap.
	arrivingGap = 250 * time.Millisecond
)

// laneKind is a lane's ALPN name, which carries the version, and its limits.
type laneKind struct {
	protocol    string
	maxMessage  int
	queuedBytes int
	proofs      bool
}

func (k laneKind) urgent() bool { return k.maxMessage == MaxUrgentBytes }

var (
	urgentLane      = laneKind{protocol: "assay/1/urgent", maxMessage: MaxUrgentBytes, queuedBytes: 4 << 20}
	bulkLane        = laneKind{protocol: "assay/1/bulk", maxMessage: MaxBulkBytes, queuedBytes: 128 << 20}
	urgentProofLane = laneKind{protocol: "assay/1/proofs-urgent", maxMessage: MaxUrgentBytes, queuedBytes: 4 << 20, proofs: true}
	bulkProofLane   = laneKind{protocol: "assay/1/proofs-bulk", maxMessage: maxProofBytes, queuedBytes: 64 << 20, proofs: true}
)

// Config describes one keeper's end.
type Config struct {
	Identity *pki.Identity
	// KeyOf returns a member's key in the roster.
	KeyOf func(id uint64) ed25519.PublicKey
	// Deliver receives each message and owns it. Lanes call it concurrently,
	// and while it blocks only that sender's lane waits.
	Deliver func(from uint64, message []byte)
	// MaxReceived, if set, lowers the limit on a message that is received.
	MaxReceived int
	// Arriving, if set, is told now and then that more has come of a bulk message that is taking long.
	Arriving func(from uint64)
	// DeliverProofs is Deliver for what SendProofs sends. If it is nil, there are no lanes for proofs.
	DeliverProofs func(from uint64, message []byte)
	// ProofsArriving is Arriving for what SendProofs sends.
	ProofsArriving func(from uint64)
	// Introduced, if set, receives what Introduce sends, from members and strangers alike.
	Introduced func(Introduction)
	// Guests has, by protocol, what serves connections from those who are no keepers. Each must check the caller's key, and return once ctx ends.
	Guests map[string]func(ctx context.Context, conn *tls.Conn)
	// Handler serves the requests of members' Clients. It may be nil.
	Handler http.Handler
	// Dial opens TCP connections; a net.Dialer does if it is nil.
	Dial dial.Func
	// Logger hears when a peer is gained, lost or refused. It may be nil.
	Logger *slog.Logger
}

// Transport is one keeper's end. It is safe for concurrent use.
type Transport struct {
	config  Config
	client  *http.Client
	workers sync.WaitGroup
	// introducing is held during a call of Introduced.
	introducing sync.Mutex
	connections atomic.Uint64
	// slowArrival is when part of any member's message last came slowly.
	slowArrival lastTime

	mu      sync.RWMutex
	members map[uint64]*member
	closed  bool
}

// member is another keeper at one address. Its context ends when it is removed.
type member struct {
	id      uint64
	address string
	// foundAt is the IP address and port at which a lane last connected.
	foundAt atomic.Pointer[string]
	// connection numbers that of the urgent lane, and is zero while there is none.
	connection atomic.Uint64
	// urgent is its latest connection, which may have closed.
	urgent atomic.Pointer[tls.Conn]
	// pulsed is when any lane last heard a pulse.
	pulsed  lastTime
	ctx     context.Context
	cancel  context.CancelFunc
	lanes   map[laneKind]*queue
	inbound sync.Map // laneKind to the *reception that holds it
}

// New returns a Transport with no members. It must be closed, by Close or by
// the end of Serve.
func New(config Config) *Transport {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Handler == nil {
		config.Handler = http.NotFoundHandler()
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	t := &Transport{config: config, members: map[uint64]*member{}}
	t.client = &http.Client{Transport: &http.Transport{
		DialTLSContext:  t.dialHTTP,
		DialContext:     refusePlainHTTP,
		IdleConnTimeout: silence,
	}}
	return t
}

// SetMembers replaces the keepers, by ID, that may connect, and the host:port at
// which each is dialled. This keeper's own entry is ignored. A keeper that is
// removed loses its connections.
func (t *Transport) SetMembers(addresses map[uint64]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, m := range t.members {
		if address, ok := addresses[id]; !ok || address != m.address {
			m.cancel()
			delete(t.members, id)
		}
	}
	for id, address := range addresses {
		if t.closed || id == t.config.Identity.ID() || t.members[id] != nil {
			continue
		}
		m := &member{id: id, address: address, lanes: map[laneKind]*queue{}}
		m.ctx, m.cancel = context.WithCancel(context.Background())
		t.members[id] = m
		for _, kind := range t.laneKinds() {
			q := newQueue(kind)
			m.lanes[kind] = q
			t.workers.Go(func() { t.runLane(m, q) })
		}
	}
}

func (t *Transport) laneKinds() []laneKind {
	if t.config.DeliverProofs == nil {
		return []laneKind{urgentLane, bulkLane}
	}
	return []laneKind{urgentLane, bulkLane, urgentProofLane, bulkProofLane}
}

// Send queues a message, which must not be modified afterwards, and never
// blocks. It returns false if it dropped the message: the keeper is not a
// member or could not be reached just now, the lane's queue is full, or the
// message is over the lane's limit.
func (t *Transport) Send(to uint64, message []byte, urgent bool) bool {
	if urgent {
		return t.push(to, urgentLane, message)
	}
	return t.push(to, bulkLane, message)
}

// SendProofs is Send on the lanes for proofs.
func (t *Transport) SendProofs(to uint64, message []byte, urgent bool) bool {
	if urgent {
		return t.push(to, urgentProofLane, message)
	}
	return t.push(to, bulkProofLane, message)
}

func (t *Transport) push(to uint64, kind laneKind, message []byte) bool {
	m := t.member(to)
	return m != nil && m.lanes[kind] != nil && m.lanes[kind].push(message)
}

// Close drops every member and waits until no call of Deliver or Introduced is running.
func (t *Transport) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.SetMembers(nil)
	t.client.CloseIdleConnections()
	t.workers.Wait()
	t.introducing.Lock()
	defer t.introducing.Unlock()
}

func (t *Transport) member(id uint64) *member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.members[id]
}

// dialLane gives the name server all the time that it needs, and notes where the keeper was found.
func (t *Transport) dialLane(m *member, protocol string) (*tls.Conn, error) {
	conn, err := dial.Patiently(m.ctx, t.config.Dial, m.address)
	if err != nil {
		return nil, m.unreachable(err)
	}
	secured, err := t.secure(m.ctx, m, conn, protocol)
	if err == nil {
		m.foundAt.Store(new(conn.RemoteAddr().String()))
	}
	return secured, err
}

// dial goes to where a lane has found the keeper, so it needs no name server, and soon gives up on a keeper that is gone.
func (t *Transport) dial(ctx context.Context, m *member, protocol string) (*tls.Conn, error) {
	limited, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := t.config.Dial(limited, "tcp", *cmp.Or(m.foundAt.Load(), &m.address))
	if err != nil {
		return nil, m.unreachable(err)
	}
	return t.secure(ctx, m, conn, protocol)
}

func (t *Transport) secure(ctx context.Context, m *member, conn net.Conn, protocol string) (*tls.Conn, error) {
	dial.RepeatSoon(conn)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	config := t.config.Identity.PeerClientConfig(m.id, t.config.KeyOf(m.id))
	config.NextProtos = []string{protocol}
	secured := tls.Client(&socket.Gatherer{Conn: conn}, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, m.unreachable(err)
	}
	return secured, nil
}

// gathererOf takes a connection that this keeper has dialled.
func gathererOf(conn *tls.Conn) *socket.Gatherer { return conn.NetConn().(*socket.Gatherer) }

func (m *member) unreachable(reason error) error {
	return fmt.Errorf("reach %s at %s: %w", pki.KeeperName(m.id), m.address, reason)
}
