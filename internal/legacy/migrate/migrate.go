// Package migrate does a keeper's part in ending an epoch of earlier rules: it checks the claims that
// are left, works out from the archive what those rules forgot, and then gives its word.
package migrate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/recall"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// pollGap is how often the ledger is looked at, until the upgrade is over.
	pollGap = 20 * time.Millisecond
	// retryGap gives the keeper time to fetch a file that its archive lacks.
	retryGap = 5 * time.Second
)

// Closer is what a keeper needs to close an epoch.
type Closer struct {
	Keeper  uint64
	Network []byte
	Core    *core.Core
	Recall  recall.Options
	// Mend has a file fetched again, if the error is about one.
	Mend func(error) bool
	// Workers returns how many claims are checked at once under some settings.
	Workers func(*pb.Params) int
	Log     *slog.Logger
}

// Run returns once today's rules are in force, or ctx has ended.
func (c Closer) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var closing sync.WaitGroup
	defer closing.Wait()
	defer cancel()
	started := false
	for view := c.Core.View(); view.Upgrading() && ctx.Err() == nil; view = c.Core.View() {
		if !started && view.Stopped() != nil && c.Core.Unarchived() == 0 {
			started = true
			closing.Go(func() { c.closeEpoch(ctx, view) })
		}
		wake.Sleep(ctx, pollGap, nil)
	}
}

func (c Closer) closeEpoch(ctx context.Context, view *ledger.View) {
	if protocol.FindKeeper(view.Roster().GetKeepers(), c.Keeper) == nil {
		return
	}
	c.Log.Info("closing an epoch of earlier rules", "epoch", view.Number(), "claims_to_check", len(view.Stopped().Unchecked))
	c.checkClaims(ctx, view)
	for ctx.Err() == nil {
		forgotten, err := c.Recall.Forgotten(ctx, history{c.Core.Store(), view.Before()}, view.Stopped())
		if err == nil {
			c.giveWord(ctx, view.Number(), forgotten)
			return
		}
		if ctx.Err() == nil {
			c.Mend(err)
			c.Log.Error("the upgrade waits until a majority of keepers can read every settled epoch; if one is lost for good, use --recall-after", "reason", err)
		}
		wake.Sleep(ctx, retryGap, nil)
	}
}

func (c Closer) giveWord(ctx context.Context, epoch uint64, forgotten *pb.Recall) {
	c.Log.Info("ready for today's rules, once a majority of keepers agree",
		"accounts_with_recalled_earnings", len(forgotten.GetEarnings()), "recalled_orders", len(forgotten.GetOrders()))
	parts := recall.Parts(forgotten)
	for i, part := range parts {
		word := &pb.Closing{Epoch: epoch, Keeper: c.Keeper, Part: uint32(i), Parts: uint32(len(parts)), Recall: part}
		c.submit(ctx, &pb.Command{Kind: &pb.Command_Closing{Closing: word}})
	}
}

// submit returns once a command is in the log, or ctx has ended.
func (c Closer) submit(ctx context.Context, command *pb.Command) {
	for ctx.Err() == nil {
		logged := make(chan bool, 1)
		c.Core.SubmitOwn(command, func(isLogged bool) { logged <- isLogged })
		select {
		case <-ctx.Done():
		case isLogged := <-logged:
			if isLogged {
				return
			}
		}
	}
}

// history is a keeper's archive as a recall.History.
type history struct {
	*epochs.Store
	last *pb.Checkpoint
}

func (h history) Lines(epoch uint64) ([]*pb.Line, error) { return h.AllLines(epoch) }

// Ending reads the next epoch's record, so that this one's may be lost.
func (h history) Ending(epoch uint64) (*pb.Checkpoint, error) {
	if epoch+1 == h.last.GetEpoch() {
		return h.last, nil
	}
	before, _, err := h.Checkpoints(epoch + 1)
	return before, err
}
