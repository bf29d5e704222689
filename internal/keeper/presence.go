package keeper

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leaderGrace is how long requests go on waiting once the leader is lost. Most
// elections end sooner, and then no host has to move or to send anything twice.
const leaderGrace = time.Second

// presence says whether this keeper takes posts and keeps clients waiting.
type presence struct {
	spell atomic.Pointer[context.Context]
	end   context.CancelFunc
}

// start leaves the keeper out of service.
func (p *presence) start() {
	p.begin()
	p.end()
}

func (p *presence) begin() {
	spell, end := context.WithCancel(context.Background())
	p.end = end
	p.spell.Store(&spell)
}

// current returns a context that is done once the keeper is out of service.
func (p *presence) current() context.Context { return *p.spell.Load() }

// watchLeader puts the keeper in service once a quorum read shows that it has
// caught up, and takes it out when it has had no leader for leaderGrace, or
// hears too few keepers to elect one.
func (k *Keeper) watchLeader(ctx context.Context) error {
	defer func() { k.presence.end() }()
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
			k.presence.end()
			k.log.Warn("out of service", "waiting", view.Waiting)
		}
		if !pause(ctx, core.MaxPause, changed) {
			return nil
		}
	}
}

// ready reports whether the keeper is caught up and has a leader.
func (k *Keeper) ready() bool { return k.presence.current().Err() == nil && k.view().Ready() }

// unavailable is the refusal of a keeper that cannot reach a quorum.
func (k *Keeper) unavailable() error {
	message := "this keeper has no quorum"
	if waiting := k.replica.Status().Waiting; waiting != "" {
		message += ": " + waiting
	}
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%s", message)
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
