package host

import (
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

// task is a duty whose brief has arrived.
type task struct {
	Check
	// slots is the duty, less any slot that has no sample to check.
	slots duty
	rank  rank
	// given holds the outputs if Plan.Vote has supplied them.
	given *vote.Outputs
	// tags has one for each slot, once the check is done.
	tags []vote.Tag
}

// queue holds the tasks that wait for a worker, by rank and then in order of arrival.
type queue [ranks][]*task

func (q *queue) push(t *task) { q[t.rank] = append(q[t.rank], t) }

// pop returns the most urgent task, or nil if there is none.
func (q *queue) pop() *task {
	for rank, tasks := range q {
		if len(tasks) == 0 {
			continue
		}
		q[rank] = tasks[1:]
		if len(tasks) == 1 {
			q[rank] = nil // lets go of the tasks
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

// rerank orders the first round's tasks by what has happened to their claims since the briefs came.
func (q *queue) rerank(progress *pb.GetProgressResponse) {
	opened, decided := protocol.Bitmap(progress.GetOpened()), protocol.Bitmap(progress.GetDecided())
	old := *q
	*q = queue{}
	for t := old.pop(); t != nil; t = old.pop() {
		switch {
		case t.rank == rankFalse || !opened.Has(t.Claim):
		case decided.Has(t.Claim):
			t.rank = rankDecided
		default:
			t.rank = rankWaiting
		}
		q.push(t)
	}
}

// paidSamples returns how many samples are still to be computed for votes that are sure to be paid.
func (q *queue) paidSamples() (samples int) {
	for _, tasks := range q[:rankUnopened] {
		for _, t := range tasks {
			samples += t.Samples.Len()
		}
	}
	return samples
}
