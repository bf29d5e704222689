package rules4

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Epoch is one epoch of rules 3 or 4, open or settled. Any goroutine may read a settled one.
type Epoch struct {
	network []byte
	// firstOperator is the operator's key in the network file.
	firstOperator []byte
	verifier      Verifier
	index         uint64
	now           int64

	roster           *pb.Roster
	nextRoster       *pb.Roster
	nextParams       *pb.Params
	totals           totals
	bank             *bank
	ordersByID       map[string]*pb.PastOrder
	cutoffsBySubject map[string]*pb.Cutoff
	// transfers are the orders that have moved funds in this epoch, since rules 3.
	transfers []*pb.Order
	// carriedOut has all of this epoch's orders, under any rules. It decides nothing.
	carriedOut []CarriedOut
	// module and nextModule are those that the open and the next epoch's params name, if any.
	module, nextModule []byte
	// paymentsKey is empty if there is none.
	paymentsKey []byte

	// summary holds the open epoch's phase, times and counts, in the form that is published.
	summary       *pb.Epoch
	before, after *pb.Checkpoint
	beforeHash    []byte
	table         *committee.Table
	facts         []*pb.Fact
	signing       signing
	clock         clock
	windows       windows

	// snapshot is nil until the seal, voting until the seed, and payouts until the settlement.
	snapshot *snapshot
	voting   *voting
	payouts  []*pb.Payout
	// settlementLines are those that the settlement booked after its payouts.
	settlementLines map[protocol.Key][]*pb.Line
}

// openEpoch starts the epoch that follows a checkpoint.
func (l *Ledger) openEpoch(from *pb.Checkpoint) error {
	if err := l.load(from, from.GetAccounts(), from.GetTotals(), from.GetOrders()); err != nil {
		return err
	}
	l.index, l.now, l.factsHash = from.GetIndex(), from.GetStamp(), from.GetFactsHash()
	l.module, l.nextModule = from.GetModule(), from.GetModule()
	l.roster, l.nextParams, l.paymentsKey = from.GetRoster(), from.GetParams(), from.GetPaymentsKey()
	l.nextRoster = from.GetNextRoster()
	l.summary = &pb.Epoch{
		Number: from.GetEpoch(), Rules: protocol.Version3, FirstFact: from.GetFactCount(), HoldEpoch: from.GetHoldEpoch(),
		DueAt: from.GetDueAt(), CarriedEpochs: from.GetTableOrigin().GetCarriedEpochs(),
		Counts: &pb.Counts{Validators: uint32(l.table.Len())},
	}
	if from.GetVersion() > protocol.Version3 {
		l.summary.Version = from.GetVersion()
	}
	l.bookOpeningFunds()
	l.setParams(from.GetParams())
	l.enter(pb.Phase_PHASE_WAITING)
	l.beginIfDue()
	return nil
}

// load starts a new state with the weights of a checkpoint, and with accounts and orders as they stand.
func (l *Ledger) load(before *pb.Checkpoint, accounts []*pb.Account, sums *pb.Totals, orders []*pb.PastOrder) error {
	table, err := weightTable(before)
	if err != nil {
		return err
	}
	l.Epoch = Epoch{
		network: l.network, firstOperator: l.firstOperator, verifier: l.verifier, index: l.index, now: l.now, before: before, beforeHash: protocol.CheckpointHash(before),
		table: table, bank: newBank(accounts), totals: totalsOf(sums), ordersByID: map[string]*pb.PastOrder{},
	}
	l.cutoffs, l.cutoffsBySubject = nil, map[string]*pb.Cutoff{}
	for _, c := range before.GetCutoffs() {
		l.addCutoff(c)
	}
	l.orders = slices.Clone(orders)
	for _, o := range orders {
		l.ordersByID[o.GetId()] = o
	}
	return l.totals.audit(accounts)
}

func (l *Ledger) setParams(p *pb.Params) { l.summary.Params, l.windows = p, windowsOf(p) }

// enter moves the open epoch to a phase.
func (l *Ledger) enter(phase pb.Phase) {
	l.summary.Phase = phase
	l.signing = signing{}
	l.revise()
}

// revise wakes the hosts that watch the open epoch. Revisions start at 1,
// since a watch after revision 0 does not wait.
func (l *Ledger) revise() { l.summary.Revision = max(l.index, 1) }

// addFact adds a fact to the record.
func (l *Ledger) addFact(f *pb.Fact) *pb.Fact {
	f.Seq, f.Epoch, f.Stamp = l.nextFact(), l.Number(), l.now
	l.facts = append(l.facts, f)
	l.factsHash = protocol.ChainFact(l.network, l.factsHash, f)
	return f
}

// rules returns the version of the rules in force.
func (s *Epoch) rules() uint32 { return protocol.RulesOf(s.summary) }

func (s *Epoch) params() *pb.Params { return s.summary.GetParams() }

func (s *Epoch) counts() *pb.Counts { return s.summary.GetCounts() }

func (s *Epoch) nextFact() uint64 { return s.summary.GetFirstFact() + uint64(len(s.facts)) }

func (s *Epoch) isKeeper(id uint64) bool {
	return protocol.FindKeeper(s.roster.GetKeepers(), id) != nil
}

// needEpoch refuses a command for any epoch but the open one.
func (s *Epoch) needEpoch(number uint64) error {
	switch open := s.Number(); {
	case number < open:
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled; the open epoch is %d", number, open)
	case number > open:
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has not begun; the open epoch is %d", number, open)
	}
	return nil
}
