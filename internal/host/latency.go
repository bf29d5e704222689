package host

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// timingsPerSize is how many requests are kept for each power of two of their size.
	timingsPerSize = 4
	// latestTimings is for how many requests a slow one is feared to recur.
	latestTimings = 16
)

// timing is what one request to a runner took.
type timing struct {
	units uint64
	took  time.Duration
}

func (r timing) pace() float64 { return float64(r.units) / max(r.took, 1).Seconds() }

// timings holds a runner's latest requests of each size. The small ones show its latency long after requests have grown.
type timings struct {
	mu     sync.Mutex
	bySize [65][]timing
	latest []timing
}

func (t *timings) add(latest timing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	keep := func(kept *[]timing, most int) { *kept = append((*kept)[max(len(*kept)-most+1, 0):], latest) }
	keep(&t.bySize[bits.Len64(latest.units)], timingsPerSize)
	keep(&t.latest, latestTimings)
}

// latency is the time that requests take beside their work. The work takes no longer than
// at the best pace of any request, and the quickest request is taken to be latency alone.
type latency struct {
	least, usual, worst time.Duration
	// bestPace is that of the latest requests, in units a second.
	bestPace float64
}

func (t *timings) latency() (l latency) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := slices.Concat(t.bySize[:]...)
	if len(all) == 0 {
		return l
	}
	var bestPace float64
	l.least = all[0].took
	for _, r := range slices.Concat(all, t.latest) {
		l.least, bestPace = min(l.least, r.took), max(bestPace, r.pace())
	}
	// beyond leaves out the latency that the best pace itself met.
	beyond := func(r timing) time.Duration {
		return r.took - time.Duration(float64(r.units)/bestPace*float64(time.Second))
	}
	for _, r := range all {
		l.usual += max(beyond(r), l.least) / time.Duration(len(all))
	}
	for _, r := range t.latest {
		l.worst, l.bestPace = max(l.worst, min(beyond(r)+l.least, r.took)), max(l.bestPace, r.pace())
	}
	return l
}

// requestSize returns how many units to ask a copy for in a step of some length, given its pace in the last one.
// A request takes a small part of the step, unless the runner's latency would then take most of the time,
// as a GPU's does. Its work gets a part of what the worst latency leaves.
func (t *timings) requestSize(step time.Duration, pace float64) float64 {
	const requestsPerStep, latencies, partOfSpare = 8, 8, 4
	l := t.latency()
	spare := runnerPatience - l.worst
	wanted := pace * min(latencies*l.usual, l.usual+spare/partOfSpare).Seconds()
	// One step's pace is a matter of luck if the latency varies, so it gets at least what a steady runner would.
	steady := l.bestPace * min(latencies*l.least, l.least+(runnerPatience-l.least)/partOfSpare).Seconds()
	// But copies may take turns at one device, and then the last step's pace is the true one.
	wanted = max(wanted, min(steady, pace*min(2*l.usual, runnerPatience*6/7).Seconds()))
	// It must end in time if it meets a latency a little above the worst so far.
	safe := l.bestPace * (l.least + spare/2).Seconds()
	return max(pace*(step/requestsPerStep).Seconds(), min(wanted, safe))
}
