package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/replica"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leaderGrace is how long requests go on waiting once the leader is lost. Most
// elections end sooner, and then no host has to move or to send anything twice.
const leaderGrace = time.Second

// presence says whether this keeper is in some state, such as in service, and tells waiters when that ends.
type presence struct{ spell atomic.Pointer[spell] }

// spell is one stretch of that state.
type spell struct {
	ctx context.Context
	end context.CancelFunc
}

func (p *presence) begin() {
	ctx, end := context.WithCancel(context.Background())
	p.spell.Store(&spell{ctx, end})
}

func (p *presence) end() { p.spell.Load().end() }

// current returns a context that is done once the state has ended.
func (p *presence) current() context.Context { return p.spell.Load().ctx }

func (p *presence) active() bool { return p.current().Err() == nil }

// watchLeader puts the keeper in service once a quorum read shows that it has
// caught up, and takes it out when it has had no leader for leaderGrace, or
// hears too few keepers to elect one.
func (k *Keeper) watchLeader(ctx context.Context) error {
	defer k.presence.end()
	var lastReady time.Duration
	for {
		changed, view := k.replica.LeaderChanged(), k.view()
		k.events.toPropose.send()
		if view.Ready() {
			lastReady = view.Now
		}
		tooFew := !view.Ready() && len(view.Live) < protocol.Majority(len(view.Members))
		switch serving := k.presence.active(); {
		case !serving && view.Ready() && k.keepingUp.active():
			k.enterService(ctx)
		case serving && (view.Now-lastReady > leaderGrace || tooFew):
			k.presence.end()
			k.log.Warn("out of service", "waiting", k.waiting(view.Status))
		}
		if !pause(ctx, core.MaxPause, changed) {
			return nil
		}
	}
}

func (k *Keeper) enterService(ctx context.Context) {
	if err := k.replica.Barrier(ctx); err != nil {
		k.log.Debug("not in service yet", "reason", err)
		return
	}
	k.presence.begin()
	k.log.Info("serving", "leader", k.replica.Status().Leader)
}

// ready reports whether the keeper has a leader, and keeps up with it.
func (k *Keeper) ready() bool {
	view := k.view()
	return k.presence.active() && k.keepingUp.active() && view.Ready() && !view.Lagging
}

// waiting says what is amiss, if anything. A keeper that has been removed hears nobody, and that is no fault.
func (k *Keeper) waiting(status replica.Status) string {
	if last := k.announced.Load(); last.removed && status.Leader == 0 {
		return fmt.Sprintf("this keeper has been removed; the keepers are now %v", setup.IDs(last.roster.GetKeepers()))
	}
	return status.Waiting
}

// health says why the keeper is not ready, or why the record makes no progress although it has a leader.
func (k *Keeper) health() error {
	if !k.ready() {
		return k.unavailable()
	}
	if waiting := k.replica.Status().Waiting; waiting != "" {
		return errors.New(waiting)
	}
	return nil
}

// unavailable is the refusal of a keeper that cannot reach a quorum, or keep up with it.
func (k *Keeper) unavailable() error {
	status := k.replica.Status()
	reason := cmp.Or(k.waiting(status), "no quorum has confirmed that this keeper is up to date")
	if status.Leader == 0 && !status.Lagging && !k.announced.Load().removed {
		reason = "this keeper has no quorum: " + reason
	}
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%s", reason)
}

// barrier returns once all that was committed before the call is applied here.
func (k *Keeper) barrier(ctx context.Context) error {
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
