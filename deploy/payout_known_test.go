//go:build external && linux

package deploy

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueALostFirstPayoutWithNoAddressKeyIsPaidAgain(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("pay && rm -r payouts", 0, "Sent 100")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	_, out := p.exit("pay --reconcile")
	knownbug.Want(t, len(p.payments()) == 1, "the bank has %d payments, and the run says: %s", len(p.payments()), out)
}
