package health

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/wake"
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

// condition says whether this keeper is in some state, such as in service, and tells waiters when that ends.
type condition struct{ period atomic.Pointer[period] }

// period is one stretch of that state.
type period struct {
	ctx context.Context
	end context.CancelFunc
	// endedAt is nil while it lasts.
	endedAt atomic.Pointer[time.Time]
}

func (p *condition) begin() {
	ctx, end := context.WithCancel(context.Background())
	p.period.Store(&period{ctx: ctx, end: end})
}

func (p *condition) end() {
	last := p.period.Load()
	last.endedAt.CompareAndSwap(nil, new(time.Now()))
	last.end()
}

// endedFor returns how long ago the state ended, or 0 while it lasts.
func (p *condition) endedFor() time.Duration {
	if at := p.period.Load().endedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

// current returns a context that is done once the state has ended.
func (p *condition) current() context.Context { return p.period.Load().ctx }

func (p *condition) active() bool { return p.current().Err() == nil }

// WatchLeader puts the keeper in service once a quorum read shows that it has
// caught up, and takes it out when it has had no leader for leaderGrace, or
// hears too few keepers to elect one. It calls onChange whenever the leader may have changed.
func (m *Monitor) WatchLeader(ctx context.Context, onChange func()) error {
	defer m.inService.end()
	var lastReady time.Duration
	for {
		changed, moment := m.replica.LeaderChanged(), m.Moment()
		onChange()
		if moment.Ready() {
			lastReady = moment.Now
		}
		tooFew := !moment.Ready() && len(moment.Live) < protocol.Majority(len(moment.Members))
		switch serving := m.inService.active(); {
		case !serving && moment.Ready() && m.keepingUp.active():
			m.enterService(ctx)
		case serving && (moment.Now-lastReady > leaderGrace || tooFew):
			m.inService.end()
			m.log.Warn("out of service", "waiting", m.waiting(moment.Status))
		}
		if !wake.Sleep(ctx, core.MaxPause, changed) {
			return nil
		}
	}
}

func (m *Monitor) enterService(ctx context.Context) {
	if err := m.replica.Barrier(ctx); err != nil {
		m.log.Debug("not in service yet", "reason", err)
		return
	}
	m.inService.begin()
	m.log.Info("serving", "leader", m.replica.Status().Leader)
}

// Barrier returns once all that was committed before the call is applied here.
func (m *Monitor) Barrier(ctx context.Context) error { // guard: quorum-read
	bounded, release := m.UntilLagging(ctx)
	defer release()
	if err := m.replica.Barrier(bounded); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return m.Unavailable()
}

// ViewInService returns the ledger for a host to act on, or a refusal while the keeper is out of service.
func (m *Monitor) ViewInService() (*ledger.View, error) {
	if !m.inService.active() {
		return nil, m.Unavailable()
	}
	return m.currentView()
}

// currentView returns the ledger as this keeper has it, unless that is still under older rules.
func (m *Monitor) currentView() (*ledger.View, error) {
	view := m.core.View()
	if view.Upgrading() {
		return nil, errUpgrading
	}
	return view, nil
}

var errUpgrading = &pb.Refusal{
	Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: shortestRetry.Milliseconds(),
	Message: "this keeper is moving the open epoch to the present rules",
}

// ConfirmedView returns the ledger with all that was committed before the call.
func (m *Monitor) ConfirmedView(ctx context.Context) (*ledger.View, error) {
	if err := m.Barrier(ctx); err != nil {
		return nil, err
	}
	return m.currentView()
}

// Await waits for early or timeout, either of which may be nil, and reports
// whether it was woken. It fails once the keeper is out of service.
func (m *Monitor) Await(ctx context.Context, early <-chan struct{}, timeout <-chan time.Time) (woken bool, err error) {
	select {
	case <-early:
		return true, nil
	case <-timeout:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	case <-m.inService.current().Done():
		return false, m.Unavailable()
	}
}

// AwaitRevision returns once the open epoch's revision is above the given one, or the wait is over.
func (m *Monitor) AwaitRevision(ctx context.Context, after uint64, wait time.Duration) error {
	for timeout := time.After(wait); ; {
		revised := m.latest.OnRevision.Wait()
		if after == 0 || m.latest.State().Epoch.GetRevision() > after {
			return nil
		}
		woken, err := m.Await(ctx, revised, timeout)
		if !woken {
			return err
		}
	}
}

// Confirmed returns what read gives, but gives a refusal only if read repeats
// it after a quorum read: this keeper may be behind the one that the client saw.
func Confirmed[T any](ctx context.Context, m *Monitor, read func() (T, error)) (T, error) {
	answer, err := read()
	if reason := pb.ReasonOf(err); reason == pb.Reason_REASON_UNSPECIFIED || reason == pb.Reason_REASON_MALFORMED {
		return answer, err
	}
	if err := m.Barrier(ctx); err != nil {
		return answer, err
	}
	return read()
}
