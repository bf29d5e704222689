package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// unreadSocket returns a real socket in which a byte has lain for some time at least.
func unreadSocket(t *testing.T, lain time.Duration) syscall.Conn {
	listener := must[net.Listener](t)(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near := must[net.Conn](t)(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _ = near.Close() })
	far := must[net.Conn](t)(listener.Accept())
	t.Cleanup(func() { _ = far.Close() })
	if tcp.HasUnread(near) {
		t.Fatal("a new socket has unread bytes")
	}
	must[int](t)(far.Write([]byte{0}))
	for !tcp.HasUnread(near) || tcp.SinceArrival(near) < lain {
		time.Sleep(time.Millisecond)
	}
	return near.(syscall.Conn)
}

// starvedConn is a mock's connection whose reads are late while that is set. The kernel's word on it is that on a real socket.
type starvedConn struct {
	net.Conn
	socket syscall.Conn
	late   *atomic.Int64
}

func (c starvedConn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

func (c starvedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(c.late.Swap(0)))
	return n, err
}

func starvedClient(t *testing.T, socket syscall.Conn) (c *Client, preferred []*mock, nextReadLate *atomic.Int64) {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // lets probes and dials run out
	network, mocks := startRelays(t, 2)
	nextReadLate = new(atomic.Int64)
	c, preferred = newClient(t, network, mocks, Options{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := dialMocks(mocks)(ctx, kind, address)
		return starvedConn{conn, socket, nextReadLate}, err
	}})
	return c, preferred, nextReadLate
}

func TestAnAnswerThatLiesUnreadIsNotHedged(t *testing.T) {
	socket := unreadSocket(t, 0)
	synctest.Test(t, func(t *testing.T) {
		c, preferred, nextReadLate := starvedClient(t, socket)
		for _, late := range []time.Duration{0, 10 * time.Second} {
			synctest.Wait()
			nextReadLate.Store(int64(late))
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		if dials := preferred[1].dials.Load(); dials > 0 {
			t.Errorf("it dialled another relay %d times", dials)
		}
	})
}

func TestNewsThatLayUnreadIsNotHeldAgainstItsRelay(t *testing.T) {
	const now, patience, lain = 1 << 40, 5 * time.Second, 20 * time.Millisecond
	socket := unreadSocket(t, lain)
	for age, wantDials := range map[time.Duration]int32{patience + lain: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, preferred, _ := starvedClient(t, socket)
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
			a := c.begin(t.Context(), c.next(), new(pb.WatchRequest), 0)
			defer a.end()
			epoch := &pb.Epoch{SealedAt: 1, Params: &pb.Params{ValidationMs: patienceParts * patience.Milliseconds()}}
			a.checkNewsDelay(&pb.WatchResponse{Epoch: epoch, Now: now - age.Milliseconds()}, now, age)
			time.Sleep(2 * patience)
			if dials := preferred[1].dials.Load(); dials != wantDials {
				t.Errorf("news that is %v old led to %d dials of another relay, want %d", age, dials, wantDials)
			}
		})
	}
}
