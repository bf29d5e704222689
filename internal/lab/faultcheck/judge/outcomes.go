package main

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func finalOutcome(claim *pb.ClaimRecord) pb.Outcome {
	return cmp.Or(claim.GetResolution(), claim.GetVerdict()).GetOutcome()
}

func accepted(claim *pb.ClaimRecord) bool {
	return finalOutcome(claim) == pb.Outcome_OUTCOME_PASSED || finalOutcome(claim) == pb.Outcome_OUTCOME_UPHELD
}

func (e *epoch) failedSamples(claim *pb.ClaimRecord) (failed int) {
	for _, output := range e.claims[claim.GetIndex()].right {
		if e.trapsOn != nil && output == [shortSize]byte{} {
			failed++
		}
	}
	return failed
}

// spoilt reports whether a claim was abandoned with a true opening, in which the module failed on up to half of the samples.
func (e *epoch) spoilt(claim *pb.ClaimRecord) bool {
	if claim.GetOpenedAt() == 0 || finalOutcome(claim) != pb.Outcome_OUTCOME_ABANDONED {
		return false
	}
	c, failed := e.claims[claim.GetIndex()], e.failedSamples(claim)
	return !c.untrue() && failed > 0 && 2*failed <= len(c.right)
}

// judgeOutcomes holds each claim's outcome against its votes and its host's role, and prints the epoch's line.
func (j *judge) judgeOutcomes(e *epoch) {
	j.judgeFacts(e)
	outcomes := map[string]int{}
	for _, h := range e.claimants {
		j.judgeClaim(e, h)
		outcomes[pb.Word(finalOutcome(h.GetClaim()))]++
	}
	keepsPlaces := slices.ContainsFunc(j.faults, func(f fault) bool { return f.KeepsPlaces > 0 })
	var unplaced, short, left int
	for _, member := range j.cast {
		h := e.named[member.Name]
		if h.GetPayout().GetLeft() {
			left++
		}
		if role := record.RoleOf(member.Name); role != record.Honest && role != record.Real {
			continue
		}
		placed, paid := accepted(h.GetClaim()), h.GetPayout().GetSlotsDone() == h.GetPayout().GetSlotsOwed()
		if !placed {
			unplaced++
		}
		if !paid {
			short++
		}
		if keepsPlaces && e.trapsOn == nil {
			j.expect("place", placed && paid, "epoch %d: %s has an accepted claim: %t; is paid for all duties: %t",
				e.GetNumber(), member.Name, placed, paid)
		}
	}
	counts := e.GetCounts()
	fmt.Printf("epoch %d: rules %d, %.12s, attempt %d, excused %t, %v, %d called, %d%% of slots silent, %d left; "+
		"honest: %d not accepted, %d short of duties\n",
		e.GetNumber(), e.GetRules(), e.GetParams().GetPuzzle(), e.GetAttempt(), e.GetDutiesExcused(), outcomes, counts.GetCalled(),
		100*(counts.GetSlots()-counts.GetSlotsVoted())/max(counts.GetSlots(), 1), left, unplaced, short)
}

func (j *judge) judgeClaim(e *epoch, h *pb.HostRecord) {
	claim, outcome := h.GetClaim(), finalOutcome(h.GetClaim())
	c, who := e.claims[claim.GetIndex()], fmt.Sprintf("epoch %d: the claim of %s", e.GetNumber(), h.GetName())
	valid, invalid := e.tally(panel{1, uint64(claim.GetIndex())}, claim.GetVerdict().GetStamp())
	switch claim.GetVerdict().GetOutcome() {
	case pb.Outcome_OUTCOME_PASSED:
		j.expect("P3", valid >= firstQuorum, "%s passed on %d slots", who, valid)
	case pb.Outcome_OUTCOME_FAILED:
		j.expect("P3", invalid >= firstQuorum, "%s failed on %d slots", who, invalid)
	}
	j.expect("P9", outcome != pb.Outcome_OUTCOME_UNSPECIFIED && outcome != pb.Outcome_OUTCOME_UNDECIDED, "%s is open", who)
	deserves := c.opening != nil && !record.RoleOf(h.GetName()).Pads()
	j.expect("P8", (accepted(claim) || e.spoilt(claim)) == deserves && (c.opening == nil || c.untrue() != deserves),
		"%s, opened at %d, is %v", who, claim.GetOpenedAt(), outcome)
	if e.failedSamples(claim) > 0 {
		j.expect("broken", !accepted(claim) && (h.GetPayout().GetBurnt() == 0 || c.untrue() || !record.RoleOf(h.GetName()).VotesTruly()),
			"%s has a failed sample, is %v and cost %d", who, outcome, h.GetPayout().GetBurnt())
	}
	if claim.GetAcceptance() != nil {
		j.expect("P4", accepted(claim) && !claim.GetRuledFalse(), "%s was accepted, and then %v", who, outcome)
	}
	final := cmp.Or(claim.GetAcceptance(), claim.GetResolution(), claim.GetVerdict())
	if accepted(claim) && e.GetRules() >= 3 && final.GetStamp() > e.GetUpgradedAt() {
		bare := e.uncovered(c, final.GetStamp())
		j.expect("cover", len(bare) == 0, "%s was accepted with samples %v uncovered", who, bare)
	}
}

// judgeFacts checks that the epoch's facts are those of its claims' records, each once, and then the settlement.
func (j *judge) judgeFacts(e *epoch) {
	for i, f := range e.facts {
		claim := e.hosts[string(f.GetHost())].GetClaim()
		own := []*pb.Fact{claim.GetAcceptance(), claim.GetVerdict(), claim.GetResolution()}
		fits := slices.ContainsFunc(own, func(g *pb.Fact) bool { return proto.Equal(f, g) })
		if i == len(e.facts)-1 {
			fits = f.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
		}
		j.expect("P4", fits, "fact %d (%v) is not in its claim's record", f.GetSeq(), f.GetOutcome())
	}
}
