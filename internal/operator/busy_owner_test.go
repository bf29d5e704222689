package operator

import (
	"encoding/hex"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// upgradedWithOwner has forgotten earnings, and an owner of the first host.
func upgradedWithOwner(t *testing.T) *model {
	m := newModel(t, 1, protocol.Version2)
	for range 4 {
		m.playEpoch()
	}
	m.upgrade(protocol.Version)
	m.adopt(m.n.Hosts[0])
	return m
}

// whileOwnerIsRead calls do before each reading of the owner's statement, while all other readers rest.
func (m *model) whileOwnerIsRead(do func()) {
	m.beforeStatement = func(host string) {
		if host == hex.EncodeToString(m.owner.Public()) {
			time.Sleep(time.Millisecond)
			synctest.Wait()
			do()
		}
	}
}

// giveAndBook gives an owner's order, and books any fee.
func (m *model) giveAndBook(order *pb.OwnerOrder) {
	held := func() (sum int64) {
		for a := range m.n.Open().Machines(hex.EncodeToString(m.owner.Public()), protocol.Key{}) {
			sum += int64(protocol.Total(a))
		}
		return sum + int64(protocol.Total(m.account(m.owner.Public())))
	}
	before := held()
	if err := m.owner.Give(order).Err; err != nil {
		m.t.Error(err)
	}
	m.book(m.owner.Public()).add(held() - before)
}

// recallBeside lists and recalls the earnings while the owner gives an order during each reading.
func (m *model) recallBeside(order func(*model) *pb.OwnerOrder) {
	const patience = 15
	readings := 0
	m.whileOwnerIsRead(func() {
		if readings++; readings < patience {
			m.giveAndBook(order(m))
		}
	})
	if _, due, err := Earners(m.t.Context(), m.client); err != nil || !due {
		m.t.Errorf("the list of earnings gives %v, %v", due, err)
	}
	_, err := m.operator().Recall(m.t.Context())
	if m.must(err); readings == 0 || readings >= patience {
		m.t.Errorf("the owner's statement was read %d times", readings)
	}
	for key, b := range m.books {
		// Had the fees taken all earnings, a miscount would not show.
		got := int64(m.account(key[:]).GetEarnings())
		if got != b.owed || got == 0 && key == protocol.Key(m.owner.Public()) {
			m.t.Errorf("%.4x has earnings of %d, and is owed %d", key, got, b.owed)
		}
	}
}

func TestAnOwnerThatNeverPausesHoldsUpNoRecall(t *testing.T) {
	// raise funds the machine with so many fees more.
	raise := func(m *model, fees int64) *pb.OwnerOrder {
		machine := m.account(m.n.Hosts[0].Public())
		allowance := uint64(int64(protocol.Total(machine)) + fees*int64(m.old.GetParams().GetFee()))
		return &pb.OwnerOrder{Machine: machine.GetKey(), Allowance: &allowance}
	}
	adoption := func(m *model) *pb.OwnerOrder { return m.owner.Adoption(m.n.NewHost(m.newID()), 1000) }
	for name, c := range map[string]struct {
		freeOrdersUsed bool
		order          func(*model) *pb.OwnerOrder
	}{
		"free funding":     {false, func(m *model) *pb.OwnerOrder { return raise(m, 3) }},
		"funding with fee": {true, func(m *model) *pb.OwnerOrder { return raise(m, 3) }},
		// The owner's own total then never changes.
		"sweeps of one fee": {true, func(m *model) *pb.OwnerOrder { return raise(m, -1) }},
		"adoptions":         {false, adoption},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := upgradedWithOwner(t)
				for i := 0; c.freeOrdersUsed && i < 5; i++ {
					m.giveAndBook(adoption(m)) // each allows four more orders
					m.giveAndBook(raise(m, 1))
					m.giveAndBook(raise(m, 1))
				}
				m.recallBeside(c.order)
			})
		})
	}
}

func TestARecallThatIsAlwaysOvertakenNamesTheAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, credits := upgradedWithOwner(t), 0
		m.whileOwnerIsRead(func() {
			if credits++; credits < 100 {
				gift := &pb.Transfer{Host: m.n.Hosts[0].Public(), Credit: 7}
				m.must(m.n.Order(&pb.Order{Id: m.newID(), Transfers: []*pb.Transfer{gift}}).Err)
			}
		})
		if _, err := m.operator().Recall(t.Context()); err == nil || !strings.Contains(err.Error(), hex.EncodeToString(m.owner.Public())) {
			t.Errorf("the recall gives %v", err)
		}
		m.beforeStatement = nil
		m.payAll()
	})
}
