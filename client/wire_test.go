package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// virtual runs a test in virtual time, once for each protocol that the mocks can speak.
func virtual(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	for _, protocol := range mockProtocols {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) }) // lets probes and dials run out
				test(t)
			})
		})
	}
}

// wire is the way to one mock. It is a listener whose connections are in memory.
type wire struct {
	accepted chan net.Conn
	closed   chan struct{}
	close    func()

	// dials counts the tries to connect, and connections those that got through, and live those not yet closed.
	dials, connections, live atomic.Int32
	// handshake is how long a new connection takes to carry its first bytes.
	handshake time.Duration
	// queues has it say meanwhile, as a real server does, that the handshake is in its queue.
	queues bool
	// bytesPerSecond limits what the mock sends, unless it is 0.
	bytesPerSecond int
	// cut loses every packet. A connection that has lost one stays silent, as when a router
	// forgets it. No kernel gives it up, as none would behind a proxy.
	cut atomic.Bool
	// stuck is the number of the one connection that loses every packet, counted from 1.
	stuck atomic.Int32
}

func newWire() *wire {
	w := &wire{accepted: make(chan net.Conn), closed: make(chan struct{})}
	w.close = sync.OnceFunc(func() { close(w.closed) })
	return w
}

func (w *wire) Accept() (net.Conn, error) {
	select {
	case conn := <-w.accepted:
		return conn, nil
	case <-w.closed:
		return nil, net.ErrClosed
	}
}

func (w *wire) Close() error {
	w.close()
	return nil
}

func (w *wire) Addr() net.Addr { return new(net.TCPAddr) }

// dial waits twice as long after each lost greeting, as TCP does.
func (w *wire) dial(ctx context.Context) (net.Conn, error) {
	w.dials.Add(1)
	for retry := time.Second; w.cut.Load(); retry *= 2 {
		select {
		case <-time.After(retry):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	near, nearEnd := net.Pipe()
	far, farEnd := net.Pipe()
	select {
	case w.accepted <- far:
	case <-w.closed:
		return nil, syscall.ECONNREFUSED
	}
	number := w.connections.Add(1)
	w.live.Add(1)
	go func() {
		w.carry(number, nearEnd, farEnd, w.handshake, 0)
		w.live.Add(-1)
	}()
	if w.queues {
		go w.sendNotices(nearEnd)
	}
	go w.carry(number, farEnd, nearEnd, 0, w.bytesPerSecond)
	return near, nil
}

// sendNotices sends the TLS warnings of package listen, at its gaps.
func (w *wire) sendNotices(to net.Conn) {
	start := time.Now()
	for at := 100 * time.Millisecond; at < w.handshake; at *= 2 {
		time.Sleep(at - time.Since(start))
		_, _ = to.Write([]byte{21, 3, 3, 0, 2, 1, 90})
	}
}

// carry copies one direction, with a buffer so large that no sender waits.
func (w *wire) carry(number int32, from, to net.Conn, delay time.Duration, bytesPerSecond int) {
	packets := make(chan []byte, 1<<12)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 1500)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:n]
		}
	}()
	defer to.Close()
	time.Sleep(delay)
	lost := false
	for packet := range packets {
		if bytesPerSecond > 0 {
			time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(bytesPerSecond))
		}
		lost = lost || w.cut.Load() || w.stuck.Load() == number
		if !lost {
			_, _ = to.Write(packet) // the other direction notices a closed end
		}
	}
}
