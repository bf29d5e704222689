package host

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// largestGrowth is how many times as large a request may be as the one that it is sized by.
const largestGrowth = 16

// firstAnswers is how many answers are kept, to show the range of latencies.
const firstAnswers = 32

// timing is what one request to a runner took.
type timing struct {
	units uint64
	took  time.Duration
	// pause is the longest time in which none of the answer came. For a runner that writes it all at the end, that is took.
	pause time.Duration
}

// extendTo notes that more of the answer has come, at some time after the request.
func (r *timing) extendTo(took time.Duration) {
	r.pause = max(r.pause, took-r.took)
	r.took = took
}

func (r timing) pace() float64 { return float64(r.units) / max(r.took, 1).Seconds() }

// timeFor returns how long some units take at the answer's pace.
func (r timing) timeFor(units uint64) time.Duration {
	return time.Duration(float64(r.took) * float64(units) / float64(max(r.units, 1)))
}

// timings holds a runner's latest answers, as many as it has copies, and what all have shown of its latency.
type timings struct {
	mu     sync.Mutex
	latest []timing
	// quickest took the least time, fastest had the highest pace, and before came last.
	quickest, fastest, before timing
	// first has the earliest answers. How much of those was latency shows only once requests have grown.
	first []timing
	// idle is the most time that an answer took beyond its work, were that done at the highest pace.
	idle time.Duration
	fit  fit
}

func (t *timings) add(answer timing, copies int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = append(t.latest[max(len(t.latest)-copies+1, 0):], answer)
	if t.quickest.units == 0 || answer.took < t.quickest.took {
		t.quickest = answer
	}
	if answer.pace() > t.fastest.pace() {
		t.fastest = answer
	}
	t.fit.add(answer)
	if len(t.first) < firstAnswers {
		t.first = append(t.first, answer)
	}
	judged := []timing{answer, t.quickest, t.before}
	if answer == t.fastest {
		judged = append(judged, t.first...)
	}
	for _, one := range judged {
		// Only a small answer that is mostly idle counts. In others, a change of pace would pass for latency.
		if work := t.fastest.timeFor(one.units); one.units <= t.fastest.units && one.took > 2*work {
			t.idle = max(t.idle, one.took-work)
		}
	}
	t.before = answer
}

// latency returns what is known of the least and the most time that a request takes besides its work.
func (t *timings) latency() (least, most time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	most = min(t.idle, runnerLatency)
	return min(t.quickest.took-t.fastest.timeFor(t.quickest.units), most), most
}

// fit sums answers for a line of least squares, in which the large ones decide.
type fit struct{ units, squares, products float64 }

func (f *fit) add(answer timing) {
	units := float64(answer.units)
	f.units += units
	f.squares += units * units
	f.products += units * answer.took.Seconds()
}

// secondsAUnit returns how long a unit's work takes, after at least one answer, given the mean latency.
func (t *timings) secondsAUnit(latency time.Duration) float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.fit.products-latency.Seconds()*t.fit.units, 0) / t.fit.squares
}

// slowest returns the answer with the lowest pace. If copies take turns at one device, only that has met all the others.
func (t *timings) slowest() timing {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.latest) == 0 {
		return timing{}
	}
	return slices.MinFunc(t.latest, func(a, b timing) int { return cmp.Compare(a.pace(), b.pace()) })
}

// unitsIn returns the size of a request whose work should take some time. It is at least 1.
// Should all the latency turn out to be work, a request that has grown still takes no more than longest.
func (t *timings) unitsIn(work, longest time.Duration) uint64 {
	known := t.slowest()
	t.mu.Lock()
	defer t.mu.Unlock()
	// What it had and took beyond the quickest answer is free of the least latency.
	pace := known.pace()
	switch beyond := known.took - t.quickest.took; {
	case known.units > t.quickest.units:
		pace = max(pace, timing{units: known.units - t.quickest.units, took: beyond}.pace())
	case known.units == t.quickest.units:
		pace *= largestGrowth // nothing tells latency from work yet
	}
	most := min(max(known.pace()*longest.Seconds(), float64(known.units)), float64(largestGrowth*known.units))
	return max(uint64(math.Ceil(min(pace*work.Seconds(), most))), 1)
}

// timeFor returns how long a request should take at most, or 0 before any answer.
func (t *timings) timeFor(units uint64) time.Duration { return t.slowest().timeFor(units) }

// pauseFor returns how long any pause in the answer to a request should take at most, or 0 before any answer.
func (t *timings) pauseFor(units uint64) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, known := range t.latest {
		growth := max(float64(units)/float64(known.units), 1)
		longest = max(longest, time.Duration(growth*float64(known.pause)))
	}
	return longest
}
