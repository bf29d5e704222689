package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Ledger is the state of the network after some entry of the log.
type Ledger struct {
	state
	published atomic.Pointer[View]
	combine   Combine
	// old runs the epochs of earlier rules. It is nil once those have ended.
	old *rules4.Ledger

	// fault is set if the entry being applied shows that the ledger cannot go on.
	fault error
}

// Result is what became of one command.
type Result struct {
	// Err is a *pb.Refusal, or nil if the command was accepted.
	Err error
	// Changes is false for a refusal or a repeat.
	Changes bool
	// Voids is set for the refusal of an order that could be carried out later, unless the log has refused it.
	Voids bool
	// Receipt answers a ballot. It is unsigned, and the caller's to keep.
	Receipt *pb.Receipt
	// Short lists the transfers that an order left out, when it was carried out.
	Short []uint32
}

// NeedsEntry reports whether a previewed result holds only once the command is in the log.
func (r Result) NeedsEntry() bool { return r.Changes || r.Voids }

// Applied is what one entry did.
type Applied struct {
	// Results has one item for each command.
	Results []Result
	// Skipped is set if the entry changed nothing, and is no part of the record. Each result then has its error.
	Skipped *Skip
	// Settled is the epoch that this entry settled, if any. It never changes again.
	Settled Record
	// bookedFor gives an account's lines in that epoch, if it ran under earlier rules.
	bookedFor func(protocol.Key) []*pb.Line
}

// New returns the ledger at a checkpoint.
func New(network *pb.Network, from *pb.Checkpoint, combine Combine) (*Ledger, error) {
	l := &Ledger{state: state{network: protocol.NetworkID(network), firstOperator: network.GetOperatorKey(), verifier: NewVerifier(network)}, combine: combine}
	var err error
	if isEarlier(from.GetVersion()) {
		l.old, err = rules4.New(network, from, combine)
		l.index, l.now = from.GetIndex(), from.GetStamp()
	} else {
		err = l.start(from)
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint of epoch %d: %w", from.GetEpoch(), err)
	}
	l.publish()
	return l, nil
}

// start opens the first epoch of today's rules that this ledger runs.
func (l *Ledger) start(from *pb.Checkpoint) error {
	if err := cmp.Or(checkCheckpoint(from), protocol.CheckModules(from)); err != nil {
		return err
	}
	return l.openEpoch(from)
}

// View returns the state after the last entry that was applied whole. Any goroutine may call it.
func (l *Ledger) View() *View { return l.published.Load() }

func (l *Ledger) publish() {
	var v *View
	if l.old != nil {
		v = l.oldView()
	} else {
		l.endEntry()
		v = &View{state: l.state}
		v.summary = proto.CloneOf(l.summary)
	}
	v.signers = l.signers.after(&v.state)
	l.signers = v.signers
	l.published.Store(v)
}

// Apply runs one entry: first what
// its stamp brings about, then its commands with the ballots last, then the review of the claims
// that they touched, then the settlement if one is due. An unsound entry is skipped.
// No one keeper's batch can cause an error. After one the ledger must not be used.
func (l *Ledger) Apply(entry *pb.Entry) (Applied, error) { return l.ApplyRead(l.View().Read(entry)) }

// ApplyRead is Apply for an entry that a View has read.
func (l *Ledger) ApplyRead(entry *Reading) (applied Applied, err error) {
	if entry.GetIndex() <= l.index {
		return Applied{}, fmt.Errorf("entry %d cannot follow entry %d", entry.GetIndex(), l.index)
	}
	if err := protocol.CheckVersion("the open epoch", l.rules()); err != nil {
		return Applied{}, err
	}
	if skip := l.checkEntry(entry); skip != nil {
		return Applied{Skipped: skip, Results: slices.Repeat([]Result{{Err: skip.Err}}, len(entry.GetBatch().GetCommands()))}, nil
	}
	l.index = entry.GetIndex()
	if l.old != nil {
		applied, err = l.applyOld(entry.Entry)
	} else {
		applied, err = l.apply(entry)
	}
	if err == nil {
		l.publish()
	}
	return applied, err
}

// checkEntry returns nil if the next entry is sound.
func (l *Ledger) checkEntry(entry *Reading) *Skip {
	switch last := l.View(); {
	case entry.GetStamp() < l.now:
		return &Skip{Err: malformed("entry %d at %d cannot follow entry %d at %d", entry.GetIndex(), entry.GetStamp(), l.index, l.now)}
	case entry.signers != nil && (entry.signers != last.signers || isEarlier(entry.GetBatch().GetVersion())):
		// The keepers may have changed since it was read, or an upgrade may have stopped the epoch.
		return last.checkBatch(entry.GetBatch())
	}
	return entry.skip
}

func (l *Ledger) apply(entry *Reading) (Applied, error) {
	if entry.court != l.court {
		entry = l.View().ReadUnchecked(entry.Entry) // it was read before the seed
	}
	before := l.now
	l.advance(entry.GetStamp())
	l.bankWriter().Advance(before)
	applied := Applied{Results: l.run(entry)}
	l.hear(entry.GetBatch(), applied.Results)
	l.announceCalls()
	if l.readyToSettle() {
		settled, err := l.settle()
		applied.Settled, l.fault = settled, errors.Join(l.fault, err)
	}
	return applied, l.fault
}

// run carries out an entry's commands, and reviews the claims that they change.
func (l *Ledger) run(entry *Reading) []Result {
	commands := entry.GetBatch().GetCommands()
	results := make([]Result, len(commands))
	if l.court != nil && l.court == entry.court {
		entry.needs.Fetch()
		l.court.FetchStatuses(entry.claims)
	}
	var ballots []int
	for i, cmd := range commands {
		if cmd.GetBallot() != nil {
			ballots = append(ballots, i)
			continue
		}
		change, err := l.plan(cmd, l.foundIn(entry, i))
		if change != nil {
			change(l)
			l.noteIfOrder(cmd)
		}
		results[i] = l.result(cmd, change, err)
	}
	l.runBallots(entry, ballots, results)
	return results
}

// change carries out a command that has been checked. It is nil if there is nothing to do, as after most refusals.
type change func(*Ledger)

// result returns the answer to any command but a ballot.
func (s *state) result(cmd *pb.Command, planned change, err error) Result {
	r := Result{Err: err, Changes: planned != nil && err == nil, Voids: planned != nil && err != nil}
	if o := cmd.GetOrder(); o != nil && err == nil {
		r.Short = s.bank.RepeatedBy(o).GetShort()
	}
	return r
}

// plan checks any command but a ballot, and changes nothing.
func (s *state) plan(cmd *pb.Command, read found) (change, error) {
	if err := checkShape(cmd); err != nil {
		return nil, err
	}
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return s.planClaim(kind.Claim)
	case *pb.Command_Notes:
		return s.planNotes(kind.Notes)
	case *pb.Command_Opening:
		return s.planOpening(kind.Opening, read)
	case *pb.Command_Ruling:
		return s.planRuling(kind.Ruling)
	case *pb.Command_Call:
		return s.planCall(kind.Call)
	case *pb.Command_Share:
		return s.planShare(kind.Share)
	case *pb.Command_Join:
		return s.planJoin(kind.Join)
	case *pb.Command_Confirmation:
		return s.planConfirmation(kind.Confirmation), nil
	case *pb.Command_Backup:
		return s.planBackup(kind.Backup)
	case *pb.Command_Readiness:
		return s.planReadiness(kind.Readiness)
	case *pb.Command_Closing:
		return nil, nil // earlier rules have ended without it
	case *pb.Command_Heartbeat:
		return nil, nil // heartbeats are heard after all else in their entry
	case *pb.Command_Goodbye:
		return s.planGoodbye(kind.Goodbye)
	case *pb.Command_Instruction:
		return inBank(s.bankView().PlanInstruction(kind.Instruction))
	case *pb.Command_Enrolment:
		return inBank(s.bankView().PlanEnrolment(kind.Enrolment))
	case *pb.Command_OwnerOrder:
		return inBank(s.bankView().PlanOwnerOrder(kind.OwnerOrder))
	default:
		return s.planOrder(cmd.GetOrder())
	}
}

// endEntry gives the changes so far to the last entry.
func (l *Ledger) endEntry() {
	l.bank.EndEntry(l.index)
	if l.court != nil {
		l.court.Changes().End(l.index)
	}
}
