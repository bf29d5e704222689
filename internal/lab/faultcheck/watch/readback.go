package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/naive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// readBackPatience is how long a keeper gets to serve an epoch or a statement.
const readBackPatience = 30 * time.Second

// readBack records the right outputs of the epochs up to last, each keeper's own export of them, and all its statements.
func (w *watcher) readBack(ctx context.Context, last uint64) error {
	var accounts []*pb.Account
	for epoch := uint64(1); epoch <= last; epoch++ {
		export, err := fetch(ctx, w.roaming.ExportWithoutOpenings, epoch)
		if err != nil {
			w.breach("P4", "no keeper served epoch %d: %v", epoch, err)
			break
		}
		w.noteRightOutputs(export)
		accounts = export[len(export)-1].GetAfter().GetAccounts()
	}
	keepers, err := w.listedKeepers(nil)
	if err != nil {
		return err
	}
	parts := &history.Parts{Write: w.calls.Write}
	var group sync.WaitGroup
	for id, c := range keepers {
		group.Go(func() { w.readStatements(ctx, c, id, accounts) })
		group.Go(func() { w.readEpochs(ctx, c, id, last, parts) })
	}
	group.Wait()
	return nil
}

func (w *watcher) breach(promise, format string, args ...any) {
	w.calls.Write(history.NewBreach(w.calls.Now(), promise, fmt.Sprintf(format, args...)))
}

func (w *watcher) readEpochs(ctx context.Context, c *client.Client, keeper, last uint64, parts *history.Parts) {
	for epoch := uint64(1); epoch <= last; epoch++ {
		export, err := fetch(ctx, c.Export, epoch)
		withProofs := err == nil
		if !withProofs {
			w.breach("P5", "keeper %d did not serve epoch %d with its proofs: %v", keeper, epoch, err)
			export, err = fetch(ctx, c.ExportWithoutOpenings, epoch)
		}
		if err != nil {
			w.breach("P7", "keeper %d did not serve epoch %d: %v", keeper, epoch, err)
			return
		}
		w.calls.Write(&history.Event{Epoch: epoch, Keeper: keeper, Kind: &history.Event_Readback{Readback: parts.OfExport(export, withProofs)}})
	}
}

func (w *watcher) readStatements(ctx context.Context, c *client.Client, keeper uint64, accounts []*pb.Account) {
	statement := func(ctx context.Context, key []byte) iter.Seq2[*pb.Line, error] {
		return c.Statement(ctx, hex.EncodeToString(key), 0, 0)
	}
	for _, account := range accounts {
		lines, err := fetch(ctx, statement, account.GetKey())
		if err != nil {
			w.breach("P7", "keeper %d did not serve the statement of %s: %v", keeper, account.GetName(), err)
			return
		}
		read := &history.StatementRead{Host: account.GetKey(), Lines: lines, Whole: true}
		w.calls.Write(&history.Event{Epoch: 1, Keeper: keeper, Kind: &history.Event_StatementRead{StatementRead: read}})
	}
}

// noteRightOutputs does the work of every claim's samples.
func (w *watcher) noteRightOutputs(export []*pb.ExportResponse) {
	epoch := naive.Epoch{Network: naive.NetworkID(w.network)}
	var module []byte
	for _, item := range export {
		switch h := item.GetHost(); {
		case item.GetBefore() != nil:
			module = item.GetBefore().GetModule()
		case item.GetEpoch() != nil:
			epoch.Epoch = item.GetEpoch()
		case h.GetClaim() != nil:
			compute := epoch.Chain
			if module != nil {
				compute = imitate(module, epoch.GetParams())
			}
			right := &history.RightOutputs{Claimant: h.GetKey(), Outputs: epoch.Outputs(h, compute)}
			w.calls.Write(&history.Event{Epoch: epoch.GetNumber(), Kind: &history.Event_RightOutputs{RightOutputs: right}})
		}
	}
}

// fetch repeats a read until it is whole, or the keeper's time is over.
func fetch[K, M any](ctx context.Context, read func(context.Context, K) iter.Seq2[M, error], what K) ([]M, error) {
	ctx, cancel := context.WithTimeout(ctx, readBackPatience)
	defer cancel()
	items, err := history.Collect(read(ctx, what))
	for err != nil && client.Pause(ctx, time.Second, nil) == nil {
		items, err = history.Collect(read(ctx, what))
	}
	return items, err
}
