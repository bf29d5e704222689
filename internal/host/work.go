package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// largestStep is the most units in one step. It keeps their outputs to 64 MiB on the fastest machine.
const largestStep = 1 << 22

// work computes the units of one job in order, a step at a time.
type work struct {
	pool   *Pool
	puzzle puzzle.Puzzle
	job    puzzle.Job
	// session is the runner to work with. While it is nil, a crew does the work.
	session *session
	crew    *crew
	// requests are those to the session whose outputs no step has returned yet, in order.
	requests []*request
	// awaited, unless it is 0, ends a step as soon as the session has answered for so many units.
	awaited uint64
	// phase is the length of the work phase, and endsAt its end, if that is to come.
	phase  time.Duration
	endsAt time.Time
	// leaveSpare gives the cores back to any trial. It is nil while the work rests.
	leaveSpare func()
}

// use changes the session, and drops the units that are under way.
func (w *work) use(s *session) {
	if s != w.session {
		w.session, w.requests = s, nil
		w.dropCrew()
	}
}

// rest stops the work, until the next step.
func (w *work) rest() {
	w.dropCrew()
	if w.leaveSpare != nil {
		w.leaveSpare()
		w.leaveSpare = nil
	}
}

func (w *work) dropCrew() {
	if w.crew != nil {
		w.crew.disband()
		w.crew = nil
	}
}

// begin takes the cores from any trial, until the work rests.
func (w *work) begin() {
	if w.leaveSpare == nil {
		w.leaveSpare = w.pool.spare.beginWork()
	}
}

// step works from a first unit on for the given time on all cores, but not past goal, and returns the outputs.
// Units that are under way then go to the next step. If ctx ends first, it returns at once with those that were finished.
func (w *work) step(ctx context.Context, first, goal uint64, length time.Duration) []byte {
	if w.session != nil {
		return w.stepWithRunner(ctx, first, goal, length)
	}
	if w.crew == nil || !w.crew.isAt(first) {
		w.dropCrew()
		w.crew = newCrew(ctx, w.pool, w.puzzle, w.job, first)
	}
	return w.crew.step(ctx, min(goal, first+largestStep), length)
}
