package virtual_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Tests on the real clock must forgive an outage or a refusal, which a busy machine can cause. Here nothing can.
func TestCalmKeepersReportNoOutageAndRefuseNoCall(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, keepers := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			t.Parallel()
			s := withFault(t, 0, 100*time.Millisecond, "")
			s.Keepers = keepers
			if e := play(t, s, askEveryKeeper).Epochs[0]; e.OutageS != 0 || e.Attempts != 1 {
				t.Errorf("outages added %v s, and the work began %d times", e.OutageS, e.Attempts)
			}
		})
	}
}

func askEveryKeeper(ctx context.Context, st *stage.Stage, c *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, k := range st.Network.GetKeepers() {
		group.Go(func() error { return askThroughAnEpoch(ctx, c.At(k.GetId())) })
	}
	return group.Wait()
}

// askThroughAnEpoch repeats no call that fails. It wants the whole export as soon as the epoch has settled.
func askThroughAnEpoch(ctx context.Context, keeper *client.Client) error {
	const gap, longestExport = 50 * time.Millisecond, time.Second
	for ; ; time.Sleep(gap) {
		read, err := keeper.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: 1})
		if err != nil {
			return err
		}
		e := read.GetEpoch()
		if e.GetSettledAt() != 0 {
			break
		}
		if _, err := keeper.Watch(ctx, new(pb.WatchRequest)); err != nil {
			return err
		}
		// It is rightly refused for good if the epoch has just settled.
		if _, err := keeper.GetProgress(ctx, &pb.GetProgressRequest{Epoch: 1}); e.GetSeal() != nil && err != nil && client.Retryable(err) {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, longestExport)
	defer cancel()
	return needUnbrokenService(keeper.Export(ctx, 1))
}

// needUnbrokenService also finds the breaks that add no time to the epoch.
func needUnbrokenService(export iter.Seq2[*pb.ExportResponse, error]) error {
	servedUntil := map[uint64]int64{}
	for item, err := range export {
		if err != nil {
			return err
		}
		batch := item.GetEntry().GetBatch()
		for _, command := range batch.GetCommands() {
			h, last := command.GetHeartbeat(), servedUntil[batch.GetKeeper()]
			if last != 0 && h.GetSince() > last {
				return fmt.Errorf("keeper %d reports a break of %d ms", batch.GetKeeper(), h.GetSince()-last)
			}
			servedUntil[batch.GetKeeper()] = max(last, h.GetUntil())
		}
	}
	return nil
}
