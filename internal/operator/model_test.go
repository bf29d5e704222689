package operator

import (
	"encoding/hex"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var histories = flag.Uint64("histories", 60, "how many seeded histories of upgrades and refoundings to play")

func TestEachUnitOfEarningsIsPaidOnceInAnyHistory(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, seed, protocol.Version2+uint32(seed%3)/2)
				m.playEpoch()
				for range 25 {
					m.step()
				}
				m.payAll()
			})
		})
	}
}

func (m *model) step() {
	h, action := m.anyHost(), m.random.IntN(12)
	switch payee := m.payee(h); {
	case action < 3:
		m.playEpoch()
	case action == 3 && m.account(payee) != nil:
		// An operator pays by the statements, or returns some of a deposit too.
		m.debit(payee, min(uint64(m.book(payee).owed*m.random.Int64N(4)/2), m.account(payee).GetBalance()))
	case action == 4 && m.gone[h] > 0 && !m.adopted[h] && m.account(payee) != nil:
		m.debit(payee, m.account(payee).GetBalance())
	case action == 5 && m.version > protocol.Version2:
		m.adopt(h)
	case action == 6 && len(m.settled) > 0 && m.random.IntN(2) == 0:
		m.refound(1 + m.random.IntN(len(m.settled)))
	case action == 7 && m.version == protocol.Version2:
		m.playEpoch() // the made-up epochs hand over no open one
		m.upgrade(protocol.Version3 + m.random.Uint32N(2))
	case action == 7 && m.version == protocol.Version3:
		m.upgrade(protocol.Version)
	case m.version < protocol.Version4:
	case action == 8:
		m.recall(m.random.IntN(5), m.moveOn)
	case action == 9:
		m.undo(weights.Amount{Key: payee, Amount: 700, Earnings: true}, Credit)
	case action == 10 && m.account(payee).GetBalance() > modelDeposit/4:
		m.undo(weights.Amount{Key: payee, Amount: 900, Deposit: true}, Debit)
	case action == 11:
		m.payout()
	}
}

// undo gives a credit of earnings or a debit of the deposit, unless it must wait for the recall.
func (m *model) undo(row weights.Amount, direction Direction) {
	id := m.newID()
	err := m.transfer(id, row, direction)
	m.t.Logf("transfer of %d for %.4x, with earnings %v: %v", row.Amount, row.Key, row.Earnings, err)
	if err != nil && !m.recalled && strings.Contains(err.Error(), "assay recall") {
		return
	}
	m.must(err)
	m.ifLost(func() { m.must(m.transfer(id, row, direction)) })
	if row.Earnings {
		m.book(row.Key).add(int64(row.Amount))
	}
}

func (m *model) moveOn() {
	switch m.random.IntN(4) {
	case 0:
		m.adopt(m.anyHost())
	case 1:
		m.playEpoch()
	}
}

// recall crashes before its first order, after it, before or after its second, or not at all. meanwhile runs while each is on its way.
func (m *model) recall(crashAt int, meanwhile func()) {
	m.t.Log("recall, with a crash at ", crashAt)
	crash, points := pb.Refuse(pb.Reason_REASON_MALFORMED, "crash"), 0
	m.aroundOrder = func(post func()) error {
		meanwhile()
		if points += 2; crashAt != points-2 {
			post()
		}
		if crashAt == points-2 || crashAt == points-1 {
			return crash
		}
		return nil
	}
	_, err := m.operator().Recall(m.t.Context())
	if m.aroundOrder, m.recalled = nil, m.recalled || err == nil; pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
		m.must(err)
	}
}

// payAll ends a history. Each payee must then have had what it earned, and so still have its deposit.
func (m *model) payAll() {
	if m.version < protocol.Version4 {
		m.playEpoch()
		m.upgrade(protocol.Version)
	}
	m.recall(-1, m.moveOn)
	m.playEpoch()
	m.payout()
	m.payout()
	for key, b := range m.books {
		// What the free balance does not cover waits.
		a := m.account(key[:])
		if waits := int64(a.GetEarnings()); waits < b.owed-b.slack || waits > b.owed+b.slack || protocol.Payable(a) > 0 {
			m.t.Errorf("%.4x is still owed %+v, and has %v", key, b, a)
		}
	}
}

func TestAHostThatIsAdoptedDuringARecallIsCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, protocol.Version2)
		m.playEpoch()
		m.playEpoch()
		m.upgrade(protocol.Version)
		var reads atomic.Int32
		m.beforeRead = func(host string) {
			// The owner's second read waits until all the hosts' are done.
			if host == hex.EncodeToString(m.owner.Public()) && reads.Add(1) == 2 {
				time.Sleep(time.Millisecond)
				synctest.Wait()
				m.adopt(m.n.Hosts[0])
			}
		}
		m.recall(-1, func() {})
		m.payAll()
		if !m.adopted[m.n.Hosts[0]] {
			t.Error("no host was adopted")
		}
	})
}

func TestADebitDuringARecallIsNotPaidAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, protocol.Version2)
		m.playEpoch()
		m.playEpoch()
		m.upgrade(protocol.Version)
		var paid int64
		m.aroundOrder = func(post func()) error {
			m.aroundOrder = nil
			for _, h := range m.n.Hosts {
				owed := m.book(h.Public()).owed
				m.debit(h.Public(), uint64(owed))
				paid += owed
			}
			post()
			return nil
		}
		if _, err := m.operator().Recall(t.Context()); paid == 0 || pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("after debits of %d, the recall gives %v", paid, err)
		}
		m.payAll()
	})
}

func TestAMachinesEarningsArePaidToItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1, protocol.Version)
		machine := m.n.Hosts[0]
		m.adopt(machine)
		m.must(m.n.Order(&pb.Order{Id: "bounced", Earnings: true, Transfers: []*pb.Transfer{{Host: machine.Public(), Credit: 7000}}}).Err)
		m.book(m.owner.Public()).add(7000)
		m.payout()
		m.payAll()
	})
}

func TestABurnDuringARecallComesOutOfEarnings(t *testing.T) {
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
	if got, want := left(true), left(false); got != want {
		t.Errorf("the host has earnings of %d, and %d if it is caught before the recall", got, want)
	}
}

func TestAnOwnersFeeDuringARecallComesOutOfEarnings(t *testing.T) {
	// left returns the earnings of an owner that adopts a host, and then pays fees as arrange has it.
	left := func(arrange func(m *model, payFee func())) (earnings, fees uint64) {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 1, protocol.Version2)
			m.playEpoch()
			m.playEpoch()
			m.upgrade(protocol.Version)
			arrange(m, func() {
				m.adopt(m.n.Hosts[0])
				m.must(m.owner.Give(m.owner.Adoption(m.n.NewHost(m.newID()), 0)).Err)
				fees += m.old.GetParams().GetFee()
			})
			_, err := m.operator().Recall(t.Context())
			m.must(err)
			earnings = m.account(m.owner.Public()).GetEarnings()
		})
		return earnings, fees
	}
	beforeEachOrder := func(m *model, do func()) {
		m.aroundOrder = func(post func()) error {
			do()
			post()
			return nil
		}
	}
	// The owner is read after its recall is dated, so the reading and the rules both count this fee.
	beforeItIsRead := func(m *model, payFee func()) {
		payFee()
		var once sync.Once
		m.beforeRead = func(string) { once.Do(payFee) }
	}
	earnings, fees := left(func(_ *model, payFee func()) { payFee() })
	for when, arrange := range map[string]func(m *model, payFee func()){
		"before each order": beforeEachOrder,
		"before it is read": beforeItIsRead,
		"at both times": func(m *model, payFee func()) {
			beforeItIsRead(m, payFee)
			beforeEachOrder(m, payFee)
		},
		"before a settlement": func(m *model, payFee func()) {
			beforeEachOrder(m, func() {
				m.aroundOrder = nil
				payFee()
				ended, _ := m.n.Settle().(*ledger.View)
				m.settled = append(m.settled, settledEpoch{ended.After(), slices.Concat(slices.Collect(ended.Booked())...)})
			})
		},
	} {
		if got, paid := left(arrange); got == 0 || got+paid != earnings+fees {
			t.Errorf("fees of %d %s leave earnings of %d, and %d before the recall leave %d", paid, when, got, fees, earnings)
		}
	}
}
