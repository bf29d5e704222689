package operator

import (
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAStepOfAChangeOutlastsAnElectionButNoOutage(t *testing.T) {
	for name, test := range map[string]struct {
		refusal error
		lasts   time.Duration
		fails   bool
		took    time.Duration
	}{
		"an election":     {tooFew("deal", 1, 2, nil), 2 * time.Second, false, 2 * time.Second},
		"an outage":       {tooFew("deal", 1, 2, nil), time.Hour, true, 3 * time.Second},
		"a final refusal": {pb.Refuse(pb.Reason_REASON_MALFORMED, "no"), time.Second, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				err := throughAnElection(t.Context(), func() error {
					if time.Since(start) < test.lasts {
						return test.refusal
					}
					return nil
				})
				if (err != nil) != test.fails || time.Since(start) != test.took {
					t.Errorf("it gave %v after %v", err, time.Since(start))
				}
			})
		})
	}
}
