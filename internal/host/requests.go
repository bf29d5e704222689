package host

import (
	"context"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

const (
	// A request is meant to take one part in requestsPerPhase of the work phase, and from runnerLatency to
	// longestRequest. A longer one loses less to latency, and more if the runner fails. See journal/runner-requests.md.
	requestsPerPhase = 32
	longestRequest   = 10 * time.Second
	// Within that and the time to the seal, it takes at least latenciesARequest times the latency.
	latenciesARequest = 8
	// Towards the seal it takes one part in requestsToSeal of the time that is left, down to shortestRequest.
	requestsToSeal  = 4
	shortestRequest = 25 * time.Millisecond
	// After the seal it may always grow to one part in overdueRequests of the phase, since the least latency can be measured as none.
	overdueRequests = 100
)

// request is a run of units that a runner has been asked for. Outputs and err are set once done is closed.
type request struct {
	first   uint64
	dueAt   time.Time
	outputs []byte
	err     error
	done    chan struct{}
}

func (r *request) end() uint64 { return r.first + uint64(len(r.outputs))/puzzle.OutputSize }

// requestSize returns the units for a request that begins some time before the published seal, or after it in an outage.
func requestSize(t *timings, copies int, phase, left time.Duration) uint64 {
	least, most := t.latency()
	length := min(max(left.Abs()/requestsToSeal, shortestRequest), max(phase/requestsPerPhase, runnerLatency))
	length = min(max(length, latenciesARequest*most), longestRequest)
	longest := runnerSlowdown * longestRequest
	if left > least {
		spare := max((left-least)/requestsToSeal, most-least)
		length = min(length, max(left-spare, least+max((left-least)/requestsToSeal, shortestRequest)))
		longest = min(longest, left)
	} else {
		// It counts only if the seal moves, which may be by little. So only a latency that every request has makes it longer.
		// The work may also start again, and then waits for it. At this length that costs about what the latency does otherwise.
		balanced := max(time.Duration(math.Sqrt(float64(least)*float64(phase)/2)), phase/overdueRequests)
		length = min(length, max(min(-left/requestsToSeal, balanced), latenciesARequest*least, shortestRequest))
	}
	return min(t.unitsIn(length-least, longest), runner.MaxCount, largestStep/2/uint64(copies))
}

// stepWithRunner is step for a host with a runner. It gives each copy a request whenever it is
// free. Requests outlast the step, so no copy waits for a slower one, and no post waits for any.
func (w *work) stepWithRunner(ctx context.Context, first, goal uint64, length time.Duration) []byte {
	if len(w.requests) > 0 && w.requests[0].first != first {
		w.requests = nil // saved outputs have overtaken them
	}
	var outputs []byte
	timeUp := time.After(length)
	for answered := first; answered < min(goal, first+largestStep/2); {
		asked, oldestDone := answered, chan struct{}(nil)
		if len(w.requests) > 0 {
			asked, oldestDone = w.requests[len(w.requests)-1].end(), w.requests[0].done
		}
		var freeCopy chan struct{}
		if asked < min(goal, answered+largestStep) {
			freeCopy = w.session.busy
		}
		select {
		case freeCopy <- struct{}{}:
			w.send(asked, goal)
		case <-oldestDone:
			oldest := w.requests[0]
			if oldest.err != nil {
				return outputs
			}
			outputs, answered = append(outputs, oldest.outputs...), oldest.end()
			w.requests = slices.Delete(w.requests, 0, 1)
			if answered == w.awaited {
				timeUp = time.After(time.Millisecond) // other copies' answers may have waited behind it
			}
		case <-timeUp:
			return outputs
		case <-ctx.Done():
			return outputs
		}
	}
	return outputs
}

// underWay returns the units that there will be once the open requests are answered, or 0 if there are none, and when that should be.
func (w *work) underWay() (units uint64, dueAt time.Time) {
	for _, r := range w.requests {
		units = r.end()
		if r.dueAt.After(dueAt) {
			dueAt = r.dueAt
		}
	}
	return units, dueAt
}

// send starts a request for units from first on, but not past goal, for which a copy has been marked busy.
func (w *work) send(first, goal uint64) {
	s, right, job := w.session, w.puzzle, w.job
	left := time.Duration(math.MaxInt64)
	if !w.endsAt.IsZero() {
		left = time.Until(w.endsAt)
	}
	units := min(requestSize(&s.timings, s.copies, w.phase, left), goal-first)
	r := &request{first: first, outputs: make([]byte, units*puzzle.OutputSize), done: make(chan struct{})}
	w.requests = append(w.requests, r)
	r.dueAt = time.Now().Add(min(s.timings.timeFor(units), longestRequest))
	s.dueAt.Store(new(r.dueAt))
	go func() {
		r.err = s.work(s.ctx, right, job, first, r.outputs)
		close(r.done)
		if r.err == nil {
			<-s.busy
		}
	}()
}
