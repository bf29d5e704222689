package comet

import (
	"cmp"
	"context"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"kestrelgrid.example/assay/internal/consensus"
)

const (
	// maxUnapplied is how many blocks consensus may run ahead of the ledger.
	maxUnapplied = 64
	codeRefused  = 1
)

// application is the ABCI side of a Log. It only orders transactions: checks
// and the ledger run beside consensus, and never hold up a vote. Info reports
// height 0, so CometBFT replays its blocks at every start.
type application struct {
	abci.BaseApplication
	log *Log
}

// block is a decided block on its way to the ledger.
type block struct {
	height, stamp int64
	// checks has one item for each transaction, nil for one that cannot be parsed.
	checks []*check
}

func (a *application) begin(txs ...[]byte) []*check {
	checks := make([]*check, len(txs))
	for i, data := range txs {
		if t, err := parseTx(data); err == nil {
			checks[i] = a.log.verifier.begin(t)
		}
	}
	return checks
}

func (a *application) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.begin(r.Tx)[0] == nil {
		return &abci.ResponseCheckTx{Code: codeRefused}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// PrepareProposal takes the smallest transactions first, so that shares and
// rulings do not wait behind full batches.
func (a *application) PrepareProposal(ctx context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	slices.SortStableFunc(r.Txs, func(a, b []byte) int { return cmp.Compare(len(a), len(b)) })
	size := 0
	for i, t := range r.Txs {
		if size >= a.log.config.Settings.App.BlockBytes {
			r.Txs = r.Txs[:i]
			break
		}
		size += len(t)
	}
	return a.BaseApplication.PrepareProposal(ctx, r)
}

func (a *application) ProcessProposal(ctx context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.begin(r.Txs...)
	return a.BaseApplication.ProcessProposal(ctx, r)
}

// FinalizeBlock is called once the block is on this validator's disk.
func (a *application) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.log.presence.note(r)
	select {
	case a.log.decided <- block{r.Height, r.Time.UnixMilli(), a.begin(r.Txs...)}:
	case <-a.log.stopped:
	}
	return a.BaseApplication.FinalizeBlock(ctx, r)
}

// applyBlocks gives the machine each decided batch that passes its check.
func (l *Log) applyBlocks(ctx context.Context) error {
	defer close(l.stopped)
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-l.decided:
			if err := l.applyBlock(b); err != nil {
				return err
			}
		}
	}
}

func (l *Log) applyBlock(b block) error {
	l.applied.Store(uint64(b.height) << positionBits)
	entries := make([]func() consensus.Entry, len(b.checks))
	for position, c := range b.checks {
		if c != nil && c.tx.format() == formatBatch {
			entries[position] = l.readAhead(consensus.Entry{Index: indexOf(b.height, position), Stamp: b.stamp, Data: c.tx.payload()})
		}
	}
	for position, c := range b.checks {
		if err := l.apply(indexOf(b.height, position), c, entries[position]); err != nil {
			return err
		}
	}
	return nil
}

// readAhead starts to read an entry on another core. Its result waits for that.
func (l *Log) readAhead(entry consensus.Entry) func() consensus.Entry {
	read := sync.OnceValue(func() consensus.Entry {
		if l.config.ReadAhead != nil {
			entry.Read = l.config.ReadAhead(entry)
		}
		return entry
	})
	go read()
	return read
}

func (l *Log) apply(index uint64, c *check, entry func() consensus.Entry) error {
	if c == nil {
		return nil
	}
	defer l.verifier.forget(c.tx)
	if err := c.result(); err != nil {
		l.config.Logger.Warn("skipped a transaction", "index", index, "reason", err)
		l.skipped.Store(index, true)
		return nil
	}
	if c.tx.format() == formatBarrier {
		l.barriers.land(c.tx)
		return nil
	}
	return l.deliver(entry())
}

func (l *Log) deliver(entry consensus.Entry) error {
	if err := l.config.Machine.Apply(entry); err != nil {
		return err
	}
	l.applied.Store(entry.Index)
	return nil
}
