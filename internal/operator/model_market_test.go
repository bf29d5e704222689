package operator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	modelHosts   = 5
	modelScore   = 256
	modelDeposit = 100_000_000
)

// A model plays a network through its releases and refoundings, and keeps books of its own on what each payee is owed.
// Epochs of rules 2 are made up, as that ledger only replays. All later ones run on the real ledger.
type model struct {
	modelKeeper
	t      *testing.T
	random *rand.Rand
	client *client.Client
	owner  *ledgertest.Owner

	version uint32
	// old is the state, and oldLines the open epoch's lines, while the version is 2.
	old      *pb.Checkpoint
	oldLines []*pb.Line
	recalled bool
	ids      int

	books map[protocol.Key]*book
	// adopted hosts are paid through the owner. Those that are gone have left or were caught, in that epoch.
	adopted map[*ledgertest.Host]bool
	gone    map[*ledgertest.Host]uint64
	// makeGood has, by epoch, what docs/operations.md says to do for each of its events if they are lost.
	makeGood map[uint64][]func()
	// unpaidFees has, during a make-good, the fees that no earnings have covered.
	unpaidFees map[protocol.Key]uint64
}

// A book has what a payee has earned and not been paid. slack counts the fees and burns that the rules may take from its deposit instead,
// and uncovered the fees of rules 2 that wait for the back pay.
type book struct{ owed, slack, uncovered int64 }

func (b *book) add(amount int64) { b.owed = max(b.owed+amount, 0) }

func newModel(t *testing.T, seed uint64, version uint32) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), version: version,
		books: map[protocol.Key]*book{}, adopted: map[*ledgertest.Host]bool{}, gone: map[*ledgertest.Host]uint64{}, makeGood: map[uint64][]func(){},
	}
	m.n = ledgertest.New(t, ledgertest.Config{Keepers: 1, Weights: slices.Repeat([]uint64{modelScore}, modelHosts)})
	m.owner = m.n.NewOwner("acme", modelDeposit)
	accounts := []*pb.Account{{Key: m.owner.Public(), Balance: modelDeposit}}
	for _, h := range m.n.Hosts {
		accounts = append(accounts, &pb.Account{Key: h.Public(), Weight: modelScore, Balance: modelDeposit})
	}
	for _, a := range accounts {
		m.books[protocol.Key(a.GetKey())] = new(book)
	}
	genesis, err := ledger.Genesis(m.n.Genesis.GetParams(), m.n.Genesis.GetRoster(), accounts, 0)
	m.must(err)
	genesis.Version, m.old, m.client = version, genesis, m.connect(t)
	// Under older rules the ledger asks for the next tick at once, so each entry lets some time pass.
	m.n.OnEntry = func(e *pb.Entry) {
		if m.n.Now++; m.version < protocol.Version4 && len(e.GetBatch().GetCommands()) == 0 {
			m.n.Now += 4000
		}
		e.Batch.Version, e.Stamp = m.version, m.n.Now
	}
	if version > protocol.Version2 {
		m.start(genesis)
	}
	return m
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) start(from *pb.Checkpoint) {
	m.n.Genesis = from
	m.n.Start(m.newID())
	m.owner.Network = m.n.Operator.Network
}

func (m *model) newID() string {
	m.ids++
	return fmt.Sprint("order ", m.ids)
}

func (m *model) operator() Operator { return Operator{Client: m.client, Signer: m.n.Operator} }
func (m *model) epoch() uint64      { return uint64(len(m.settled)) + 1 }
func (m *model) anyHost() *ledgertest.Host {
	return m.n.Hosts[m.random.IntN(modelHosts)]
}

func (m *model) payee(h *ledgertest.Host) []byte {
	if m.adopted[h] {
		return m.owner.Public()
	}
	return h.Public()
}

func (m *model) book(payee []byte) *book { return m.books[protocol.Key(payee)] }

func (m *model) account(key []byte) *pb.Account {
	if m.version > protocol.Version2 {
		return m.n.AccountOf(key)
	}
	return m.old.GetAccounts()[slices.IndexFunc(m.old.GetAccounts(), func(a *pb.Account) bool { return bytes.Equal(a.GetKey(), key) })]
}

// ifLost notes how to make good what has just happened. Doing so is an event that can be lost again, but epoch 1 is in every backup.
func (m *model) ifLost(do func()) { m.makeGood[m.epoch()] = append(m.makeGood[m.epoch()], do) }

func (m *model) transfer(id string, row weights.Amount, direction Direction) error {
	if row.Amount == 0 {
		return nil
	}
	_, err := m.operator().Transfer(m.t.Context(), id, []weights.Amount{row}, direction)
	return err
}

func (m *model) oldLine(key []byte, kind pb.LineKind, amount int64) {
	if amount != 0 {
		m.account(key).Balance += uint64(amount)
		m.old.Totals.Credited += uint64(amount)
		m.oldLines = append(m.oldLines, &pb.Line{Epoch: m.epoch(), Stamp: m.n.Now, Host: key, Kind: kind, Amount: amount})
	}
}

// debit is a plain one, as every release has.
func (m *model) debit(key []byte, amount uint64) {
	id := m.newID()
	m.t.Logf("debit of %d from %.4x", amount, key)
	m.book(key).add(-int64(amount))
	m.ifLost(func() { m.must(m.transfer(id, weights.Amount{Key: key, Amount: amount}, Debit)) })
	switch order := (&pb.Order{Id: id, Epoch: m.epoch(), Transfers: []*pb.Transfer{{Host: key, Debit: amount}}}); {
	case amount == 0:
	case m.version == protocol.Version2:
		m.n.Now++
		m.oldLine(key, pb.LineKind_LINE_KIND_DEBIT, -int64(amount))
	default:
		m.must(m.n.Log(&pb.Command{Kind: &pb.Command_Order{Order: m.n.Operator.Order(m.seen(order))}})[0].Err)
	}
}

func (m *model) seen(order *pb.Order) *pb.Order {
	if m.version >= protocol.Version4 {
		order.SeenIndex = m.n.Open().Index()
	}
	return order
}

// paid books a host's payout. A loss may miss the earnings if they are an owner's.
func (m *model) paid(h *ledgertest.Host, p *pb.Payout) {
	payee, loss := m.payee(h), p.GetFee()+p.GetBurnt()
	m.t.Logf("  %.4x gets %d, loses %d, and has %d unpaid", h.Public(), p.GetReward(), loss, p.GetUnpaid())
	if loss > p.GetReward() && m.adopted[h] {
		m.book(payee).slack += int64(loss - p.GetReward())
	}
	old := m.version == protocol.Version2
	if old {
		m.book(payee).uncovered += max(int64(loss)-int64(p.GetReward())-m.book(payee).owed, 0)
	}
	m.book(payee).add(int64(p.GetReward()) - int64(loss))
	m.ifLost(func() {
		m.must(m.transfer(m.newID(), weights.Amount{Key: payee, Amount: p.GetReward(), Earnings: true}, Credit))
		if old {
			m.unpaidFees[protocol.Key(payee)] += loss - min(loss, m.account(payee).GetEarnings())
		}
		m.must(m.transfer(m.newID(), weights.Amount{Key: payee, Amount: loss}, Debit))
	})
}

func (m *model) playOldEpoch() {
	m.n.Now++
	for _, h := range m.n.Hosts {
		a, due := m.account(h.Public()), uint64(1000+m.random.IntN(9000))
		p := &pb.Payout{Fee: m.old.GetParams().GetFee(), Unpaid: due * uint64(m.random.IntN(3)) / 2}
		p.Reward, a.Unpaid = a.GetUnpaid()+due-p.GetUnpaid(), p.GetUnpaid()
		m.oldLine(h.Public(), pb.LineKind_LINE_KIND_FEE, -int64(p.GetFee()))
		m.oldLine(h.Public(), pb.LineKind_LINE_KIND_REWARD, int64(p.GetReward()))
		m.paid(h, p)
	}
	m.old.Epoch++
	m.old.Stamp, m.old.DueAt = m.n.Now, m.n.Now
	m.settled, m.oldLines = append(m.settled, settledEpoch{proto.CloneOf(m.old), m.oldLines}), nil
}

// playEpoch has the hosts claim and vote. The first two are always honest. Now and then another leaves or cheats.
func (m *model) playEpoch() {
	m.t.Log("epoch ", m.epoch())
	if m.version == protocol.Version2 {
		m.playOldEpoch()
		return
	}
	m.n.RunWhile(func() bool { return m.n.Open().Phase() < pb.Phase_PHASE_WORK })
	present := slices.DeleteFunc(slices.Clone(m.n.Hosts), func(h *ledgertest.Host) bool { return m.gone[h] > 0 })
	for i, h := range present {
		done := uint64(modelScore)
		if fate := m.random.IntN(16); i > 1 && fate == 0 {
			done, m.gone[h] = 0, m.epoch()
		} else if i > 1 && fate == 1 {
			m.must(h.Leave().Err)
			m.gone[h] = m.epoch()
		}
		m.must(h.Claim(modelScore, done).Err)
	}
	m.n.Seal()
	for _, h := range present {
		m.must(h.Open().Err)
	}
	m.n.Vote(present, protocol.FirstRound, m.n.Honest)
	if m.n.Open().Number() == m.epoch() {
		m.n.Settle()
	}
	ended, _ := m.n.Settled.(*ledger.View)
	var lines []*pb.Line
	for _, h := range m.n.Hosts {
		m.paid(h, h.In(ended).GetPayout())
		lines = append(lines, ended.Lines(protocol.Key(h.Public()))...)
	}
	m.settled = append(m.settled, settledEpoch{ended.After(), append(lines, ended.Lines(protocol.Key(m.owner.Public()))...)})
}

// backPay books what rules 2 leave unpaid.
func (m *model) backPay() {
	for _, a := range m.old.GetAccounts() {
		b := m.book(a.GetKey())
		b.add(max(int64(a.GetUnpaid())-b.uncovered, 0))
		m.ifLost(func() {
			fees := min(m.unpaidFees[protocol.Key(a.GetKey())], a.GetUnpaid())
			m.must(m.transfer(m.newID(), weights.Amount{Key: a.GetKey(), Amount: fees}, Credit))
			m.must(m.transfer(m.newID(), weights.Amount{Key: a.GetKey(), Amount: a.GetUnpaid() - fees, Earnings: true}, Credit))
		})
	}
}

func (m *model) upgrade(to uint32) {
	m.t.Log("upgrade to ", to)
	from := m.version
	if m.version = to; from == protocol.Version2 {
		m.backPay()
		m.n.Genesis = m.old
		m.n.Join(m.n.Network)
	}
	m.n.Log()
}

func (m *model) adopt(h *ledgertest.Host) {
	if m.adopted[h] || m.gone[h] > 0 {
		return
	}
	// With the larger allowance, nothing is swept until the machine has earned more.
	allowance := uint64(modelDeposit/2 + m.random.IntN(2)*modelDeposit*11/20)
	m.t.Logf("adoption of %.4x with %d", h.Public(), allowance)
	give := func() {
		command := m.owner.Command(m.owner.Adoption(h, allowance))
		if order := command.GetOwnerOrder(); m.version < protocol.Version4 {
			order.SeenIndex = 0
			m.owner.OwnerOrder(order)
		}
		m.must(m.n.Log(command)[0].Err)
	}
	give()
	m.ifLost(give)
	owners, own, fee := m.book(m.owner.Public()), m.book(h.Public()), int64(m.old.GetParams().GetFee())
	owners.add(own.owed - fee)
	owners.slack += own.slack + fee
	*own, m.adopted[h] = book{}, true
}

// payout does what the script of docs/deployment.md does.
func (m *model) payout() {
	accounts, recallIsDue, err := Earners(m.t.Context(), m.client)
	if m.must(err); recallIsDue || len(accounts) == 0 {
		return
	}
	var rows []weights.Amount
	for _, a := range accounts {
		rows = append(rows, weights.Amount{Key: a.GetKey(), Amount: protocol.Payable(a), Earnings: true})
	}
	id := m.newID()
	taken, err := m.operator().Transfer(m.t.Context(), id, rows, DebitCovered)
	m.must(err)
	for _, row := range taken.Carried {
		m.t.Logf("payout of %d to %.4x", row.Amount, row.Key)
		b := m.book(row.Key)
		if int64(row.Amount) > b.owed+b.slack {
			m.t.Fatalf("%.4x is paid %d, and is owed %+v", row.Key, row.Amount, b)
		}
		b.add(-int64(row.Amount))
	}
	take := func() {
		_, err := m.operator().DebitAsBefore(m.t.Context(), id, rows, DebitCovered, Receipt{ID: id, Rows: taken.Carried})
		m.must(err)
	}
	take()
	m.ifLost(func() {
		for _, row := range taken.Carried {
			m.moveLossesToDeposit(row)
		}
		take()
	})
}

// moveLossesToDeposit fills the gap in a lost payout's row, if the old network can have taken that much from the deposit.
func (m *model) moveLossesToDeposit(row weights.Amount) {
	if gap := int64(row.Amount) - int64(m.account(row.Key).GetEarnings()); gap > 0 && gap <= m.book(row.Key).slack {
		m.must(m.transfer(m.newID(), weights.Amount{Key: row.Key, Amount: uint64(gap), Earnings: true}, Credit))
		m.must(m.transfer(m.newID(), weights.Amount{Key: row.Key, Amount: uint64(gap), Deposit: true}, Debit))
	}
}

// refound starts a new network from the first epochs, and makes good the rest.
func (m *model) refound(epochs int) {
	m.t.Log("refounding from epoch ", epochs)
	if m.version == protocol.Version2 {
		m.backPay()
	}
	backup, lost, open := m.settled[:epochs], m.makeGood, m.epoch()
	last := backup[epochs-1].ending
	start := Succeeding(proto.CloneOf(last))
	m.must(start.Recall(m.t.Context(), backup, last))
	for h, epoch := range m.gone {
		// This also stands in for the loan that a leaver's locked funds need.
		if m.gone[h] = 1; epoch >= last.GetEpoch() {
			m.must(start.EndWeight(fmt.Sprintf("%x", h.Public())))
		}
	}
	genesis, err := start.Genesis(last.GetRoster(), "")
	m.must(err)
	m.version, m.recalled, m.settled, m.makeGood = protocol.Version, true, nil, map[uint64][]func(){}
	m.start(genesis)
	m.unpaidFees = map[protocol.Key]uint64{}
	for _, row := range start.UncoveredFees {
		m.unpaidFees[protocol.Key(row.Key)] = row.Amount
	}
	if len(start.BackPay) > 0 {
		some := weights.Amount{Key: start.BackPay[0].Key, Amount: 1, Earnings: true}
		if m.transfer(m.newID(), some, Credit) == nil || m.transfer(m.newID(), some, Debit) == nil {
			m.t.Fatal("the make-good can begin while the back pay stands")
		}
		_, err := m.operator().Transfer(m.t.Context(), TakeBackID, start.BackPay, DebitCovered)
		m.must(err)
	}
	for _, row := range start.BackPayFees {
		m.must(m.transfer(m.newID(), weights.Amount{Key: row.Key, Amount: row.Amount, Deposit: true}, Debit))
		m.must(m.transfer(m.newID(), weights.Amount{Key: row.Key, Amount: row.Amount, Earnings: true}, Credit))
	}
	for epoch := last.GetEpoch(); epoch <= open; epoch++ {
		for _, do := range lost[epoch] {
			do()
		}
	}
	m.must(m.operator().Release(m.t.Context()))
	m.n.RunWhile(func() bool { return m.n.Open().Phase() < pb.Phase_PHASE_WORK })
}
