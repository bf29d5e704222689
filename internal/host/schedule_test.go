package host

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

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

// playPosts plays a production work phase against keepers that take posts in turn at a fixed rate, over links of
// 10 to 60 ms each way. It returns the number of posts, of those that missed the seal, and the shares of the phase that were claimed.
func playPosts(hosts int, perSecond float64) (posts, late int, meanShare, leastShare float64) {
	e := &pb.Epoch{Params: protocol.DefaultParams(), SealAt: protocol.DefaultParams().GetWorkMs()}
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
		if busyUntil > float64(e.GetSealAt()) {
			late++
			continue
		}
		answered := busyUntil + link()
		p.landed = p.due
		p.note(time.Duration(answered-float64(p.due))*time.Millisecond, p.early)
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
	for _, c := range []struct {
		hosts     int
		perSecond float64
	}{{4_000, 5_000}, {4_000, 50_000}, {100_000, 5_000}, {100_000, 50_000}, {100_000, 10_000}, {40_000, 1_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			posts, late, mean, least := playPosts(c.hosts, c.perSecond)
			t.Logf("%.2f posts a host, %d late; shares of the phase: mean %.4f, least %.4f", float64(posts)/float64(c.hosts), late, mean, least)
			burst := float64(c.hosts) / c.perSecond / 600
			if posts > postsAnEpoch*c.hosts || late > c.hosts/100 || least < 0.98-queueFactor*burst || mean < 0.995-2*burst {
				t.Error("hosts posted too often, too late or too early")
			}
		})
	}
}

func TestAFewHostsTakeNoSlowCommitForAQueue(t *testing.T) {
	const quickest = 100 * time.Millisecond
	for claims, want := range map[uint32]int64{25: ClosingMargin(quickest).Milliseconds(), 2000: closingSlackMs + queueFactor*200} {
		e := &pb.Epoch{Params: protocol.DefaultParams(), Counts: &pb.Counts{Claims: claims}}
		_, closingMs := postPlan{epoch: e, postTimes: postTimes{crowded: 3 * quickest, quickest: quickest, earlyPosts: 2}}.margins()
		if closingMs != want {
			t.Errorf("one of %d hosts leaves %d ms, not %d", claims, closingMs, want)
		}
	}
}
