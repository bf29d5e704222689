package soak

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

func TestOnlyACleanRunPasses(t *testing.T) {
	calm := new(scenario.Scenario)
	epoch := func(e report.Epoch) *report.Report { return &report.Report{Epochs: []report.Epoch{e}} }
	if got := Judge(calm, epoch(report.Epoch{Honest: report.Claims{Claims: 3, Passed: 2, Upheld: 1}}), nil); got != "" {
		t.Errorf("a clean run failed: %s", got)
	}
	shutOut := report.Epoch{Honest: report.Claims{Claims: 3, Abandoned: 3}, HonestClaimsShutOut: 1}
	blockedLog := &scenario.Scenario{Faults: []scenario.Fault{
		{Action: scenario.BlockLog, Target: scenario.Target{Kind: scenario.HostShare}},
	}}
	for want, got := range map[string]string{
		"stalled":          Judge(calm, nil, errors.New("stalled")),
		"P4: it changed":   Judge(calm, &report.Report{Violations: []report.Violation{{Promise: "P4", Detail: "it changed"}}}, nil),
		"keepers [2] were": Judge(calm, &report.Report{Accused: []uint64{2}}, nil),
		"1 honest claims":  Judge(calm, epoch(report.Epoch{Honest: report.Claims{Claims: 3, Passed: 2, Abandoned: 1}}), nil),
		"have no claim":    Judge(calm, epoch(report.Epoch{HonestHostsWithoutClaim: 1}), nil),
		"2 honest claims":  Judge(calm, epoch(shutOut), nil),
		"3 honest hosts":   Judge(blockedLog, epoch(report.Epoch{HonestHostsWithoutClaim: 3}), nil),
		"2 honest hosts":   Judge(calm, epoch(report.Epoch{HonestHostsPunished: 2}), nil),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("want %q in %q", want, got)
		}
	}
}

func TestFailedSchedulesKeepTheirFiles(t *testing.T) {
	dir := t.TempDir()
	config := Config{Binary: filepath.Join(dir, "missing"), FirstSeed: 7, Runs: 3, Parallel: 2, Dir: dir}
	var seeds int64
	err := Play(t.Context(), config, func(r Result) {
		seeds += r.Seed
		if _, err := os.Stat(filepath.Join(r.Dir, "scenario.toml")); err != nil || !strings.Contains(r.Failure, "start keeper-1") {
			t.Errorf("got %+v, %v", r, err)
		}
	})
	if err != nil || seeds != 7+8+9 {
		t.Errorf("the seeds add up to %d: %v", seeds, err)
	}
}
