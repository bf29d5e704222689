// Package ledger is the rules of the network as a pure state machine. Log
// entries go in; verdicts, resolutions and settlements come out. It has no
// clock, goroutine or I/O, so keepers, simulations and audits run the same code.
//
// Reads may run together, but not beside Apply. Messages that a Ledger is
// given or hands out must not be changed afterwards.
package ledger

import (
	"errors"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Ledger is the state of the network after some entry of the log.
type Ledger struct {
	network []byte
	combine Combine

	// rules is the version of the rules in force.
	rules uint32
	index uint64
	now   int64
	// prunedBriefs is set only for a recount; see AssumeBriefs.
	prunedBriefs map[uint32]protocol.BriefHash

	bank       *bank
	roster     *pb.Roster
	nextParams *pb.Params
	holdEpoch  uint64
	orders     []*pb.PastOrder
	ordersByID map[string]*pb.PastOrder
	factsHash  []byte

	epoch *Epoch
	// tasks and fault collect what the entry being applied gives rise to.
	tasks []Task
	fault error
}

// Result is what became of one command.
type Result struct {
	// Err is a *pb.Refusal, or nil if the command was accepted.
	Err error
	// Changes is false for a refusal or a repeat, which need no log entry.
	Changes bool
	// Receipt answers a ballot. It is unsigned, and the caller's to keep.
	Receipt *pb.Receipt
}

// Applied is what one entry did.
type Applied struct {
	// Results has one item for each command.
	Results []Result
	// Tasks are rulings that the ledger now waits for.
	Tasks []Task
	// Settled is the epoch that this entry settled, if any. It never changes again.
	Settled *Epoch
}

// New returns the ledger at a checkpoint.
func New(network *pb.Network, from *pb.Checkpoint, combine Combine) (*Ledger, error) {
	if err := checkCheckpoint(from); err != nil {
		return nil, fmt.Errorf("checkpoint of epoch %d: %w", from.GetEpoch(), err)
	}
	l := &Ledger{
		network: protocol.NetworkID(network), combine: combine,
		rules: from.GetVersion(), index: from.GetIndex(), now: from.GetStamp(),
		bank: newBank(from), roster: from.GetRoster(), holdEpoch: from.GetHoldEpoch(), factsHash: from.GetFactsHash(),
	}
	if err := l.bank.audit(); err != nil {
		return nil, fmt.Errorf("checkpoint of epoch %d: %w", from.GetEpoch(), err)
	}
	return l, l.openEpoch(from)
}

// Open returns the one epoch that is not settled.
func (l *Ledger) Open() *Epoch { return l.epoch }

// Roster returns the current keepers.
func (l *Ledger) Roster() *pb.Roster { return l.roster }

// Index returns the log index of the last entry applied.
func (l *Ledger) Index() uint64 { return l.index }

// AssumeBriefs lets an audit recount an epoch whose openings are pruned. Votes
// are then held against these hashes, by claim, whatever outputs are opened.
func (l *Ledger) AssumeBriefs(hashes map[uint32]protocol.BriefHash) { l.prunedBriefs = hashes }

// Apply runs one entry: first the upgrade, if its version is a later one, then
// what its stamp brings about, then its commands, then the settlement if one
// is due. The commands must have passed Verify.
// After an error the ledger must not be used.
func (l *Ledger) Apply(entry *pb.Entry) (Applied, error) {
	version := entry.GetBatch().GetVersion()
	if err := protocol.CheckVersion("its batch", version); err != nil {
		return Applied{}, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	if entry.GetIndex() <= l.index || entry.GetStamp() < l.now {
		return Applied{}, fmt.Errorf("entry %d at %d cannot follow entry %d at %d", entry.GetIndex(), entry.GetStamp(), l.index, l.now)
	}
	l.index, l.tasks = entry.GetIndex(), nil
	if version > l.rules {
		l.upgrade(entry.GetStamp())
	}
	l.advance(entry.GetStamp())

	applied := Applied{Results: make([]Result, len(entry.GetBatch().GetCommands()))}
	for i, cmd := range entry.GetBatch().GetCommands() {
		p, err := l.plan(version, cmd)
		if p.change != nil {
			p.change()
		}
		applied.Results[i] = Result{Err: err, Changes: p.change != nil, Receipt: p.receipt}
	}
	l.announceCalls()
	if l.readyToSettle() {
		applied.Settled = l.epoch
		l.fault = errors.Join(l.fault, l.settle())
	}
	applied.Tasks = l.tasks
	return applied, l.fault
}

// Preview says what a command would do if no other came first. It checks no
// signature, so it can turn away hopeless requests before they cost anything.
func (l *Ledger) Preview(cmd *pb.Command) Result {
	p, err := l.plan(protocol.Version, cmd)
	if p.change != nil {
		return Result{Changes: true}
	}
	return Result{Err: err, Receipt: p.receipt}
}

// plan is a checked command that has not yet changed anything.
type plan struct {
	// change is nil if there is nothing to do.
	change  func()
	receipt *pb.Receipt
}

func (l *Ledger) plan(version uint32, cmd *pb.Command) (plan, error) {
	if err := checkShape(version, cmd); err != nil {
		return plan{}, err
	}
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return l.planClaim(kind.Claim)
	case *pb.Command_Opening:
		return l.planOpening(kind.Opening)
	case *pb.Command_Ballot:
		return l.planBallot(kind.Ballot)
	case *pb.Command_Ruling:
		return l.planRuling(kind.Ruling)
	case *pb.Command_Share:
		return l.planShare(kind.Share)
	case *pb.Command_Goodbye:
		return l.planGoodbye(kind.Goodbye)
	default:
		return l.planOrder(cmd.GetOrder())
	}
}

// needEpoch refuses a command for any epoch but the open one.
func (l *Ledger) needEpoch(number uint64) error {
	switch open := l.epoch.Number(); {
	case number < open:
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled; the open epoch is %d", number, open)
	case number > open:
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has not begun; the open epoch is %d", number, open)
	}
	return nil
}
