package virtual_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
	"kestrelgrid.example/assay/internal/lab/testnet/virtual"
)

var (
	schedules = flag.Int64("schedules", 0, "how many schedules TestBadDays plays")
	firstSeed = flag.Int64("first", 1, "the seed of the first schedule")
	file      = flag.String("scenario", "", "a scenario for TestAFile to play")
	keep      = flag.String("keep", "", "a folder that keeps each run's history and logs")
)

// play fails the test unless every promise held, and honest hosts got their pay.
func play(t *testing.T, s *scenario.Scenario) (r *report.Report) {
	dir := t.TempDir()
	if *keep != "" {
		dir = filepath.Join(*keep, t.Name())
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // the last timers and connections end
		var err error
		r, err = virtual.Play(t.Context(), s, dir, t.Output())
		if failure := soak.Judge(s, r, err); failure != "" {
			t.Error(failure)
		}
	})
	if r == nil {
		t.FailNow()
	}
	t.Logf("lost %.3f%%, and one host %.2f%%; %.1f connections a host; %s",
		100*r.HonestPayLost, 100*r.HonestPayLostWorst, r.ConnectionsPerHost, r.HonestPayLostBy.Describe(r.HonestCalmPay))
	return r
}

func TestBadDays(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, scenario.GenerateBadDay(seed)) })
	}
}

func TestAFile(t *testing.T) {
	if *file == "" {
		t.Skip("it needs -scenario")
	}
	s, err := scenario.Load(*file)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output(), play(t, s))
}
