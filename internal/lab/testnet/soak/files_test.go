package soak

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

func TestSchedulesStartOnlyWhenTheirConnectionsFit(t *testing.T) {
	const limit, schedules, fitTogether = 20_000, 8, 2
	synctest.Test(t, func(t *testing.T) {
		budget := newFiles(limit)
		var open, playing atomic.Int64
		for seed := range int64(schedules) {
			go func() {
				s := scenario.Generate(seed + 1)
				ended, err := budget.reserve(t.Context(), s)
				if err != nil {
					t.Error(err)
					return
				}
				defer ended()
				ends := 2 * int64(s.Populate().Weighted())
				if n := open.Add(ends * int64(s.Keepers)); n > limit {
					t.Errorf("%d files are open", n)
				}
				time.Sleep(time.Second)
				open.Add(-ends * int64(s.Keepers-1))
				playing.Add(1)
				time.Sleep(time.Minute)
				if n := open.Add(ends * int64(s.Keepers-1)); n > limit {
					t.Errorf("%d files are open in an outage", n)
				}
				time.Sleep(10 * time.Second)
				open.Add(-ends * int64(s.Keepers))
			}()
			synctest.Wait() // they queue in order
		}
		time.Sleep(time.Minute)
		if n := playing.Load(); n < fitTogether {
			t.Errorf("only %d schedules play side by side", n)
		}
		time.Sleep(time.Hour)
		if playing.Load() != schedules || !budget.free.TryAcquire(limit) {
			t.Error("some files were not given back")
		}
	})
}

func TestSchedulesThatLackFilesPlayOneByOne(t *testing.T) {
	dir := t.TempDir()
	config := Config{Binary: dir + "/missing", FirstSeed: 1, Runs: 3, Parallel: 3, OpenFiles: 100, Dir: dir}
	var played int
	if err := Play(t.Context(), config, func(Result) { played++ }); err != nil || played != 3 {
		t.Errorf("%d schedules were played: %v", played, err)
	}
}
