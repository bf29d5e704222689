package main

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestNoDefaultLimitsTheScoreAndAChosenLimitIsNamed(t *testing.T) {
	byDefault, err := hostCommand().PersistentFlags().GetUint64("max-score")
	if err != nil || byDefault < puzzle.MaxScore {
		t.Fatalf("--max-score is %d by default, and a network's minimum can be %d (%v)", byDefault, uint64(puzzle.MaxScore), err)
	}
	for _, c := range []struct {
		perSecond float64
		limit     uint64
		want      string
	}{
		{1e6, byDefault, ""},
		{1e6, 1 << 24, "--max-score stops the work there, though the machine reaches about 599900000"},
		{1e10, byDefault, "the rules allow no higher score, though the machine reaches about 5999000000000"},
	} {
		pace := host.Pace{Units: c.perSecond, Checks: 1000}
		var printed strings.Builder
		printForecast(&printed, host.NewForecast(protocol.DefaultParams(), 0, pace, host.Limits{Score: c.limit}, nil, nil), nil)
		_, rest, _ := strings.Cut(printed.String(), "Limit    ")
		if got, _, _ := strings.Cut(rest, "\n"); got != c.want {
			t.Errorf("want the limit %q in:\n%s", c.want, &printed)
		}
	}
}
