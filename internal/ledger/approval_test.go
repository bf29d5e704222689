package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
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
func adoptWithHostsKey(n *ledgertest.Net, h *ledgertest.Host) ledger.Result {
	thief := n.NewOwner("unused", 1)
	thief.Signer = h.Signer
	return thief.Give(thief.Adoption(n.NewHost("fresh"), ledgertest.Funds/2))
}

func TestAHostsKeyCannotLeaveAndBecomeAnOwner(t *testing.T) {
	m := steadyMarket(t, 2)
	accept(t, m.Hosts[0].Leave())
	for range 6 {
		m.play(m.Hosts[1:2])
	}
	wantRefusal(t, adoptWithHostsKey(m.Net, m.Hosts[0]), wrongKey)
}
