package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/socket"
	"kestrelgrid.example/assay/internal/support/wake"
)

// Serve accepts members' connections on a plain TCP listener until ctx ends,
// when it returns nil, or the listener fails. It then closes the Transport.
func (t *Transport) Serve(ctx context.Context, listener net.Listener) error {
	defer t.Close()
	config := t.config.Identity.PeerServerConfig(t.keyOfMember)
	config.NextProtos = []string{httpProtocol}
	server := &http.Server{
		Handler:           http.HandlerFunc(t.serveHTTP),
		TLSConfig:         config,
		ReadHeaderTimeout: dialTimeout, // bounds the handshake too
		IdleTimeout:       2 * silence,
		ErrorLog:          slog.NewLogLogger(t.config.Logger.Handler(), slog.LevelDebug),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){},
	}
	for _, kind := range t.laneKinds() {
		config.NextProtos = append(config.NextProtos, kind.protocol)
		server.TLSNextProto[kind.protocol] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { t.receive(conn, kind) }
	}
	if t.config.Introduced != nil {
		openToStrangers(server, introductionProtocol, t.takeIntroduction)
	}
	for protocol, serve := range t.config.Guests {
		openToStrangers(server, protocol, func(conn *tls.Conn) { serve(ctx, conn) })
	}
	// Only strangers count against the limit: a member is exempt once its handshake is done.
	return listen.Serve(ctx, server, socket.Listener(listener), listen.Limit(listen.Few))
}

// openToStrangers lets anybody finish a handshake that asks for one protocol alone.
func openToStrangers(server *http.Server, protocol string, serve func(*tls.Conn)) {
	forOthers := server.TLSConfig.GetConfigForClient
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := forOthers(hello)
		if only := []string{protocol}; err == nil && slices.Equal(hello.SupportedProtos, only) {
			config.NextProtos, config.VerifyConnection, config.SessionTicketsDisabled = only, nil, true
		}
		return config, err
	}
	server.TLSNextProto[protocol] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { serve(conn) }
}

func (t *Transport) keyOfMember(id uint64) ed25519.PublicKey {
	if t.member(id) == nil {
		return nil
	}
	return t.config.KeyOf(id)
}

// admit returns the member behind a connection, or nil. Close waits for an
// admitted caller until it calls t.workers.Done.
func (t *Transport) admit(state tls.ConnectionState) *member {
	id, err := pki.PeerID(state)
	t.mu.RLock()
	defer t.mu.RUnlock()
	if err != nil || t.members[id] == nil {
		return nil
	}
	t.workers.Add(1)
	return t.members[id]
}

// reception is the one connection from which a member's lane is being read.
type reception struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// receive delivers a lane's messages until the connection fails or is replaced.
func (t *Transport) receive(conn *tls.Conn, kind laneKind) {
	m := t.admit(conn.ConnectionState())
	if m == nil {
		return
	}
	defer t.workers.Done()
	listen.Exempt(conn)
	socket, _ := listen.Origin(conn)
	dial.RepeatSoon(socket)
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { abort(conn) })
	go sendPulses(ctx, conn)

	current := &reception{cancel: cancel, done: make(chan struct{})}
	defer close(current.done)
	if old, ok := m.inbound.Swap(kind, current); ok {
		old.(*reception).cancel()
		<-old.(*reception).done
	}
	deliver, arriving := t.config.Deliver, t.config.Arriving
	if kind.proofs {
		deliver, arriving = t.config.DeliverProofs, t.config.ProofsArriving
	}
	in := &watchedReader{Reader: bufio.NewReaderSize(conn, bufferBytes)}
	in.arriving = func() {
		t.slowArrival.note()
		if arriving != nil && !kind.urgent() {
			arriving(m.id)
		}
	}
	for {
		in.startMessage()
		message, err := readFrame(in, min(kind.maxMessage, cmp.Or(t.config.MaxReceived, MaxBulkBytes)))
		if err != nil || ctx.Err() != nil {
			t.config.Logger.Debug("peer's lane closed", "peer", m.id, "lane", kind.protocol, "error", err)
			return
		}
		deliver(m.id, message)
	}
}

// watchedReader tells that a message is still arriving, at most once an arrivingGap from its first byte on.
type watchedReader struct {
	io.Reader
	arriving func()
	// since is when it last told, or else when the first byte came.
	since time.Time
}

func (r *watchedReader) startMessage() { r.since = time.Time{} }

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	switch {
	case r.since.IsZero():
		r.since = time.Now()
	case n > 0 && time.Since(r.since) >= arrivingGap:
		r.since = time.Now()
		r.arriving()
	}
	return n, err
}

func sendPulses(ctx context.Context, conn *tls.Conn) {
	for {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
		if !wake.Tick(ctx, pulse, nil) {
			return
		}
	}
}
