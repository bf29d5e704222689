// Package health is the one place that judges whether a keeper can serve. Handlers
// read the ledger and wait through its Monitor, which refuses them when it cannot.
package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Replica is the part of the replicated log that a keeper's health depends on.
type Replica interface {
	Status() consensus.Status
	Now() int64
	LeaderChanged() <-chan struct{}
	Barrier(ctx context.Context) error
}

// Ledger is the part of the core that it depends on.
type Ledger interface {
	View() *ledger.View
	ViewAt(index uint64) *ledger.View
	Broken() bool
}

// Storage is what a keeper knows of its own files.
type Storage interface {
	// OwesEpochs returns how many older epochs it has yet to copy.
	OwesEpochs() int
	// LacksProofs reports whether it has yet to fetch proofs, or whole epochs, that it may have lost before it started.
	LacksProofs() bool
	// ExpectOpenings refuses an archived epoch whose openings are yet to be fetched.
	ExpectOpenings(epoch uint64) error
	// Report reports whether an error is damage that will be repaired.
	Report(error) bool
}

// ErrFetchingProofs is why a keeper that serves is not ready: whoever waits for it may then replace the disk that has the last copy.
var ErrFetchingProofs = errors.New("this keeper serves, and is fetching the proofs that its disk lacks; replace no other disk until it has them")

// copyingError is the number of epochs that a keeper has yet to copy. It matches ErrFetchingProofs, since the same follows from it.
type copyingError int

func (e copyingError) Error() string {
	return fmt.Sprintf("this keeper serves, and is copying older epochs, with %d to go; replace no other disk or keeper until it has them", int(e))
}

func (copyingError) Is(target error) bool { return target == ErrFetchingProofs }

// Monitor judges one keeper. It does so while WatchLeader, WatchLag and AwaitHalt run.
type Monitor struct {
	// Storage may be set before the monitor runs.
	Storage Storage
	// CheckRelays may be set then too. It says why the keeper's list of relays may not be the latest.
	CheckRelays func() error

	replica Replica
	core    Ledger
	latest  *latest.Record
	log     *slog.Logger
	started time.Time
	// inService lasts while the keeper takes posts and keeps clients waiting, and keepingUp while it does not lag.
	inService, keepingUp condition
	// halts carries the first damage that a request came upon.
	halts chan error
}

// New returns the monitor of a keeper that is not yet in service.
func New(r Replica, c Ledger, record *latest.Record, log *slog.Logger) *Monitor {
	m := &Monitor{replica: r, core: c, latest: record, log: log, started: time.Now(), halts: make(chan error, 1)}
	m.keepingUp.begin()
	m.inService.begin()
	m.inService.end()
	return m
}

// Moment returns what the replica and the clocks say now.
func (m *Monitor) Moment() core.Moment {
	return core.Moment{Status: m.replica.Status(), Now: time.Since(m.started), Record: m.replica.Now(), OutOfService: !m.inService.active()}
}

// Check says why the keeper is not ready, or returns nil. /readyz, GetStatus and the metrics all give this answer.
func (m *Monitor) Check() error {
	if !m.UpToDate() {
		return m.Unavailable()
	}
	if _, err := m.currentView(); err != nil {
		return err
	}
	// The keeper has a leader, and still the record makes no progress.
	if waiting := m.replica.Status().Waiting; waiting != "" {
		return errors.New(waiting)
	}
	if m.CheckRelays != nil {
		if err := m.CheckRelays(); err != nil {
			return err
		}
	}
	if m.Storage == nil {
		return nil
	}
	if owed := m.Storage.OwesEpochs(); owed > 0 {
		return copyingError(owed)
	}
	if m.Storage.LacksProofs() {
		return ErrFetchingProofs
	}
	return nil
}

// UpToDate reports whether the keeper has a leader, and keeps up with it.
func (m *Monitor) UpToDate() bool {
	moment := m.Moment()
	return m.inService.active() && m.keepingUp.active() && moment.Ready() && !moment.Lagging
}

// waiting says what is amiss, if anything. A keeper that has been removed hears nobody, and that is no fault.
func (m *Monitor) waiting(status consensus.Status) string {
	if last := m.latest.State(); last.Removed && status.Leader == 0 {
		return fmt.Sprintf("this keeper has been removed; the keepers are now %v", setup.IDs(last.Roster.GetKeepers()))
	}
	return status.Waiting
}

// Unavailable is the refusal of a keeper that cannot reach a quorum, or keep up with it.
func (m *Monitor) Unavailable() error {
	status := m.replica.Status()
	reason := cmp.Or(m.waiting(status), "no quorum has confirmed that this keeper is up to date")
	if status.Leader == 0 && !status.Lagging && !m.latest.State().Removed {
		reason = "this keeper has no quorum: " + reason
	}
	// The longer the trouble has lasted, the less a quick retry is likely to gain.
	retryAfter := min(max(m.inService.endedFor()/2, shortestRetry), longestRetry)
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: reason, RetryAfterMs: retryAfter.Milliseconds()}
}
