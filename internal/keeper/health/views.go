package health

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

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

// witnessAge is twice the time between two entries of a running record.
const witnessAge = 10 * time.Second

// ViewAsWitness returns the ledger for bearing another keeper out. One that is out of service may do so while it still follows the log.
func (m *Monitor) ViewAsWitness() (*ledger.View, error) {
	moment, age := m.Moment(), time.Duration(m.replica.Now()-m.latest.State().Stamp)*time.Millisecond
	if !m.inService.active() && (!moment.Ready() || age.Abs() > witnessAge) {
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
	Message: "the keepers are closing an epoch of earlier rules; if that lasts, their logs say why",
}

// ConfirmedView returns the ledger with all that was committed before the call, unless [AsOf] has named an entry.
func (m *Monitor) ConfirmedView(ctx context.Context) (*ledger.View, error) {
	if d, isDated := ctx.Value(dateKey{}).(*date); isDated {
		return m.viewAsOf(ctx, d)
	}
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
