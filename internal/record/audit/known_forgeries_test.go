package audit

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// faults reports whether the audit finds anything wrong with one export.
func faults(t *testing.T, w *world, f *file) bool {
	report, err := auditBytes(t, Options{Network: w.Network}, ledger.CombineBLS, f.bytes())
	return err != nil || report.Discrepancy != nil
}

func TestKnownIssueForgedKeysPassAudit(t *testing.T) {
	w, both := forged(t, func(w *world, f *file) {
		forger := protocol.Signer{Network: w.Operator.Network, Key: ledgertest.Key("forger")}
		f.before.Roster.Successions = []*pb.Succession{{Key: forger.Public()}}
		f.drop(func(c *pb.Command) bool { return c.GetShare() == nil })
		credit := &pb.Order{Id: "forged", Epoch: 2, Transfers: []*pb.Transfer{{Host: forger.Public(), Credit: ledgertest.Funds}}}
		forger.For = w.Network.GetOperatorKey()
		f.entries[0].Batch.Commands = append(f.entries[0].Batch.Commands, &pb.Command{Kind: &pb.Command_Order{Order: forger.Order(credit)}})
	})
	if len(both[1].after.GetAccounts()) == len(both[1].before.GetAccounts()) {
		t.Fatal("the forged credit was not carried out")
	}
	seen := faults(t, w, both[1])
	knownbug.Want(t, seen, "the audit reports a credit by an operator's key that nobody appointed: %t", seen)
}

func TestKnownIssueDamagedReceiptStopsAudit(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	data := w.play().bytes()
	damaged := proto.CloneOf(w.receipts["host-1"])
	damaged.Epoch ^= 2
	_, err := auditBytes(t, Options{Receipts: []*pb.Receipt{w.receipts["host-2"], damaged}}, ledger.CombineBLS, data)
	knownbug.Want(t, err == nil, "one flipped bit in one of two receipts gives: %v", err)
}

// The second verifier runs every ruling, and so refuses this export.
func TestKnownIssueLateFalseRulingPassesAudit(t *testing.T) {
	w, both := forged(t, func(_ *world, f *file) {
		late := &pb.Ruling{Epoch: 2, Claim: f.host(1).GetClaim().GetIndex(), Keeper: 1, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: 3}
		last := f.entries[len(f.entries)-2].GetBatch()
		last.Commands = append(last.Commands, &pb.Command{Kind: &pb.Command_Ruling{Ruling: late}})
	})
	if both[1].host(1).GetPayout().GetReward() == 0 {
		t.Fatal("the ruling counted")
	}
	seen := faults(t, w, both[1])
	knownbug.Want(t, seen, "the audit reports a false ruling on a claim that was final: %t", seen)
}
