package operator

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var histories = flag.Uint64("histories", testmode.Pick[uint64](3, 60), "how many seeded histories of payouts and refoundings to play")

func TestEachUnitOfEarningsIsPaidOnceInAnyHistory(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newHistory(t, seed)
				m.playEpoch()
				for range 25 {
					m.step()
				}
				m.payAll()
			})
		})
	}
}

// A history plays a model at random, and keeps books of its own.
type history struct {
	*model
	random *rand.Rand
	// owed is what each payee has earned and not been paid.
	owed map[protocol.Key]int64
	// adopted hosts are paid through the owner. Those that are gone have left or were caught.
	adopted, gone map[*ledgertest.Host]bool
}

func newHistory(t *testing.T, seed uint64) *history {
	return &history{
		model: newModel(t), random: rand.New(rand.NewPCG(seed, 0)),
		owed: map[protocol.Key]int64{}, adopted: map[*ledgertest.Host]bool{}, gone: map[*ledgertest.Host]bool{},
	}
}

func (m *history) payee(h *ledgertest.Host) []byte {
	if m.adopted[h] {
		return m.owner.Public()
	}
	return h.Public()
}

func (m *history) book(payee []byte, amount int64) {
	m.owed[protocol.Key(payee)] = max(m.owed[protocol.Key(payee)]+amount, 0)
}

func (m *history) transfer(row csvfile.Amount, direction Direction) {
	_, err := m.operator().Transfer(m.t.Context(), m.newID(), []csvfile.Amount{row}, direction)
	m.must(err)
}

func (m *history) step() {
	h, action := m.n.Hosts[m.random.IntN(modelHosts)], m.random.IntN(9)
	switch payee := m.payee(h); {
	case action < 3:
		m.playEpoch()
	case action == 3 && protocol.Payable(m.account(payee)) > 1:
		part := protocol.Payable(m.account(payee)) / 2
		m.transfer(csvfile.Amount{Key: payee, Amount: part, Earnings: true}, Debit)
		m.paidOut(payee, part)
	case action == 4 && !m.adopted[h] && !m.gone[h]:
		m.adoptWithEarnings(h)
	case action == 5:
		m.playEpoch()
		m.refound()
	case action == 6:
		m.transfer(csvfile.Amount{Key: payee, Amount: 700, Earnings: true}, Credit)
		m.book(payee, 700)
	case action == 7 && m.account(payee).GetBalance() > modelDeposit/4:
		m.transfer(csvfile.Amount{Key: payee, Amount: 900, Deposit: true}, Debit)
	case action == 8:
		m.payout()
	}
}

// playEpoch has the hosts claim and vote. The first two are always honest. Now and then another leaves or cheats.
func (m *history) playEpoch() {
	m.n.RunWhile(func() bool { return m.n.Open().Phase() < pb.Phase_PHASE_WORK })
	present := slices.DeleteFunc(slices.Clone(m.n.Hosts), func(h *ledgertest.Host) bool { return m.gone[h] })
	for i, h := range present {
		done := uint64(modelScore)
		if fate := m.random.IntN(16); i > 1 && fate == 0 {
			done, m.gone[h] = 0, true
		} else if i > 1 && fate == 1 {
			m.must(h.Leave().Err)
			m.gone[h] = true
		}
		m.must(h.Claim(modelScore, done).Err)
	}
	m.n.Seal()
	for _, h := range present {
		m.must(h.Open().Err)
	}
	m.n.Vote(present, protocol.FirstRound, m.n.Honest)
	ended := m.n.Settle()
	// Earnings never fall below 0, so it matters that an owner's machines are swept in order of key.
	byKey := func(a, b *ledgertest.Host) int { return bytes.Compare(a.Public(), b.Public()) }
	for _, h := range slices.SortedFunc(slices.Values(m.n.Hosts), byKey) {
		p := h.In(ended).GetPayout()
		m.book(m.payee(h), int64(p.GetReward())-int64(p.GetFee()+p.GetBurnt()))
	}
}

func (m *history) adoptWithEarnings(h *ledgertest.Host) {
	// With the larger allowance, no funds are swept until the machine has earned more.
	allowance := uint64(modelDeposit/2 + m.random.IntN(2)*modelDeposit*11/20)
	m.must(m.owner.Give(m.owner.Adoption(h, allowance)).Err)
	own := protocol.Key(h.Public())
	m.book(m.owner.Public(), m.owed[own]-int64(m.n.Open().Summary().GetParams().GetFee()))
	m.owed[own], m.adopted[h] = 0, true
}

// refound starts a new network from the last settled epoch.
func (m *history) refound() {
	last := m.n.Settled.After()
	genesis, err := Succeeding(proto.CloneOf(last)).Genesis(last.GetRoster(), "")
	m.must(err)
	m.start(genesis)
	m.must(m.operator().Release(m.t.Context()))
}

// payout lists what is due, debits it, and then repeats its order.
func (m *history) payout() {
	accounts, err := Earners(m.t.Context(), m.client)
	m.must(err)
	if len(accounts) == 0 {
		return
	}
	var rows []csvfile.Amount
	for _, a := range accounts {
		rows = append(rows, csvfile.Amount{Key: a.GetKey(), Amount: protocol.Payable(a), Earnings: true})
	}
	id := m.newID()
	taken, err := m.operator().Transfer(m.t.Context(), id, rows, DebitCovered)
	m.must(err)
	for _, row := range taken.Carried {
		m.paidOut(row.Key, row.Amount)
	}
	_, err = m.operator().DebitAsBefore(m.t.Context(), id, rows, DebitCovered, Receipt{ID: id, Rows: taken.Carried})
	m.must(err)
}

func (m *history) paidOut(payee []byte, amount uint64) {
	if owed := m.owed[protocol.Key(payee)]; int64(amount) > owed {
		m.t.Fatalf("%.4x is paid %d, and is owed %d", payee, amount, owed)
	}
	m.book(payee, -int64(amount))
}

// payAll ends a history. Each payee must then have had what it earned, but for what its free balance does not cover.
func (m *history) payAll() {
	m.playEpoch()
	m.payout()
	m.payout()
	for key, owed := range m.owed {
		if a := m.account(key[:]); int64(a.GetEarnings()) != owed || protocol.Payable(a) > 0 {
			m.t.Errorf("%.4x is still owed %d, and has %v", key, owed, a)
		}
	}
}
