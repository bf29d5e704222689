package upgrade_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// The fixture "grown" was stopped in grownEpoch.
const grownEpoch = 5

func TestANetworkOfVersion7ThatGrewToSixGoesOn(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version7, "grown")
	n := startKeepers(t, s.layout, s.atMs, func(c *keeper.Config) {
		data := s.layout.Data(get(c.Keys.Identity()).ID())
		c.Backup = &backup.Stream{Folder: s.beside("backup"), Data: data, Network: c.Network, Genesis: c.Genesis, KeepOpenings: 1}
	})
	if len(n.keepers) != 6 {
		t.Fatalf("the fixture has %d keepers", len(n.keepers))
	}
	n.startHosts(s.layout.Hosts())
	const further = grownEpoch + 1
	n.settle(further)

	n.expectAllAccepted(further)
	for _, seen := range s.seen {
		n.expectStillProven(seen)
	}
	for number := uint64(openEpoch); number < grownEpoch; number++ {
		expectReleasedExport(t, exportBytes(t, n.client.ExportWithoutOpenings(n.ctx, number)), s.beside("seen", epochName(number)))
	}
	cleanAudit(t, n.saveExports(further, false), audit.Options{Network: n.Network, WithoutOpenings: true, Receipts: s.receipts, Proofs: s.seen})
	// A debit is confirmed only once the backup has it.
	o := operator.Operator{Client: n.client, Signer: n.operator()}
	get(o.Transfer(n.ctx, "refund-7", []csvfile.Amount{{Name: "dave", Amount: 9, Deposit: true}}, operator.Debit))
}
