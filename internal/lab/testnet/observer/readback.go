package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// catchUp is how long a keeper that is up has to produce a settled epoch.
	catchUp    = 15 * time.Second
	retryPause = 200 * time.Millisecond
	// loggedClaims is the most that an epoch may have for its log to be read back as a matter of course.
	loggedClaims = 1000
)

var errBehind = errors.New("it has not settled the epoch yet")

// readBack reads settled epochs from every keeper that is up, and goes on until that is a majority.
func (o *observer) readBack(ctx context.Context, first, last uint64) error {
	var mu sync.Mutex
	done := map[uint64]bool{}
	for {
		var group sync.WaitGroup
		keepers := o.Client.Keepers()
		for _, k := range slices.DeleteFunc(slices.Clone(keepers), func(k *pb.Keeper) bool { return done[k.GetId()] }) {
			group.Go(func() {
				if err := o.readKeeper(ctx, k.GetId(), first, last); err != nil {
					o.Log.Warn("could not read back", "keeper", k.GetId(), "error", err)
					return
				}
				mu.Lock()
				defer mu.Unlock()
				done[k.GetId()] = true
			})
		}
		group.Wait()
		if len(done) >= protocol.Majority(len(keepers)) {
			o.Log.Info("read back", "first_epoch", first, "last_epoch", last, "keepers", len(done))
			return nil
		}
		if err := client.Pause(ctx, time.Second, nil); err != nil {
			return fmt.Errorf("read back epoch %d: %w", last, err)
		}
	}
}

func (o *observer) readKeeper(ctx context.Context, keeper, first, last uint64) error {
	for epoch := first; epoch <= last; epoch++ {
		giveUp := time.Now().Add(catchUp)
		for err := o.readSettled(ctx, keeper, epoch); err != nil; err = o.readSettled(ctx, keeper, epoch) {
			if !o.isUp(ctx, keeper) || time.Now().After(giveUp) || client.Pause(ctx, retryPause, err) != nil {
				return fmt.Errorf("epoch %d: %w", epoch, err)
			}
		}
	}
	// Verdicts that come with the settlement leave the readers no time for them.
	if t, ok := o.targets.newest(); ok {
		o.readVerdict(ctx, keeper, t)
		o.readCommittee(ctx, keeper, t, protocol.FirstRound)
	}
	return nil
}

func (o *observer) isUp(ctx context.Context, keeper uint64) bool {
	_, err := o.Client.At(keeper).GetStatus(ctx, new(pb.GetStatusRequest))
	return err == nil
}

func (o *observer) readSettled(ctx context.Context, keeper, epoch uint64) error {
	e := &history.Event{AtUs: o.record.Now(), Epoch: epoch, Keeper: keeper}
	readback, err := o.fetch(ctx, o.Client.At(keeper), epoch)
	e.Kind = &history.Event_Readback{Readback: readback}
	o.record.Finish(e, err)
	return err
}

func (o *observer) fetch(ctx context.Context, keeper *client.Client, epoch uint64) (*history.Readback, error) {
	none := new(history.Readback)
	response, err := keeper.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
	if err != nil {
		return none, err
	}
	if response.GetEpoch().GetPhase() != pb.Phase_PHASE_SETTLED {
		return none, errBehind
	}
	readback := &history.Readback{Summary: response.GetEpoch()}
	var part []*pb.HostRecord
	for host, err := range keeper.Hosts(ctx, epoch) {
		if err != nil {
			return none, err
		}
		if len(part) == history.ItemsAPart {
			o.parts.AddHosts(readback, part)
			part = part[:0]
		}
		part = append(part, host)
	}
	o.parts.AddHosts(readback, part)
	return readback, nil
}

// readLogs exports the small epochs, and those in which only the log can show a pace or justify a deadline.
func (o *observer) readLogs(ctx context.Context) {
	for epoch := uint64(1); epoch <= o.Scenario.Epochs; epoch++ {
		if err := o.readLog(ctx, epoch); err != nil {
			o.Log.Warn("could not read the log back", "epoch", epoch, "error", err)
		}
	}
}

func (o *observer) readLog(ctx context.Context, epoch uint64) error {
	response, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
	summary := response.GetEpoch()
	if err != nil || protocol.SealedClaims(summary.GetSeal()) > loggedClaims && !history.Lengthened(summary) {
		return err
	}
	export, err := history.Collect(o.Client.ExportWithoutOpenings(ctx, epoch))
	if err == nil {
		o.record.Write(&history.Event{Epoch: epoch, Kind: &history.Event_Readback{Readback: o.parts.OfExport(export, false)}})
	}
	return err
}
