package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Package upgrade tests the same on what the released build stored.

// oldMarket returns a network in the work phase under rules 1, in which both founders have claimed.
func oldMarket(t *testing.T) *market {
	t.Helper()
	m := &market{ledgertest.New(t, ledgertest.Config{
		Weights: []uint64{1, 1, 0}, Version: protocol.Version1, Tune: func(p *pb.Params) { p.Fee = 1 },
	}), t}
	for _, h := range m.founders() {
		accept(t, h.Claim(score, score))
	}
	return m
}

// tickWhile lets time pass without upgrading, which a ledger under rules 1 asks for at once.
func (m *market) tickWhile(condition func() bool) {
	for m.Sign(); condition(); m.Sign() {
		m.Rule()
		m.Now += 1000
		m.Log()
	}
}

func TestAnUpgradeInAnyPhaseSparesAnUnopenedClaimAndRaisesTheFee(t *testing.T) {
	for _, phase := range []pb.Phase{pb.Phase_PHASE_WORK, pb.Phase_PHASE_VALIDATION, pb.Phase_PHASE_ESCALATION, pb.Phase_PHASE_SETTLED} {
		m := oldMarket(t)
		e := m.Open()
		m.tickWhile(func() bool { return e.Phase() < phase })
		m.Version = protocol.Version
		m.Settle()
		burnt, settledBefore := m.Hosts[0].In(e).GetPayout().GetBurnt(), phase == pb.Phase_PHASE_SETTLED
		equal(t, "a bond burns", burnt > 0, settledBefore)
		equal(t, "it names rules 1", protocol.RulesOf(e.Summary()) == protocol.Version1, settledBefore)
		equal(t, "the next fee", m.Open().Summary().GetParams().GetFee(), protocol.DefaultFee(ledgertest.Params()))
	}
}

func TestAnUpgradePublishesASealTimeThatRules1Hid(t *testing.T) {
	m := oldMarket(t)
	published := m.Open().Summary().GetSealAt()
	m.tickWhile(func() bool { return m.Now < published-1000 })
	m.Now += 6000
	m.Log()
	equal(t, "seal time under rules 1", m.Open().Summary().GetSealAt(), published)
	m.Version = protocol.Version
	m.Log()
	equal(t, "seal time under rules 2", m.Open().Summary().GetSealAt(), m.Now+window/4)
}

func TestABatchOfVersion1CannotUseRules2(t *testing.T) {
	m := oldMarket(t)
	wantRefusal(t, m.Hosts[0].Leave(), pb.Reason_REASON_MALFORMED)
	m.Genesis.Accounts[0].Unpaid = 1
	if _, err := ledger.New(m.Network, m.Genesis, ledgertest.Combine); err == nil {
		t.Error("a checkpoint of version 1 holds unpaid reward, which its hash does not cover")
	}
}
