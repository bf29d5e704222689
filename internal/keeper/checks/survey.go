package checks

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/vote"
)

const (
	// fewSamples is how many uncovered samples of a claim a keeper runs without waiting for more
	// votes. With the two that it always runs, that is under a tenth. What one claim does not
	// use is left for the others, so the last claims need not wait for the slowest validators.
	fewSamples = 8
	// A tally has stalled once no vote has come for leastQuiet, and for this part of the time that its votes took.
	leastQuiet      = 20 * time.Millisecond
	leastQuietShare = 1.0 / 16
	// It has also stalled after this part of the validation window with no vote.
	longestQuietDivisor = 16
	// However votes trickle in, keepers wait for them only this part of the window after an opening.
	longestWaitDivisor = 5
	// takeover is how long a claim is left to each keeper that is ranked ahead for it.
	takeover = time.Second
)

// The kinds of task, most urgent first.
const (
	knownHost = iota
	newcomer
	// called is for samples that a second committee is expected to cover.
	called
	// takenOver is for another keeper's claim.
	takenOver
)

// task is some samples of one claim that this keeper should run.
type task struct {
	claim    uint32
	kind     uint8
	callable bool
	// invalid counts such votes of the claim's first committee.
	invalid uint8
	samples vote.Samples
}

// survey looks at each claim that is not final, and queues the samples that are due, cheapest claim first.
func (p *Planner) survey(view *ledger.View, now Moment) {
	e := p.epoch
	all := e.surveys%surveysARound == 0 || !slices.Equal(e.live, now.Live)
	e.surveys, e.live = e.surveys+1, now.Live
	e.queue = slices.DeleteFunc(e.queue, func(t task) bool { return all || !e.claims[t.claim].othersFirst })
	if all {
		e.idleAt = view.Index()
	}
	own := 0
	e.pending = slices.DeleteFunc(e.pending, func(index uint32) bool {
		c := &e.claims[index]
		if c.othersFirst && !all {
			return false
		}
		cover := view.Cover(index, p.config.Keeper)
		if cover.Final {
			e.lastProgress = e.listened
			return true
		}
		rank := p.rank(view, now.Live, index, cover)
		c.othersFirst = rank > 0
		if rank == 0 {
			own++
		}
		if cover.OpenedAt != 0 {
			e.idleAt = 0
			p.follow(view, now, index, cover, rank)
			p.giveUpIfStuck(view, index, cover)
		}
		return false
	})
	e.allowance = (fewSamples*len(e.claims)/max(len(now.Live), 1) - e.spent) / max(own, 1)
	slices.SortStableFunc(e.queue, func(a, b task) int {
		byCost := cmp.Compare(a.samples.Len(), b.samples.Len())
		if a.kind == takenOver && b.kind == takenOver {
			// Their own keepers work from the other end.
			return cmp.Or(-byCost, cmp.Compare(b.claim, a.claim))
		}
		return cmp.Or(cmp.Compare(a.kind, b.kind), byCost)
	})
}

// follow notes what has happened to an opened claim, and queues what this keeper should run of it.
func (p *Planner) follow(view *ledger.View, now Moment, index uint32, cover ledger.Cover, rank int) {
	e, c := p.epoch, &p.epoch.claims[index]
	e.note(c, cover, now.Now)
	isKnown := index < view.Summary().GetSeal().GetKnownClaims()
	samples := cover.Uncovered.Within(vote.Spot())
	switch {
	case !cover.Disputed.Empty():
		samples = cover.Awaited // nothing else is worth running until that is settled
	case !samples.Empty() && !isKnown:
		// A claim with no work behind it costs only these.
	case e.stalled(view, c, cover, now.Now):
		samples = cover.Uncovered
	}
	if !c.due {
		c.dueSince = now.Now
	}
	c.due = !samples.Empty()
	samples = c.worthRunning(samples, cover, now.Now)
	t := task{claim: index, kind: newcomer, callable: cover.Callable && cover.Disputed.Empty(), invalid: uint8(cover.Invalid), samples: samples.Without(c.running)}
	if t.samples.Empty() {
		return
	}
	switch {
	case rank > 0 && now.Now-c.dueSince < time.Duration(rank)*takeover:
		return
	case rank > 0:
		t.kind = takenOver
	case isKnown:
		t.kind = knownHost
	}
	if cover.Called && rank == 0 {
		if !c.called {
			c.called, c.reach = true, view.SecondReach(index)
		}
		hoped := t.samples.Within(c.reach)
		t.samples = t.samples.Without(hoped)
		e.enqueue(task{claim: index, kind: called, samples: hoped})
	}
	e.enqueue(t)
}

func (e *epoch) enqueue(t task) {
	if !t.samples.Empty() {
		e.queue = append(e.queue, t)
	}
}

// note records a claim's opening, new votes and new cover.
func (e *epoch) note(c *claim, cover ledger.Cover, now time.Duration) {
	if !c.opened {
		c.opened, c.openedSeen, c.silentSince = true, now, e.listened
	}
	if uncovered := uint8(cover.Uncovered.Len()); uncovered != c.uncovered {
		c.uncovered, e.lastProgress = uncovered, e.listened
	}
	if votes := uint8(cover.Valid + cover.Invalid); votes > c.votes {
		if c.votes == 0 {
			e.voted++
		}
		e.votes += int(votes - c.votes)
		e.lastVotes += now - e.seedSeen - c.lastVote
		c.votes, c.lastVote, c.silentSince = votes, now-e.seedSeen, e.listened
	}
}

// stalled reports whether keepers should stop waiting for a claim's first committee. The fewer have voted, the
// longer the silence must last: a pause after a few quick validators says little, and would cost keepers the most.
func (e *epoch) stalled(view *ledger.View, c *claim, cover ledger.Cover, now time.Duration) bool {
	window := time.Duration(view.Summary().GetParams().GetValidationMs()) * time.Millisecond
	quiet := e.listened - c.silentSince
	switch {
	case cover.ToCome == 0, cover.Called, cover.Uncovered.Without(vote.Spot()).Len() <= max(fewSamples, e.allowance):
		return true
	case now-c.openedSeen >= window/longestWaitDivisor, quiet >= window/longestQuietDivisor:
		return true
	case c.votes == 0:
		return false
	}
	silentAVote := float64(committee.Slots-int(c.votes)) / float64(c.votes)
	share := max(leastQuietShare, silentAVote*silentAVote/2)
	return quiet >= leastQuiet && float64(quiet) >= share*float64(c.lastVote+leastQuiet)
}

// rank returns how many live keepers come before this one for a claim. Every keeper
// ranks them alike. In a dispute, only those that have yet to rule are counted.
func (p *Planner) rank(view *ledger.View, live []uint64, index uint32, cover ledger.Cover) (rank int) {
	own := affinity(view.Number(), index, p.config.Keeper)
	for _, k := range view.Roster().GetKeepers() {
		other := k.GetId()
		if affinity(view.Number(), index, other) <= own || !slices.Contains(live, other) {
			continue
		}
		if cover.Disputed.Empty() || !view.Cover(index, other).Awaited.Empty() {
			rank++
		}
	}
	return rank
}

// affinity is a rendezvous hash. For one claim, no two keepers' values are equal.
func affinity(epoch uint64, claim uint32, keeper uint64) uint64 {
	var h uint64
	for _, part := range [...]uint64{epoch, uint64(claim), keeper, 0} {
		h = (h ^ part) * 0x9e3779b97f4a7c15
		h ^= h >> 32
	}
	return h
}
