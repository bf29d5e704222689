package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lostShare returns the share of their scores that some hosts lose with one API, beside another.
func lostShare(t *testing.T, hosts int, calm, crowded func(*record) API) float64 {
	claimed := func(api func(*record) API) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(hosts)...)
			shared := api(r)
			for i := range hosts {
				r.start(i, tireless, func(config *Config) { config.API = shared })
			}
			settled := r.settle()
			for _, h := range r.net.Hosts[:hosts] {
				share += float64(h.In(settled).GetClaim().GetScore()) / tirelessScore / float64(hosts)
			}
		})
		return share
	}
	whole := claimed(calm)
	if whole < 0.98 {
		t.Fatalf("with no crowd, they claimed %.3f of their work", whole)
	}
	return 1 - claimed(crowded)/whole
}

// queueAtKeepers has a claim that is posted in the last moments wait for as long as those last.
type queueAtKeepers struct {
	*record
	lasts time.Duration
}

func (q queueAtKeepers) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	var left time.Duration
	q.read(func() { left = millis(q.net.View().Summary().GetSealAt() - q.clock.now()) })
	if left < q.lasts && sleep(ctx, q.lasts) != nil {
		return nil, ctx.Err()
	}
	return q.record.PostClaim(ctx, r)
}

func TestAQueueAtTheKeepersCostsNoPay(t *testing.T) {
	queueOf := func(lasts time.Duration) func(*record) API {
		return func(r *record) API { return queueAtKeepers{r, lasts} }
	}
	if lost := lostShare(t, 1, queueOf(0), queueOf(2*time.Second)); lost >= 0.001 {
		t.Errorf("a queue of 2 s cost %.1f%% of the score", 100*lost)
	}
}

// These are a relay's costs in journal/a-crowd-at-the-servers.md. Keepers are taken to need calmPost for any post.
const postWork, noteWork, calmPost = 100 * time.Microsecond, 19 * time.Microsecond, 30 * time.Millisecond

const crowdPlayers = 200

// crowdedRelays are cores that each serve their messages in order. Each player's message stands for those of its share of a crowd, which keeps perfect time.
type crowdedRelays struct {
	*record
	crowd int

	mu     sync.Mutex
	freeAt [4]time.Time
	chance *rand.Rand
}

// cores returns two at random.
func (c *crowdedRelays) cores() (home, spare int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	order := c.chance.Perm(len(c.freeAt))
	return order[0], order[1]
}

// pass returns once a core has served the middle one of the messages that one stands for.
func (c *crowdedRelays) pass(core int, work time.Duration) {
	work *= time.Duration(c.crowd / crowdPlayers)
	c.mu.Lock()
	ahead := max(time.Until(c.freeAt[core]), 0)
	c.freeAt[core] = time.Now().Add(ahead + work)
	c.mu.Unlock()
	time.Sleep(ahead + work/2)
}

func (c *crowdedRelays) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	home, _ := c.cores()
	c.pass(home, postWork)
	answer, err := c.record.PostClaim(ctx, r)
	c.read(func() { answer.ReceivedAt = c.clock.now() })
	time.Sleep(calmPost)
	return answer, err
}

func (c *crowdedRelays) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	home, spare := c.cores()
	var copies sync.WaitGroup
	defer copies.Wait()
	for core, delay := range map[int]time.Duration{home: 0, spare: schedule.SpareNoteDelay(c.crowd)} {
		copies.Go(func() {
			time.Sleep(delay)
			c.pass(core, noteWork)
			_, _ = c.record.PostNote(ctx, r)
		})
	}
	return new(pb.PostNoteResponse), nil
}

func TestACrowdAtTheSealCostsNoPay(t *testing.T) {
	testmode.Full(t)
	crowdOf := func(crowd int) func(*record) API {
		return func(r *record) API {
			return &crowdedRelays{record: r, crowd: crowd, chance: rand.New(rand.NewPCG(1, 2))}
		}
	}
	if lost := lostShare(t, crowdPlayers, crowdOf(0), crowdOf(24_000)); lost >= 0.001 {
		t.Errorf("the crowd lost %.3f%% of its scores", 100*lost)
	}
}
