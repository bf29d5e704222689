// Package core is a keeper without goroutines, clocks or sockets. It applies
// the log to the ledger, decides what this keeper proposes and which rulings it
// makes, and archives settled epochs. The server drives it in a real process,
// and the simulation in virtual time.
package core

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
)

// Config is what a Core needs.
type Config struct {
	ID uint64
	// Signer has the key that the roster lists for this keeper.
	Signer  protocol.Signer
	Network *pb.Network
	Genesis *pb.Checkpoint
	Archive *archive.Archive
	// Proofs is stepped by the Core. The caller delivers its messages, and runs its disk work.
	Proofs *proofs.Store
	// KeepOpenings is how many of the latest settled epochs keep their openings.
	KeepOpenings uint64
	Combine      ledger.Combine
	// Sign returns this keeper's partial signature under a roster.
	Sign func(roster *pb.Roster, message []byte) ([]byte, error)
	// Prepared reports whether this keeper can sign for a roster that waits for it, and needs nothing more from a keeper that leaves.
	Prepared func(next *pb.Roster) bool
	// Copying, if set, reports whether epochs that keep their openings have yet to reach the archive.
	Copying func() bool
	// FirstNonce must be drawn at random at every start, so that a batch from
	// before a restart is not taken for a new one.
	FirstNonce uint64
	// Workers returns how many jobs the keeper runs at once under some settings. Nil stands for one.
	Workers func(*pb.Params) int
	// Runner, if set, runs the samples that it is trusted with.
	Runner *trust.Runner
	// Modules may be nil.
	Modules *load.Cache
	// NewestRules is the last version that this keeper will run; protocol.Version if 0.
	NewestRules uint32
	// NotesWait is called, and must not block, when LogNotes has work to do.
	NotesWait func()
	// StoreNotes, if set, is the Keep of a notes.File, and StoredNotes are the arrivals that it had at the start.
	StoreNotes  func(e *pb.Epoch, now int64, claims []*pb.Claim)
	StoredNotes []*pb.Notes
	// Applied, if set, is told of each entry that the rules do not skip, before its commands are answered. It must not block.
	Applied func(entry *pb.Entry, results []ledger.Result, after *ledger.View)
	// Skipped is told of each entry that the rules skip.
	Skipped func(*pb.Entry, ledger.Skip)
}

// Moment is what the replica and the clocks say at one moment.
type Moment struct {
	consensus.Status
	// Now is monotonic time since any fixed moment before the start.
	Now time.Duration
	// Record is the best estimate of record time, in Unix milliseconds.
	Record int64
	// OutOfService is set while the server around the core refuses posts.
	OutOfService bool
}

// Ready reports whether the keeper is caught up and has a leader.
func (m Moment) Ready() bool { return m.Leader != 0 && !m.Recovering }

// Core is one keeper's state. Apply and Restore belong to one goroutine, and Step,
// LogNotes, Archive and GatherProofs to one each. All else is safe for concurrent use.
type Core struct {
	config  Config
	network []byte
	store   *epochs.Store

	// ledger belongs to Apply and Restore. All others read state, with no lock.
	ledger *ledger.Ledger
	state  atomic.Pointer[state]
	recent recentViews
	// publishing keeps Apply and Archive from replacing state at the same time.
	publishing sync.Mutex
	broken     atomic.Bool
	useful     int
	// logged has the digests of the open epoch's proofs. It belongs to Apply and Restore.
	logged []proofs.Digest

	openings openings
	ballots  ballots
	outbox   outbox
	planner  *checks.Planner
	ticker   ticker
	sharing  sharing
	// These are set while this keeper's Join, and its Readiness, are under way.
	joining, sayingReadiness atomic.Bool

	pulse     pulse
	noting    noting
	refill    refill
	gathering gathering
}

// state is what a keeper has in memory after one entry. It never changes.
type state struct {
	view *ledger.View
	// settled holds, oldest first, the epochs that are not archived yet.
	settled []ledger.Record
	// skipped lists the indexes of the entries since the last archived epoch that are no part of the record.
	skipped []uint64
}

// New returns a core at genesis.
func New(config Config) (*Core, error) { // guard: new-core
	first, err := ledger.New(config.Network, config.Genesis, config.Combine)
	if err != nil {
		return nil, err
	}
	network := protocol.NetworkID(config.Network)
	c := &Core{
		config: config, network: network, store: epochs.NewStore(config.Archive, network), ledger: first,
		outbox: outbox{keeper: config.ID, signer: config.Signer, nonce: config.FirstNonce},
	}
	c.store.NewLedger = func(from *pb.Checkpoint) (*rules4.Ledger, error) {
		return rules4.New(config.Network, from, config.Combine)
	}
	// A folder that was filled from another network's backup has its epochs from the first on.
	if err := c.store.OfAnotherNetwork(1); err != nil {
		return nil, err
	}
	c.planner = c.newPlanner()
	c.noting.holder.Keeper, c.noting.holder.Store = config.ID, config.StoreNotes
	c.state.Store(&state{view: first.View()})
	c.store.LeadTo(c.LastArchived)
	return c, nil
}

// View returns the ledger after the last entry. On a lagging keeper it is
// stale, so confirm an answer that rests on an absence after a quorum read.
func (c *Core) View() *ledger.View { return c.state.Load().view }

// publish replaces the state with a changed copy.
func (c *Core) publish(change func(*state)) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	next := *c.state.Load()
	change(&next)
	c.state.Store(&next)
}

// isLight reports whether a batch takes little enough memory to be decoded beside many others.
func isLight(data []byte) bool {
	const room = bounded.Entry / 4
	return room.Check(data, (*pb.Batch)(nil)) == nil
}

// ReadAhead does the part of Apply that need not wait for earlier entries, and returns the entry's Read.
func (c *Core) ReadAhead(committed consensus.Entry) any {
	if !isLight(committed.Data) {
		return nil
	}
	return c.View().Read(decodeEntry(committed))
}

// CheckAhead checks the claims and ballots of a batch that is not committed yet. The verifier remembers the valid signatures, and nothing else comes of it.
func (c *Core) CheckAhead(data []byte) {
	if !isLight(data) {
		return
	}
	isOther := func(command *pb.Command) bool { return command.GetClaim() == nil && command.GetBallot() == nil }
	commands := ledger.DecodeEntry(0, 0, data).GetBatch().GetCommands()
	c.View().Verifier().VerifyAll(slices.DeleteFunc(commands, isOther))
}

// Apply takes the next committed entry, and answers the commands in it that
// were submitted here. After an error the keeper must halt.
func (c *Core) Apply(committed consensus.Entry) error {
	entry, ok := committed.Read.(*ledger.Reading)
	if !ok {
		entry = c.View().Read(decodeEntry(committed))
	}
	epoch := c.View().Number()
	applied, err := c.ledger.ApplyRead(entry)
	if err != nil {
		c.broken.Store(true)
		return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
	}
	if err := c.CheckRules(c.ledger.View().Before()); err != nil {
		c.broken.Store(true)
		return err
	}
	c.useful = usefulBytes(entry.GetBatch().GetCommands(), applied.Results)
	if applied.Skipped != nil {
		c.publish(func(s *state) { s.skipped = append(s.skipped, committed.Index) })
		c.outbox.abandon(committed.Data)
		c.config.Skipped(entry.Entry, *applied.Skipped)
		return nil
	}
	if digests := epochs.ProofsOf(entry.Entry, epoch); len(digests) > 0 {
		c.config.Proofs.Logged(epoch, digests)
		c.logged = append(c.logged, digests...)
	}
	if applied.Settled != nil {
		c.gathering.lastSettled.Store(&loggedProofs{epoch, c.logged})
		c.logged = nil
	}
	if was := c.View(); was.Phase() == pb.Phase_PHASE_WORK && c.ledger.View().Phase() != pb.Phase_PHASE_WORK {
		c.noting.holder.Drop(was.Summary())
	}
	c.recent.pass(c.View(), c.ledger.View())
	c.publish(func(s *state) {
		s.view = c.ledger.View()
		if applied.Settled != nil {
			s.settled = append(slices.Clip(s.settled), applied.Settled)
		}
	})
	if c.config.Applied != nil {
		c.config.Applied(entry.Entry, applied.Results, c.ledger.View())
	}
	if batch := entry.GetBatch(); batch.GetKeeper() == c.config.ID {
		c.ticker.unapplied.CompareAndSwap(batch.GetNonce(), 0)
		c.outbox.land(batch.GetNonce(), applied.Results)
	}
	return nil
}

// Broken reports whether the ledger has failed. A View can show parts of the entry
// that failed, so whatever was read before a call that returns true must not be served.
func (c *Core) Broken() bool { return c.broken.Load() }

func decodeEntry(committed consensus.Entry) *pb.Entry {
	return ledger.DecodeEntry(committed.Index, committed.Stamp, committed.Data)
}

// Restore replaces the state with a snapshot that Archive made, here or on
// another keeper. The archive must already hold every epoch before it.
func (c *Core) Restore(index uint64, snapshot []byte) error {
	checkpoint, err := DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	if err := c.CheckRules(checkpoint); err != nil {
		return err
	}
	if checkpoint.GetIndex() != index {
		return fmt.Errorf("the snapshot at entry %d holds the state after entry %d", index, checkpoint.GetIndex())
	}
	// A file that is merely damaged can be fetched again while the keeper runs.
	err = c.store.CheckEnd(checkpoint)
	if _, damaged := errors.AsType[*disk.CorruptError](err); epochs.IsForeign(err) || err != nil && !damaged {
		return err
	}
	restored, err := c.NewLedger(checkpoint)
	if err != nil {
		return fmt.Errorf("restore the snapshot at entry %d: %w", index, err)
	}
	c.ledger, c.logged = restored, nil
	c.recent.pass(c.View(), restored.View())
	c.publish(func(s *state) { *s = state{view: restored.View()} })
	return nil
}

// NewLedger returns a ledger at a checkpoint, apart from the core's own.
func (c *Core) NewLedger(from *pb.Checkpoint) (*ledger.Ledger, error) {
	return ledger.New(c.config.Network, from, c.config.Combine)
}

// DecodeSnapshot returns the checkpoint in a snapshot that Archive made.
func DecodeSnapshot(snapshot []byte) (*pb.Checkpoint, error) {
	checkpoint := new(pb.Checkpoint)
	if err := proto.Unmarshal(snapshot, checkpoint); err != nil {
		return nil, fmt.Errorf("the snapshot is not a checkpoint: %w", err)
	}
	if checkpoint.GetEpoch() < 2 {
		return nil, errors.New("the snapshot follows no settled epoch")
	}
	return checkpoint, nil
}

// Submit queues a command for Step to propose. An opening is proposed only once its
// proof is durable on a majority of keepers. Done is called once, from Submit, Apply or
// Step, and must not block: with the result when the command is committed and applied,
// with REASON_UNAVAILABLE if that takes too long, or with REASON_OVERLOADED if too many
// proofs wait. The caller bounds how many commands are under way.
func (c *Core) Submit(command ledger.Verified, done func(ledger.Result)) {
	c.SubmitInSteps(command, func() {}, done)
}

// SubmitInSteps is Submit. For an opening it also calls saved, which must not block, when the proof is on a majority and only the log is left.
func (c *Core) SubmitInSteps(command ledger.Verified, saved func(), done func(ledger.Result)) {
	if err := c.View().CheckFields(command.Command()); err != nil {
		done(ledger.Result{Err: err})
		return
	}
	if c.pulse.overload.overRation.Load() {
		c.Refused()
		done(ledger.Result{Err: errOverRation})
		return
	}
	done = c.pulse.follow(done)
	if command.Command().GetOpening() != nil {
		c.openings.add(post{command, saved, done})
		return
	}
	if command.Command().GetBallot() != nil && c.ballots.paced.Load() {
		c.ballots.add(post{command, saved, done})
		return
	}
	c.outbox.add(command.Command(), done)
}

// SubmitOwn is Submit for a command of this keeper's. Done is told whether it is in the log, or has been given up.
func (c *Core) SubmitOwn(command *pb.Command, done func(isLogged bool)) {
	c.outbox.add(command, func(result ledger.Result) { done(isLogged(result)) })
}
