package keeper

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leaderGrace is how long requests go on waiting once the leader is lost. Most
// elections end sooner, and then no host has to move or to send anything twice.
const leaderGrace = time.Second

// A keeper that has applied nothing for idleLimit makes a quorum read, and has
// fallen behind if it applies nothing in another behindLimit of waiting for that.
const (
	idleLimit   = time.Second
	behindLimit = 2 * time.Second
)

var errBehind = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper has fallen behind the others; its disk or its link to the leader may hang")

// presence says whether this keeper takes posts and keeps clients waiting.
type presence struct{ spell atomic.Pointer[spell] }

// spell is one stretch of service.
type spell struct {
	ctx context.Context
	end context.CancelCauseFunc
}

// start leaves the keeper out of service.
func (p *presence) start() {
	p.begin()
	p.end(nil)
}

func (p *presence) begin() {
	ctx, end := context.WithCancelCause(context.Background())
	p.spell.Store(&spell{ctx, end})
}

func (p *presence) end(cause error) { p.spell.Load().end(cause) }

// current returns a context that is done once the keeper is out of service.
func (p *presence) current() context.Context { return p.spell.Load().ctx }

// watchLeader puts the keeper in service once a quorum read shows that it has
// caught up, and takes it out when it has had no leader for leaderGrace, or
// hears too few keepers to elect one.
func (k *Keeper) watchLeader(ctx context.Context) error {
	defer k.presence.end(nil)
	var lastReady time.Duration
	for {
		changed, view := k.replica.LeaderChanged(), k.view()
		k.events.toPropose.send()
		if view.Ready() {
			lastReady = view.Now
		}
		switch serving := k.presence.current().Err() == nil; {
		case !serving && view.Ready() && k.replica.Barrier(ctx) == nil:
			k.presence.begin()
			k.log.Info("serving", "leader", view.Leader)
		case serving && (view.Now-lastReady > leaderGrace || !view.Ready() && len(view.Live) < protocol.Majority(len(view.Members))):
			k.presence.end(nil)
			k.log.Warn("out of service", "waiting", view.Waiting)
		}
		if !pause(ctx, core.MaxPause, changed) {
			return nil
		}
	}
}

// watchProgress takes the keeper out of service while the record goes on
// without it. It may still hear the leader, and would otherwise keep its hosts
// waiting on an old state until they had missed the seal.
func (k *Keeper) watchProgress(ctx context.Context) error {
	for last := k.announced.Load(); pause(ctx, idleLimit, nil); last = k.announced.Load() {
		// An entry that is slow to apply is as slow on every keeper, so hosts gain nothing by moving.
		idle := func() bool { return !k.applying.Load() && k.announced.Load() == last }
		if !idle() || !k.ready() {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, behindLimit)
		err := k.replica.Barrier(limited)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) && idle() {
			k.presence.end(errBehind)
			k.log.Warn("out of service", "reason", errBehind)
		}
	}
	return nil
}

// ready reports whether the keeper is caught up and has a leader.
func (k *Keeper) ready() bool { return k.presence.current().Err() == nil && k.view().Ready() }

// behind reports whether the keeper has a leader, but is out of service until it catches up.
func (k *Keeper) behind() bool {
	return errors.Is(context.Cause(k.presence.current()), errBehind) && k.view().Ready()
}

// unavailable is the refusal of a keeper that cannot reach a quorum, or keep up with it.
func (k *Keeper) unavailable() error {
	if k.behind() {
		return errBehind
	}
	message := "this keeper has no quorum"
	if waiting := k.replica.Status().Waiting; waiting != "" {
		message += ": " + waiting
	}
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%s", message)
}

// barrier returns once all that was committed before the call is applied here.
func (k *Keeper) barrier(ctx context.Context) error {
	if k.behind() {
		return errBehind
	}
	if err := k.replica.Barrier(ctx); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return k.unavailable()
}

// await waits for wake or timeout, either of which may be nil, and reports
// whether it was woken. It fails once the keeper is out of service.
func (k *Keeper) await(ctx context.Context, wake <-chan struct{}, timeout <-chan time.Time) (woken bool, err error) {
	select {
	case <-wake:
		return true, nil
	case <-timeout:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	case <-k.presence.current().Done():
		return false, k.unavailable()
	}
}

// confirmed returns what read gives, but gives a refusal only if read repeats
// it after a quorum read: this keeper may be behind the one that the client saw.
func confirmed[T any](ctx context.Context, k *Keeper, read func() (T, error)) (T, error) {
	answer, err := read()
	if reason := pb.ReasonOf(err); reason == pb.Reason_REASON_UNSPECIFIED || reason == pb.Reason_REASON_MALFORMED {
		return answer, err
	}
	if err := k.barrier(ctx); err != nil {
		return answer, err
	}
	return read()
}
