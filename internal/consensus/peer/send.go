package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
)

// Pauses between attempts to connect.
const (
	firstRetry = 10 * time.Millisecond
	lastRetry  = 200 * time.Millisecond
)

const (
	// warnEvery repeats the reason for an outage, which may change while it lasts.
	warnEvery = time.Minute
	// A lane logs so many changes at once, and then one in warnEvery, since a faulty keeper can hang up without end.
	loggedChanges = 20
)

// runLane keeps one lane connected until the member is removed.
func (t *Transport) runLane(m *member, q *queue) {
	log := t.config.Logger.With("peer", m.id, "lane", q.kind.protocol)
	lines := rate.NewLimiter(rate.Every(warnEvery), loggedChanges)
	var warned time.Time
	for pauses := retry.Doubling(firstRetry, lastRetry); m.ctx.Err() == nil; {
		conn, err := t.connect(m, q.kind)
		if err == nil {
			wasDown := q.setDown(false)
			if wasDown && lines.Allow() {
				log.Info("peer reached")
			}
			pauses.Reset()
			err = t.hold(m, conn, q)
		}
		wasUp := q.setDown(true)
		if m.ctx.Err() == nil && (wasUp || time.Since(warned) > warnEvery) && lines.Allow() {
			log.Warn("peer unreachable", "error", err)
			warned = time.Now()
		}
		wake.Sleep(m.ctx, pauses.NextBackOff(), nil)
	}
}

func (t *Transport) hold(m *member, conn *tls.Conn, q *queue) error {
	if q.kind == urgentLane {
		m.connection.Store(t.connections.Add(1))
		defer m.connection.Store(0)
		m.urgent.Store(conn)
	}
	return t.stream(m, conn, q)
}

// Connection returns a number for the connection on which a member admits this keeper, or zero if there is none.
// No number outlasts a restart of that member.
func (t *Transport) Connection(to uint64) uint64 {
	if m := t.member(to); m != nil {
		return m.connection.Load()
	}
	return 0
}

// connect waits for the first pulse, because in TLS 1.3 a client learns only
// after its handshake that the server has refused its certificate.
func (t *Transport) connect(m *member, kind laneKind) (*tls.Conn, error) {
	conn, err := t.dialLane(m, kind.protocol)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(m.ctx, func() { abort(conn) })()
	if err := awaitPulse(conn); err != nil {
		abort(conn)
		return nil, err
	}
	return conn, nil
}

// stream writes the queue to conn until either fails, and closes conn.
func (t *Transport) stream(m *member, conn *tls.Conn, q *queue) error {
	ctx, fail := context.WithCancelCause(m.ctx)
	context.AfterFunc(ctx, func() { abort(conn) })
	go func() { fail(t.hearPulses(m, conn)) }()
	if !q.kind.urgent() {
		go watchFlow(ctx, m, gathererOf(conn).Conn, q)
	}
	out := bufio.NewWriterSize(pacedWriter{ctx, gatheredWriter{conn}, q}, bufferBytes)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-q.ready:
			if err := drain(q, out); err != nil {
				fail(err)
			}
		}
	}
}

// gatheredWriter makes one system call for each write.
type gatheredWriter struct{ conn *tls.Conn }

func (w gatheredWriter) Write(data []byte) (int, error) {
	gathererOf(w.conn).Expect(len(data))
	return w.conn.Write(data)
}

func drain(q *queue, out *bufio.Writer) error {
	for message, ok := q.pop(); ok; message, ok = q.pop() {
		if err := writeFrame(out, message); err != nil {
			return err
		}
	}
	return out.Flush()
}

// hearPulses returns once a lane's connection has failed, or has been silent for too long.
func (t *Transport) hearPulses(m *member, conn net.Conn) error {
	for heardAt := time.Now(); ; {
		err := awaitPulse(conn)
		if err == nil {
			heardAt = time.Now()
			m.pulsed.note()
			continue
		}
		onlyFull := errors.Is(err, os.ErrDeadlineExceeded) && t.slowArrival.within(fullSilence) && m.pulsed.within(silence/2)
		if !onlyFull || time.Since(heardAt) >= fullSilence {
			return err
		}
	}
}

// lastTime is when something last happened. It is safe for concurrent use.
type lastTime struct{ at atomic.Pointer[time.Time] }

func (l *lastTime) note() { l.at.Store(new(time.Now())) }

func (l *lastTime) within(span time.Duration) bool {
	at := l.at.Load()
	return at != nil && time.Since(*at) < span
}

func awaitPulse(conn net.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return err
	}
	if _, err := conn.Read(make([]byte, 16)); err != nil {
		return fmt.Errorf("wait for the peer's pulse: %w", err)
	}
	return nil
}

// abort closes without TLS's farewell, which blocks when the peer is not reading.
func abort(conn *tls.Conn) { _ = conn.NetConn().Close() }
