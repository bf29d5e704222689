package serve

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// A client has stalled if it takes longer than admit.StallTime to send or to read this much.
const (
	uploadStep   = 4 * kib
	downloadStep = 64 * kib
)

// body is a request's body. It enforces the call's limit, and notes when the client stalls.
type body struct {
	io.ReadCloser
	call *call
	// The client has made progress once read has reached goal.
	read, goal int64
	// renewedAt is when the upload began, or its deadlines were last renewed.
	renewedAt time.Time
}

func (b *body) Read(p []byte) (int, error) {
	c := b.call
	if b.read >= b.goal {
		b.goal = b.read + uploadStep
		c.hold.AwaitClient()
		b.renewDeadlines()
	}
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	if err != nil {
		c.hold.Resume()
		c.connection.client.Charge(time.Duration(b.read*c.limits.DecodedPerByte) * byteWork)
	}
	if b.read > c.limits.MaxBody && !c.limits.Dialogue {
		c.hold.Resume()
		return 0, c.server.wireError(c.limits.tooLarge())
	}
	return n, err
}

// renewDeadlines times a slow upload from its last progress. Setting a deadline fails only if the client has gone.
func (b *body) renewDeadlines() {
	c, now := b.call, time.Now()
	if b.renewedAt.IsZero() {
		b.renewedAt = now
	}
	if c.limits.Stream || c.limits.Dialogue || now.Sub(b.renewedAt) < aliveEvery {
		return
	}
	b.renewedAt = now
	_ = c.response.SetReadDeadline(now.Add(readTimeout))
	_ = c.response.SetWriteDeadline(now.Add(cmp.Or(c.limits.Timeout, answerTimeout)))
}

// readAhead reads a body to its end or its limit, and drops the rest. Under HTTP/2, a body of unstated length
// would otherwise be buffered up to streamWindow while its handler does anything but read. The result fails as the body did.
func readAhead(from io.ReadCloser) io.ReadCloser {
	data, err := io.ReadAll(from)
	_ = from.Close() // it cannot fail
	if err != nil {
		return io.NopCloser(io.MultiReader(bytes.NewReader(data), failedRead{err}))
	}
	return io.NopCloser(bytes.NewReader(data))
}

type failedRead struct{ err error }

func (f failedRead) Read([]byte) (int, error) { return 0, f.err }

// answer is a call's answer. It charges for what is sent, and notes when the client stalls.
type answer struct {
	http.ResponseWriter
	call *call
	ctx  context.Context
	// statesLength is set if the answer is written at one go, as Connect's unary ones are. Without
	// a Content-Length, a proxy that speaks HTTP/1.0 takes an answer that was cut short for whole.
	statesLength bool
}

func (a *answer) Write(p []byte) (written int, err error) {
	c := a.call
	if a.statesLength {
		a.Header().Set("Content-Length", strconv.Itoa(len(p)))
	}
	c.connection.client.Charge(time.Duration(len(p)) * byteWork)
	if c.limits.Stream {
		c.connection.client.Charge(messageWork)
		if err := c.connection.client.Wait(a.ctx); err != nil {
			return 0, err
		}
	}
	defer c.hold.Resume()
	for step := range slices.Chunk(p, downloadStep) {
		c.hold.AwaitClient()
		n, err := a.ResponseWriter.Write(step)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// ExpectEnd says that a stream's handler returns right after its next message, if it sends one. What is left then leaves
// together, where that message, Connect's closing one and the end of the stream would each take a system call and a packet.
func ExpectEnd(ctx context.Context) {
	if c := callOf(ctx); c != nil {
		c.isEnding.Store(true)
	}
}

func (a *answer) Flush() {
	if a.call.isEnding.Load() {
		return
	}
	a.call.hold.AwaitClient()
	defer a.call.hold.Resume()
	_ = http.NewResponseController(a.ResponseWriter).Flush() // the next write fails too
}

func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
