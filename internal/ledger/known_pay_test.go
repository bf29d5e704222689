package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueStolenKeyAdoptsHost(t *testing.T) {
	const thiefs = 100_000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
	thief := n.NewOwner("thief", thiefs)
	// The consent takes only the host's key.
	result := thief.Give(thief.Adoption(n.Hosts[1], 0))
	n.Settle()
	held := protocol.Total(n.AccountOf(thief.Public()))
	knownbug.Want(t, held <= thiefs, "with a host's key alone, an owner went from %d to %d (%v)", thiefs, held, result.Err)
}
