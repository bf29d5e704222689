package health_test

import (
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var all = healthtest.All

func watch(t *testing.T, test func(*testing.T, *healthtest.Keeper)) {
	healthtest.Run(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}}), test)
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
			watch(t, func(t *testing.T, k *healthtest.Keeper) {
				k.Set(consensus.Status{Live: c.live}, c.lasts)
				if _, err := k.Health.ViewInService(); (err == nil) != c.serves || k.Health.Check() == nil {
					t.Errorf("with no leader, a host is told %v, and /readyz %v", err, k.Health.Check())
				}
				k.Set(consensus.Status{Leader: 3, Live: all}, time.Second)
				if err := k.Health.Check(); err != nil {
					t.Errorf("with a new leader: %v", err)
				}
			})
		})
	}
}

func TestClientsAreToldToWaitLongerAsAnOutageLasts(t *testing.T) {
	watch(t, func(t *testing.T, k *healthtest.Keeper) {
		var waits []int64
		for _, lasts := range []time.Duration{300 * time.Millisecond, time.Second, time.Hour} {
			k.Set(consensus.Status{}, lasts)
			refusal, _ := errors.AsType[*pb.Refusal](k.Health.Unavailable())
			waits = append(waits, refusal.GetRetryAfterMs())
		}
		if waits[0] <= 0 || waits[1] <= waits[0] || waits[2] != 1000 {
			t.Errorf("the waits are %v ms", waits)
		}
	})
}

func TestAReadOfAHungDiskIsRefusedOnceTheKeeperLags(t *testing.T) {
	watch(t, func(t *testing.T, k *healthtest.Keeper) {
		k.Set(consensus.Status{Leader: 2, Live: all, Lagging: true}, 0)
		_, err := health.UnlessLagging(k.Health, func() (struct{}, error) { return <-t.Context().Done(), nil })
		if pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || k.Health.Check() == nil {
			t.Errorf("the read gives %v, and /readyz %v", err, k.Health.Check())
		}
	})
}

func TestAKeeperThatServesNobodyIsAWitnessOnlyWhileItFollowsTheLog(t *testing.T) {
	cutOff := consensus.Status{Leader: 2, Live: all[:2], Lagging: true}
	for name, c := range map[string]struct {
		status    consensus.Status
		lastEntry time.Duration
		bearsOut  bool
	}{
		"it reaches only its leader": {cutOff, 5 * time.Second, true},
		"it gets no entries":         {cutOff, 11 * time.Second, false},
		"it has no leader":           {consensus.Status{Live: all[:1]}, time.Second, false},
		"it has just started":        {consensus.Status{Leader: 2, Live: all, Recovering: true, Lagging: true}, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			watch(t, func(t *testing.T, k *healthtest.Keeper) {
				k.Latest.NoteEntry(time.Now().UnixMilli())
				k.Set(c.status, c.lastEntry)
				_, refusal := k.Health.ViewInService()
				if _, err := k.Health.ViewAsWitness(); refusal == nil || (err == nil) != c.bearsOut {
					t.Errorf("a host is told %v, and another keeper %v", refusal, err)
				}
			})
		})
	}
}
