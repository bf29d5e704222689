package client

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestDialOutlastsASlowNameServer(t *testing.T) {
	const lookUp = 12 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, _ := newClient(t, network, mocks, Options{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
			if _, ok := ctx.Deadline(); !ok {
				t.Error("the dial has no deadline to share among a name's addresses")
			}
			sleep(ctx, lookUp)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return dialMocks(mocks)(ctx, kind, address)
		}})
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) > lookUp {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestProxyThatHoldsADialIsDialledAgain(t *testing.T) {
	const proxy = "socks5://proxy.invalid:1080"
	if !hasProxy(t, proxy) {
		return
	}
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		var dials atomic.Int32
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return near, nil
		}})
		if err := claim(t, c); !Retryable(err) || dials.Load() < 3 {
			t.Errorf("after %d dials: %v", dials.Load(), err)
		}
	})
}

// stallingConn stands for a process that gets no core just after one of its reads has returned.
type stallingConn struct {
	net.Conn
	readsLeft int
}

func (c *stallingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.readsLeft--
	if c.readsLeft == 0 {
		time.Sleep(schedule.Limit + time.Second)
	}
	return n, err
}

func TestPostThatWasNeverSentIsNoSuccess(t *testing.T) {
	for stallAt := 1; stallAt <= 5; stallAt++ {
		t.Run("", func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 1)
				var dials atomic.Int32
				c, _ := newClient(t, network, mocks, Options{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
					conn, err := dialMocks(mocks)(ctx, kind, address)
					if dials.Add(1) > 1 {
						return conn, err
					}
					return &stallingConn{Conn: conn, readsLeft: stallAt}, err
				}})
				for range 3 {
					before := mocks[0].claims.Load()
					answer, err := c.PostClaim(t.Context(), new(pb.PostClaimRequest))
					if err != nil || answer == nil || mocks[0].claims.Load() == before {
						t.Errorf("got (%v, %v), and the keeper got %d posts", answer, err, mocks[0].claims.Load()-before)
					}
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestKeepersCertificateWithoutItsKeyIsNoConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		stolen := mocks[0].certificate
		stolen.PrivateKey = must[*ecdsa.PrivateKey](t)(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		impostor := newWire()
		go func() {
			conn, _ := impostor.Accept()
			_ = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{stolen}}).Handshake()
		}()
		c, _ := newClient(t, network, mocks, Options{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return impostor.dial(ctx) }})
		if err := claim(t, c.At(1)); !Retryable(err) || c.route.current().connected() {
			t.Errorf("the keeper counts as connected, after: %v", err)
		}
	})
}

func TestAClientOfManyRelaysDialsLessOftenWhileNoneReplies(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		dialsAMinute := func(relays int) int32 {
			network, mocks := startRelays(t, relays)
			network.Keepers = network.Keepers[:3]
			var dials atomic.Int32
			c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				dials.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := c.GetStatus(ctx, new(pb.GetStatusRequest)); err == nil {
				t.Error("the call succeeded")
			}
			return dials.Load()
		}
		few, many := dialsAMinute(relaysASlowdown), dialsAMinute(5*relaysASlowdown)
		t.Logf("it dialled %d times with few relays, and %d with five times as many", few, many)
		if 4*many > few {
			t.Error("it did not slow down")
		}
	})
}
