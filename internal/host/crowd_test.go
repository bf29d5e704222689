package host

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// crowdedSeal stands in for cores that a crowd fills: a claim that is sent in the last moments waits as long as those last.
type crowdedSeal struct {
	*record
	lasts time.Duration
	// atServers is set if it waits on its way to a keeper, as notes then do too. Otherwise it waits in the keeper's queue.
	atServers bool
}

func (c crowdedSeal) install(config *Config) { config.API = c }

func (c crowdedSeal) wait(ctx context.Context) error {
	var left time.Duration
	c.read(func() { left = millis(c.net.View().Summary().GetSealAt() - c.clock.now()) })
	if left >= c.lasts {
		return nil
	}
	return sleep(ctx, c.lasts)
}

func (c crowdedSeal) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	if err := c.wait(ctx); err != nil {
		return nil, err
	}
	return c.record.PostClaim(ctx, q)
}

func (c crowdedSeal) PostNote(ctx context.Context, q *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	if c.atServers && c.wait(ctx) != nil {
		return nil, ctx.Err()
	}
	return c.record.PostNote(ctx, q)
}

// lostToAQueue returns the share of its score that a wait costs a host.
func lostToAQueue(t *testing.T, wait time.Duration, atServers bool) float64 {
	claimed := func(queue time.Duration) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(1)...)
			r.start(0, tireless, crowdedSeal{r, queue, atServers}.install)
			share = float64(r.settledScore()) / tirelessScore
		})
		return share
	}
	calm := claimed(0)
	if calm < 0.98 {
		t.Fatalf("with no crowd, it claimed %.3f of its work", calm)
	}
	return 1 - claimed(wait)/calm
}

func TestAQueueAtTheKeepersCostsNoPay(t *testing.T) {
	if lost := lostToAQueue(t, 2*time.Second, false); lost >= 0.001 {
		t.Errorf("a queue of 2 s cost %.1f%% of the score", 100*lost)
	}
}

func TestAStallOfAllServersAcrossTheSealCostsAtMostTwiceItsTime(t *testing.T) {
	testmode.Full(t)
	for _, stall := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 9 * time.Second} {
		if lost := lostToAQueue(t, stall, true); lost > 2*stall.Minutes()+0.001 {
			t.Errorf("a stall of %v cost %.1f%% of a minute's score", stall, 100*lost)
		}
	}
}

// A note has only what the runner has answered, and a request lasts a quarter of the time that is left.
func TestKnownIssueAStallCostsAHostWithARunnerOverTwiceItsTime(t *testing.T) {
	testmode.Full(t)
	const phase, unit, stall = time.Minute, 50 * time.Millisecond, 4800 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs, p.PeriodMs = phase.Milliseconds(), 1_800_000 }, testScore)
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, outputs []byte) error {
			return sleep(ctx, time.Duration(len(outputs)/puzzle.OutputSize)*unit)
		}}
		oneCopy := func(c *Config) { c.Runner.Copies = 1 }
		r.start(0, Plan{Target: tireless.Target}, played.install, oneCopy, crowdedSeal{r, stall, true}.install)
		lost := phase - time.Duration(r.settledScore())*unit
		knownbug.Want(t, lost <= 2*stall, "a stall of %v cost %v of work", stall, lost)
	})
}

func TestKnownIssueAStallOfAllServersBeforeTheSealCostsPay(t *testing.T) {
	lost := lostToAQueue(t, 2*time.Second, true)
	knownbug.Want(t, lost < 0.001, "a queue of 2 s cost %.1f%% of the score", 100*lost)
}

// These are from bench/crowd: what a post and a note take a relay's core, and the least times of a post and of a reading of the clocks.
const postWork, noteWork, quickestPost, quickestTrip = 100 * time.Microsecond, 17 * time.Microsecond, 30 * time.Millisecond, 15 * time.Millisecond

// busyLog is what a crowd's log adds there to the quickest of a host's posts.
const busyLog = 50 * time.Millisecond

const crowdPlayers, relayCores = 200, 4

// crowdedRelays are cores that each serve their messages in order. Each player's message stands for those of its share of a crowd.
type crowdedRelays struct {
	*record
	crowd int

	mu     sync.Mutex
	freeAt [relayCores]time.Time
	served int
}

// pass returns once the next core has served the middle one of the messages that one stands for.
func (c *crowdedRelays) pass(work time.Duration) {
	work *= time.Duration(c.crowd / crowdPlayers)
	c.mu.Lock()
	c.served++
	freeAt := &c.freeAt[c.served%relayCores]
	ahead := max(time.Until(*freeAt), 0)
	*freeAt = time.Now().Add(ahead + work)
	c.mu.Unlock()
	time.Sleep(ahead + work/2)
}

func (c *crowdedRelays) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	c.pass(postWork)
	defer time.Sleep(quickestPost + busyLog*time.Duration(min(c.crowd, 1)))
	return c.record.PostClaim(ctx, r)
}

// PostNote takes both of a host's paths.
func (c *crowdedRelays) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	c.pass(2 * noteWork)
	time.Sleep(quickestTrip)
	return c.record.PostNote(ctx, r)
}

func (c *crowdedRelays) NoteWay() (trip, burst time.Duration) {
	return quickestTrip, time.Duration(c.crowd) * 2 * noteWork / relayCores
}

func TestACrowdAtTheSealCostsNoPay(t *testing.T) {
	testmode.Full(t)
	claimed := func(crowd int) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(crowdPlayers)...)
			relays := &crowdedRelays{record: r, crowd: crowd}
			for i := range crowdPlayers {
				r.start(i, tireless, func(c *Config) { c.API, c.drawPlace = relays, func() float64 { return float64(i) / crowdPlayers } })
			}
			for _, h := range r.net.Hosts {
				r.until(func(e *pb.Epoch) bool { return e.GetSeal() != nil })
				r.read(func() { share += float64(r.net.View().Standing(h.Public()).GetScore()) / tirelessScore / crowdPlayers })
			}
		})
		return share
	}
	calm, crowded := claimed(0), claimed(24_000)
	if lost := 1 - crowded/calm; calm < 0.98 || lost >= 0.001 {
		t.Errorf("alone, hosts claimed %.3f of their work, and in a crowd %.3f%% less", calm, 100*lost)
	}
}
