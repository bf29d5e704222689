package host

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// An answer of briefs is one keeper's word. So a duty ends only with a receipt, or once two keepers' answers have
// left it with no vote. Each task knows who briefed it, and whatever goes wrong with it is put to another keeper.
// journal/briefs-on-one-word.md has the reasons.

// A duty whose slots have no listed sample is asked about again after one part in vacancyParts of the time that is left.
const vacancyParts = 4

// openDuty is a duty that waits for a keeper's word.
type openDuty struct {
	duty
	// earlier is the task that its last brief gave, if any.
	earlier *task
	// excusedBy is the keeper whose word has left it with no vote, or 0.
	excusedBy uint64
}

// doubt remembers two keepers that have contradicted each other. One of them is faulty, so
// both are asked last from now on, in later epochs too. Keeper 0 is a relay, which the client leaves.
func (r *round) doubt(earlier, later uint64, claim uint32) {
	pair := []uint64{earlier, later}
	if slices.Contains(pair, 0) {
		return
	}
	if was := r.host.doubted.Swap(&pair); was == nil || !slices.Equal(*was, pair) {
		r.log.Info("two keepers' briefs differ, so others are asked", "keepers", pair, "claim", claim)
	}
}

// avoided returns the keepers that are not to be asked about some duties: those that have spoken of them, and then those in doubt.
func (r *round) avoided(batch []openDuty) (keepers []uint64) {
	add := func(keeper uint64) {
		if keeper != 0 && !slices.Contains(keepers, keeper) {
			keepers = append(keepers, keeper)
		}
	}
	for _, d := range batch {
		if d.earlier != nil {
			add(d.earlier.briefedBy)
		}
		add(d.excusedBy)
	}
	add(r.lastAsked.Load())
	if doubted := r.host.doubted.Load(); doubted != nil {
		add((*doubted)[0])
		add((*doubted)[1])
	}
	return keepers
}

// takeBriefing moves a duty on by a keeper's word. It returns the task if that has yet to be checked. The caller holds the lock.
func (r *round) takeBriefing(d openDuty, b briefing, from origin) (unchecked *task) {
	switch b.stage {
	case stageNotReady:
		r.pending = append(r.pending, d)
		return nil
	case stageDone:
		r.excuse(d, from.briefedBy, &r.pending)
		return nil
	}
	t := newTask(r.rules, d.duty, b)
	switch was := d.earlier; {
	case was == nil:
	case was.Brief == t.Brief && proto.Equal(was.Finding, t.Finding):
		was.rank, was.stage, t = t.rank, t.stage, was // nothing is computed twice
	case was.Brief != t.Brief || was.Finding != nil:
		r.doubt(was.briefedBy, from.briefedBy, t.Claim)
	}
	t.origin, t.rankedBy, d.earlier = from, from.briefedBy, t
	switch {
	case len(t.slots) == 0:
		r.excuse(d, from.briefedBy, &r.vacant)
	case t.fruitless:
		r.excuse(d, from.briefedBy, &r.pending)
	case r.isRecalled(t):
		r.setBack(t)
	case t.tags != nil:
		r.addVotes(t)
	default:
		return t
	}
	return nil
}

// excuse takes a keeper's word that leaves a duty with no vote. The duty ends if another keeper's has too, or
// there is none to ask. Otherwise it joins a list. No relay's own word leaves a duty with no vote.
func (r *round) excuse(d openDuty, keeper uint64, waiting *[]openDuty) {
	if keeper == 0 || d.excusedBy != 0 && d.excusedBy != keeper {
		r.finished++
		return
	}
	d.excusedBy = keeper
	*waiting = append(*waiting, d)
}

// isRecalled reports whether a task's brief was asked for before the last recall.
func (r *round) isRecalled(t *task) bool { return t.recalls < len(r.recalledFor) }

// castsNewDoubt reports whether a task's failure may yet be mended by asking another keeper.
func (r *round) castsNewDoubt(t *task) bool {
	return r.isRecalled(t) || !slices.Contains(r.recalledFor, t.briefedBy)
}

// setBack has another keeper asked about a task that has given no vote that counts. The first
// such task of each keeper recalls all that are in hand, since they may be false too. The caller holds the lock.
func (r *round) setBack(t *task) {
	r.askAtOnce = r.askAtOnce || r.castsNewDoubt(t)
	tasks := []*task{t}
	if r.castsNewDoubt(t) && !r.isRecalled(t) {
		r.recalledFor = append(r.recalledFor, t.briefedBy)
		r.unchecked -= r.queue.len()
		tasks = slices.Concat(tasks, r.queue.all(), r.emptyBox().tasks)
		r.queue = queue{}
	}
	for _, t := range tasks {
		d := openDuty{duty: t.duty, earlier: t}
		if t.fruitless {
			d.excusedBy = t.briefedBy
		}
		r.pending = append(r.pending, d)
	}
}

// dispatchVacant has the vacant duties asked about in time. Most true second briefs leave some slots
// with no sample, and keepers are then at their busiest, so it waits, and asks only if a claim is still open.
func (r *round) dispatchVacant() {
	if len(r.vacant) == 0 || r.awaitsVacant {
		return
	}
	r.awaitsVacant = true
	left := r.timeLeft() + millis(r.params().GetEscalationMs())
	time.AfterFunc(left/vacancyParts, func() {
		c := r.host.view.Load().epoch.GetCounts()
		r.change(func() {
			if c.GetAccepted()+c.GetFailed()+c.GetRejected() < c.GetOpened() {
				r.pending, r.askAtOnce = append(r.pending, r.vacant...), true
			}
			r.vacant, r.awaitsVacant = nil, false
		})
	})
}
