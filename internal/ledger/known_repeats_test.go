package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The pages promise that a ballot which is sent again gets its first receipt.
func TestKnownIssueRepeatedPostIsRefused(t *testing.T) {
	tr := openTrial(t, score)
	ballot := tr.validators[0].BallotCommand(tr.validators[0].Draft(first, tr.Honest))
	wantFates(t, tr.Post(ballot), counted)
	tr.Settle()
	again := tr.Post(ballot)
	knownbug.Want(t, again.Receipt != nil, "a ballot that is sent again after the settlement gives: %v", again.Err)
}
