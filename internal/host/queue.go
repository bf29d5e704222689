package host

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// task is a duty whose brief has arrived.
type task struct {
	duty  committee.Duty
	lane  *lane
	brief *protocol.Brief
	order uint64
}

// queue holds the tasks that wait for a check, the most urgent last.
type queue struct {
	tasks []task
	// known is the number of claims by known hosts.
	known uint32
	// progress is nil until the validator has had reason to ask for it.
	progress *pb.GetProgressResponse
	// salt gives each validator its own order among equals, so that those who
	// cannot finish do not all leave the same claims short.
	salt uint32
}

// urgency orders duties, the highest first: the first round before the second,
// claims that need the vote before the rest, known hosts before
// newcomers, and then more slots before fewer.
func (q *queue) urgency(round uint32, duty committee.Duty) uint64 {
	needed := !protocol.Bitmap(q.progress.GetDecided()).Has(duty.Claim)
	if round == protocol.SecondRound {
		needed = protocol.Bitmap(q.progress.GetCalled()).Has(duty.Claim)
	}
	var class uint64
	for _, ahead := range []bool{round == protocol.FirstRound, needed, duty.Claim < q.known} {
		if class <<= 1; ahead {
			class |= 1
		}
	}
	const golden = 0x9e3779b1
	return class<<48 | uint64(duty.Slots)<<32 | uint64((duty.Claim+q.salt)*golden)
}

// push adds tasks, and orders all by what is now known.
func (q *queue) push(tasks ...task) {
	q.tasks = append(q.tasks, tasks...)
	for i := range q.tasks {
		t := &q.tasks[i]
		t.order = q.urgency(t.lane.round, t.duty)
	}
	slices.SortFunc(q.tasks, func(a, b task) int { return cmp.Compare(a.order, b.order) })
}

func (q *queue) pop() task {
	last := len(q.tasks) - 1
	t := q.tasks[last]
	if q.tasks = q.tasks[:last]; last == 0 {
		q.tasks = nil // lets go of the briefs
	}
	return t
}

func (q *queue) remove(unwanted func(task) bool) (removed []task) {
	q.tasks = slices.DeleteFunc(q.tasks, func(t task) bool {
		if !unwanted(t) {
			return false
		}
		removed = append(removed, t)
		return true
	})
	return removed
}
