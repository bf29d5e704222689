package host

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// rank says how soon a claim is checked. The lowest goes first.
type rank uint8

const (
	// An opened claim with no verdict is waiting for the vote.
	rankWaiting rank = iota
	// A vote on a claim with a verdict is still paid.
	rankDecided
	// A claim that is never opened pays nothing, and neither does a false one.
	rankUnopened
	rankFalse
	ranks
)

// origin says where a brief came from.
type origin struct {
	// briefedBy is the keeper that answered, as a [client.BriefSource] gives it.
	briefedBy uint64
	// recalls is how many the round had had when it asked.
	recalls int
}

// task is a duty whose brief has arrived.
type task struct {
	Check
	origin
	// slots is the duty, less any slot that has no sample to check.
	duty, slots duty
	// stage is the last that a keeper, rankedBy, has given. The epoch's progress changes the rank too.
	rankedBy uint64
	stage    stage
	rank     rank
	// fruitless is set if the check gives no vote: a sample has no result here, or the finding is wrong.
	fruitless bool
	// level rises each time that a module's sample proves slow. paused then holds what was done.
	level  uint8
	paused *begunTask
	// given holds the outputs if Plan.Vote has supplied them.
	given *vote.Outputs
	// tags has one for each slot, once the check is done.
	tags []vote.Tag
}

// queue holds the tasks that wait for a worker, by place and then in order of arrival.
type queue [levels * int(ranks)][]*task

// placeOf puts the paid tasks first, by level and then by rank. Others follow by rank, so no number of them delays a paid one.
func placeOf(r rank, level uint8) int {
	if r < rankUnopened {
		return int(level)*int(rankUnopened) + int(r)
	}
	return int(r)*levels + int(level)
}

func (q *queue) push(t *task) {
	place := placeOf(t.rank, t.level)
	q[place] = append(q[place], t)
}

// hasBefore reports whether a task waits that one which is begun should make way for. Among paid ones, only a quicker one is.
func (q *queue) hasBefore(begun *task) bool {
	r := begun.rank
	if r < rankUnopened {
		r = rankWaiting
	}
	return slices.ContainsFunc(q[:placeOf(r, begun.level)], func(tasks []*task) bool { return len(tasks) > 0 })
}

// hasPaidUpTo reports whether a paid task of a level, or a lower one, waits.
func (q *queue) hasPaidUpTo(level uint8) bool {
	return slices.ContainsFunc(q[:placeOf(rankDecided, level)+1], func(tasks []*task) bool { return len(tasks) > 0 })
}

// nextLevel returns the level of the most urgent task, or false if there is none.
func (q *queue) nextLevel() (uint8, bool) {
	for _, tasks := range q {
		if len(tasks) > 0 {
			return tasks[0].level, true
		}
	}
	return 0, false
}

// pop returns the most urgent task, or nil if there is none.
func (q *queue) pop() *task {
	for place, tasks := range q {
		if len(tasks) == 0 {
			continue
		}
		q[place] = tasks[1:]
		if len(tasks) == 1 {
			q[place] = nil // lets go of the tasks
		}
		return tasks[0]
	}
	return nil
}

func (q *queue) len() (tasks int) {
	for _, ranked := range q {
		tasks += len(ranked)
	}
	return tasks
}

// all returns the tasks, the most urgent first.
func (q *queue) all() []*task { return slices.Concat(q[:]...) }

// reorder gives each task a new rank.
func (q *queue) reorder(rankOf func(*task) rank) {
	tasks := q.all()
	*q = queue{}
	for _, t := range tasks {
		t.rank = rankOf(t)
		q.push(t)
	}
}

// rerank orders the first round's tasks whose rank is below a limit, by what has happened to their claims since the briefs came.
func (q *queue) rerank(progress *pb.GetProgressResponse, limit rank) {
	opened, decided := protocol.Bitmap(progress.GetOpened()), protocol.Bitmap(progress.GetDecided())
	q.reorder(func(t *task) rank {
		switch {
		case t.rank >= limit || !opened.Has(t.Claim):
			return t.rank
		case decided.Has(t.Claim):
			return rankDecided
		}
		return rankWaiting
	})
}

// samples returns how many the tasks have.
func (q *queue) samples() (samples int) {
	for _, t := range q.all() {
		samples += t.Samples.Len()
	}
	return samples
}

// paid returns how many of the tasks are sure to be paid, and their samples.
func (q *queue) paid() (tasks, samples int) {
	for _, t := range q.all() {
		if t.rank < rankUnopened {
			tasks, samples = tasks+1, samples+t.Samples.Len()
		}
	}
	return tasks, samples
}
