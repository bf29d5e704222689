package operator

import (
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueBurnDuringARecall(t *testing.T) {
	// left returns the earnings of a host that is caught before the recall, or while its order is on its way.
	left := func(during bool) (earnings uint64) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 1, protocol.Version2)
			m.playEpoch()
			m.playEpoch()
			m.upgrade(protocol.Version)
			cheat := m.n.Hosts[2]
			offend := func() {
				m.aroundOrder = nil
				m.n.RunWhile(func() bool { return m.n.Open().Phase() < pb.Phase_PHASE_WORK })
				m.must(cheat.Claim(modelScore, 0).Err)
				m.n.Seal()
				m.must(cheat.Open().Err)
				ended, _ := m.n.Settle().(*ledger.View)
				if cheat.In(ended).GetPayout().GetBurnt() == 0 {
					t.Error("nothing is burnt")
				}
				m.settled = append(m.settled, settledEpoch{ended.After(), ended.Lines(protocol.Key(cheat.Public()))})
			}
			m.aroundOrder = func(post func()) error {
				offend()
				post()
				return nil
			}
			if !during {
				offend()
			}
			_, err := m.operator().Recall(t.Context())
			m.must(err)
			earnings = m.account(cheat.Public()).GetEarnings()
		})
		return earnings
	}
	got, want := left(true), left(false)
	knownbug.Want(t, got == want, "the host has earnings of %d, and %d if it is caught before the recall", got, want)
}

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
