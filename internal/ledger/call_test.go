package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// calledTrial returns a trial whose claim is before its second committee for sample 60 alone.
func calledTrial(t *testing.T, afterMs int64, wrong ...int) *trial {
	t.Helper()
	tr := sealedTrial(t, score).openWith(wrong...)
	tr.Stalled = true
	tr.cover(vote.Only(60).Complement())
	callAt := tr.Now + afterMs
	tr.RunTo(callAt - 2000)
	tr.Now = callAt - 1
	equal(t, "the call counts", tr.Call(0).Changes, true)
	return tr
}

// seat is a slot of the second committee and its holder.
type seat struct {
	*ledgertest.Host
	committee.Place
}

// checkers returns the slots of the second committee that check a listed sample, and those that do not.
func (tr *trial) checkers() (busy, idle []seat) {
	for _, v := range tr.validators {
		for _, p := range v.Places(second) {
			if tr.Round(second).Checks(p.Slot, tr.Open().Brief(0, second).Listed).Empty() {
				idle = append(idle, seat{v, p})
			} else {
				busy = append(busy, seat{v, p})
			}
		}
	}
	return busy, idle
}

func (s seat) cast(outputs *vote.Outputs) ledger.Result {
	return s.Cast(s.BallotOf(second, s.VoteOn(second, s.Place, outputs)))
}

// secondSlots returns what all validators owed and did, given that none voted on the first committee that each owed a slot.
func (tr *trial) secondSlots() (sum [2]uint64) {
	for _, v := range tr.validators {
		p := v.In(tr.epoch()).GetPayout()
		sum[0], sum[1] = sum[0]+p.GetSlotsOwed()-1, sum[1]+p.GetSlotsDone()
	}
	return sum
}

func TestACallListsTheUncoveredSamplesForGood(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	tr.cast(tr.validators[:100], first, tr.right())
	tr.cover(span(120, 127))
	tr.rule(1, vote.Samples{}, 110)
	tr.Call(0, 0, 1)
	want := span(2, 5).Union(span(102, 119)).Without(vote.Only(110))
	equal(t, "listed", vote.ParseSamples(tr.claim().GetListed()), want)
	tr.cover(span(2, 5))
	equal(t, "a second call counts", tr.Call(0).Changes, false)
	equal(t, "listed in the brief", tr.Open().Brief(0, second).Listed, want)
	equal(t, "called", tr.epoch().Summary().GetCounts().GetCalled(), 1)
}

func TestACallThatCannotHelpChangesNothing(t *testing.T) {
	for name, prepare := range map[string]func(*trial){
		"unopened":           func(*trial) {},
		"opened at the time": func(tr *trial) { tr.Now++; tr.openWith(); tr.Now-- },
		"accepted":           func(tr *trial) { tr.openWith().Rule() },
		"false":              func(tr *trial) { tr.openWith(0).RuleOn(vote.Spot()) },
		"only the first two": func(tr *trial) { tr.openWith().cover(vote.Spot().Complement()) },
		"past the second deadline": func(tr *trial) {
			tr.openWith().Stalled = true
			tr.pastDeadline()
			tr.RunTo(tr.epoch().Summary().GetSecondDeadline() + 1)
		},
	} {
		tr := sealedTrial(t, score)
		prepare(tr)
		equal(t, "a call on a claim that is "+name+" counts", tr.Call(0).Changes, false)
	}
	tr := openTrial(t, score)
	tr.Now++
	stranger := &pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: 6, Claims: []uint32{0}}}}
	equal(t, "a stranger's call counts", tr.Log(stranger)[0].Changes, false)
}

func TestANetworkCanDoWithoutSecondCommittees(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{Tune: func(p *pb.Params) { p.EscalationSlots = 0 }}).seal(score).openWith()
	equal(t, "a call counts", tr.Call(0).Changes, false)
	b := tr.ballot(tr.validators[0], first, tr.right())
	b.Round = second
	wantRefusal(t, tr.validators[0].Cast(b), pb.Reason_REASON_NOT_FOUND)
}

func TestThe41stSlotOfASecondCommitteeCoversASample(t *testing.T) {
	tr := calledTrial(t, 1)
	busy, idle := tr.checkers()
	equal(t, "slots that check the sample", len(busy), 64)
	wantFates(t, idle[0].cast(tr.right()), pb.Fate_FATE_NOT_CALLED)
	wantFates(t, busy[63].cast(guessed), counted)
	for _, s := range busy[:41] {
		tr.wantFacts()
		wantFates(t, s.cast(tr.right()), counted)
	}
	tr.wantFacts(accepted)
	tr.Settle()
	tr.wantFacts(accepted, undecided, upheld)
	r := tr.claim().GetResolution()
	equal(t, "basis", r.GetBasis(), pb.Basis_BASIS_SECOND_COMMITTEE)
	equal(t, "tally", [2]uint32{r.GetValidSlots(), r.GetInvalidSlots()}, [2]uint32{41, 1})
	equal(t, "slots owed and done", tr.secondSlots(), [2]uint64{41, 41})
}

// A claim is looked at only once enough votes have come that one could have been the last.
func TestACalledClaimIsAcceptedWithTheVeryVoteThatCoversIt(t *testing.T) {
	tr := calledTrial(t, 1)
	busy, _ := tr.checkers()
	for _, s := range busy[:41] {
		tr.wantFacts()
		s.cast(tr.right())
	}
	tr.wantFacts(accepted)

	tr = calledTrial(t, 1)
	for _, v := range tr.validators {
		tr.cast([]*ledgertest.Host{v}, first, tr.right())
		cover := tr.Open().Cover(0, 1)
		equal(t, "accepted", tr.Open().Summary().GetCounts().GetAccepted() == 1, cover.Uncovered.Empty())
	}
}

func TestASecondCommitteeHasNoVoteBeforeItsCallOrAfterItsDeadline(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	wantFates(t, seat{v, v.Places(second)[0]}.cast(tr.right()), pb.Fate_FATE_NOT_CALLED)

	tr = calledTrial(t, 1)
	busy, _ := tr.checkers()
	tr.pastDeadline()
	deadline := tr.epoch().Summary().GetSecondDeadline()
	tr.RunTo(deadline - 2000)
	tr.GoTo(deadline)
	wantFates(t, busy[0].cast(tr.right()), counted)
	tr.Now++
	wantFates(t, busy[1].cast(tr.right()), pb.Fate_FATE_LATE)
}

func TestASecondCommitteeIsOwedOnlyWithAQuarterOfTheWindowsNotice(t *testing.T) {
	for afterMs, want := range map[int64][2]uint64{3 * window / 4: {64, 1}, 3*window/4 + 1: {1, 1}} {
		tr := calledTrial(t, afterMs)
		busy, _ := tr.checkers()
		wantFates(t, busy[0].cast(tr.right()), counted)
		tr.pastDeadline()
		tr.RunTo(tr.epoch().Summary().GetSecondDeadline() + 1)
		tr.Stalled = false
		tr.Settle()
		equal(t, "slots owed and done", tr.secondSlots(), want)
		equal(t, "basis", tr.claim().GetResolution().GetBasis(), pb.Basis_BASIS_RERUN)
	}
}

func TestAnOrderThatShortensTheWindowMakesNoSlotOwedAfterTheFact(t *testing.T) {
	tr := calledTrial(t, window-1000)
	tr.pastDeadline()
	params := ledgertest.Params()
	params.ValidationMs = 100
	accept(t, tr.Order(&pb.Order{Id: "shorter", Params: params, AtOnce: true}))
	tr.Stalled = false
	tr.Settle()
	equal(t, "slots owed and done", tr.secondSlots(), [2]uint64{0, 0})
}

func TestBackingAWrongSampleIsAnOffenceHoweverLateTheCall(t *testing.T) {
	for _, afterMs := range []int64{1, window - 1} {
		tr := calledTrial(t, afterMs, 60)
		busy, _ := tr.checkers()
		colluder, honest := busy[0], busy[63]
		wantFates(t, colluder.cast(tr.opened()), counted)
		wantFates(t, honest.cast(tr.right()), counted)
		tr.Stalled = false
		tr.Settle()
		tr.wantOffence(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, colluder.Host)
		tr.wantOffence(noOffence, honest.Host)
		tr.wantSlots(0, 0, tr.validators...)
	}
}

func TestCallsWakeHostsAtMostTenTimesASecond(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1}})
	playHonestly(t, n, n.Hosts)
	n.Call(0)
	announced, at := n.Open().Index(), n.Now
	equal(t, "revision after the first call", n.Open().Summary().GetRevision(), announced)
	n.Call(1)
	equal(t, "revision after the second", n.Open().Summary().GetRevision(), announced)
	n.Now, _ = n.Open().NextTick()
	equal(t, "wait for the next entry", n.Now-at, 100)
	n.Log()
	equal(t, "revision then", n.Open().Summary().GetRevision(), n.Open().Index())
}

// Otherwise a keeper could see half of a call, and propose a ballot on briefs that the record never had.
func TestAViewTakesNoBallotOnTheBriefsOfALaterEntry(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	tr.Now++
	before := tr.Open()
	equal(t, "the call counts", tr.Call(0).Changes, true)
	v := tr.validators[0]
	ballot := v.BallotCommand(tr.ballot(v, second, tr.right()))
	wantRefusal(t, before.Preview(ballot), pb.Reason_REASON_DRIFTED)
	accept(t, tr.Open().Preview(ballot))
}

func TestAKeeperCallsOnlyAsManyClaimsAsAnotherHasWanted(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 6)})
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	n.Now++
	all := []uint32{0, 1, 2, 3, 4, 5}
	for _, step := range []struct {
		what    string
		keeper  uint64
		claims  []uint32
		changes bool
		called  uint32
	}{
		{"one keeper's call of all", 1, all, true, 0},
		{"the same again", 1, all, false, 0},
		{"another's call of two", 2, []uint32{5, 5, 4}, true, 2},
		{"the first keeper's next call", 1, all, true, 4},
		{"its call after that", 1, all, false, 4},
	} {
		equal(t, step.what+" counts", n.CallAs(step.keeper, step.claims...).Changes, step.changes)
		equal(t, "claims called after "+step.what, n.Open().Summary().GetCounts().GetCalled(), step.called)
	}
}
