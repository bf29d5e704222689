package operator

import (
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueLostPayoutLacksAnOldFee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, protocol.Version3)
		m.playEpoch()
		m.adopt(m.n.Hosts[0])
		m.playEpoch()
		m.upgrade(protocol.Version)
		m.recall(-1, func() {})
		rows := []weights.Amount{{Key: m.owner.Public(), Amount: protocol.Payable(m.account(m.owner.Public())), Earnings: true}}
		m.must(m.transfer("payout", rows[0], Debit))
		m.refound(1)
		_, err := m.operator().DebitAsBefore(t.Context(), "payout", rows, DebitCovered, Receipt{ID: "payout", Rows: rows})
		if pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED {
			m.must(err)
		}
		knownbug.Want(t, err == nil, "once all else is made good, the lost payout gives: %v", err)
	})
}

// This history has the backup, the adoption and the receipt of the one above. So a fix of that must tell the two apart.
func TestALostPayoutThatComesBeforeALostCreditOfOneFeeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, protocol.Version3)
		m.playEpoch()
		m.upgrade(protocol.Version)
		m.recall(-1, func() {})
		m.adopt(m.n.Hosts[0])
		m.playEpoch()
		m.must(m.transfer("bounced", weights.Amount{Key: m.owner.Public(), Amount: m.old.GetParams().GetFee(), Earnings: true}, Credit))
		rows := []weights.Amount{{Key: m.owner.Public(), Amount: protocol.Payable(m.account(m.owner.Public())), Earnings: true}}
		m.must(m.transfer("payout", rows[0], Debit))
		m.refound(1)
		_, err := m.operator().DebitAsBefore(t.Context(), "payout", rows, DebitCovered, Receipt{ID: "payout", Rows: rows})
		if pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED {
			t.Errorf("the payout of %d gives %v, and the credit would be paid again", rows[0].Amount, err)
		}
	})
}
