package serve

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

func signerOf(seed byte) protocol.Signer {
	return protocol.Signer{Network: []byte("network"), Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

var loneKeeper, weightyHost = signerOf(1), signerOf(2)

// newsroom is a server of bulletins, in a network of one keeper.
type newsroom struct {
	*fixture
	service  *Bulletins
	revision uint64
}

func newNewsroom(t testing.TB, memory int64) *newsroom {
	roster := &pb.Roster{Keepers: []*pb.Keeper{{Id: 1, Key: loneKeeper.Public()}}}
	n := &newsroom{service: &Bulletins{
		Signers:      &bulletins.Signers{Board: &bulletins.Board{Network: loneKeeper.Network, Roster: func() *pb.Roster { return roster }}},
		Followed:     func() (*pb.Roster, *pb.RelayList) { return nil, nil },
		Revision:     func() (uint64, bool) { return 0, true },
		PresenceHash: []byte("this server"), WeightOf: func(host []byte) uint64 {
			if bytes.Equal(host, weightyHost.Public()) {
				return 1
			}
			return 0
		},
	}}
	n.revise()
	n.fixture = newFixtureOf(t, memory, api.UnimplementedRecordServiceHandler{}, n.service.Register)
	return n
}

// revise publishes a new revision, whose news are about as large as a real epoch's.
func (n *newsroom) revise() {
	n.revision++
	news := get(proto.Marshal(&pb.News{Epoch: &pb.Epoch{Revision: n.revision, Challenge: make([]byte, 500)}}))
	hash := sha256.Sum256(news)
	b := &pb.Bulletin{Index: n.revision, NewsHash: hash[:]}
	b.Signatures = []*pb.KeeperSignature{{Keeper: 1, Signature: loneKeeper.Sign(protocol.BulletinHash(loneKeeper.Network, b))}}
	n.service.Signers.Board.Add(1, []*pb.Bulletin{b}, news)
}

// subscribe opens a stream on a new connection, and returns what reads its next frame.
func (n *newsroom) subscribe(request *pb.StreamBulletinsRequest) (next func() (frames.Kind, []byte), hangUp func()) {
	conn := n.dialFrames()
	get(conn.Write(get(frames.Encode(frames.Call, 7, api.BulletinServiceStreamBulletinsProcedure, request)).Bytes))
	reader := &frames.Reader{From: conn}
	return func() (frames.Kind, []byte) {
		h := get(reader.Next())
		return h.Kind, get(reader.Body(h)).Bytes
	}, func() { get(0, conn.Close()) }
}

func TestAStreamInFramesHoldsNoRoomAndGetsEachRevision(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, 64*mib)
	next, hangUp := n.subscribe(new(pb.StreamBulletinsRequest))
	for range 3 {
		message := new(pb.StreamBulletinsResponse)
		for message.GetBulletin().GetIndex() < n.revision {
			_, body := next()
			get(0, proto.Unmarshal(body, message))
		}
		get(bulletins.ReadNews(message.GetBulletin(), message.GetNews()))
		n.revise()
	}
	if used := n.memory.Used(); used > 0 {
		t.Errorf("it holds %d bytes", used)
	}
	hangUp()
	n.until("the stream is forgotten", func() bool { return len(n.service.audience.everyone()) == 0 })
}

func TestOnlyAHostWithWeightMakesItsConnectionKnown(t *testing.T) {
	t.Parallel()
	n, stranger := newNewsroom(t, 64*mib), signerOf(3)
	for _, c := range []struct {
		name     string
		presence *pb.Presence
		answer   frames.Kind
		known    int
	}{
		{"nobody", nil, frames.Part, 0},
		{"a key with no weight", &pb.Presence{Host: stranger.Public(), Signature: stranger.Sign(n.service.PresenceHash)}, frames.Part, 0},
		{"another's name", &pb.Presence{Host: weightyHost.Public(), Signature: stranger.Sign(n.service.PresenceHash)}, frames.Refusal, 0},
		{"another server's", &pb.Presence{Host: weightyHost.Public(), Signature: weightyHost.Sign([]byte("that server"))}, frames.Refusal, 0},
		{"the host", &pb.Presence{Host: weightyHost.Public(), Signature: weightyHost.Sign(n.service.PresenceHash)}, frames.Part, 1},
	} {
		next, _ := n.subscribe(&pb.StreamBulletinsRequest{Presence: c.presence})
		if kind, _ := next(); kind != c.answer || n.KnownKeys() != c.known {
			t.Errorf("%s got a frame of kind %d, and %d keys are known", c.name, kind, n.KnownKeys())
		}
	}
}

func every(beat time.Duration) *pb.StreamBulletinsRequest {
	return &pb.StreamBulletinsRequest{BeatMs: beat.Milliseconds()}
}

func TestSpareStreamsAreToldLast(t *testing.T) {
	var all audience
	var order []bool
	for _, spare := range []bool{true, false, true, false, false} {
		all.join(&pb.StreamBulletinsRequest{Spare: spare}, func(*issue) { order = append(order, spare) })
	}
	for _, m := range all.everyone() {
		m.push(nil)
	}
	if !slices.Equal(order, []bool{false, false, false, true, true}) {
		t.Errorf("they are told in the order %v", order)
	}
}

func TestTheHeaviestHostsAreToldFirst(t *testing.T) {
	weights := map[string]uint64{"light": 100, "heavy": 1 << 63, "middling": 4000, "spare": 1 << 63}
	all := audience{weightOf: func(host []byte) uint64 { return weights[string(host)] }}
	var order []string
	for _, host := range []string{"spare", "newcomer", "light", "heavy", "middling"} {
		request := &pb.StreamBulletinsRequest{Presence: &pb.Presence{Host: []byte(host)}, Spare: host == "spare"}
		all.join(request, func(*issue) { order = append(order, host) })
	}
	want := func(hosts ...string) {
		t.Helper()
		order = nil
		for _, m := range all.everyone() {
			m.push(nil)
		}
		if !slices.Equal(order, hosts) {
			t.Errorf("they are told in the order %v", order)
		}
	}
	want("heavy", "middling", "light", "newcomer", "spare")
	weights["newcomer"] = 9000
	all.dueForBeat(time.Now().Add(usualBeat))
	want("heavy", "newcomer", "middling", "light", "spare")
}

func TestClientsThatDoNotReadHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all audience
		deaf, told := make(chan struct{}), 4*runtime.GOMAXPROCS(0)
		heard := make(chan struct{}, told)
		defer close(deaf)
		for range told {
			all.join(every(time.Second), func(*issue) { <-deaf })
			all.join(every(time.Second), func(*issue) { heard <- struct{}{} })
		}
		tell(all.everyone(), nil)
		synctest.Wait()
		if len(heard) != told {
			t.Errorf("%d of %d have heard", len(heard), told)
		}
	})
}

func TestARoundThatIsStoppedHandsOnThoseItHasNotTold(t *testing.T) {
	var all audience
	for range 5 {
		all.join(every(time.Second), nil)
	}
	members := all.everyone()
	for taken, want := range map[int64][]int{0: {0, 1, 2, 3, 4}, 2: {2, 3, 4, 0, 1}, 9: {0, 1, 2, 3, 4}} {
		r := &round{members: members}
		r.taken.Store(taken)
		var order []int
		for _, m := range aheadOf(all.everyone(), r.stop()) {
			order = append(order, m.place)
		}
		if !slices.Equal(order, want) || len(r.stop()) > 0 {
			t.Errorf("after %d, the next round has the order %v", taken, order)
		}
	}
}

func TestOnlyTheFirstIssueWithAChallengeBeginsWithTheHeaviestAgain(t *testing.T) {
	with := func(challenge, early []byte) *issue {
		return &issue{latest: &bulletins.Confirmed{News: &pb.News{Epoch: &pb.Epoch{Challenge: challenge}}}, early: early}
	}
	waiting, early, working := with(nil, nil), with(nil, []byte("news")), with([]byte("challenge"), nil)
	if !working.beginsWork(waiting) || !early.beginsWork(waiting) || working.beginsWork(early) || working.beginsWork(working) || waiting.beginsWork(new(issue)) {
		t.Error("it is not so")
	}
}

func TestEachStreamKeepsItsOwnBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all audience
		var beats [3]int
		leave := all.join(every(time.Second), func(*issue) { beats[0]++ })
		all.join(every(2*time.Second), func(*issue) { beats[1]++ })
		all.join(every(15*time.Second), func(*issue) { beats[2]++ })
		const step = 700 * time.Millisecond
		for i := range 100 {
			time.Sleep(step)
			if i == 50 {
				leave()
			}
			for _, m := range all.dueForBeat(time.Now()) {
				m.push(nil)
			}
		}
		if beats != [...]int{35, 35, 4} {
			t.Errorf("in 70 s they had %v beats", beats)
		}
	})
}

// BenchmarkPushingARevision times the writes to a relay's streams over loopback, with the kernel's delivery. Run it with -cpu 1 for a core's rate.
func BenchmarkPushingARevision(b *testing.B) {
	const streams = 5000
	n := newNewsroom(b, 4096*mib)
	for range streams {
		next, _ := n.subscribe(&pb.StreamBulletinsRequest{BeatMs: MaxWait.Milliseconds()})
		next()
	}
	var told sync.WaitGroup
	n.service.audience.join(&pb.StreamBulletinsRequest{Spare: true}, func(*issue) { told.Done() })
	for b.Loop() {
		told.Add(1)
		n.revise()
		told.Wait()
	}
	b.ReportMetric(float64(b.N*streams)/b.Elapsed().Seconds(), "streams/s")
}

func TestStreamsAreToldAtOnceOfAStallAndOfANewListOfRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := &pb.Roster{Keepers: []*pb.Keeper{{Id: 1, Key: loneKeeper.Public()}}}
		var known, relays atomic.Uint64
		var outOfService atomic.Bool
		n := &newsroom{service: &Bulletins{
			Signers:  &bulletins.Signers{Board: &bulletins.Board{Network: loneKeeper.Network, Roster: func() *pb.Roster { return roster }}},
			Followed: func() (*pb.Roster, *pb.RelayList) { return nil, &pb.RelayList{Generation: relays.Load()} },
			Revision: func() (uint64, bool) { return known.Load(), !outOfService.Load() },
		}}
		n.revise()
		var told atomic.Pointer[issue]
		defer n.service.audience.join(&pb.StreamBulletinsRequest{BeatMs: time.Hour.Milliseconds()}, told.Store)()
		go n.service.publish(t.Context())
		for _, step := range []struct {
			what    string
			happen  func()
			after   time.Duration
			stalled bool
		}{
			{"a new list", func() { relays.Store(2) }, beatStep, false},
			{"a revision that is not signed yet", func() { known.Store(2) }, longestLag / 2, false},
			{"one that is signed, with the next unsigned", func() { n.revise(); known.Store(3) }, longestLag - beatStep, false},
			{"a revision that stays unsigned", func() {}, 2 * beatStep, true},
			{"its signature", n.revise, 0, false},
			{"the end of the service", func() { outOfService.Store(true) }, beatStep, true},
			{"its return", func() { outOfService.Store(false) }, beatStep, false},
		} {
			step.happen()
			time.Sleep(step.after)
			synctest.Wait()
			if got := told.Load(); got == nil || got.message(0).GetStalled() != step.stalled || got.relays.GetGeneration() != 2 {
				t.Fatalf("after %s a stream has been told %+v", step.what, got)
			}
		}
	})
}

// BenchmarkAChallengeThatMoves has another revision follow a challenge after a fifth of the home streams. A write is 10 µs of work.
// It counts all writes, and those that come before a home stream has the challenge. Run it with -cpu 1.
func BenchmarkAChallengeThatMoves(b *testing.B) {
	const homes, write = 5000, 10 * time.Microsecond
	roster := &pb.Roster{Keepers: []*pb.Keeper{{Id: 1, Key: loneKeeper.Public()}}}
	var allWrites, waited atomic.Int64
	for b.Loop() {
		n := &newsroom{service: &Bulletins{
			Signers:  &bulletins.Signers{Board: &bulletins.Board{Network: loneKeeper.Network, Roster: func() *pb.Roster { return roster }}},
			Followed: func() (*pb.Roster, *pb.RelayList) { return nil, nil },
			Revision: func() (uint64, bool) { return 0, true },
		}}
		var moved sync.WaitGroup
		moved.Add(2 * homes)
		before := allWrites.Load()
		for i := range 2 * homes {
			var has atomic.Uint64
			n.service.audience.join(&pb.StreamBulletinsRequest{Spare: i >= homes}, func(news *issue) {
				revision := news.latest.Bulletin.GetIndex()
				had := has.Load()
				if had >= revision || !has.CompareAndSwap(had, revision) && revision == 1 {
					return
				}
				for start, now := time.Now(), time.Now(); now.Sub(start) < write; {
					now = time.Now()
				}
				if place := allWrites.Add(1) - before; had == 0 && i < homes {
					waited.Add(place)
				}
				if revision == 2 {
					moved.Done()
				} else if i == homes/5 {
					n.revise()
				}
			})
		}
		ctx, stop := context.WithCancel(b.Context())
		go n.service.publish(ctx)
		time.Sleep(20 * time.Millisecond)
		n.revise()
		moved.Wait()
		stop()
	}
	b.ReportMetric(float64(waited.Load())/float64(b.N*homes), "writes-ahead/home")
	b.ReportMetric(float64(allWrites.Load())/float64(b.N), "writes/op")
}
