package upgrade_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/record/audit"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOrdersOfRules3KeepTheirMeaningAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	s := unpackPhase(t, protocol.Version3, "market")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	file := func(name string) string { return filepath.Join(string(s.layout), name) }
	signer := func(name string) protocol.Signer {
		return protocol.Signer{Network: protocol.NetworkID(n.Network), Key: get(keys.Load(file(name)))}
	}

	payer := operator.Operator{Client: n.client, Signer: signer("payments.key")}
	payer.Signer.For = n.GetOperatorKey()
	for _, id := range []string{"payout-2", "payout-3"} {
		rows, _, err := weights.ReadAmountsFile(file(id+".csv"), true)
		check(t, err)
		again := get(payer.Transfer(n.ctx, id, rows, operator.DebitCovered))
		if again.Done != 0 || !bytes.Equal(weights.FormatAmounts(again.Carried), get(os.ReadFile(file(id+".paid")))) {
			t.Errorf("a repeat of %s gives %+v", id, again)
		}
	}

	// Rules 3 may have refused an order that the log does not show, so its owner must make it again.
	if _, err := owner.Send(n.ctx, n.client, readMessage(file("unsent.json"), new(pb.OwnerOrder))); err == nil || !strings.Contains(err.Error(), "void") {
		t.Errorf("an order from before the upgrade gets %v", err)
	}
	draft := get(get(owner.NewDrafter(n.ctx, n.client, "acme")).Fund(n.ctx, "acme/rack-1", 80_000))
	get(owner.Send(n.ctx, n.client, signer("owner.key").OwnerOrder(draft)))

	n.settleWithoutHosts(openEpoch)
	n.expectStatementsAddUp(openEpoch)
	cleanAudit(t, n.saveExports(openEpoch, true), audit.Options{Network: n.Network, Proofs: s.seen})
}

func TestKnownIssueEarningsFromBeforeRules3(t *testing.T) {
	t.Parallel()
	s := unpackPhase(t, protocol.Version2, "waiting")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	alice := get(owner.Account(n.ctx, n.client, "alice"))
	var earned int64
	for _, line := range n.agreedStatement(alice.GetKey(), lastSettled) {
		if kind := line.GetKind(); kind == pb.LineKind_LINE_KIND_REWARD || kind == pb.LineKind_LINE_KIND_FEE {
			earned += line.GetAmount()
		}
	}
	if earned <= 0 {
		t.Fatalf("alice has earned %d", earned)
	}
	knownbug.Want(t, int64(protocol.Payable(alice)) == earned, "alice has earned %d, and %d can be paid out", earned, protocol.Payable(alice))
}
