package tournament_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// journal/what-a-cheat-still-gains.md has this table under each cure that was tried.
func TestASecondKeyGainsOnlyTheAddedTimeAndAnOutageCostsHonestHostsNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const outageIn, mostGainPercent, leastPayPercent = 16, 125, 99.5
	setting := tournament.Setting{Hosts: 40, Share: 0.1, Epochs: outageIn, Score: 1_000_000}
	late := tournament.Events{Outages: 1, OutagesIn: tournament.Epochs{First: outageIn}}
	early := late
	early.OutageHidesRaises = true
	// A host that must hand its machine back at the usual time does what one does that cannot raise in added time.
	handsBack := tournament.Flood{From: tournament.RaisingInOvertime, Share: 0.2, In: late.OutagesIn}
	days := []tournament.Strategy{
		{Name: "after the closing raises, and a fifth of the hosts stop on time", Events: late, Flood: handsBack},
		{Name: "before the closing raises", Events: early},
	}
	calm := lastEpoch(tournament.Play(t, tournament.Strategy{}, setting))
	rows := table(t, "| an outage | two keys' pace % | honest hosts' pace % |", len(days))
	for i, day := range days {
		day.SecondKeys = true
		e := lastEpoch(tournament.Play(t, day, setting))
		cheat := percent(e.CartelPace, calm.CartelPace)
		honest := percent(e.GetTotalPace()-e.CartelPace, calm.GetTotalPace()-calm.CartelPace)
		if cheat > mostGainPercent || honest < leastPayPercent {
			t.Errorf("an outage %s gives two keys %.1f%%, and honest hosts %.1f%%", day.Name, cheat, honest)
		}
		rows[i] = fmt.Sprintf("| %s | %.1f | %.1f |", day.Name, cheat, honest)
	}
}

func lastEpoch(r tournament.Result) tournament.Settlement { return r.Epochs[len(r.Epochs)-1] }
