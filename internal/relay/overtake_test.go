package relay

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/wire/envelope"
)

func TestOnlyAKeeperThatAMajorityOvertakesLosesItsBatches(t *testing.T) {
	const quick, never = 100 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		// others is how long each other keeper takes over a later batch.
		others          []time.Duration
		strangers, lost bool
	}{
		"the others are quick":     {others: []time.Duration{quick, quick, quick, never}, lost: true},
		"only two others are":      {others: []time.Duration{quick, quick, never, never}},
		"all are about as slow":    {others: []time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 2 * time.Second}},
		"an election holds up all": {others: []time.Duration{never, never, never, never}},
		"the posts are strangers'": {others: []time.Duration{quick, quick, quick, quick}, strangers: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, keepers := new(Relay), make([]*uplink, 1+len(test.others))
				for i := range keepers {
					keepers[i] = new(uplink)
					keepers[i].renewCalls(t.Context())
				}
				r.keepers.Store(&keepers)
				l, late := &batcher{relay: r, kind: envelope.Opening, known: !test.strangers}, keepers[0]
				batch, _, _ := l.compare(late)
				time.Sleep(quick)
				for i, took := range test.others {
					_, answered, _ := l.compare(keepers[1+i])
					time.AfterFunc(took, answered)
				}
				time.Sleep(leastDelay - 2*quick)
				if batch.Err() != nil {
					t.Error("it lost the batch too soon")
				}
				time.Sleep(3 * time.Second)
				lost := errors.Is(context.Cause(batch), errOvertaken)
				if lost != test.lost || r.passedOver(late) != test.lost || lost && r.leastBusy() == late {
					t.Errorf("it lost the batch: %v; it is passed over: %v", lost, r.passedOver(late))
				}
				time.Sleep(slowFor)
				if test.lost && r.passedOver(late) {
					t.Error("it is passed over for good")
				}
			})
		})
	}
}
