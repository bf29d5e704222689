package operator

import (
	"slices"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// adoptUnapproved has the model's owner adopt a key that has no account, as a closed host's has none.
func (m *model) adoptUnapproved(h *ledgertest.Host) {
	m.adopt(m.n.Hosts[0]) // its key lacks the owners' mark, so its first adoption needs an approval
	order := m.owner.Adoption(h, 0)
	order.Name, order.Consent.Approver, order.Consent.Approval = "", nil, nil
	m.must(m.owner.Give(order).Err)
}

func TestACreditDoesNotReachWhoeverAdoptedALeakedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		leaked := m.n.NewHost("leaked")
		m.adoptUnapproved(leaked)
		for _, row := range []csvfile.Amount{{}, {Name: "leaked"}, {Earnings: true}} {
			row.Key, row.Amount = leaked.Public(), 5000
			err := m.credit(m.newID(), row)
			if a := m.account(leaked.Public()); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY || a.GetBalance() > 0 {
				t.Errorf("the credit %+v gives %v, and the account %v", row, err, a)
			}
		}
	})
}

func TestAMachineIsCreditedUnderItsNameAndAnOldCreditRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		h := m.n.Hosts[0]
		byKey, named := csvfile.Amount{Key: h.Public(), Amount: 1}, csvfile.Amount{Key: h.Public(), Name: "alpha", Amount: 1}
		m.must(m.credit("by key", byKey))
		m.must(m.credit("naming", named))
		m.adopt(h)
		before := m.account(h.Public()).GetBalance()
		m.must(m.credit("by key", byKey))
		m.must(m.credit("later", named))
		if got := m.account(h.Public()).GetBalance() - before; got != 1 {
			t.Errorf("the machine got %d, not 1", got)
		}
	})
}

func TestATryThatIsOnItsWayIsVoidOnceItsRepeatIsRefusedForAMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		leaked := m.n.NewHost("leaked")
		row := csvfile.Amount{Key: leaked.Public(), Amount: 5000}
		m.aroundOrder = func(post func()) error {
			m.aroundOrder = nil
			m.adoptUnapproved(leaked)
			if err := m.credit("invoice", row); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
				t.Errorf("the repeat gives %v", err)
			}
			post()
			return nil
		}
		if err := m.credit("invoice", row); err == nil || m.account(leaked.Public()).GetBalance() > 0 {
			t.Errorf("the first try gives %v, and the account %v", err, m.account(leaked.Public()))
		}
	})
}

func TestACreditThatAnAdoptionOvertakesIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		leaked := m.n.NewHost("leaked")
		m.aroundOrder = func(post func()) error {
			m.adoptUnapproved(leaked)
			post()
			return nil
		}
		err := m.credit("invoice", csvfile.Amount{Key: leaked.Public(), Amount: 5000})
		if got := m.account(leaked.Public()).GetBalance(); got > 0 || pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("the credit gives %v, and the thief's machine has %d", err, got)
		}
	})
}

func TestOnlyTheLaterPartsOfACreditLookForMachinesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		leaked, honest := m.n.NewHost("leaked"), m.n.Hosts[1].Public()
		m.adoptUnapproved(leaked)
		before, reads := m.account(honest).GetBalance(), 0
		m.beforeRead = func(string) { reads++ }
		rows := append(slices.Repeat([]csvfile.Amount{{Key: honest, Amount: 1}}, protocol.MaxTransfers), csvfile.Amount{Key: leaked.Public(), Amount: 1})
		_, err := m.operator().Transfer(t.Context(), "long", rows, Credit)
		if moved := m.account(honest).GetBalance() - before; pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY || moved != 0 || reads != 1 {
			t.Errorf("it gives %v, after it has moved %d and read %d accounts", err, moved, reads)
		}
	})
}

func TestAMachinesEarningsAreListedOnceTheyAreItsOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		machine := m.n.Hosts[0]
		m.adopt(machine)
		m.must(m.credit("naming", csvfile.Amount{Key: m.owner.Public(), Name: "acme", Amount: 1}))
		m.must(m.owner.Give(&pb.OwnerOrder{Machine: machine.Public(), Name: "acme/rack"}).Err)
		m.must(m.credit("bounced", csvfile.Amount{Key: machine.Public(), Name: "acme/rack", Amount: 7000, Earnings: true}))
		if listed, err := Earners(t.Context(), m.client); len(listed) > 0 || err != nil {
			t.Errorf("before the settlement it lists %v: %v", listed, err)
		}
		m.n.Settle()
		listed, err := Earners(t.Context(), m.client)
		if len(listed) != 1 || listed[0].GetName() != "acme" || listed[0].GetEarnings() != 7000 {
			t.Errorf("after the settlement it lists %v: %v", listed, err)
		}
	})
}
