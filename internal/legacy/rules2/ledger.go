// Package rules2 replays what was stored under rules 1 and 2. It is frozen: stored
// epochs must come out as they did, whatever becomes of today's rules. Only package
// ledger runs it, and that checks checkpoints and the order of entries for it.
package rules2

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
	prunedBriefs map[uint32]BriefHash

	bank       *bank
	roster     *pb.Roster
	nextParams *pb.Params
	holdEpoch  uint64
	orders     []*pb.PastOrder
	ordersByID map[string]*pb.PastOrder
	factsHash  []byte

	epoch *Epoch
	// fault is set if the entry being applied shows that the ledger cannot go on.
	fault error
}

// Applied is what one entry did.
type Applied struct {
	// Results has one item for each command.
	Results []Result
	// Settled is the epoch that this entry settled, if any.
	Settled *Epoch
}

// Result is what became of one command.
type Result struct {
	Err     error
	Changes bool
	Receipt *pb.Receipt
}

// New returns the ledger at a checkpoint.
func New(network *pb.Network, from *pb.Checkpoint, combine Combine) (*Ledger, error) {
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

// AssumeBriefs lets an audit recount an epoch whose openings are pruned. Votes
// are then held against these hashes, by claim, whatever outputs are opened.
func (l *Ledger) AssumeBriefs(hashes map[uint32]BriefHash) { l.prunedBriefs = hashes }

// Apply runs one entry: first the upgrade, if its version is a later one, then
// what its stamp brings about, then its commands, then the settlement if one
// is due. The commands must have passed Verify.
// After an error the ledger must not be used.
func (l *Ledger) Apply(entry *pb.Entry) (Applied, error) {
	version := entry.GetBatch().GetVersion()
	l.index = entry.GetIndex()
	if version > l.rules {
		l.upgrade(entry.GetStamp())
	}
	l.advance(entry.GetStamp())

	applied := Applied{Results: make([]Result, len(entry.GetBatch().GetCommands()))}
	for i, cmd := range entry.GetBatch().GetCommands() {
		applied.Results[i] = l.run(version, cmd)
	}
	l.announceCalls()
	if l.readyToSettle() {
		applied.Settled = l.epoch
		l.fault = errors.Join(l.fault, l.settle())
	}
	return applied, l.fault
}

// run carries out one command. One that is refused changes nothing.
func (l *Ledger) run(version uint32, cmd *pb.Command) Result {
	if err := CheckShape(version, cmd); err != nil {
		return Result{Err: err}
	}
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return l.runClaim(kind.Claim)
	case *pb.Command_Opening:
		return l.runOpening(kind.Opening)
	case *pb.Command_Ballot:
		return l.runBallot(kind.Ballot)
	case *pb.Command_Ruling:
		return l.runRuling(kind.Ruling)
	case *pb.Command_Share:
		return l.runShare(kind.Share)
	case *pb.Command_Goodbye:
		return l.runGoodbye(kind.Goodbye)
	default:
		return l.runOrder(cmd.GetOrder())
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
