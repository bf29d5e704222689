package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOnlyAPatientCallToOneKeeperOutlastsASlowHandshake(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		mocks[0].handshake = 9 * time.Second
		c, _ := newClient(t, network, mocks, Options{})
		if err := claim(t, c.At(1)); !Retryable(err) {
			t.Errorf("one try gave %v", err)
		}
		if err := claim(t, c.PatientlyAt(1)); err != nil || mocks[0].claims.Load() != 1 || mocks[1].dials.Load() != 0 {
			t.Errorf("after %d posts, and %d dials of another keeper: %v", mocks[0].claims.Load(), mocks[1].dials.Load(), err)
		}
	})
}

// A server that does not even say that it is busy cannot be told from a forwarder that has lost the dial, so others run beside that.
func TestSlowHandshakeIsNotAbandoned(t *testing.T) {
	const handshake = 15 * time.Second
	for _, test := range []struct {
		queues bool
		hosts  uint32
		dials  int32
	}{{true, 0, 1}, {false, 8000, 1}, {false, 0, int32(handshake / schedule.RedialEvery)}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 1)
				mocks[0].handshake, mocks[0].queues = handshake-time.Millisecond, test.queues
				c, _ := newClient(t, network, mocks, Options{})
				if test.hosts > 0 {
					c.signed.noteEpoch(new(pb.Epoch), test.hosts)
				}
				if err := claimWithin(t, c, handshake); err != nil || mocks[0].dials.Load() > test.dials || mocks[0].claims.Load() != 1 {
					t.Errorf("after %d dials and %d posts: %v", mocks[0].dials.Load(), mocks[0].claims.Load(), err)
				}
			})
		})
	}
}

func TestSlowHandshakesLeadToFewOthers(t *testing.T) {
	firstAndLater(t, func(t *testing.T, prepare func(*Client), rosterDials int32) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.handshake = 8 * time.Second
		}
		c, _ := newClient(t, network, mocks, Options{})
		prepare(c)
		if err := claim(t, c); err != nil || total(mocks, dialsOf) > 2+4*rosterDials {
			t.Errorf("after %d dials: %v", total(mocks, dialsOf), err)
		}
	})
}

func TestKeepersThatAreElectingGetOneConnectionFromAClientThatHadLostThem(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.cut.Store(true)
			m.cutOff.Store(true)
		}
		c, _ := newClient(t, network, mocks, Options{Patience: time.Hour})
		done := make(chan error)
		go func() { done <- claim(t, c) }()
		time.Sleep(40 * time.Second)
		for _, m := range mocks {
			m.cut.Store(false)
		}
		for total(mocks, connectionsOf) == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, m := range mocks {
			m.cutOff.Store(false)
		}
		if err := <-done; err != nil || total(mocks, connectionsOf) > 2 {
			t.Errorf("after %d connections: %v", total(mocks, connectionsOf), err)
		}
	})
}

func TestDialsBackOffWhileEveryKeeperIsDown(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		mocks[0].stop()
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute})
		if err := claim(t, c); !Retryable(err) || mocks[0].dials.Load() > 50 {
			t.Errorf("after %d dials in a minute: %v", mocks[0].dials.Load(), err)
		}
	})
}

// Each of a host's calls finds its own way, and long polls start dials that they do not watch.
func TestEveryCallIsBackSoonAfterAHeal(t *testing.T) {
	testmode.Full(t)
	for outage := 13 * time.Second; outage < time.Minute; outage += 1700 * time.Millisecond {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 5)
				c, _ := newClient(t, network, mocks, Options{Patience: time.Hour})
				if err := claim(t, c); err != nil {
					t.Fatal(err)
				}
				for _, m := range mocks {
					m.cut.Store(true)
				}
				var calls sync.WaitGroup
				for _, waitMs := range []int64{0, 4000, 25_000} {
					calls.Go(func() { must[*pb.WatchResponse](t)(c.Watch(t.Context(), &pb.WatchRequest{WaitMs: waitMs})) })
				}
				time.Sleep(outage)
				for _, m := range mocks {
					m.cut.Store(false)
				}
				healed := time.Now()
				calls.Wait()
				if took := time.Since(healed); took > 3*time.Second {
					t.Errorf("the last call was answered %v of virtual time after the heal", took)
				}
			})
		})
	}
}

func TestConnectionThatLosesEverythingIsReplacedEvenBehindAProxy(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		err := claim(t, c)
		mocks[0].cut.Store(true)
		time.AfterFunc(time.Second, func() { mocks[0].cut.Store(false) })
		if err = errors.Join(err, claim(t, c)); err != nil || mocks[0].dials.Load() != 2 {
			t.Errorf("%d connections: %v", mocks[0].dials.Load(), err)
		}
	})
}

func TestLongPollLeavesADeadConnectionBehindAProxyOnceAPingIsLost(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const limit = 2*pingAfter + time.Second
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		err := claim(t, c)
		mocks[0].cut.Store(true)
		time.AfterFunc(time.Second, func() { mocks[0].cut.Store(false) })
		start, polled := time.Now(), make(chan error)
		go func() {
			_, err := c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 25_000})
			polled <- err
		}()
		if err = errors.Join(err, claim(t, c), <-polled); err != nil || time.Since(start) > limit {
			t.Errorf("the poll was answered after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestBrokenConnectionIsDialledAgainBeforeAnyOtherKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		var conns sync.Map
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := dialMocks(mocks)(ctx, "tcp", address)
			conns.Store(address, conn)
			return conn, err
		}
		c, preferred := newClient(t, network, mocks, Options{Dial: dial})
		err := claim(t, c)
		preferred[0].onClaim = answerAfter(schedule.LeastDelay / 2)
		conn, _ := conns.Load(preferred[0].address())
		time.AfterFunc(schedule.LeastDelay/4, func() { _ = conn.(net.Conn).Close() })
		err = errors.Join(err, claim(t, c))
		if err != nil || preferred[0].dials.Load() != 2 || dialsBesideRoster(mocks) != 2 {
			t.Errorf("its own keeper got %d of %d dials: %v", preferred[0].dials.Load(), dialsBesideRoster(mocks), err)
		}
	})
}

func TestClientDialsItsOwnKeeperAgainOnlyOnceAllIsCalm(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].cut.Store(true)
		start := time.Now()
		for preferred[0].claims.Load() == 0 && time.Since(start) < time.Hour {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
			preferred[0].cut.Store(false)
		}
		if away := time.Since(start); away < returnAfter/2 || away > 2*returnAfter {
			t.Errorf("it went back after %v of virtual time", away)
		}
	})
}

func TestSlowLinkThatCarriesBytesIsNotLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		for _, m := range mocks {
			m.bytesPerSecond, m.padding = 1_000_000/8, 250_000
		}
		c, preferred := newClient(t, network, mocks, Options{})
		claimed := make(chan error)
		time.AfterFunc(time.Second, func() { claimed <- claim(t, c) })
		items, err := countExport(t, c)
		if err = errors.Join(err, <-claimed); items != 10 || err != nil {
			t.Errorf("got %d items: %v", items, err)
		}
		// Each keeper is asked for the roster, with a probe. If that is done in frames, the export needs a second connection.
		// If not, the claim waits behind the export for 20 s, and is hedged.
		connections, others := int32(1), int32(2)
		if preferred[0].speaksFrames() {
			connections, others = 2, 1
		}
		if preferred[0].dials.Load() != connections || preferred[1].dials.Load() != others {
			t.Errorf("the keepers were dialled %d and %d times", preferred[0].dials.Load(), preferred[1].dials.Load())
		}
		if probes := preferred[0].probes.Load() - 1; probes != 0 {
			t.Errorf("a keeper that kept sending was probed %d times", probes)
		}
	})
}

// tunnel answers one CONNECT request, as an HTTP proxy does.
func tunnel(ctx context.Context, client net.Conn, dial dialFunc) {
	defer client.Close()
	request, err := http.ReadRequest(bufio.NewReader(client))
	if err != nil || request.Method != http.MethodConnect {
		return
	}
	keeper, err := dial(ctx, "tcp", request.Host)
	if err != nil {
		return
	}
	defer keeper.Close()
	fmt.Fprint(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(keeper, client) }()
	_, _ = io.Copy(client, keeper)
}

// hasProxy reports whether HTTPS_PROXY is as given. If not, it runs the test in
// a process where it is, since Go reads the variable once for each process.
func hasProxy(t *testing.T, url string) bool {
	if os.Getenv("HTTPS_PROXY") == url {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = []string{"HTTPS_PROXY=" + url}
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return false
}

func TestClientUsesTheProxyThatTheEnvironmentNames(t *testing.T) {
	const proxy = "proxy.invalid:3128"
	if !hasProxy(t, "http://"+proxy) {
		return
	}
	network, mocks := startMocks(t, 1)
	c, _ := newClient(t, network, mocks, Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		if address != proxy {
			return nil, errors.New("the firewall lets only the proxy out")
		}
		near, far := net.Pipe()
		go tunnel(t.Context(), far, dialMocks(mocks))
		return near, nil
	}})
	if err := claim(t, c.At(1)); err != nil {
		t.Error(err)
	}
}

func TestACrowdThatHasLostItsServersSpreadsItsDials(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 2)
		c, _ := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		c.signed.noteEpoch(new(pb.Epoch), 16_000)
		for _, m := range mocks {
			m.stop()
		}
		_ = claimWithin(t, c, 2*time.Second)
		if dials := total(mocks, dialsOf) - 1; dials > 6 {
			t.Errorf("it made %d dials in 2 s", dials)
		}
	})
}

func TestACrowdWhoseRelaysAllRestartWaitsForOneConnection(t *testing.T) {
	const restart, slowDial = 2 * time.Second, 12 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 3)
		var backAt atomic.Pointer[time.Time]
		var dials atomic.Int32
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
			if back := backAt.Load(); back != nil && time.Now().Before(*back) {
				return nil, syscall.ECONNREFUSED
			}
			dials.Add(1)
			return dialMocks(mocks)(ctx, kind, address)
		}})
		c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 16_000)
		c.cluster.seeker.hosts.Store(16_000)
		backAt.Store(new(time.Now().Add(restart)))
		for _, m := range mocks {
			m.handshake = slowDial
		}
		must[any](t)(nil, claim(t, c))
		time.Sleep(time.Minute)
		if dials.Load() != 1 {
			t.Errorf("it made %d connections", dials.Load())
		}
	})
}

func TestCloseLeavesNoConnectionOpen(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, first, others := liarFirst(t)
		all := slices.Concat(others, []*mock{first})
		for _, m := range all {
			m.says(new(pb.GetSettingsResponse))
		}
		others[3].paused.Store(true)
		must[*pb.GetSettingsResponse](t)(c.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
		first.delay.Store(int64(time.Second))
		time.AfterFunc(time.Second/2, c.Close)
		must[*pb.GetSettingsResponse](t)(c.At(first.id).GetSettings(t.Context(), new(pb.GetSettingsRequest)))
		time.Sleep(time.Second)
		if open := total(all, liveOf); open > 0 {
			t.Errorf("%d connections are open", open)
		}
	})
}
