package host

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

// timingsPerSize is how many requests are kept for each power of two of their size.
const timingsPerSize = 4

// timing is what one request to a runner took.
type timing struct {
	units uint64
	took  time.Duration
}

// timings holds a runner's latest requests of each size. The small ones show its latency long after requests have grown.
type timings struct {
	mu     sync.Mutex
	bySize [65][]timing
}

func (t *timings) add(latest timing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := &t.bySize[bits.Len64(latest.units)]
	*kept = append((*kept)[max(len(*kept)-timingsPerSize+1, 0):], latest)
}

// latency returns the least, the usual and the worst time that a request takes beside its work. The work takes no
// longer than at the best pace of any request, and the quickest request is taken to be latency alone.
func (t *timings) latency() (quickest, usual, worst time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := slices.Concat(t.bySize[:]...)
	if len(all) == 0 {
		return 0, 0, 0
	}
	quickest = all[0].took
	perUnit := float64(quickest)
	for _, r := range all {
		quickest, perUnit = min(quickest, r.took), min(perUnit, float64(r.took)/float64(r.units))
	}
	var sum time.Duration
	for _, r := range all {
		waited := max(r.took-time.Duration(perUnit*float64(r.units)), quickest)
		sum, worst = sum+waited, max(worst, waited)
	}
	return quickest, sum / time.Duration(len(all)), worst
}

// requestTime returns how long a request should take in a step of some length. That is a small part of it, unless the
// runner's latency would then take most of the time, as a GPU's does. Its work gets a part of what the worst latency leaves.
func (t *timings) requestTime(step time.Duration) time.Duration {
	const requestsPerStep, latencies, partOfSpare = 8, 8, 4
	least, usual, worst := t.latency()
	spare := runnerPatience - worst
	// A request is sized by the last step's pace. It must end in time even if that step met the least latency, and it meets the worst.
	safe := least + spare - spare/partOfSpare
	return max(step/requestsPerStep, min(latencies*usual, usual+spare/partOfSpare, safe))
}
