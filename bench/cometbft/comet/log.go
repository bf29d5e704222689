// Package comet is a keeper's replicated log made of a CometBFT validator in
// the same process. Everything above the log is Assay's own code.
package comet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	maxQueuedProposals = 1024
	// submitters sign and hash proposals side by side.
	submitters = 4
	// An entry's index is its block's height, then its position in this many bits.
	positionBits = 24
)

// Config is what a Log needs. Of consensus.Config it uses ID, Members, Machine, ReadAhead and Logger.
type Config struct {
	consensus.Config
	Network *pb.Network
	// Signer holds the keeper's signing key, which is also its validator key.
	Signer protocol.Signer
	// Dir is CometBFT's home folder.
	Dir string
	// Addresses gives where this validator listens, and where it dials each other one.
	Addresses map[uint64]string
	Settings  *Settings
}

// Log implements keeper.Replica.
type Log struct {
	config   Config
	verifier *verifier
	presence *presence
	barriers barriers

	// node is set once opened is closed.
	node   *node.Node
	opened chan struct{}

	proposals chan []byte
	decided   chan block
	// stopped is closed once nothing takes from decided.
	stopped chan struct{}
	applied atomic.Uint64
	// skipped holds the indexes of transactions that failed their check.
	skipped sync.Map
}

// New returns a log that does nothing until Run.
func New(config Config) *Log {
	return &Log{
		config: config, verifier: newVerifier(config.Network),
		presence: newPresence(config.Network.GetKeepers()), barriers: barriers{wanted: make(chan struct{}, 1)},
		opened: make(chan struct{}), stopped: make(chan struct{}),
		proposals: make(chan []byte, maxQueuedProposals), decided: make(chan block, maxUnapplied),
	}
}

// Run replays the stored blocks, and then takes part in consensus until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.applyBlocks(ctx) })
	group.Go(func() error { return l.runBarriers(ctx) })
	group.Go(func() error { return l.runNode(ctx) })
	for range submitters {
		group.Go(func() error { return l.submitProposals(ctx) })
	}
	return group.Wait()
}

func (l *Log) runNode(ctx context.Context) (err error) {
	l.node, err = openNode(ctx, l.config, &application{log: l})
	close(l.opened)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // CometBFT reports a stop during its replay as an error, and does not wrap it
	} else if err != nil {
		return err
	}
	if err := l.node.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	return l.node.Stop()
}

// Propose offers a batch for the chain, without waiting.
func (l *Log) Propose(data []byte) error {
	select {
	case l.proposals <- data:
		return nil
	default:
		return consensus.ErrOverloaded
	}
}

func (l *Log) submitProposals(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case data := <-l.proposals:
			err := l.submit(newTx(l.config.Signer, formatBatch, l.config.ID, data))
			if err != nil && !errors.Is(err, mempool.ErrTxInCache) {
				l.config.Logger.Warn("the mempool refused a batch", "reason", err)
			}
		}
	}
}

func (l *Log) submit(t tx) error {
	if <-l.opened; l.node == nil {
		return consensus.ErrStopped
	}
	l.verifier.own(t)
	return l.node.Mempool().CheckTx(types.Tx(t), nil, mempool.TxInfo{})
}

func indexOf(height int64, position int) uint64 {
	return uint64(height)<<positionBits + 1 + uint64(position)
}

// entriesOf returns the entries of a block that has been applied.
func (l *Log) entriesOf(b *types.Block) []consensus.Entry {
	var entries []consensus.Entry
	for position, data := range b.Txs {
		index := indexOf(b.Height, position)
		t, err := parseTx(data)
		if _, skipped := l.skipped.Load(index); !skipped && err == nil && t.format() == formatBatch {
			entries = append(entries, consensus.Entry{Index: index, Stamp: b.Time.UnixMilli(), Data: t.payload()})
		}
	}
	return entries
}

// Entries yields applied entries from the block store, from one index to another, inclusive.
func (l *Log) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return func(yield func(consensus.Entry, error) bool) {
		if <-l.opened; l.node == nil {
			yield(consensus.Entry{}, consensus.ErrStopped)
			return
		}
		for height := max(1, int64(from>>positionBits)); height <= int64(to>>positionBits); height++ {
			b := l.node.BlockStore().LoadBlock(height)
			if b == nil {
				yield(consensus.Entry{}, fmt.Errorf("the store has no block %d", height))
				return
			}
			for _, entry := range l.entriesOf(b) {
				if from <= entry.Index && entry.Index <= to && !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// Now returns the wall clock, since block time is the median of validators' wall clocks.
func (l *Log) Now() int64 { return time.Now().UnixMilli() }

// Compact keeps every block, because a start replays them all.
func (l *Log) Compact(uint64, []byte) error { return nil }

// Deliver drops a message, because validators talk over CometBFT's own connections.
func (l *Log) Deliver(uint64, []byte) {}

// Arriving does nothing, for the same reason.
func (l *Log) Arriving(uint64) {}

// LeaderChanged never fires. A proposal stays in the mempool whoever leads.
func (l *Log) LeaderChanged() <-chan struct{} { return nil }

// Vouch is refused, because CometBFT has no such step.
func (l *Log) Vouch(context.Context, []byte) error { return errors.ErrUnsupported }

// ChangeMembers is refused, because the validators are those of the network file.
func (l *Log) ChangeMembers(context.Context, consensus.Members) error { return errors.ErrUnsupported }
