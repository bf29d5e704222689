package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/wire/schedule"
)

const promptReturn = tcp.RedialEvery + time.Second

// returnAfterOutage returns how long a client takes to be served after an outage, in which every dial goes as given.
func returnAfterOutage(t *testing.T, servers int, length time.Duration, inOutage func(context.Context) (net.Conn, error)) time.Duration {
	network, mocks := startMocks(t, servers)
	endsAt := time.Now().Add(length)
	c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		if time.Now().Before(endsAt) {
			return inOutage(ctx)
		}
		return dialMocks(mocks)(ctx, kind, address)
	}})
	if err := claim(t, c); err != nil {
		t.Fatal(err)
	}
	return time.Since(endsAt)
}

func TestAClientIsBackSoonAfterAnOutageThatDroppedItsDials(t *testing.T) {
	virtual(t, func(t *testing.T) {
		took := returnAfterOutage(t, 3, 20*time.Second, func(ctx context.Context) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if took > promptReturn {
			t.Errorf("it was served %v after the outage", took)
		}
	})
}

// swallowDial accepts a dial, as a forwarder does, and passes nothing on.
func swallowDial(context.Context) (net.Conn, error) {
	near, forwarder := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, forwarder) }()
	return near, nil
}

func TestAClientIsBackSoonAfterAnOutageInWhichAForwarderAcceptedItsDials(t *testing.T) {
	for length := 20 * time.Second; length < time.Minute; length += 6 * time.Second {
		t.Run(length.String(), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				var dials atomic.Int64
				took := returnAfterOutage(t, 3, length, func(ctx context.Context) (net.Conn, error) {
					dials.Add(1)
					return swallowDial(ctx)
				})
				t.Logf("it made %d dials in the outage, and was served %v after it", dials.Load(), took)
				if took > promptReturn || dials.Load() > int64(2*length/tcp.RedialEvery) {
					t.Fail()
				}
			})
		})
	}
}

func TestAClientFindsTheOneServerThatIsBackBehindItsForwarder(t *testing.T) {
	const servers = 3
	for back := range servers {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, servers)
				endsAt := time.Now().Add(schedule.Limit/2 + time.Second)
				c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
					if time.Now().Before(endsAt) || address != network.GetKeepers()[back].GetAddress() {
						return swallowDial(ctx)
					}
					return dialMocks(mocks)(ctx, kind, address)
				}})
				if err := claim(t, c); err != nil || time.Since(endsAt) > servers*promptReturn {
					t.Errorf("%v after the server came back: %v", time.Since(endsAt), err)
				}
			})
		})
	}
}

func TestDialsThatAForwarderAcceptedDoNotOutlastAShortOutage(t *testing.T) {
	virtual(t, func(t *testing.T) {
		if took := returnAfterOutage(t, 1, 5*time.Second, swallowDial); took > promptReturn {
			t.Errorf("it was served %v after the outage", took)
		}
	})
}
