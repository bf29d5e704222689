package core

import (
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// minTakeover is the least time that a task is left to the keeper ranked ahead.
const minTakeover = time.Second

// The priorities of tasks, most urgent first.
const (
	// A confirmation may void an accuser, and so cancel many other tasks.
	confirmations = iota
	knownSamples
	newcomerSamples
	wholeReruns
	priorities
)

type queuedTask struct {
	ledger.Task
	priority int
	since    time.Duration
}

// standby holds the tasks for which this keeper has one rank behind the first.
type standby struct {
	waiting []queuedTask
	// overdue is taken newest first, because its owner works oldest first.
	overdue [priorities][]queuedTask
}

// tasks decides which rulings this keeper makes. Every keeper ranks the live,
// eligible keepers for a task in the same order. The first runs it. The one of
// rank n takes it over after n periods, if it has nothing of its own to do.
type tasks struct {
	keeper uint64

	mu       sync.Mutex
	fresh    [priorities][]queuedTask
	standby  []standby
	started  map[ledger.Task]bool
	live     []uint64
	takeover time.Duration
}

// add queues the tasks that an entry called for in the given epoch.
func (q *tasks) add(epoch *pb.Epoch, added []ledger.Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.takeover = max(minTakeover, time.Duration(epoch.GetParams().GetValidationMs())*time.Millisecond/100)
	for _, t := range added {
		priority := knownSamples
		switch {
		case t.Confirms:
			priority = confirmations
		case t.Scope == pb.Scope_SCOPE_ALL:
			priority = wholeReruns
		case t.Claim >= epoch.GetSeal().GetKnownClaims():
			priority = newcomerSamples
		}
		// Without the flag, a task that is handed out again equals the one under way.
		t.Confirms = false
		q.fresh[priority] = append(q.fresh[priority], queuedTask{Task: t, priority: priority})
	}
}

// reset forgets all queued tasks.
func (q *tasks) reset() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fresh, q.standby = [priorities][]queuedTask{}, nil
}

// finish ends a task that next returned. If its ruling is not known to be in
// the log, the task is queued again.
func (q *tasks) finish(t queuedTask, logged bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.started, t.Task)
	if !logged {
		q.fresh[t.priority] = append(q.fresh[t.priority], t)
	}
}

// next returns a task for this keeper to run now.
func (q *tasks) next(view View, eligible func(ledger.Task) []uint64) (queuedTask, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !slices.Equal(q.live, view.Live) {
		q.live = view.Live
		q.rankAgain()
	}
	for priority := range q.fresh {
		for len(q.fresh[priority]) > 0 {
			t := q.fresh[priority][0]
			q.fresh[priority] = q.fresh[priority][1:]
			if rank, wanted := q.rank(t.Task, eligible(t.Task)); wanted && rank == 0 {
				q.started[t.Task] = true
				return t, true
			} else if wanted {
				q.postpone(t, rank, view.Now)
			}
		}
	}
	return q.takeOver(view.Now, eligible)
}

func (q *tasks) postpone(t queuedTask, rank int, now time.Duration) {
	for len(q.standby) < rank {
		q.standby = append(q.standby, standby{})
	}
	t.since = now
	q.standby[rank-1].waiting = append(q.standby[rank-1].waiting, t)
}

func (q *tasks) takeOver(now time.Duration, eligible func(ledger.Task) []uint64) (queuedTask, bool) {
	for i := range q.standby {
		s := &q.standby[i]
		for ; len(s.waiting) > 0 && now-s.waiting[0].since >= time.Duration(i+1)*q.takeover; s.waiting = s.waiting[1:] {
			t := s.waiting[0]
			s.overdue[t.priority] = append(s.overdue[t.priority], t)
		}
		for priority := range s.overdue {
			for last := len(s.overdue[priority]) - 1; last >= 0; last-- {
				t := s.overdue[priority][last]
				s.overdue[priority] = s.overdue[priority][:last]
				if _, wanted := q.rank(t.Task, eligible(t.Task)); wanted {
					q.started[t.Task] = true
					return t, true
				}
			}
		}
	}
	return queuedTask{}, false
}

// rankAgain lets a dead keeper's tasks pass on without waiting.
func (q *tasks) rankAgain() {
	for _, s := range q.standby {
		for _, t := range slices.Concat(append(s.overdue[:], s.waiting)...) {
			q.fresh[t.priority] = append(q.fresh[t.priority], t)
		}
	}
	q.standby = nil
}

// rank returns how many live keepers come before this one for a task, and
// whether the task is one that this keeper may start.
func (q *tasks) rank(t ledger.Task, eligible []uint64) (rank int, wanted bool) {
	if q.started[t] || !slices.Contains(eligible, q.keeper) {
		return 0, false
	}
	own := affinity(t, q.keeper)
	for _, other := range eligible {
		if affinity(t, other) > own && slices.Contains(q.live, other) {
			rank++
		}
	}
	return rank, true
}

// affinity is a rendezvous hash. For one task, no two keepers' values are equal.
func affinity(t ledger.Task, keeper uint64) uint64 {
	var h uint64
	for _, part := range [...]uint64{t.Epoch, uint64(t.Claim), uint64(t.Scope), uint64(t.Sample), keeper, 0} {
		h = (h ^ part) * 0x9e3779b97f4a7c15
		h ^= h >> 32
	}
	return h
}
