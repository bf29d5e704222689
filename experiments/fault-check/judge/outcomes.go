package main

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/experiments/fault-check/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func finalOutcome(claim *pb.ClaimRecord) pb.Outcome {
	return cmp.Or(claim.GetResolution(), claim.GetVerdict()).GetOutcome()
}

func accepted(claim *pb.ClaimRecord) bool {
	return finalOutcome(claim) == pb.Outcome_OUTCOME_PASSED || finalOutcome(claim) == pb.Outcome_OUTCOME_UPHELD
}

// judgeOutcomes holds each claim's outcome against its votes and its host's role, and prints the epoch's line.
func (j *judge) judgeOutcomes(e *epoch) {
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
		if keepsPlaces {
			j.expect("outage", placed && paid, "epoch %d: %s has an accepted claim: %t; is paid for all duties: %t",
				e.GetNumber(), member.Name, placed, paid)
		}
	}
	fmt.Printf("epoch %d: rules %d, attempt %d, excused %t, %s, %v, %d left; "+
		"honest: %d not accepted, %d short of duties\n",
		e.GetNumber(), max(e.GetRules(), 1), e.GetAttempt(), e.GetDutiesExcused(), e.GetTableRule(),
		outcomes, left, unplaced, short)
}

func (j *judge) judgeClaim(e *epoch, h *pb.HostRecord) {
	claim, outcome := h.GetClaim(), finalOutcome(h.GetClaim())
	who := fmt.Sprintf("epoch %d: the claim of %s", e.GetNumber(), h.GetName())
	valid, invalid := e.tally(panel{1, uint64(claim.GetIndex())}, claim.GetVerdict().GetStamp())
	switch claim.GetVerdict().GetOutcome() {
	case pb.Outcome_OUTCOME_PASSED:
		j.expect("P3", valid >= firstQuorum, "%s passed on %d slots", who, valid)
	case pb.Outcome_OUTCOME_FAILED:
		j.expect("P3", invalid >= firstQuorum, "%s failed on %d slots", who, invalid)
	}
	if resolution := claim.GetResolution(); resolution.GetBasis() == pb.Basis_BASIS_SECOND_COMMITTEE {
		valid, _ := e.tally(panel{2, uint64(claim.GetIndex())}, resolution.GetStamp())
		j.expect("P3", 3*valid > 2*int(e.GetParams().GetEscalationSlots()), "%s was upheld on %d slots", who, valid)
	}
	j.expect("P9", outcome != pb.Outcome_OUTCOME_UNSPECIFIED && outcome != pb.Outcome_OUTCOME_UNDECIDED, "%s is open", who)
	deserves := claim.GetOpenedAt() != 0 && !record.RoleOf(h.GetName()).Pads()
	j.expect("P8", accepted(claim) == deserves, "%s, opened at %d, is %v", who, claim.GetOpenedAt(), outcome)
}
