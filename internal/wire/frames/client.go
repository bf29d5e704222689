package frames

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/stack"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ErrTooLarge ends a call whose answer is over the caller's limit.
var ErrTooLarge = errors.New("the answer is too large")

// Timeouts say when a client gives up its connection.
type Timeouts struct {
	// A connection that has been silent for Ping is pinged, and closed after as long again.
	// With a stream it first waits twice as long, or a ping would run just ahead of each beat.
	Ping time.Duration
	// One that has had no call for Idle is closed in place of its next ping.
	Idle time.Duration
}

// Client is the calling end of a connection. It has one goroutine that reads, and another only while there is something to write.
type Client struct {
	conn     *tls.Conn
	timeouts Timeouts
	ended    chan struct{}

	mu       sync.Mutex
	lastCall uint32
	calls    map[uint32]waiter
	usedAt   time.Time
	// unsent is the frames that wait for the writing goroutine, or nil.
	unsent  *Buffer
	writing bool
	// err is why the connection has ended, or nil.
	err error
}

// waiter is a call that waits for its answer.
type waiter struct {
	limit int64
	done  chan reply
	// parts is nil unless the call is a stream.
	parts chan *Buffer
}

type reply struct {
	kind Kind
	body *Buffer
	err  error
}

// NewClient takes over a connection that has agreed on Protocol.
func NewClient(conn *tls.Conn, timeouts Timeouts) *Client {
	c := &Client{conn: conn, timeouts: timeouts, calls: map[uint32]waiter{}, usedAt: time.Now(), ended: make(chan struct{})}
	go func() { c.end(c.receive()) }()
	return c
}

// Call sends a request and reads an answer of at most limit bytes. The error is a *pb.Refusal only if the server sent it.
func (c *Client) Call(ctx context.Context, procedure string, request, response proto.Message, limit int64) error {
	done := make(chan reply, 1)
	call, err := c.begin(ctx, procedure, request, waiter{limit: limit, done: done})
	if err != nil {
		return err
	}
	select {
	case r := <-done:
		return r.decode(response)
	case <-ctx.Done():
		c.cancel(call)
		return ctx.Err()
	}
}

// Tell sends a note, for which the server writes no answer. It fails only if the connection has.
func (c *Client) Tell(procedure string, request proto.Message) error {
	frame, err := Encode(Call, Unanswered, procedure, request)
	if err != nil {
		return err
	}
	c.send(frame)
	return c.Err()
}

// begin sends a request, and returns its call's number.
func (c *Client) begin(ctx context.Context, procedure string, request proto.Message, w waiter) (call uint32, _ error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	call, err := c.expect(w)
	if err != nil {
		return 0, err
	}
	frame, err := Encode(Call, call, procedure, request)
	if err != nil {
		c.forget(call)
		return 0, err
	}
	c.send(frame)
	return call, nil
}

func (c *Client) cancel(call uint32) {
	c.forget(call)
	c.send(Signal(Cancel, call))
}

func (r reply) decode(response proto.Message) error {
	if r.err != nil {
		return r.err
	}
	defer r.body.Release()
	if r.kind == Answer {
		return bounded.Answer.Unmarshal(r.body.Bytes, response)
	}
	refusal := new(pb.Refusal)
	if err := bounded.Small.Unmarshal(r.body.Bytes, refusal); err != nil {
		return err
	}
	return refusal
}

// expect numbers a new call.
func (c *Client) expect(w waiter) (call uint32, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	c.lastCall++
	c.calls[c.lastCall] = w
	return c.lastCall, nil
}

func (c *Client) find(call uint32) (_ waiter, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, found := c.calls[call]
	return w, found
}

// forget ends the wait for a call, and reports whether there was one.
func (c *Client) forget(call uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, found := c.calls[call]
	delete(c.calls, call)
	c.usedAt = time.Now()
	return found
}

// send queues a frame. No caller writes, so a full socket holds up none whose context ends.
func (c *Client) send(frame *Buffer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent == nil {
		c.unsent = frame
	} else {
		c.unsent.Bytes = append(c.unsent.Bytes, frame.Bytes...)
		frame.Release()
	}
	if !c.writing {
		c.writing = true
		go c.write()
	}
}

func (c *Client) write() {
	stack.Grow()
	for next := c.takeUnsent(); next != nil; next = c.takeUnsent() {
		if _, err := c.conn.Write(next.Bytes); err != nil {
			c.end(err)
		}
		next.Release()
	}
}

func (c *Client) takeUnsent() *Buffer {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := c.unsent
	c.unsent, c.writing = nil, next != nil
	return next
}

// receive hands each answer to its call until the connection fails.
func (c *Client) receive() error {
	r := &Reader{From: pingingReader{c}}
	for {
		h, err := r.Next()
		switch {
		case err != nil:
		case h.Kind == Answer || h.Kind == Refusal || h.Kind == Part:
			err = c.deliver(r, h)
		case h.Kind != Alive || h.Size > 0:
			err = fmt.Errorf("the server sent a frame of kind %d with %d bytes", h.Kind, h.Size)
		}
		if err != nil {
			return err
		}
	}
}

func (c *Client) deliver(r *Reader, h Header) error {
	w, found := c.find(h.Call)
	if !found {
		return r.Skip(h)
	}
	if h.Size > w.limit {
		c.finish(h.Call, w, reply{err: fmt.Errorf("%w: %d bytes, where %d are allowed", ErrTooLarge, h.Size, w.limit)})
		return r.Skip(h)
	}
	body, err := r.Body(h)
	switch {
	case err != nil:
	case h.Kind == Part:
		c.deliverPart(h.Call, w, body)
	default:
		c.finish(h.Call, w, reply{kind: h.Kind, body: body})
	}
	return err
}

func (c *Client) finish(call uint32, w waiter, r reply) {
	waited := c.forget(call)
	if waited {
		w.done <- r
	}
}

// pingingReader reads a client's connection, and fails once that is dead or has long been idle.
type pingingReader struct{ *Client }

func (r pingingReader) Read(p []byte) (int, error) {
	pinged := false
	for silences := 0; ; silences++ {
		_ = r.conn.SetReadDeadline(time.Now().Add(r.timeouts.Ping)) // it fails only if the read does
		n, err := r.conn.Read(p)
		if n > 0 || pinged || !errors.Is(err, os.ErrDeadlineExceeded) || r.longIdle() {
			return n, err
		}
		pinged = silences > 0 || !r.hasStream()
		if pinged {
			r.send(Signal(Ping, 0))
		}
	}
}

func (c *Client) hasStream() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.calls {
		if w.parts != nil {
			return true
		}
	}
	return false
}

func (c *Client) longIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls) == 0 && time.Since(c.usedAt) >= c.timeouts.Idle
}

// Ping asks the server for a sign of life. It does not wait.
func (c *Client) Ping() { c.send(Signal(Ping, 0)) }

// InFlight returns how many calls wait for an answer.
func (c *Client) InFlight() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls)
}

// Err returns why the connection has ended, or nil while it is open.
func (c *Client) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the connection and its calls. It does not wait.
func (c *Client) Close() { c.end(net.ErrClosed) }

// Done returns a channel that is closed when the connection has ended.
func (c *Client) Done() <-chan struct{} { return c.ended }

func (c *Client) end(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return
	}
	c.err = fmt.Errorf("the connection has ended: %w", cause)
	close(c.ended)
	for _, w := range c.calls {
		w.done <- reply{err: c.err}
	}
	clear(c.calls)
	// Frames state their lengths, so TLS need not mark the end, which could wait for a full socket.
	go c.conn.NetConn().Close()
}
