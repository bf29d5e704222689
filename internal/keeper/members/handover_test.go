package members

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

func TestAHandoverCrossesAThinLink(t *testing.T) {
	for name, test := range map[string]struct {
		needs []time.Duration
		took  time.Duration
		fails bool
	}{
		"the link is thin": {needs: []time.Duration{5 * time.Second, 5 * time.Second}, took: 11 * time.Second},
		"the first hangs":  {needs: []time.Duration{time.Hour, time.Second}, took: 4 * time.Second},
		"all hang":         {needs: []time.Duration{time.Hour, time.Hour}, took: 90 * time.Second, fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := askInTurn(t.Context(), []uint64{1, 2}, func(ctx context.Context, id uint64) error {
				wake.Sleep(ctx, test.needs[id-1], nil)
				return ctx.Err()
			})
			if (err != nil) != test.fails || time.Since(start) != test.took {
				t.Errorf("if %s, it gives %v after %v", name, err, time.Since(start))
			}
		})
	}
}
