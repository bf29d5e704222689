package health_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// keeper is a replica and a core whose status the test sets.
type keeper struct {
	*ledgertest.Net
	status atomic.Pointer[replica.Status]
}

func (k *keeper) Status() replica.Status       { return *k.status.Load() }
func (*keeper) Now() int64                     { return time.Now().UnixMilli() }
func (*keeper) LeaderChanged() <-chan struct{} { return nil }
func (*keeper) Barrier(context.Context) error  { return nil }
func (*keeper) Broken() bool                   { return false }
func (*keeper) Position() core.Position        { return core.Position{} }

var all = []uint64{1, 2, 3}

// watch runs a test in virtual time, on a keeper that is in service. Set gives it a status for some time.
func watch(t *testing.T, test func(t *testing.T, m *health.Monitor, set func(replica.Status, time.Duration))) {
	k := &keeper{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
	synctest.Test(t, func(t *testing.T) {
		set := func(status replica.Status, lasts time.Duration) {
			status.Members = all
			k.status.Store(&status)
			time.Sleep(lasts)
		}
		set(replica.Status{Leader: 2, Live: all}, 0)
		m := health.New(k, k, latest.New(1, k), slog.New(slog.DiscardHandler))
		go func() { _ = m.WatchLeader(t.Context(), func() {}) }()
		go func() { _ = m.WatchLag(t.Context()) }()
		synctest.Wait()
		if err := m.Check(); err != nil {
			t.Fatalf("a keeper with a leader is not ready: %v", err)
		}
		test(t, m, set)
	})
}

func TestClientsWaitOutOnlyAnElectionThatIsShortAndCanSucceed(t *testing.T) {
	for name, c := range map[string]struct {
		live   []uint64
		lasts  time.Duration
		serves bool
	}{
		"a short election": {all, 800 * time.Millisecond, true},
		"a long election":  {all, 1500 * time.Millisecond, false},
		"no majority":      {all[:1], 300 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			watch(t, func(t *testing.T, m *health.Monitor, set func(replica.Status, time.Duration)) {
				set(replica.Status{Live: c.live}, c.lasts)
				if _, err := m.ViewInService(); (err == nil) != c.serves || m.Check() == nil {
					t.Errorf("with no leader, a host is told %v, and /readyz %v", err, m.Check())
				}
				set(replica.Status{Leader: 3, Live: all}, time.Second)
				if err := m.Check(); err != nil {
					t.Errorf("with a new leader: %v", err)
				}
			})
		})
	}
}

func TestClientsAreToldToWaitLongerAsAnOutageLasts(t *testing.T) {
	watch(t, func(t *testing.T, m *health.Monitor, set func(replica.Status, time.Duration)) {
		var waits []int64
		for _, lasts := range []time.Duration{300 * time.Millisecond, time.Second, time.Hour} {
			set(replica.Status{}, lasts)
			refusal, _ := errors.AsType[*pb.Refusal](m.Unavailable())
			waits = append(waits, refusal.GetRetryAfterMs())
		}
		if waits[0] <= 0 || waits[1] <= waits[0] || waits[2] != 1000 {
			t.Errorf("the waits are %v ms", waits)
		}
	})
}

func TestAReadOfAHungDiskIsRefusedOnceTheKeeperLags(t *testing.T) {
	watch(t, func(t *testing.T, m *health.Monitor, set func(replica.Status, time.Duration)) {
		set(replica.Status{Leader: 2, Live: all, Lagging: true}, 0)
		_, err := health.UnlessLagging(m, func() (struct{}, error) { return <-t.Context().Done(), nil })
		if pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || m.Check() == nil {
			t.Errorf("the read gives %v, and /readyz %v", err, m.Check())
		}
	})
}
