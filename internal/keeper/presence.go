package keeper

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leaderGrace is how long requests go on waiting once the leader is lost. Most
// elections end sooner, and then no host has to move or to send anything twice.
const leaderGrace = time.Second

// shortestRetry and longestRetry bound how long clients are told to wait while the keeper is out of service.
const (
	shortestRetry = 50 * time.Millisecond
	longestRetry  = time.Second
)

// presence says whether this keeper is in some state, such as in service, and tells waiters when that ends.
type presence struct{ spell atomic.Pointer[spell] }

// spell is one stretch of that state.
type spell struct {
	ctx context.Context
	end context.CancelFunc
	// endedAt is nil while it lasts.
	endedAt atomic.Pointer[time.Time]
}

func (p *presence) begin() {
	ctx, end := context.WithCancel(context.Background())
	p.spell.Store(&spell{ctx: ctx, end: end})
}

func (p *presence) end() {
	last := p.spell.Load()
	last.endedAt.CompareAndSwap(nil, new(time.Now()))
	last.end()
}

// endedFor returns how long ago the state ended, or 0 while it lasts.
func (p *presence) endedFor() time.Duration {
	if at := p.spell.Load().endedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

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
		changed, moment := k.replica.LeaderChanged(), k.moment()
		k.events.toPropose.send()
		if moment.Ready() {
			lastReady = moment.Now
		}
		tooFew := !moment.Ready() && len(moment.Live) < protocol.Majority(len(moment.Members))
		switch serving := k.presence.active(); {
		case !serving && moment.Ready() && k.keepingUp.active():
			k.enterService(ctx)
		case serving && (moment.Now-lastReady > leaderGrace || tooFew):
			k.presence.end()
			k.log.Warn("out of service", "waiting", k.waiting(moment.Status))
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

// barrier returns once all that was committed before the call is applied here.
func (k *Keeper) barrier(ctx context.Context) error {
	bounded, release := k.untilLagging(ctx)
	defer release()
	if err := k.replica.Barrier(bounded); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return k.unavailable()
}

// viewInService returns the ledger for a host to act on, or a refusal while the keeper is out of service.
func (k *Keeper) viewInService() (*ledger.View, error) {
	if !k.presence.active() {
		return nil, k.unavailable()
	}
	return k.currentView()
}

// currentView returns the ledger as this keeper has it, unless that is still under older rules.
func (k *Keeper) currentView() (*ledger.View, error) {
	view := k.core.View()
	if view.Upgrading() {
		return nil, errUpgrading
	}
	return view, nil
}

var errUpgrading = &pb.Refusal{
	Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: shortestRetry.Milliseconds(),
	Message: "this keeper is moving the open epoch to the present rules",
}

// confirmedView returns the ledger with all that was committed before the call.
func (k *Keeper) confirmedView(ctx context.Context) (*ledger.View, error) {
	if err := k.barrier(ctx); err != nil {
		return nil, err
	}
	return k.currentView()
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
