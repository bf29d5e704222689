// Package core is a keeper without goroutines, clocks or sockets. It applies
// the log to the ledger, decides what this keeper proposes and which rulings it
// makes, and archives settled epochs. The server drives it in a real process,
// and the simulation in virtual time.
package core

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/replica"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Config is what a Core needs.
type Config struct {
	ID      uint64
	Network *pb.Network
	Genesis *pb.Checkpoint
	Archive *archive.Archive
	// KeepOpenings is how many of the latest settled epochs keep their openings.
	KeepOpenings uint64
	Combine      ledger.Combine
	// Sign returns this keeper's partial signature under a roster.
	Sign func(roster *pb.Roster, message []byte) ([]byte, error)
	// FirstNonce must be drawn at random at every start, so that a batch from
	// before a restart is not taken for a new one.
	FirstNonce uint64
}

// View is what the replica and the clocks say at one moment.
type View struct {
	replica.Status
	// Now is monotonic time since any fixed moment before the start.
	Now time.Duration
	// Record is the best estimate of record time, in Unix milliseconds.
	Record int64
}

// Ready reports whether the keeper is caught up and has a leader.
func (v View) Ready() bool { return v.Leader != 0 && !v.Recovering }

// Core is one keeper's state. Apply and Restore belong to one goroutine, Step
// to one, and Archive to one. All else is safe for concurrent use.
type Core struct {
	config  Config
	network []byte
	store   *epochs.Store

	mu     sync.RWMutex
	ledger *ledger.Ledger
	// settled holds, oldest first, the epochs that are not archived yet.
	settled []*ledger.Epoch
	broken  atomic.Bool

	outbox outbox
	tasks  tasks
	ticks  ticks
	share  chore
	// loggedShare is the last share of this keeper's that was applied, less its signature.
	loggedShare atomic.Pointer[pb.Share]
}

// New returns a core at genesis.
func New(config Config) (*Core, error) {
	first, err := ledger.New(config.Network, config.Genesis, config.Combine)
	if err != nil {
		return nil, err
	}
	return &Core{
		config: config, network: protocol.NetworkID(config.Network), store: epochs.NewStore(config.Archive), ledger: first,
		outbox: outbox{keeper: config.ID, nonce: config.FirstNonce},
		tasks:  tasks{keeper: config.ID, started: map[ledger.Task]bool{}},
	}, nil
}

// Apply takes the next committed entry, and answers the commands in it that
// were submitted here. After an error the keeper must halt.
func (c *Core) Apply(committed replica.Entry) error {
	entry, err := decodeEntry(committed)
	if err != nil {
		return err
	}
	applied, open, err := c.advance(entry)
	if err != nil {
		return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
	}
	if applied.Settled != nil {
		c.tasks.reset()
	} else if len(applied.Tasks) > 0 {
		c.tasks.add(open, applied.Tasks)
	}
	c.outbox.land(entry.GetBatch(), applied.Results)
	return nil
}

func (c *Core) advance(entry *pb.Entry) (ledger.Applied, *pb.Epoch, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	applied, err := c.ledger.Apply(entry)
	if err != nil {
		c.broken.Store(true)
		return applied, nil, err
	}
	if applied.Settled != nil {
		c.settled = append(c.settled, applied.Settled)
	}
	return applied, c.ledger.Open().Summary(), nil
}

// Broken reports whether the ledger has failed. Whatever was read before a
// call that returns true may be wrong, and must not be served.
func (c *Core) Broken() bool { return c.broken.Load() }

func decodeEntry(committed replica.Entry) (*pb.Entry, error) {
	batch := new(pb.Batch)
	if err := proto.Unmarshal(committed.Data, batch); err != nil {
		return nil, fmt.Errorf("entry %d is not a batch: %w", committed.Index, err)
	}
	if err := protocol.CheckVersion("its batch", batch.GetVersion()); err != nil {
		return nil, fmt.Errorf("entry %d: %w", committed.Index, err)
	}
	return &pb.Entry{Index: committed.Index, Stamp: committed.Stamp, Batch: batch}, nil
}

// Restore replaces the state with a snapshot that Archive made, here or on
// another keeper. The archive must already hold every epoch before it.
func (c *Core) Restore(index uint64, snapshot []byte) error {
	checkpoint, err := decodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	if checkpoint.GetIndex() != index {
		return fmt.Errorf("the snapshot at entry %d holds the state after entry %d", index, checkpoint.GetIndex())
	}
	last, err := c.store.Epoch(checkpoint.GetEpoch() - 1)
	if err != nil {
		return err
	}
	if !epochs.SealedBy(c.network, last) {
		return errors.New("the network file is not that of the settled epochs, so it is damaged: " +
			"copy it from another keeper, and start with an empty data folder")
	}
	restored, err := ledger.New(c.config.Network, checkpoint, c.config.Combine)
	if err != nil {
		return fmt.Errorf("restore the snapshot at entry %d: %w", index, err)
	}
	c.mu.Lock()
	c.ledger, c.settled = restored, nil
	c.mu.Unlock()
	c.tasks.reset()
	return nil
}

func decodeSnapshot(snapshot []byte) (*pb.Checkpoint, error) {
	checkpoint := new(pb.Checkpoint)
	if err := proto.Unmarshal(snapshot, checkpoint); err != nil {
		return nil, fmt.Errorf("the snapshot is not a checkpoint: %w", err)
	}
	if checkpoint.GetEpoch() < 2 {
		return nil, errors.New("the snapshot follows no settled epoch")
	}
	return checkpoint, nil
}

// Read calls read with the ledger, which it must neither modify nor keep.
// Nothing is applied meanwhile, so it must be quick.
func (c *Core) Read(read func(*ledger.Ledger)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	read(c.ledger)
}

// Preview says what a command would do now. On a lagging keeper the answer is
// stale, so confirm one that changes nothing after a quorum read.
func (c *Core) Preview(command *pb.Command) ledger.Result {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.ledger.Preview(command)
}

// Submit queues a command for the next Step to propose. Done is called once,
// from Apply or Step, and must not block: with the result when the command is
// committed and applied, or with REASON_UNAVAILABLE if that takes too long.
// The caller bounds how many commands are under way.
func (c *Core) Submit(command ledger.Verified, done func(ledger.Result)) {
	c.outbox.add(command.Command(), done)
}
