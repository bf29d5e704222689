package explain

import (
	"fmt"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Kind names what a fact is: an acceptance, a verdict, a resolution or a settlement.
func Kind(f *pb.Fact) string {
	switch outcome := f.GetOutcome(); {
	case outcome == pb.Outcome_OUTCOME_SETTLED:
		return "settlement"
	case outcome == pb.Outcome_OUTCOME_ACCEPTED:
		return "acceptance"
	case protocol.IsVerdict(outcome):
		return "verdict"
	}
	return "resolution"
}

// Fact gives a fact's outcome and the reason for it. A fact does not say which
// rules made it, so each sentence holds under all of them.
func Fact(f *pb.Fact) string {
	outcome := pb.Word(f.GetOutcome())
	tally := fmt.Sprintf("%s had voted valid and %d invalid", count(f.GetValidSlots(), "slot"), f.GetInvalidSlots())
	quorum := committee.Quorum(committee.Slots)
	switch basis := f.GetBasis(); {
	case f.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED:
		return "accepted. Every sample was covered, which is final, whatever the verdict."
	case f.GetOutcome() == pb.Outcome_OUTCOME_PASSED:
		return fmt.Sprintf("passed. %s, and keepers had no objection.", tally)
	case f.GetOutcome() == pb.Outcome_OUTCOME_FAILED:
		return fmt.Sprintf("failed. %s, and keepers confirmed a wrong sample.", tally)
	case basis == pb.Basis_BASIS_FAILED_UNIT:
		return outcome + ". Every sample was right, but the module had failed on at least one. That is for the operator to mend."
	case f.GetOutcome() == pb.Outcome_OUTCOME_ABANDONED && basis == pb.Basis_BASIS_RULING:
		return "abandoned. The time for escalation ran out, and keepers had not been able to decide it."
	case f.GetOutcome() == pb.Outcome_OUTCOME_ABANDONED:
		return "abandoned. It was still unopened when the time for escalation ran out."
	case basis == pb.Basis_BASIS_SMALL_CLASS:
		return outcome + ". Its class has no committees, so it was left to keepers."
	case basis == pb.Basis_BASIS_UNOPENED:
		return outcome + ". It was not opened by the midpoint."
	case basis == pb.Basis_BASIS_DEADLINE:
		return fmt.Sprintf("%s. %s, and the deadline passed without a decision.", outcome, tally)
	case basis == pb.Basis_BASIS_DEADLOCK && int(f.GetValidSlots()) >= quorum:
		return fmt.Sprintf("%s. %s, but keepers ruled it false, and so it could not pass.", outcome, tally)
	case basis == pb.Basis_BASIS_DEADLOCK:
		return fmt.Sprintf("%s. %s, so neither side could reach %d that keepers would bear out.", outcome, tally, quorum)
	case basis == pb.Basis_BASIS_RULING:
		return outcome + ". Keepers confirmed a wrong sample."
	case basis == pb.Basis_BASIS_SECOND_COMMITTEE:
		return fmt.Sprintf("%s by the second committee. %s.", outcome, tally)
	case basis == pb.Basis_BASIS_RERUN:
		return outcome + ". Keepers re-ran the samples that votes had not settled, and found none wrong."
	}
	return outcome + "."
}
