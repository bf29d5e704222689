package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/vote"
)

// The pages promise that a post which is sent again succeeds, and that a ballot then gets its first receipt.
func TestKnownIssueRepeatedPostIsRefused(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	claim := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	accept(t, tr.Post(claim))
	accept(t, tr.claimant.Claim(2*score, 2*score))
	again := tr.Post(claim)
	knownbug.Want(t, again.Err == nil, "a claim that is sent again after a raise gives: %v", again.Err)

	tr.Seal()
	accept(t, tr.claimant.Open())
	tr.RuleOn(vote.Spot())
	ballot := tr.validators[0].BallotCommand(tr.validators[0].Draft(first, tr.Honest))
	wantFates(t, tr.Post(ballot), counted)
	tr.Settle()
	again = tr.Post(ballot)
	knownbug.Want(t, again.Receipt != nil, "a ballot that is sent again after the settlement gives: %v", again.Err)
}
