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

// This is a network that was founded from a backup older than the adoption, and the machine has only its later key.
func TestKnownIssueLostAdoptionNeedsTheFirstKey(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 256}})
	owner := n.NewOwner("acme", ledgertest.Funds)
	accept(t, n.Post(owner.Command(owner.Adoption(n.Hosts[1], 0))))
	err := n.Post(owner.Command(owner.Adoption(n.Hosts[0].Successor("later key"), 0))).Err
	knownbug.Want(t, err == nil, "an approved adoption with the later key's consent gives %v", err)
}
