package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAHostsKeyAloneGivesNoAccountAway(t *testing.T) {
	const thiefs = 100_000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, 0}})
	thief, acme, former := n.NewOwner("thief", thiefs), n.NewOwner("acme", thiefs), n.Operator
	replaceOperator(t, n, "next key")
	payments := n.NewHost("payments").Signer
	accept(t, n.Order(&pb.Order{Id: "payments", PaymentsKey: payments.Public()}))
	for _, host := range n.Hosts[1:] {
		consent := func() *pb.Consent { return host.Consent(&pb.Consent{Epoch: 1, Owner: thief.Public()}) }
		try := func(c *pb.Consent, reason pb.Reason) {
			t.Helper()
			wantRefusal(t, thief.Give(&pb.OwnerOrder{Machine: host.Public(), Consent: c, Allowance: new(uint64)}), reason)
		}
		try(consent(), wrongKey)
		for _, key := range []protocol.Signer{host.Signer, thief.Signer, payments, former} {
			try(key.Approve(consent()), wrongKey)
		}
		moved, anothers := consent(), acme.Adoption(host, 0).GetConsent()
		moved.Approver, moved.Approval = anothers.GetApprover(), anothers.GetApproval()
		try(moved, pb.Reason_REASON_BAD_SIGNATURE)
		moved.Approver = nil
		try(moved, pb.Reason_REASON_MALFORMED)
	}
	n.Settle()
	equal(t, "what the thief holds", protocol.Total(n.AccountOf(thief.Public())), thiefs)

	// Nobody can have an adoption refused by taking its approval out.
	stripped := acme.Command(acme.Adoption(n.Hosts[2], 0))
	c := stripped.GetOwnerOrder().GetConsent()
	c.Approver, c.Approval = nil, nil
	wantRefusal(t, n.Post(stripped), pb.Reason_REASON_BAD_SIGNATURE)
	accept(t, acme.Give(acme.Adoption(n.Hosts[2], 0)))
	equal(t, "an approved adoption sweeps", protocol.Total(n.AccountOf(n.Hosts[2].Public())), 0)
}

// adoptWithHostsKey has a host's key act as an owner, and give its funds to a new key.
func adoptWithHostsKey(n *ledgertest.Net, h *ledgertest.Host, approved bool) ledger.Result {
	thief := n.NewOwner("unused", 1)
	thief.Signer = h.Signer
	order := thief.Adoption(n.NewHost("fresh"), ledgertest.Funds/2)
	if !approved {
		order.Consent.Approver, order.Consent.Approval = nil, nil
	}
	return thief.Give(order)
}

func TestAHostsKeyCannotLeaveAndBecomeAnOwner(t *testing.T) {
	m := steadyMarket(t, 2)
	accept(t, m.Hosts[0].Leave())
	for range 6 {
		m.play(m.Hosts[1:2])
	}
	wantRefusal(t, adoptWithHostsKey(m.Net, m.Hosts[0], true), wrongKey)
}

func TestAFundedKeyThatNeverWorkedBecomesAnOwnerOnlyByItsMarkOrAnApproval(t *testing.T) {
	m := newMarket(t, 1, score)
	host := m.newcomer()
	held := protocol.Total(m.AccountOf(host.Public()))
	wantRefusal(t, adoptWithHostsKey(m.Net, host, false), wrongKey)
	equal(t, "what the host holds", protocol.Total(m.AccountOf(host.Public())), held)
	accept(t, adoptWithHostsKey(m.Net, host, true))

	marked := m.NewHost("marked")
	marked.Key = protocol.DeriveKey([]byte("marked"), true)
	accept(t, m.Order(&pb.Order{Id: "marked", Transfers: []*pb.Transfer{{Host: marked.Public(), Credit: ledgertest.Funds}}}))
	for _, signer := range []protocol.Signer{marked.Signer, host.Signer} {
		owner := m.NewOwner("unused", 1)
		owner.Signer = signer
		order := owner.Adoption(m.NewHost(string(signer.Public())), 1)
		equal(t, "the approver's length", len(order.GetConsent().GetApprover()), 0)
		accept(t, owner.Give(order))
	}
}

// formerHost returns a host that has worked and left. Its key may have the owners' mark, as one in 4,096 of an earlier release has.
func formerHost(m *market, marked bool) *ledgertest.Host {
	h := m.NewHost("former")
	h.Key = protocol.DeriveKey([]byte("former"), marked)
	credit(m.t, m.Net, h.Public(), ledgertest.Funds)
	m.play([]*ledgertest.Host{m.Hosts[0], h})
	accept(m.t, h.Leave())
	m.play(m.Hosts[:1])
	return h
}

func TestAFormerHostsKeyBecomesNoOwnerAfterItsAccountIsEmptied(t *testing.T) {
	testmode.Full(t)
	for _, marked := range []bool{false, true} {
		m := steadyMarket(t, 1)
		h := formerHost(m, marked)
		accept(t, m.Order(&pb.Order{Id: "empty", Transfers: []*pb.Transfer{{Host: h.Public(), Debit: m.AccountOf(h.Public()).GetBalance()}}}))
		for range protocol.RecentEpochs + 1 {
			m.play(m.Hosts[:1])
		}
		equal(t, "the account is kept", m.AccountOf(h.Public()) != nil, marked)
		credit(t, m.Net, h.Public(), ledgertest.Funds)
		wantRefusal(t, adoptWithHostsKey(m.Net, h, false), wrongKey)
	}
}

func TestACheckpointWithTiesOfAnAccountThatHasNoOwnerIsRefused(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	key := n.NewHost("other").Public()
	recovery := &pb.Recovery{Key: &pb.RecoveryKey{Key: key, DelayMs: protocol.MinRecoveryDelayMs}}
	for _, a := range []*pb.Account{{Signer: key}, {Allowance: 1}, {LastOrder: key}, {Nonce: 1, Allowance: 1}, {Recovery: recovery}, {Nonce: 1, Recovery: new(pb.Recovery)}} {
		a.Key, a.Weight = n.Hosts[0].Public(), score
		if _, err := ledger.Genesis(n.Genesis.GetParams(), n.Genesis.GetRoster(), []*pb.Account{a}, 0); pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
			t.Errorf("{%v} gives %v", a, err)
		}
	}
}
