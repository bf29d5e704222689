package tournament_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueFloodWithOutagesPassesBound(t *testing.T) {
	t.Parallel()
	var peak float64
	for _, s := range tournament.SingleFloods(1, tournament.Events{Outages: 29}) {
		peak = max(peak, tournament.Play(t, s, tournament.Setting{Hosts: 16, Share: half, Epochs: 1, Steady: true}).PeakShare)
	}
	knownbug.Want(t, peak <= mostAfterOneFlood[half], "one flood in epoch 1, with outages, lifts 49.9%% of the weight to %.1f%%", 100*peak)
}
