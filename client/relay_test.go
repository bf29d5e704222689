package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestADelayedReadingSetsNoClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w signedState
		read := func(readingMs int64, took time.Duration) int64 {
			askedAt := time.Now()
			time.Sleep(took)
			return w.noteTime(readingMs, askedAt)
		}
		// The second reading was held for 20 s. The third is prompt, and shows that this machine's clock runs fast.
		got := []int64{read(1_000, 0), read(1_000, 20*time.Second), read(20_000, 0), read(50_000, time.Second)}
		if want := []int64{1_000, 21_000, 20_000, 50_000}; !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestARelayThatSitsOnNewsIsLeft(t *testing.T) {
	const now, took, patience = 100_000, 25 * time.Second, 5 * time.Second
	for name, test := range map[string]struct {
		signedAt, seedAt int64
		left             bool
	}{
		"no news":              {signedAt: now, seedAt: 1},
		"fresh news":           {signedAt: now, seedAt: now - 100},
		"it held the answer":   {signedAt: now - 20_000, seedAt: 1, left: true},
		"it held the question": {signedAt: now, seedAt: now - 20_000, left: true},
	} {
		t.Run(name, func(t *testing.T) {
			byPollAndWatch(t, 0, func(t *testing.T, poll pollFunc, _ time.Duration) {
				network, mocks := startRelays(t, 2)
				c, preferred := newClient(t, network, mocks, Options{})
				c.signed.noteTime(now-took.Milliseconds(), time.Now())
				c.signed.noteEpoch(&pb.Epoch{SealedAt: 1, Params: &pb.Params{ValidationMs: patienceParts * patience.Milliseconds()}}, 0)
				epoch := &pb.Epoch{SealedAt: 1, SeedAt: test.seedAt, Params: &pb.Params{ValidationMs: patienceParts * patience.Milliseconds()}}
				pollEnd := time.Now().Add(took)
				for _, m := range mocks {
					m.reaches = mocks
					m.onWatch = func(context.Context) *pb.WatchResponse {
						if m == preferred[0] && time.Now().Before(pollEnd) {
							time.Sleep(took)
							return &pb.WatchResponse{Epoch: epoch, Now: test.signedAt}
						}
						return &pb.WatchResponse{Epoch: epoch, Now: now + time.Since(pollEnd).Milliseconds()}
					}
				}
				must[*pb.WatchResponse](t)(poll(t, c, &pb.WatchRequest{WaitMs: took.Milliseconds()}))
				time.Sleep(patience)
				err := claim(t, c)
				if left := preferred[0].claims.Load() == 0; left != test.left || err != nil {
					t.Errorf("left is %v: %v", left, err)
				}
			})
		})
	}
}

func dropCall(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestARelayThatDropsACallIsLeftForOneThatIsPrompt(t *testing.T) {
	for name, test := range map[string]struct {
		second func(*mock)
		limit  time.Duration
	}{
		"is well":   {func(*mock) {}, silenceLimit},
		"is down":   {(*mock).stop, silenceLimit},
		"is paused": {func(m *mock) { m.paused.Store(true) }, 2 * silenceLimit},
		"drops too": {func(m *mock) { m.onClaim = dropCall }, 2 * silenceLimit},
	} {
		t.Run("the next "+name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 3)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].onClaim = dropCall
				test.second(preferred[1])
				start := time.Now()
				if err := claim(t, c); err != nil || time.Since(start) > test.limit {
					t.Errorf("after %v of virtual time: %v", time.Since(start), err)
				}
			})
		})
	}
}

func TestOverloadOfEveryRelayCostsOnlyTime(t *testing.T) {
	const posts, queue = 5, 25 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 5)
		for _, m := range mocks {
			m.onClaim, m.handshake = answerAfter(queue), queue/3
		}
		c, preferred := newClient(t, network, mocks, Options{})
		for range posts {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(queue)
		if total(mocks, claimsOf) != posts+1 || preferred[0].claims.Load() != posts || total(mocks, liveOf) != 1 {
			t.Errorf("%d calls took %d posts, and left %d connections", posts, total(mocks, claimsOf), total(mocks, liveOf))
		}
	})
}

func TestAPostMayQueueLongerInALargeEpoch(t *testing.T) {
	for _, c := range []struct {
		claims             uint32
		window, post, poll time.Duration
	}{
		{4000, 10 * time.Minute, 30 * time.Second, 30 * time.Second},
		{500_000, 10 * time.Minute, 100 * time.Second, 30 * time.Second},
		{1_000_000, time.Hour, 150 * time.Second, 30 * time.Second},
		{1_000_000, 80 * time.Second, 20 * time.Second, 10 * time.Second},
	} {
		client := clusterOf(sitedRelays(1)).client(Options{})
		w := client.signed
		w.noteEpoch(&pb.Epoch{SealedAt: 1, Seal: &pb.Seal{Claims: c.claims}, Params: &pb.Params{ValidationMs: c.window.Milliseconds()}}, 0)
		if post := client.terms(new(pb.PostOpeningRequest)).Queue; post != c.post || w.patience() != c.poll {
			t.Errorf("%+v: a post gets %v, and a poll %v", c, post, w.patience())
		}
	}
}

func TestTheFirstCallEndsTheWaitForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w signedState
		w.noteEpoch(&pb.Epoch{Number: 1}, 0)
		if !w.awaitCalls(t.Context(), 1, time.Second) || w.awaitCalls(t.Context(), 2, time.Second) {
			t.Error("only epoch 1 is known to have no call")
		}
		time.AfterFunc(time.Second, func() { w.noteEpoch(&pb.Epoch{Number: 1, Counts: &pb.Counts{Called: 1}}, 0) })
		if w.awaitCalls(t.Context(), 1, time.Minute) {
			t.Error("the call was missed")
		}
		w.noteEpoch(&pb.Epoch{Number: 2}, 0)
		time.Sleep(currentFor + 1)
		if w.awaitCalls(t.Context(), 2, time.Second) {
			t.Error("an old reading was trusted")
		}
	})
}

func TestOnlyTheOperatorsLaterListIsFollowed(t *testing.T) {
	operator := protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	network := &pb.Network{OperatorKey: operator.Public()}
	operator.Network = protocol.NetworkID(network)
	list := func(generation uint64) *pb.RelayList {
		return operator.Relays(&pb.RelayList{Generation: generation, Relays: []*pb.Relay{{Id: 1, Address: "a:1", TokenHash: make([]byte, 32), TlsKeyHash: make([]byte, 32)}}})
	}
	c, forged := newCluster(network, Options{}).client(Options{}), list(3)
	forged.Relays[0].Address = "b:1"
	for _, offered := range []*pb.RelayList{list(2), list(1), forged} {
		c.cluster.learnRelays(offered)
	}
	if generation := c.Relays().GetGeneration(); generation != 2 {
		t.Errorf("it follows generation %d", generation)
	}
}

func TestPollsLeaveARelayWithTheirClientAlone(t *testing.T) {
	for relays, want := range map[int]int32{1: 2, 2: 1} {
		t.Run(fmt.Sprint(relays), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, relays)
				c, preferred := newClient(t, network, mocks, Options{})
				var held [2]atomic.Int32
				for i, m := range preferred {
					m.onWatch = func(ctx context.Context) *pb.WatchResponse {
						held[i].Add(1)
						<-ctx.Done()
						return nil
					}
				}
				var ended atomic.Int32
				c.options.Observe = func(Attempt) { ended.Add(1) }
				for _, poller := range []*Client{c, c.Share(c.options)} {
					go func() { _, _ = poller.Watch(t.Context(), &pb.WatchRequest{WaitMs: 25_000}) }()
				}
				time.Sleep(time.Second)
				c.route.move(c.route.current(), c.choices(true)[relays-1])
				time.Sleep(time.Second)
				if stayed := 2 - ended.Load(); stayed != want || held[1].Load() != 2-want {
					t.Errorf("%d polls have stayed, and the other relay holds %d", stayed, held[1].Load())
				}
			})
		})
	}
}

func TestARosterOfALaterKeyOutranksAnyOfAnEarlierOne(t *testing.T) {
	signer := func(seed byte) protocol.Signer {
		return protocol.Signer{Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
	}
	keeperAt := func(address string) []*pb.Keeper {
		return []*pb.Keeper{{Id: 2, Key: signer(address[0]).Public(), Address: address, PeerAddress: address}}
	}
	old, next := signer(0), signer(1)
	network := &pb.Network{OperatorKey: old.Public(), GroupKey: mockGroup.Key()}
	old.Network = protocol.NetworkID(network)
	c := newCluster(network, Options{}).client(Options{})
	c.Learn(certified(network, old.Order(&pb.Order{Roster: &pb.Roster{Generation: math.MaxUint64, Keepers: keeperAt("thief:1"), Commits: [][]byte{{1}}}}).GetRoster(), 0))
	c.Learn(certified(network, old.HandOver(&pb.Roster{Generation: 2, Keepers: keeperAt("real:1")}, next), 0))
	if address := c.cluster.members.Load().find(2).address; address != "real:1" {
		t.Errorf("it calls %s", address)
	}
}
