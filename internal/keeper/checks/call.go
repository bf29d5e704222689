package checks

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// callDelay is about how long it takes for a call to reach validators and their ballots to come back.
	callDelay = 500 * time.Millisecond
	// secondCheckers is how many slots of a second committee check each listed sample.
	secondCheckers = committee.SecondSlots * vote.SecondWindow / puzzle.Samples
	// The first call waits no longer once the claims that still get votes are one for every stragglerShare that do not.
	stragglerShare = 10
	// Keepers call every claim if committees are this many times as fast. That costs at most half as long again as the best split.
	muchFaster = 2
)

// timedJobs sums the jobs that a keeper has run in an epoch.
type timedJobs struct{ all, slowest timedJob }

type timedJob struct {
	took    time.Duration
	samples int
}

func (t *timedJobs) add(took time.Duration, samples int) {
	t.all = timedJob{t.all.took + took, t.all.samples + samples}
	if took > t.slowest.took {
		t.slowest = timedJob{took, samples}
	}
}

// usualSampleTime is the mean without the slowest job, or 0 if no other has run. A moment in which the machine was
// busy says little of the seconds to come, and a call cannot be taken back.
func (t *timedJobs) usualSampleTime() time.Duration {
	return (t.all.took - t.slowest.took) / time.Duration(max(t.all.samples-t.slowest.samples, 1))
}

func (e *epoch) usualSampleTime() time.Duration { return min(e.sampleTime, e.timed.usualSampleTime()) }

// gap is what this keeper would have to run of a claim whose votes have stopped, unless its second committee is called.
type gap struct {
	claim uint32
	// listed counts the samples that a call would list, and own those of them that are this keeper's to compute.
	listed, own uint8
	// invalid counts such votes of the claim's first committee.
	invalid uint8
	// queued is set if the samples are in the queue. Otherwise they wait for the claim's spot samples.
	queued bool
}

// calls is what a planner knows of its class's calls.
type calls struct {
	// gaps are those of the last survey, and voting the claims that it found still getting votes.
	gaps   []gap
	voting []uint32
	// called counts the claims that any keeper has called.
	called int
	// gatheringSince is when a call last happened, or was not worth making.
	gatheringSince time.Duration
	// underWay is set while this keeper's call is being logged.
	underWay bool
}

// noteGap notes a callable claim whose votes have stopped. One that most of its committee has found valid does not wait
// for its spot samples, which may take keepers long. Any other may be a fake, which those find at far less cost.
func (p *classPlanner) noteGap(view *ledger.View, now Moment, index uint32, cover court.Cover, queued bool) {
	c := &p.epoch.claims[index]
	if !queued && 2*cover.Valid <= committee.Slots {
		return
	}
	listed := cover.Uncovered.Without(p.epoch.spot).Without(cover.Disputed)
	cover.Disputed = vote.Samples{} // the gap is what stays once a false alarm is over
	share, _ := p.share(view, now.Live, index, cover, listed, 0)
	own := share.Within(cover.Wanted).Without(c.running).Without(c.ahead.computed())
	if !own.Empty() {
		p.epoch.calls.gaps = append(p.epoch.calls.gaps, gap{index, uint8(listed.Len()), uint8(own.Len()), uint8(cover.Invalid), queued})
	}
}

// callSecondCommittees gathers the claims that are worth it into few calls. Each call wakes every host, and costs
// keepers a ballot from each. journal/calls-at-once.md has the figures.
func (p *classPlanner) callSecondCommittees(view *ledger.View, now Moment) {
	e, calls := p.epoch, &p.epoch.calls
	if calls.underWay || e.voted == 0 {
		return
	}
	firstRound := e.lastVotes / time.Duration(e.voted)
	claims, all := e.worthCalling(view.Summary().GetCounts(), firstRound, max(len(now.Live), 1))
	if len(claims) == 0 {
		calls.gatheringSince = now.Now
		return
	}
	votesAreIn := calls.called == 0 && len(calls.voting)*stragglerShare <= len(calls.gaps)
	if !votesAreIn && now.Now-calls.gatheringSince < firstRound/2 {
		return
	}
	if all && votesAreIn {
		claims = append(claims, p.stragglers(view)...)
	}
	// A call that no other keeper has matched changes nothing the second time.
	command := &pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: view.Number(), Keeper: p.config.Keeper, Claims: claims}}}
	if !view.Preview(command).Changes {
		return
	}
	calls.underWay = true
	p.config.Submit(command, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		calls.underWay = false
	})
}

// stragglers returns the claims that still seem to get votes, if most of their committees have found them valid. The fewer
// have voted, the longer a silence must last. So these have the widest gaps, and are too few for a call of their own.
func (p *classPlanner) stragglers(view *ledger.View) []uint32 {
	return slices.DeleteFunc(slices.Clone(p.epoch.calls.voting), func(claim uint32) bool {
		cover := view.Cover(claim, p.config.Keeper)
		return !cover.Callable || 2*cover.Valid <= committee.Slots
	})
}

// worthCalling returns the costliest claims, so many that their second committees and the keeper finish together. If committees
// are much faster, it returns all: the first round's time includes every queue, and what is left by mistake takes the keeper long. A sample
// costs validators 64 times what it costs a keeper, so it returns none unless they spare the keeper as long as the first round took.
func (e *epoch) worthCalling(counts *pb.Counts, firstRound time.Duration, liveKeepers int) (claims []uint32, all bool) {
	spare := e.spareVotes(counts)
	if spare < 0 || float64(e.usualInvalid()) > spare {
		return nil, false
	}
	// These are the times that one sample adds. A call lists about as many samples of every other keeper as of this one.
	keeperCost := float64(e.usualSampleTime()) / float64(e.workers)
	committeeCost := float64(firstRound) * secondCheckers * float64(liveKeepers) / (float64(e.voted) * committee.Slots * vote.Window)
	// A few late votes make every claim's last one late, so this goes by the mean vote.
	all = muchFaster*committeeCost*e.voteTimes/float64(e.votes)/float64(firstRound) < keeperCost
	ownSamples, calledSamples := e.samplesLeft()
	keeperTime, committeeTime := keeperCost*float64(ownSamples), float64(callDelay)+committeeCost*float64(calledSamples)
	slices.SortFunc(e.calls.gaps, func(a, b gap) int { return cmp.Or(cmp.Compare(b.listed, a.listed), cmp.Compare(b.claim, a.claim)) })
	spared := 0.0
	for _, g := range e.calls.gaps {
		if float64(g.invalid) > spare {
			continue
		}
		keeperTime, committeeTime = keeperTime-keeperCost*float64(g.own), committeeTime+committeeCost*float64(g.own)
		if committeeTime > keeperTime && !all {
			break
		}
		claims, spared = append(claims, g.claim), spared+keeperCost*float64(g.own)
	}
	if spared < float64(firstRound) {
		return nil, false
	}
	return claims, all
}

// samplesLeft counts the samples that this keeper has to run, and those that it expects second committees to cover.
func (e *epoch) samplesLeft() (own, ofCommittees int) {
	for _, t := range e.queue {
		switch t.kind {
		case knownHost, newcomer:
			own += t.samples.Without(e.claims[t.claim].ahead.computed()).Len()
		case called:
			ofCommittees += t.samples.Len()
		}
	}
	for _, g := range e.calls.gaps {
		if !g.queued {
			own += int(g.own)
		}
	}
	return own, ofCommittees
}

// spareVotes returns how many of a committee's 128 slots have voted beyond the share that a second committee needs to cover
// a sample. The epoch's counts include false claims, on which validators vote last. The planner's own leave those out,
// but may lag. Either will do.
func (e *epoch) spareVotes(counts *pb.Counts) float64 {
	turnout := max(float64(counts.GetSlotsVoted())/float64(max(counts.GetSlots(), 1)), float64(e.votes)/float64(e.voted*committee.Slots))
	covering := secondCheckers * float64(committee.Slots-e.idleSlots) / committee.Slots
	return (turnout - vote.SecondNeed/covering) * committee.Slots
}

// usualInvalid returns the median number of invalid votes on the claims that could be called. Such votes cover no more than silence
// does. One claim's number is a poor guide to its second committee, and a few false claims would mislead a mean.
func (e *epoch) usualInvalid() uint8 {
	var invalid []uint8
	for _, g := range e.calls.gaps {
		invalid = append(invalid, g.invalid)
	}
	if len(invalid) == 0 {
		return 0
	}
	slices.Sort(invalid)
	return invalid[len(invalid)/2]
}
