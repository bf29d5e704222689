// Package rules4 replays what was stored under rules 3 and 4, and through package rules2 what was stored before.
// It also closes the epoch that was open when a network left those rules: see closing.go.
//
// It is frozen: stored epochs must come out as they did, whatever becomes of today's rules. It shares only
// formats and hashes with those, and the logs in internal/ledger/testdata fail if one changes. It is for one goroutine.
package rules4

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Ledger is the state of the network after some entry of the log.
type Ledger struct {
	Epoch
	combine Combine
	// old replays entries of rules 1 and 2. It is nil once the rules are upgraded.
	old *rules2.Ledger
	// oldOrders are those that it has carried out in the open epoch.
	oldOrders []CarriedOut

	// orders lists the orders that are remembered, as they were carried out.
	orders []*pb.PastOrder
	// cutoffs lists those that have been set, in order. A subject's last is the one in force.
	cutoffs   []*pb.Cutoff
	factsHash []byte
	// touched lists the claims that commands other than ballots have changed in the entry being applied.
	touched []uint32
	// closing is nil until the first entry of later rules.
	closing *closing
	// fault is set if the entry being applied shows that the ledger cannot go on.
	fault error
}

// Result is what became of one command.
type Result = rules2.Result

// Applied is what one entry did.
type Applied struct {
	// Results has one item for each command.
	Results []Result
	// Settled is the epoch that this entry settled, if any. It never changes again.
	Settled Record
	// Restart is set if the entry has ended an epoch with no seed, which later rules now begin again.
	Restart *Restart
	// oldOrders are that epoch's, if it ran under rules 1 or 2.
	oldOrders []CarriedOut
}

// New returns the ledger at a checkpoint.
func New(network *pb.Network, from *pb.Checkpoint, combine Combine) (*Ledger, error) {
	l := &Ledger{Epoch: Epoch{network: protocol.NetworkID(network), firstOperator: network.GetOperatorKey(), verifier: NewVerifier(network, protocol.Version4)}, combine: combine}
	err := cmp.Or(checkCheckpoint(from), protocol.CheckModule(from.GetParams().GetPuzzle(), from.GetModule()))
	switch {
	case err != nil:
	case from.GetVersion() < protocol.Version3:
		l.old, err = rules2.New(network, from, combine)
		l.index, l.now = from.GetIndex(), from.GetStamp()
	default:
		err = l.openEpoch(from)
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint of epoch %d: %w", from.GetEpoch(), err)
	}
	return l, nil
}

// Open returns the epoch that is not settled. The next entry changes it.
func (l *Ledger) Open() Record {
	if l.old != nil {
		return l.old.Open()
	}
	return &l.Epoch
}

// Rosters returns the keepers in force, and the roster that waits for its new keeper, if any.
func (l *Ledger) Rosters() (inForce, next *pb.Roster) {
	if l.old != nil {
		return l.old.Roster(), nil
	}
	return l.roster, l.nextRoster
}

// Apply runs the next entry: first the upgrade, if its version is a later one,
// then what its stamp brings about, then its commands with the ballots last, then the review of the claims
// that they touched, then the settlement if one is due. After an error the ledger must not be used.
//
// In a batch of version 5, the caller has checked that each ruling and closing comes from the keeper that it names.
// Once such an entry has settled the epoch or restarted it, the ledger has ended.
func (l *Ledger) Apply(entry *pb.Entry) (Applied, error) {
	l.index = entry.GetIndex()
	version := entry.GetBatch().GetVersion()
	switch {
	case version > protocol.Version4:
		return l.applyStopped(entry)
	case l.closing != nil:
		return Applied{Results: slices.Repeat([]Result{{Err: errStopped}}, len(entry.GetBatch().GetCommands()))}, nil
	case l.old != nil && version < protocol.Version3:
		return l.replay(entry)
	}
	if err := l.upgradeTo(version, entry.GetStamp()); err != nil {
		return Applied{}, err
	}
	l.advance(entry.GetStamp())
	applied := Applied{Results: l.run(entry)}
	l.announceCalls()
	if l.readyToSettle() {
		settled, err := l.settle()
		applied.Settled, l.fault = settled, errors.Join(l.fault, err)
	}
	return applied, l.fault
}

// run carries out an entry's commands, and reviews the claims that they change.
func (l *Ledger) run(entry *pb.Entry) []Result {
	commands := entry.GetBatch().GetCommands()
	results := make([]Result, len(commands))
	var ballots []int
	for i, cmd := range commands {
		switch {
		case entry.GetBatch().GetVersion() < protocol.Version3:
			results[i].Err = protocol.ErrOutdatedHost
		case cmd.GetBallot() != nil:
			ballots = append(ballots, i)
		default:
			results[i] = l.runCommand(cmd)
		}
	}
	l.runBallots(commands, ballots, results)
	return results
}

// runCommand carries out any command but a ballot.
func (l *Ledger) runCommand(cmd *pb.Command) Result {
	if err := l.verifyAgain(cmd); err != nil {
		return Result{Err: err}
	}
	change, err := l.plan(cmd)
	if change != nil {
		change(l)
	}
	return Result{Err: err, Changes: change != nil && err == nil}
}

// change carries out a command that has been checked. It is nil if there is nothing to do, as after most refusals.
type change func(*Ledger)

// plan checks any command but a ballot, and changes nothing.
func (s *Epoch) plan(cmd *pb.Command) (change, error) {
	if err := checkShape(cmd); err != nil {
		return nil, err
	}
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return s.planClaim(kind.Claim)
	case *pb.Command_Opening:
		return s.planOpening(kind.Opening)
	case *pb.Command_Ruling:
		return s.planRuling(kind.Ruling)
	case *pb.Command_Call:
		return s.planCall(kind.Call)
	case *pb.Command_Share:
		return s.planShare(kind.Share)
	case *pb.Command_Join:
		return s.planJoin(kind.Join)
	case *pb.Command_Backlog:
		return s.planBacklog(kind.Backlog)
	case *pb.Command_Goodbye:
		return s.planGoodbye(kind.Goodbye)
	case *pb.Command_OwnerOrder:
		return s.planOwnerOrder(kind.OwnerOrder)
	default:
		return s.planOrder(cmd.GetOrder())
	}
}
