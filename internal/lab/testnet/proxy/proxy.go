// Package proxy carries TCP connections over links that can be cut, delayed
// and made lossy, without privileges.
package proxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// Retransmission is how much later lost data arrives: Linux's shortest timeout.
	// TCP hides loss from a program, which sees only this stall.
	Retransmission = 200 * time.Millisecond

	// firstDialRetry and longestRetry are Linux's other bounds on the wait before a retransmission.
	firstDialRetry, longestRetry = time.Second, 2 * time.Minute

	chunkSize = 32 << 10
	// inFlight bounds the chunks between the two ends, in each direction.
	inFlight = 1024
)

// Condition is what is wrong with a link, in both directions.
type Condition struct {
	// Cut holds all data back, with no error at either end, as a dead switch does.
	Cut bool
	// Drop loses every packet. It is as silent as Cut, but TCP tries again ever
	// more seldom, so a connection may stay silent for as long again after it is lifted.
	Drop  bool
	Delay time.Duration
	// Loss is the chance that a chunk of data has to be sent again. It is below 1.
	Loss float64
}

// Link is the path between two processes. The zero value is a perfect one.
type Link struct {
	mu         sync.Mutex
	conditions map[*Condition]bool
	lifted     wake.Signal
}

// Impose adds a condition to those in force, until lift is called.
func (l *Link) Impose(c Condition) (lift func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conditions == nil {
		l.conditions = map[*Condition]bool{}
	}
	l.conditions[&c] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.conditions, &c)
		l.lifted.Fire()
	}
}

// Condition returns the sum of the conditions in force.
func (l *Link) Condition() Condition {
	sum, _ := l.state()
	return sum
}

func (l *Link) state() (sum Condition, lifted <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conditions {
		sum = Condition{sum.Cut || c.Cut, sum.Drop || c.Drop, sum.Delay + c.Delay, max(sum.Loss, c.Loss)}
	}
	return sum, l.lifted.Wait()
}

// transit draws the time that one chunk takes.
func (l *Link) transit() time.Duration {
	c := l.Condition()
	for rand.Float64() < c.Loss {
		c.Delay += Retransmission
	}
	return c.Delay
}

// await waits until the given time has come and the link carries a packet.
// One that is dropped is sent again after retry, then after twice that, and so on.
func (l *Link) await(ctx context.Context, due time.Time, retry time.Duration) bool {
	if wait := time.Until(due); wait > 0 {
		wake.Sleep(ctx, wait, nil)
	}
	for ; l.Condition().Drop && ctx.Err() == nil; retry = min(2*retry, longestRetry) {
		wake.Sleep(ctx, retry, nil)
	}
	for c, lifted := l.state(); c.Cut && ctx.Err() == nil; c, lifted = l.state() {
		select {
		case <-lifted:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Serve carries the listener's connections over the link to the target address
// until ctx ends, then closes them and it.
func (l *Link) Serve(ctx context.Context, listener net.Listener, target string) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		near, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return err
		}
		go l.Carry(ctx, near, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", target) })
	}
}

// Dial returns at once with a connection that leads over the link to the one that connect makes. It lasts no longer than ctx.
func (l *Link) Dial(ctx context.Context, connect func() (net.Conn, error)) net.Conn {
	near, wire := net.Pipe()
	go l.Carry(ctx, wire, connect)
	return near
}

// Carry joins a connection to the one that connect makes. It ends both as soon as either has ended and its data has arrived.
func (l *Link) Carry(ctx context.Context, near net.Conn, connect func() (net.Conn, error)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })
	// The handshake takes a round trip. A dial that is given up before then never reaches the target.
	dialing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	sent := make(chan chunk, inFlight)
	go func() {
		defer giveUp()
		l.read(ctx, near, sent)
	}()
	if !l.await(dialing, time.Now().Add(l.transit()+l.transit()), firstDialRetry) {
		return
	}
	far, err := connect()
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	go func() {
		defer cancel()
		l.deliver(ctx, sent, far)
	}()
	answered := make(chan chunk, inFlight)
	go l.read(ctx, far, answered)
	l.deliver(ctx, answered, near)
}

// chunk is data on its way. An empty one is the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

func (l *Link) deliver(ctx context.Context, chunks <-chan chunk, to net.Conn) {
	for c := range chunks {
		if !l.await(ctx, c.due, Retransmission) || len(c.data) == 0 {
			return
		}
		if _, err := to.Write(c.data); err != nil {
			return
		}
	}
}

func (l *Link) read(ctx context.Context, from net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, chunkSize)
	for {
		// A connection returns data or an error, and every error ends the stream.
		n, _ := from.Read(buffer)
		select {
		case chunks <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(l.transit())}:
		case <-ctx.Done():
			return
		}
		if n == 0 {
			return
		}
	}
}
