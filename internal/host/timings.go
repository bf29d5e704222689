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

// timings holds a runner's latest answers, as many as it has copies.
//
// Their pace includes the latency, so the work in a request that is sized by it fits the time that it
// was sized for. Requests thus grow until they take that time, and nothing needs to know the latency.
type timings struct {
	mu     sync.Mutex
	latest []timing
}

func (t *timings) add(answer timing, copies int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = append(t.latest[max(len(t.latest)-copies+1, 0):], answer)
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

// unitsIn returns the size of a request that should take some time. It is at least 1.
func (t *timings) unitsIn(length time.Duration) uint64 {
	known := t.slowest()
	units := min(math.Ceil(known.pace()*length.Seconds()), float64(largestGrowth*known.units))
	return max(uint64(units), 1)
}

// timeFor returns how long a request should take at most, or 0 before any answer.
func (t *timings) timeFor(units uint64) time.Duration {
	known := t.slowest()
	return time.Duration(float64(known.took) * float64(units) / float64(max(known.units, 1)))
}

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
