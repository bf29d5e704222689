package period

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/support/paging"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// callsAtOnce is as many calls as a keeper lets wait for its bucket.
const callsAtOnce = 8

// Keepers is the Source of a running network.
type Keepers struct{ Client *client.Client }

// Reach is part of Source.
func (k Keepers) Reach(ctx context.Context) (uint64, int64, error) {
	open, err := k.Client.Books(ctx, 0)
	return open.GetEpoch() - 1, open.GetStamp(), err
}

// SettledAt is part of Source.
func (k Keepers) SettledAt(ctx context.Context, epoch uint64) (int64, error) {
	books, err := k.Client.Books(ctx, epoch)
	return books.GetStamp(), err
}

// Ending is part of Source. One server sends the state, and keepers confirm its hash.
func (k Keepers) Ending(ctx context.Context, epoch uint64) (*pb.Checkpoint, error) {
	found, err := k.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch + 1})
	if err != nil {
		return nil, err
	}
	// An export begins with the state before its epoch, and so the next one's is far sooner read.
	next, exported, pick := found.GetEpoch(), epoch, (*pb.ExportResponse).GetAfter
	if next.GetPhase() == pb.Phase_PHASE_SETTLED {
		exported, pick = epoch+1, (*pb.ExportResponse).GetBefore
	}
	for item, err := range k.Client.ExportWithoutOpenings(ctx, exported) {
		if err != nil {
			return nil, err
		}
		if ending := pick(item); ending != nil {
			return ending, k.confirm(ctx, epoch, ending)
		}
	}
	return nil, fmt.Errorf("the export of epoch %d lacks a checkpoint", exported)
}

func (k Keepers) confirm(ctx context.Context, epoch uint64, ending *pb.Checkpoint) error {
	err := k.Client.CheckCheckpoint(ctx, epoch+1, ending)
	if errors.Is(err, client.ErrNoCheckpointHash) {
		slog.Warn("until the next epoch begins, or the keepers are upgraded, the closing totals, names, owners and earnings are one server's word", "epoch", epoch+1)
		return nil
	}
	return err
}

// SumLines is part of Source.
func (k Keepers) SumLines(ctx context.Context, first, last uint64, progress func(uint64)) (epochs.Sums, error) {
	var lock sync.Mutex
	sums := epochs.Sums{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for from := first; from <= last; from += protocol.MaxSummedEpochs {
		to := min(from+protocol.MaxSummedEpochs-1, last)
		accounts := paging.Items((*pb.SumLinesResponse).GetAccounts, func(token string) (*pb.SumLinesResponse, error) {
			return k.Client.SumLines(ctx, &pb.SumLinesRequest{FirstEpoch: from, LastEpoch: to, PageToken: token})
		})
		add := func(a *pb.LineSums) error {
			lock.Lock()
			defer lock.Unlock()
			return sums.Add(a)
		}
		calls.Go(func() error {
			for a, err := range accounts {
				if err == nil {
					err = add(a)
				}
				if err != nil {
					return err
				}
			}
			progress(to - from + 1)
			return nil
		})
	}
	return sums, calls.Wait()
}
