package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

// A leader stamps nothing while an entry waits for a majority of disks, so each slow commit leaves a gap.
func TestKnownIssueSlowCommitsEndNoEpoch(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	params := tr.Open().Summary().GetParams()
	for end := tr.Now + 10*params.GetWorkMs(); tr.Now < end && tr.Open().Summary().GetSeal() == nil; {
		tr.outage(6 * ledger.TickMs(params))
		tr.Sign()
	}
	e := tr.Open().Summary()
	knownbug.Want(t, e.GetSeal() != nil, "after the time of ten work phases, the epoch is in %v of attempt %d", e.GetPhase(), e.GetAttempt())
}
