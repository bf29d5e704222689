package host

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// poster is a host that posts by its plan. Times are in milliseconds of the work phase.
type poster struct {
	postTimes
	// The next post is planned for due, and reaches the keepers at arrives.
	due     int64
	arrives float64
	early   bool
	// landed is when the last post that beat the seal was begun.
	landed int64
}

type posters []*poster

func (p posters) Len() int           { return len(p) }
func (p posters) Less(i, j int) bool { return p[i].arrives < p[j].arrives }
func (p posters) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *posters) Push(x any)        { *p = append(*p, x.(*poster)) }

func (p *posters) Pop() any {
	last := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return last
}

// crowd is hosts whose posts are taken in turn at a fixed rate.
type crowd struct {
	hosts     int
	perSecond float64
	workMs    int64
	// atKeepers is set if posts wait at the keepers, and not on their way there.
	atKeepers bool
}

// playPosts plays a work phase over links of 10 to 60 ms each way.
// It returns the number of posts, of those that missed the seal, and the shares of the phase that were claimed.
func playPosts(c crowd) (posts, late int, meanShare, leastShare float64) {
	e := &pb.Epoch{Params: protocol.DefaultParams(), SealAt: c.workMs}
	e.Params.WorkMs = c.workMs
	hosts, perSecond := c.hosts, c.perSecond
	random := rand.New(rand.NewPCG(1, 2))
	link := func() float64 { return 10 + 50*random.Float64() }
	var waiting posters
	plan := func(p *poster, free float64) {
		p.due, p.early = postPlan{epoch: e, postTimes: p.postTimes, afterEarly: p.early}.next(p.due)
		if p.due = max(p.due, int64(free)); p.due < e.GetSealAt() {
			p.arrives = float64(p.due) + link()
			heap.Push(&waiting, p)
		}
	}
	all := make([]poster, hosts)
	for i := range all {
		plan(&all[i], 0)
	}
	for busyUntil := 0.0; waiting.Len() > 0; posts++ {
		p := heap.Pop(&waiting).(*poster)
		busyUntil = max(busyUntil, p.arrives) + 1000/perSecond
		reached := busyUntil
		if c.atKeepers {
			reached = p.arrives
		}
		if max(reached, busyUntil-float64(ledger.PassageMs(e.GetParams()))) > float64(e.GetSealAt()) {
			late++
			continue
		}
		answered := busyUntil + link()
		p.landed = p.due
		p.note(millis(int64(reached)-p.due), millis(int64(answered)-p.due), p.early)
		plan(p, answered)
	}
	leastShare = 1
	for _, p := range all {
		share := float64(p.landed) / float64(e.GetSealAt())
		meanShare, leastShare = meanShare+share/float64(hosts), min(leastShare, share)
	}
	return posts, late, meanShare, leastShare
}

func TestLastPostsFitBeforeTheSealAtAnyRateOfTheKeepers(t *testing.T) {
	testmode.Full(t)
	for _, c := range []struct {
		hosts     int
		perSecond float64
	}{{4_000, 5_000}, {4_000, 50_000}, {100_000, 5_000}, {100_000, 50_000}, {100_000, 10_000}, {40_000, 1_000}} {
		for _, atKeepers := range []bool{false, true} {
			t.Run(fmt.Sprint(c, atKeepers), func(t *testing.T) {
				posts, late, mean, least := playPosts(crowd{c.hosts, c.perSecond, protocol.DefaultParams().GetWorkMs(), atKeepers})
				t.Logf("%.2f posts a host, %d late; shares of the phase: mean %.4f, least %.4f", float64(posts)/float64(c.hosts), late, mean, least)
				burst := float64(c.hosts) / c.perSecond / 600
				most := postsAnEpoch * c.hosts
				if atKeepers {
					most += c.hosts / 1000 // a host whose closing post was its first quick one has time for another
				}
				if posts > most || late > c.hosts/100 || least < 0.98-queueFactor*burst || mean < 0.995-2*burst {
					t.Error("hosts posted too often, too late or too early")
				}
			})
		}
	}
}

func TestManyHostsWorkNearlyAllOfAShortPhase(t *testing.T) {
	testmode.Full(t)
	for atKeepers, leastMean := range map[bool]float64{false: 0.97, true: 0.99} {
		c := crowd{hosts: 100_000, perSecond: 75_000, workMs: 60_000, atKeepers: atKeepers}
		_, late, mean, _ := playPosts(c)
		t.Logf("%+v: %d late posts, and a mean share of %.4f", c, late, mean)
		if late > c.hosts/100 || mean < leastMean {
			t.Error("hosts posted too late or too early")
		}
	}
}

func TestClosingPostsAreCopiedOnlyWhereThereIsRoom(t *testing.T) {
	for claims, want := range map[uint32]bool{4_000: true, 100_000: false} {
		e := &pb.Epoch{Params: protocol.DefaultParams(), Counts: &pb.Counts{Claims: claims}}
		if got := (postPlan{epoch: e}).hasRoomForCopies(); got != want {
			t.Errorf("got %v for %d claims", got, claims)
		}
	}
}

func TestAFewHostsTakeNoSlowCommitForAQueue(t *testing.T) {
	const quickest = 100 * time.Millisecond
	times := leastTimes{crowded: 3 * quickest, quickest: quickest}
	for claims, want := range map[uint32]int64{25: ClosingMargin(quickest).Milliseconds(), 2000: closingSlackMs + queueFactor*200} {
		e := &pb.Epoch{Params: protocol.DefaultParams(), Counts: &pb.Counts{Claims: claims}}
		_, closingMs := postPlan{epoch: e, postTimes: postTimes{toKeeper: times, toAnswer: times, earlyPosts: 2}}.margins()
		if closingMs != want {
			t.Errorf("one of %d hosts leaves %d ms, not %d", claims, closingMs, want)
		}
	}
}

func TestNotesKeepTheLeastMarginHoweverLongTheKeepersQueue(t *testing.T) {
	const quickest = 100 * time.Millisecond
	for _, queue := range []time.Duration{0, time.Second, 20 * time.Second} {
		e := &pb.Epoch{Params: protocol.DefaultParams(), Counts: &pb.Counts{Claims: 100_000}}
		e.SealAt = e.GetParams().GetWorkMs()
		times := leastTimes{crowded: quickest + queue, quickest: quickest}
		plan := postPlan{epoch: e, postTimes: postTimes{toKeeper: times, toAnswer: times, earlyPosts: 2}, notes: true}
		safeMs, _ := plan.margins()
		first, _ := plan.next(e.GetSealAt() - safeMs)
		last, _ := plan.next(first)
		after, _ := plan.next(last)
		if !plan.closes(first) || first >= last || e.GetSealAt()-last != ClosingMargin(quickest).Milliseconds() || after <= e.GetSealAt() {
			t.Errorf("with a queue of %v, the safe post is followed by raises at %d, %d and %d", queue, first, last, after)
		}
	}
}

func TestANotesMarginGoesByItsTripAndTurnAndNoServerWidensOrNarrowsIt(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ trip, turn, toKeeper, toAnswer, want time.Duration }{
		"a quick log":          {300 * ms, 0, 200 * ms, 300 * ms, 550 * ms},
		"a calm log":           {300 * ms, 0, 200 * ms, 400 * ms, 700 * ms},
		"a busy log":           {300 * ms, 0, 200 * ms, 900 * ms, 700 * ms},
		"a keeper that lies":   {800 * ms, 0, 1, 900 * ms, 1450 * ms},
		"a delayed reading":    {4000 * ms, 0, 200 * ms, 400 * ms, 700 * ms},
		"no reading":           {0, 0, 200 * ms, 400 * ms, 700 * ms},
		"a turn, from afar":    {300 * ms, 250 * ms, 200 * ms, 400 * ms, 850 * ms},
		"a late turn, nearby":  {20 * ms, 50 * ms, 10 * ms, 90 * ms, 160 * ms},
		"an early one, nearby": {20 * ms, 250 * ms, 10 * ms, 90 * ms, 310 * ms},
	} {
		plan := postPlan{epoch: &pb.Epoch{Params: protocol.DefaultParams()}, notes: true, noteTrip: c.trip, noteTurn: c.turn}
		plan.toKeeper.quickest, plan.toAnswer.quickest = c.toKeeper, c.toAnswer
		if _, got := plan.margins(); millis(got) != c.want {
			t.Errorf("with %s, the margin is %d ms, not %v", name, got, c.want)
		}
	}
}
