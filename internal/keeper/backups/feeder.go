// Package backups streams a keeper's committed log and settled epochs to a backup, and puts on the record how far
// that reaches. Nothing in the keeper waits for it, but for the answers to orders that move funds.
package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// streamEvery is the longest that an entry waits. An order or a settlement is streamed at once.
	streamEvery = 10 * time.Second
	// LongestLag is how far the log of a sound backup can end before its network did: the waits for an entry and its turn, and one slow write.
	LongestLag = core.IdleTick + streamEvery + troubleAfter
	// After a failure, the pause doubles from firstPause. A try at copying epochs reads far more than one at streaming.
	firstPause, longestStreamPause, longestCopyPause = 20 * time.Millisecond, time.Second, 15 * time.Second
	// stopPatience is how long a keeper that stops waits for a backup that hangs.
	stopPatience = 2 * time.Second
	// troubleAfter passes over the short waits for proofs, or for another keeper that feeds the same backup.
	troubleAfter = 5 * time.Second
	warnEvery    = time.Minute
)

// Feeder keeps one backup up to date.
type Feeder struct {
	ID      uint64
	Target  Target
	Core    *core.Core
	Replica core.Log
	Latest  *latest.Record
	// Barrier returns once the core has all that a quorum has.
	Barrier func(context.Context) error
	// Submitted is called when the core has more to propose.
	Submitted func()
	// CopyFailed gets each error of a copy of epochs, since the cause may be a file of the keeper's that needs a repair.
	CopyFailed func(error)
	Logger     *slog.Logger

	streaming, copying outcome
	// unfoundable is set while the last write has failed with ErrUnfoundable.
	unfoundable atomic.Bool
	// seen is how far this keeper has itself seen the backup reach, and onSeen fires when that changes.
	seen   atomic.Pointer[pb.Backup]
	onSeen wake.Signal
	// onCopy fires after each try at copying epochs. The next write compares the new ending, which takes seconds in a large network.
	// So it starts at once: an order would wait for it, and after a settlement the keeper would drop its entries meanwhile.
	onCopy wake.Signal
}

// outcome is how the last tries at one job ended.
type outcome struct {
	failingSince time.Time
	// failure is nil unless they have failed for a while.
	failure  atomic.Pointer[error]
	warnings rate.Sometimes
}

// Fed returns the ID of the backup that this keeper keeps up to date, or 0. Its last word stays on the record, but has expired without this.
func (f *Feeder) Fed() uint64 {
	if f.streaming.failure.Load() != nil {
		return 0
	}
	return f.seen.Load().GetId()
}

// Trouble says why the backup cannot be written or does not count, or nothing if all is well.
func (f *Feeder) Trouble() string {
	if failure := cmp.Or(f.copying.failure.Load(), f.streaming.failure.Load()); failure != nil {
		return (*failure).Error()
	}
	if fed, view := f.seen.Load(), f.Core.View(); fed != nil && view.Rules() < protocol.Version7 && view.Backup(fed.GetId()) == nil && !view.Upgrading() && !view.WantsBackup(fed) {
		return "the list of backups is closed or full, so it does not count; run `assay backups open`, or forget another"
	}
	return ""
}

func (f *Feeder) note(o *outcome, err error) {
	if err == nil || errors.Is(err, ErrGap) {
		o.failingSince = time.Time{}
		o.failure.Store(nil)
		return
	}
	if o.failingSince.IsZero() {
		o.failingSince = time.Now()
	}
	if time.Since(o.failingSince) >= troubleAfter {
		f.complain(o, err)
	}
}

func (f *Feeder) complain(o *outcome, err error) {
	o.failure.Store(&err)
	o.warnings.Do(func() { f.Logger.Warn("cannot write the backup", "reason", err) })
}

// Run feeds the target, if there is one, until ctx ends. No failure of a backup halts the keeper.
func (f *Feeder) Run(ctx context.Context) error {
	if f.Target == nil {
		return nil
	}
	f.streaming.warnings.Interval, f.copying.warnings.Interval = warnEvery, warnEvery
	ended := make(chan struct{})
	go func() {
		var jobs sync.WaitGroup
		jobs.Go(func() { f.streamLog(ctx) })
		jobs.Go(func() { f.copyEpochs(ctx) })
		jobs.Wait()
		close(ended)
	}()
	<-ctx.Done()
	wake.Sleep(context.WithoutCancel(ctx), stopPatience, ended)
	return nil
}

func (f *Feeder) streamLog(ctx context.Context) {
	pauses := retry.Doubling(firstPause, longestStreamPause)
	for ctx.Err() == nil {
		copied := f.onCopy.Wait()
		// The start is read first, so that it is never past the end.
		log := Log{Start: f.Core.LastArchived(), Entries: f.Replica.Entries}
		log.End = f.Core.View().Index()
		word, err := f.appendWatched(ctx, log)
		f.note(&f.streaming, err)
		f.unfoundable.Store(errors.Is(err, ErrUnfoundable))
		if err == nil {
			word.Keeper = f.ID
			f.seen.Store(word)
			f.onSeen.Fire()
			err = f.report(ctx, word)
		}
		if err != nil {
			wake.Sleep(ctx, pauses.NextBackOff(), copied)
			continue
		}
		pauses.Reset()
		f.awaitBooking(ctx, log.End, copied)
	}
}

var errHangs = fmt.Errorf("it hangs: a write has taken over %v", streamEvery)

// appendWatched complains of a write that does not return. A first copy of epochs may rightly take hours, so only the log is watched.
func (f *Feeder) appendWatched(ctx context.Context, log Log) (*pb.Backup, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	writing, returned := context.WithCancel(ctx)
	defer returned()
	watcher.Go(func() {
		for wake.Sleep(writing, streamEvery, nil) {
			f.complain(&f.streaming, errHangs)
		}
	})
	return f.Target.Append(ctx, log, f.known)
}

// awaitBooking waits up to streamEvery for an order or a settlement after the given entry, or until copied is closed.
func (f *Feeder) awaitBooking(ctx context.Context, after uint64, copied <-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, streamEvery)
	defer cancel()
	for {
		applied := f.Latest.OnEntry.Wait()
		if f.Core.View().BookedIndex() > after {
			return
		}
		select {
		case <-applied:
		case <-copied:
			return
		case <-ctx.Done():
			return
		}
	}
}

// report returns nil once the record has a word, or has no use for it.
func (f *Feeder) report(ctx context.Context, word *pb.Backup) error {
	if !f.Core.View().WantsBackup(word) {
		return nil
	}
	logged := make(chan error, 1)
	f.Core.ReportBackup(word, func(result ledger.Result) { logged <- result.Err })
	f.Submitted()
	select {
	case err := <-logged:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *Feeder) copyEpochs(ctx context.Context) {
	pauses := retry.Doubling(firstPause, longestCopyPause)
	for ctx.Err() == nil {
		archived := f.Latest.Archived()
		err := f.Target.CopyEpochs(ctx, f.known)
		f.onCopy.Fire()
		f.note(&f.copying, err)
		if err != nil {
			f.CopyFailed(err)
			wake.Sleep(ctx, pauses.NextBackOff(), f.Latest.OnArchive.Wait())
			continue
		}
		pauses.Reset()
		f.awaitEpoch(ctx, archived)
	}
}

func (f *Feeder) known(ctx context.Context) ([]*pb.Backup, error) {
	if err := f.Barrier(ctx); err != nil {
		return nil, err
	}
	isAnothers := func(b *pb.Backup) bool {
		// A new network starts two backups at once, so neither must keep the other from beginning.
		isNew := b.GetUnlisted() && b.GetEpoch() == 0
		return isNew && !slices.Contains(b.GetFeeders(), f.ID)
	}
	return slices.DeleteFunc(slices.Clone(f.Core.View().Backups()), isAnothers), nil
}

// awaitEpoch waits until a later epoch is archived. It also ends if streaming fails, as the backup may have to be mended or started anew.
func (f *Feeder) awaitEpoch(ctx context.Context, after uint64) {
	for began := time.Now(); ; {
		grown := f.Latest.OnArchive.Wait()
		if f.Latest.Archived() > after || !wake.Sleep(ctx, longestStreamPause, grown) || f.unfoundable.Load() {
			return
		}
		if f.streaming.failure.Load() != nil && time.Since(began) >= streamEvery {
			return
		}
	}
}
