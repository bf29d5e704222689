// Package handover runs the log of a network that was founded on Raft. That goes over to signed votes at the settlement which activates rules 7.
//
// Until then both engines run, and Raft keeps the record. The rules of the change are in their nodes, which
// have no goroutine or clock: replica/end.go and engine/succession.go. This package only gives each call to the right one.
package handover

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/halt"
	"kestrelgrid.example/assay/internal/support/wake"
)

// settleTime is how long after the change a read waits for the new engine to find its quorum. It is as long as a read may take.
const settleTime = 2 * time.Second

// lateTime is how long after the change other keepers may still be on Raft before that is worth a warning.
const lateTime = 10 * time.Second

// runner is what both engines do. [engine.Runner] documents each method.
type runner interface {
	Propose(data []byte) error
	Barrier(ctx context.Context) error
	Compact(index uint64, snapshot []byte) error
	Now() int64
	Status() consensus.Status
	LeaderChanged() <-chan struct{}
	Vouch(ctx context.Context, snapshot []byte) error
	ChangeMembers(ctx context.Context, wanted consensus.Members) error
}

// Runner has the methods of [engine.Runner].
type Runner struct {
	cfg   consensus.Config
	votes *engine.Runner
	// raft is nil if the keeper had left Raft before the start.
	raft *replica.Runner
	// handedOver is closed when calls begin to go to votes, at handedOverAt. raftStopped follows it.
	handedOver, raftStopped chan struct{}
	handedOverAt            time.Time

	leaderChanged wake.Signal
	stragglers    rate.Sometimes
}

// NewRunner reads the log's state. Nothing happens until Run.
func NewRunner(cfg consensus.Config) (r *Runner, err error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r = &Runner{cfg: cfg, handedOver: make(chan struct{}), raftStopped: make(chan struct{}), stragglers: rate.Sometimes{Interval: time.Minute}}
	if IsDone(cfg.Log) {
		close(r.handedOver)
		r.votes, err = engine.NewRunner(cfg)
		return r, err
	}
	hasLeftRaft, err := engine.HasFloor(cfg.Floor)
	if err != nil {
		return nil, err
	}
	raft, err := replica.NewRunner(cfg)
	if err != nil {
		return nil, err
	}
	if hasLeftRaft {
		// The disk is empty or old, so Raft only reads it. An old one counts in a cold quorum once it is filled.
		read := raft.Bequest()
		bequest := func() consensus.Bequest { return consensus.Bequest{Whole: read.Whole, Disk: read.Disk} }
		close(r.handedOver)
		r.votes, err = engine.NewSuccessor(cfg, engine.Predecessor{Clock: raft.Clock(), Bequest: bequest, Stop: func() {}})
		return r, err
	}
	r.raft = raft
	r.votes, err = engine.NewSuccessor(cfg, engine.Predecessor{Clock: r.raft.Clock(), Bequest: r.raft.Bequest, Stop: sync.OnceFunc(r.stopRaft)})
	return r, err
}

// IsDone reports whether a log is the new engine's.
func IsDone(log *wal.Log) bool { return engine.Wrote(log.SnapshotData()) }

// Entries yields applied entries of a log, whichever engine wrote them.
func Entries(log *wal.Log, from, to uint64) iter.Seq2[consensus.Entry, error] {
	if IsDone(log) {
		return engine.Entries(log, from, to)
	}
	return replica.Entries(log, from, to)
}

func (r *Runner) isHandedOver() bool {
	select {
	case <-r.handedOver:
		return true
	default:
		return false
	}
}

func (r *Runner) current() runner {
	if r.isHandedOver() {
		return r.votes
	}
	return r.raft
}

func (r *Runner) stopRaft() {
	r.handedOverAt = time.Now()
	close(r.handedOver)
	<-r.raftStopped
	r.cfg.Logger.Info("changing from Raft to signed votes")
}

// Run runs both engines.
func (r *Runner) Run(parent context.Context) error {
	group, ctx := errgroup.WithContext(parent)
	group.Go(func() error { return r.votes.Run(ctx) })
	group.Go(func() error { return r.runRaft(ctx) })
	group.Go(func() error {
		r.watchLeader(ctx)
		return nil
	})
	return halt.Wait(parent, ctx, group)
}

func (r *Runner) runRaft(parent context.Context) error {
	if r.raft == nil {
		return r.removeRaftsFiles()
	}
	ctx, stop := context.WithCancel(parent)
	defer stop()
	go func() {
		select {
		case <-r.handedOver:
			stop()
		case <-ctx.Done():
		}
	}()
	err := r.raft.Run(ctx)
	if !errors.Is(err, halt.ErrHung) { // it might still write the log
		close(r.raftStopped)
	}
	return err
}

// removeRaftsFiles waits for a start on the new log, since a crash before that is written leads back to Raft.
func (r *Runner) removeRaftsFiles() error {
	if err := r.cfg.Data.Remove(replica.AttestationsFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (r *Runner) watchLeader(ctx context.Context) {
	for handedOver := r.handedOver; ctx.Err() == nil; {
		changed := r.current().LeaderChanged()
		r.leaderChanged.Fire()
		select {
		case <-changed:
		case <-handedOver:
			handedOver = nil
		case <-ctx.Done():
		}
	}
}

// LeaderChanged counts the handover as a change.
func (r *Runner) LeaderChanged() <-chan struct{} { return r.leaderChanged.Wait() }

// Deliver tells the engines' messages apart by their first byte.
func (r *Runner) Deliver(from uint64, data []byte) {
	switch {
	case !replica.IsMessage(data): // guard: hear-signed-votes
		r.votes.Deliver(from, data)
	case !r.isHandedOver():
		r.raft.Deliver(from, data)
	case time.Since(r.handedOverAt) > lateTime:
		r.stragglers.Do(func() {
			r.cfg.Logger.Warn("another keeper still runs Raft; if that lasts, upgrade its program", "other", from)
		})
	}
}

// Arriving cannot tell for which engine the message is.
func (r *Runner) Arriving(from uint64) {
	r.votes.Arriving(from)
	if !r.isHandedOver() {
		r.raft.Arriving(from)
	}
}

// Barrier starts again on the new engine if the handover cuts it short.
func (r *Runner) Barrier(ctx context.Context) error {
	if !r.isHandedOver() {
		err := r.raft.Barrier(ctx)
		if err == nil || !r.isHandedOver() {
			return err
		}
	}
	for time.Since(r.handedOverAt) < settleTime {
		if s := r.votes.Status(); s.Leader != 0 && !s.Recovering {
			break
		}
		if !wake.Sleep(ctx, consensus.TickInterval, r.votes.LeaderChanged()) {
			return ctx.Err()
		}
	}
	return r.votes.Barrier(ctx)
}

// ChangeMembers goes on under the new engine if the handover cuts it short.
func (r *Runner) ChangeMembers(ctx context.Context, wanted consensus.Members) error {
	if !r.isHandedOver() {
		err := r.raft.ChangeMembers(ctx, wanted)
		if err == nil || !r.isHandedOver() {
			return err
		}
	}
	return r.votes.ChangeMembers(ctx, wanted)
}

// Propose loses what it is given between the end of Raft's log and the handover, so the caller proposes that again.
func (r *Runner) Propose(data []byte) error { return r.current().Propose(data) }

// Compact at the end of Raft's log is what begins the handover.
func (r *Runner) Compact(index uint64, snapshot []byte) error {
	return r.current().Compact(index, snapshot)
}

// Entries yields applied entries from one index to another, inclusive.
func (r *Runner) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return Entries(r.cfg.Log, from, to)
}

// Now runs on across the handover.
func (r *Runner) Now() int64 { return r.current().Now() }

// Status is that of the engine which keeps the record.
func (r *Runner) Status() consensus.Status {
	if r.isHandedOver() {
		return r.votes.Status()
	}
	return StatusOnRaft(r.raft.Status(), r.votes.Status())
}

// StatusOnRaft is Raft's status. But if Raft waits for keepers that have left it, only its successor can say so.
func StatusOnRaft(raft, successor consensus.Status) consensus.Status {
	if raft.Waiting != "" {
		raft.Waiting = cmp.Or(successor.Waiting, raft.Waiting)
	}
	return raft
}

// Vouch holds across the handover.
func (r *Runner) Vouch(ctx context.Context, snapshot []byte) error {
	return r.current().Vouch(ctx, snapshot)
}
