package tournament_test

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/tournament"
)

func TestNoLateRaiseGetsMoreTimeWithOneFaultyKeeper(t *testing.T) {
	t.Parallel()
	setting := tournament.Setting{Hosts: 4, Share: half, Epochs: 1}
	inTime := lastEpoch(tournament.Play(t, tournament.Strategy{RaisesLast: true}, setting)).CartelPace
	const soon, long = 1500 * time.Millisecond, 30 * time.Second
	raises := []tournament.Late{
		{By: long},
		{By: soon, Keepers: 1},
		{By: long, Keepers: 1},
		{By: long, Keepers: 1, Dummy: true},
		{By: soon, Keepers: 1, AsPost: true},
		{By: long, Keepers: 1, AsPost: true},
		{By: long, Keepers: 2}, // the control, which is beyond the promise
	}
	rows := table(t, "| late raise | pace, % of a raise at the very seal |", len(raises))
	for i, late := range raises {
		pace := lastEpoch(tournament.Play(t, tournament.Strategy{RaisesLast: true, Late: late}, setting)).CartelPace
		// The raise in time comes 1 ms before the seal, which is under two millionths of the work.
		if gains := pace > inTime+inTime/500_000+2; gains != (late.Keepers > 1) {
			t.Errorf("%+v has a pace of %d, and a raise in time %d", late, pace, inTime)
		}
		rows[i] = fmt.Sprintf("| %+v | %.3f |", late, percent(pace, inTime))
	}
}
