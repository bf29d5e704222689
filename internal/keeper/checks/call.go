package checks

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// callDelay is about how long it takes for a call to reach validators and their ballots to come back.
	callDelay = 500 * time.Millisecond
	// secondCheckers is how many slots of a second committee check each listed sample.
	secondCheckers = committee.SecondSlots * vote.SecondWindow / puzzle.Samples
	// mostCalled bounds the claims of one command.
	mostCalled = 1 << 15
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

// callSecondCommittees hands the costliest claims to second committees, so that those
// and the keeper finish together. A sample costs validators 64 times what it costs a keeper,
// so it does that only if the keeper alone would take longer than the first round did.
func (p *classPlanner) callSecondCommittees(view *ledger.View, now Moment) {
	e := p.epoch
	if e.calling || e.voted == 0 {
		return
	}
	spare := e.spareVotes(view.Summary().GetCounts())
	if spare < 0 {
		return
	}
	firstRound := float64(e.lastVotes) / float64(e.voted)
	// These are the times that one sample adds. A call lists about as many samples of every other keeper as of this one.
	keeperCost := float64(e.usualSampleTime()) / float64(e.workers)
	committeeCost := firstRound * secondCheckers * float64(max(len(now.Live), 1)) / (float64(e.voted) * committee.Slots * vote.Window)
	keeperTime, committeeTime := 0.0, float64(callDelay)
	for _, t := range e.queue {
		switch t.kind {
		case knownHost, newcomer:
			keeperTime += keeperCost * float64(t.samples.Without(e.claims[t.claim].ahead.computed()).Len())
		case called:
			committeeTime += committeeCost * float64(t.samples.Len())
		}
	}
	if keeperTime < firstRound || float64(e.usualInvalid()) > spare {
		return
	}
	call := &pb.Call{Epoch: view.Number(), Keeper: p.config.Keeper}
	for _, t := range slices.Backward(e.queue) {
		samples := float64(t.samples.Without(vote.Spot()).Without(e.claims[t.claim].ahead.computed()).Len())
		if t.kind >= called || !t.callable || samples == 0 || float64(t.invalid) > spare {
			continue
		}
		keeperTime, committeeTime = keeperTime-keeperCost*samples, committeeTime+committeeCost*samples
		if committeeTime > keeperTime || len(call.GetClaims()) == mostCalled {
			break
		}
		call.Claims = append(call.Claims, t.claim)
	}
	// A call that no other keeper has matched changes nothing the second time.
	command := &pb.Command{Kind: &pb.Command_Call{Call: call}}
	if len(call.GetClaims()) == 0 || !view.Preview(command).Changes {
		return
	}
	e.calling = true
	p.config.Submit(command, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		e.calling = false
	})
}

// spareVotes returns how many of a committee's 128 slots have voted beyond the share that a second committee needs to cover
// a sample. The epoch's counts include false claims, on which validators vote last. The planner's own leave those out,
// but may lag. Either will do.
func (e *epoch) spareVotes(counts *pb.Counts) float64 {
	turnout := max(float64(counts.GetSlotsVoted())/float64(max(counts.GetSlots(), 1)), float64(e.votes)/float64(e.voted*committee.Slots))
	return (turnout - float64(vote.SecondNeed)/secondCheckers) * committee.Slots
}

// usualInvalid returns the median number of invalid votes on the queued claims. Such votes cover no more than silence
// does. One claim's number is a poor guide to its second committee, and a few false claims would mislead a mean.
func (e *epoch) usualInvalid() uint8 {
	var invalid []uint8
	for _, t := range e.queue {
		if t.kind < called && t.callable {
			invalid = append(invalid, t.invalid)
		}
	}
	if len(invalid) == 0 {
		return 0
	}
	slices.Sort(invalid)
	return invalid[len(invalid)/2]
}
