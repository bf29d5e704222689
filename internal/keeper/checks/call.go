package checks

import (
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
	// callDelay is about how long it takes for a call to reach validators and their ballots to come back. No call spares less.
	callDelay = 500 * time.Millisecond
	// secondCheckers is how many slots of a second committee check each listed sample.
	secondCheckers = committee.SecondSlots * vote.SecondWindow / puzzle.Samples
	// A call waits no longer once the claims that could yet join it are one for every stragglerShare that it has.
	stragglerShare = 10
	// However few claims a call has, its ballots take keepers about this part of the time that the first round took.
	leastRoundDivisor = 8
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

// timeFor returns how long the keeper's workers take for so many samples.
func (e *epoch) timeFor(samples int) time.Duration {
	return time.Duration(samples) * e.usualSampleTime() / time.Duration(e.workers)
}

// firstRound returns the mean time from the seed to a claim's latest vote.
func (e *epoch) firstRound() time.Duration { return e.lastVotes / time.Duration(max(e.voted, 1)) }

// gap is what this keeper would have to run of a claim whose votes have stopped, unless its second committee is called.
type gap struct {
	claim uint32
	// own counts the samples that a call would list and that are this keeper's to compute.
	own uint8
	// invalid counts such votes of the claim's first committee.
	invalid uint8
}

// calls is what a planner knows of its class's calls.
type calls struct {
	// gaps are those of the last survey, and voting the claims that it found still getting votes.
	gaps   []gap
	voting []uint32
	// unopened counts those that it found unopened.
	unopened int
	// begun is set once any keeper has called a claim.
	begun bool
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
	// All keepers name the same claims, or the first would leave the next too small a quota.
	if !listed.Empty() {
		p.epoch.calls.gaps = append(p.epoch.calls.gaps, gap{index, uint8(own.Len()), uint8(cover.Invalid)})
	}
}

// callSecondCommittees gathers the claims that are worth it into few calls. Each call wakes every host, and costs
// keepers a ballot from each. journal/call-all-or-none.md has the figures.
func (p *classPlanner) callSecondCommittees(view *ledger.View, now Moment) {
	e, calls := p.epoch, &p.epoch.calls
	if calls.underWay || e.voted == 0 {
		return
	}
	firstRound := e.firstRound()
	claims := e.worthCalling(view.Summary().GetCounts(), firstRound)
	if len(claims) == 0 {
		calls.gatheringSince = now.Now
		return
	}
	// The first call does not wait for claims that may never be opened.
	toCome := len(calls.voting)
	if calls.begun {
		toCome += calls.unopened
	}
	votesAreIn := toCome*stragglerShare <= len(calls.gaps)
	if !votesAreIn && now.Now-calls.gatheringSince < firstRound/2 {
		return
	}
	if votesAreIn {
		claims = append(claims, p.stragglers(view)...)
	}
	// A call that no other keeper has matched changes nothing the second time.
	command := &pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: view.Number(), Keeper: p.config.Keeper, Claims: claims}}}
	if !view.Preview(command).Changes {
		return
	}
	calls.underWay = true
	p.submit(command, func() { calls.underWay = false })
}

// stragglers returns the claims that still seem to get votes, if most of their committees have found them valid. The fewer
// have voted, the longer a silence must last. So these have the widest gaps, and are too few for a call of their own.
func (p *classPlanner) stragglers(view *ledger.View) []uint32 {
	return slices.DeleteFunc(slices.Clone(p.epoch.calls.voting), func(claim uint32) bool {
		cover := view.Cover(claim, p.config.Keeper)
		return !cover.Callable || 2*cover.Valid <= committee.Slots
	})
}

// worthCalling returns all the claims that a second committee could cover, or none. Validators begin with the lowest claim and keepers with the
// highest, so they share the work by their true speeds. A sample costs validators 64 times what it costs a keeper, so the call must spare the keeper
// as large a part of the first round's time as it has of the claims.
func (e *epoch) worthCalling(counts *pb.Counts, firstRound time.Duration) (claims []uint32) {
	spare := e.spareVotes(counts)
	if spare < 0 || float64(e.usualInvalid()) > spare {
		return nil
	}
	spared := 0
	for _, g := range e.calls.gaps {
		if float64(g.invalid) <= spare {
			claims, spared = append(claims, g.claim), spared+int(g.own)
		}
	}
	if e.timeFor(spared) < max(firstRound*time.Duration(len(claims))/time.Duration(e.voted), firstRound/leastRoundDivisor, callDelay) {
		return nil
	}
	return claims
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
	var claims [committee.Slots + 1]int
	for _, g := range e.calls.gaps {
		claims[g.invalid]++
	}
	below := 0
	for invalid, count := range claims {
		below += count
		if 2*below > len(e.calls.gaps) {
			return uint8(invalid)
		}
	}
	return 0
}
