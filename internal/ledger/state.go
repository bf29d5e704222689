package ledger

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// state is what a View shares with its Ledger. A View has its own copy of the
// fields. What they point to is fixed, replaced whole, or only added to, so a
// reader needs no lock, and never sees anything older than its View.
type state struct {
	network []byte
	// firstOperator is the operator's key in the network file.
	firstOperator []byte
	verifier      Verifier
	index         uint64
	now           int64
	// upgrading is set in a View of earlier rules, which has little more than the summary. stopped is set once those have been stopped.
	upgrading bool
	stopped   *rules4.Stop

	roster     *pb.Roster
	nextRoster *pb.Roster
	// dealing and nextDealing give those rosters' keepers their shares. Each is replaced whole, and may be nil.
	dealing, nextDealing *pb.Dealing
	// signers is set as the state is published.
	signers    *signers
	nextParams *pb.Params
	// nextClasses are the next epoch's, but for the origins of their tables. It is replaced whole.
	nextClasses []*pb.Class
	// resetPeaks has the classes whose peaks an order of this epoch has reset. It is replaced whole.
	resetPeaks []string
	// shadow is replaced whole. It is nil unless the network was founded in shadow.
	shadow *pb.Shadow
	bank   bank.State
	// module and nextModule are those that the open and the next epoch's params name, if any.
	module, nextModule []byte
	backups            backups
	// orderIndex is the last entry of this epoch that decided an order.
	orderIndex uint64
	readiness  readiness

	// summary holds the open epoch's phase, times and counts, in the form that is published.
	summary       *pb.Epoch
	before, after *pb.Checkpoint
	beforeHash    []byte
	table         *committee.Table
	// origin is that of the main class's weights. After an upgrade, before has it in the terms of earlier rules.
	origin  *pb.TableOrigin
	facts   []*pb.Fact
	signing signing
	clock   clock
	service service
	windows windows

	// snapshot is nil until the seal, court until the seed, and the other two until the settlement.
	snapshot  *snapshot
	court     *court.Court
	judgement court.Judgement
	payouts   []*pb.Payout
	// weights is the table that the settlement left, from rules 7 on.
	weights *weights.Table
}

// openEpoch starts the epoch that follows a checkpoint.
func (l *Ledger) openEpoch(from *pb.Checkpoint) error {
	if err := l.load(from); err != nil {
		return err
	}
	l.index, l.now = from.GetIndex(), from.GetStamp()
	l.module, l.nextModule = from.GetModule(), from.GetModule()
	l.roster, l.nextParams, l.shadow = from.GetRoster(), from.GetParams(), from.GetShadow()
	l.nextRoster, l.backups = from.GetNextRoster(), backupsOf(from)
	l.dealing, l.nextDealing = from.GetDealing(), from.GetNextDealing()
	l.readiness.keepers = from.GetReadyKeepers()
	l.nextClasses, l.origin = from.GetClasses(), from.GetTableOrigin()
	l.summary = &pb.Epoch{
		Number: from.GetEpoch(), FirstFact: from.GetFactCount(), HoldEpoch: from.GetHoldEpoch(),
		Version: from.GetVersion(), Rules: protocol.HostRulesUnder(from.GetVersion()), UpgradeEpoch: from.GetUpgradeEpoch(),
		DueAt: from.GetDueAt(), CarriedEpochs: from.GetTableOrigin().GetCarriedEpochs(),
		Counts: &pb.Counts{Validators: uint32(l.table.Len())},
	}
	l.bankWriter().BookOpeningFunds()
	l.setParams(from.GetParams())
	l.bankWriter().StretchDelays(l.now)
	l.enter(pb.Phase_PHASE_WAITING)
	l.beginIfDue()
	return nil
}

// load starts a new state with the weights, accounts and orders of a checkpoint.
func (l *Ledger) load(before *pb.Checkpoint) error {
	table, err := weightTable(before)
	if err != nil {
		return err
	}
	l.state = state{
		network: l.network, firstOperator: l.firstOperator, verifier: l.verifier, index: l.index, now: l.now, before: before, beforeHash: protocol.CheckpointHash(before),
		table: table,
	}
	return l.bank.Load(before, table)
}

func (l *Ledger) setParams(p *pb.Params) {
	p = l.priced(p)
	l.summary.Params, l.windows = p, windowsOf(p)
	l.summary.PeakPace = protocol.CarriedPeak(p, l.before.GetTableOrigin())
	l.openClasses()
}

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
	f.Seq, f.Epoch, f.Stamp = l.nextFact(), l.number(), l.now
	l.facts = append(l.facts, f)
	return f
}

// factsHash returns the hash chain over all facts so far. Only a checkpoint needs it, so no verdict waits for it.
func (s *state) factsHash() []byte {
	chain := s.before.GetFactsHash()
	for _, f := range s.facts {
		chain = protocol.ChainFact(s.network, chain, f)
	}
	return chain
}

func (s *state) number() uint64 { return s.summary.GetNumber() }

func (s *state) phase() pb.Phase { return s.summary.GetPhase() }

func (s *state) params() *pb.Params { return s.summary.GetParams() }

func (s *state) counts() *pb.Counts { return s.summary.GetCounts() }

func (s *state) nextFact() uint64 { return s.summary.GetFirstFact() + uint64(len(s.facts)) }

func (s *state) isKeeper(id uint64) bool {
	return protocol.FindKeeper(s.roster.GetKeepers(), id) != nil
}

// needEpoch refuses a command for any epoch but the open one.
func (s *state) needEpoch(number uint64) error { return bank.NeedEpoch(s.summary, number) }
