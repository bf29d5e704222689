package tournament_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// mostAfterOneFlood is the promise: by a cartel's share, the most that one flooded epoch can make it.
var mostAfterOneFlood = map[float64]float64{0.01: 0.02, half: 0.56}

func TestNoSingleFloodLiftsHalfAbove56PercentOrOnePercentAboveTwo(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	type moment struct {
		name   string
		epoch  int
		events tournament.Events
		scale  float64
	}
	moments := []moment{
		{name: "epoch 3", epoch: 3},
		{name: "epoch 1", epoch: 1},
		{name: "epoch 1, weights 1,000 times too small", epoch: 1, scale: 0.001},
		{name: "epoch 1, weights 1,000 times too large", epoch: 1, scale: 1000},
		{name: "epoch 2", epoch: 2, scale: 0.001},
		{name: "a change of cost", epoch: 3, events: tournament.Events{CostDoublesIn: 3}},
		{name: "a change of puzzle", epoch: 3, events: tournament.Events{PuzzleChangesIn: 3}},
		{name: "after a change of puzzle", epoch: 3, events: tournament.Events{PuzzleChangesIn: 2}},
		{name: "4 outages", epoch: 3, events: tournament.Events{Outages: 4, OutagesIn: tournament.Epochs{First: 3, Last: 3}}},
		{name: "after 29 outages", epoch: 3, events: tournament.Events{Outages: 29, OutagesIn: tournament.Epochs{First: 2, Last: 2}}},
	}
	for _, at := range moments {
		t.Run(at.name, func(t *testing.T) {
			floods := tournament.SingleFloods(at.epoch, at.events)
			rows := table(t, "| flood | peak weight % from 1% | from 49.9% |", len(floods))
			for i, s := range floods {
				t.Run(s.Name, func(t *testing.T) {
					t.Parallel()
					rows[i] = "| " + s.Name + " |"
					for _, share := range []float64{0.01, half} {
						setting := tournament.Setting{Hosts: sized(32, 400), Share: share, Epochs: at.epoch + 1, Steady: true, GenesisScale: at.scale}
						peak := tournament.Play(t, s, setting).PeakShare
						if peak > mostAfterOneFlood[share] {
							t.Errorf("from %v of the weight it reached %v", share, peak)
						}
						rows[i] += fmt.Sprintf(" %.2f |", 100*peak)
					}
				})
			}
		})
	}
}

func TestOutagesAddNothingToAFloodInEpoch1(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	tried := []int{1, 4, 29}
	rows := table(t, "| outages | peak weight % from 1% | from 49.9% |", len(tried))
	for i, outages := range tried {
		rows[i] = fmt.Sprintf("| %d |", outages)
		for _, share := range []float64{0.01, half} {
			var peak float64
			for _, s := range tournament.SingleFloods(1, tournament.Events{Outages: outages}) {
				setting := tournament.Setting{Hosts: sized(16, 400), Share: share, Epochs: 1, Steady: true}
				peak = max(peak, tournament.Play(t, s, setting).PeakShare)
			}
			if peak > mostAfterOneFlood[share] {
				t.Errorf("with %d outages, %v of the weight became %v", outages, share, peak)
			}
			rows[i] += fmt.Sprintf(" %.2f |", 100*peak)
		}
	}
}

// Under rules 2, changes of key kept the weights in unknown units, and a flood in epoch 41 then took 80%.
func TestChangingKeysDoesNotKeepTheWeightsInUnknownUnits(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const floodIn = 41
	for _, from := range []tournament.Step{tournament.Claiming, tournament.Raising} {
		s := tournament.Strategy{
			First: slices.Repeat([]tournament.Move{{Fresh: true}}, floodIn-1), Then: []tournament.Move{{Fresh: true}},
			Flood: tournament.Flood{From: from, Share: 1, In: tournament.Epochs{First: floodIn, Last: floodIn}},
		}
		r := tournament.Play(t, s, tournament.Setting{Hosts: 8, Share: half, Epochs: floodIn + 1, Steady: true})
		if r.PeakShare > mostAfterOneFlood[half] {
			t.Errorf("the cartel reached %v of the weight", r.PeakShare)
		}
	}
}

// alerts returns the first epoch in which each condition for an alert holds, or 0: over 5% of the weight
// has no pace behind it, and all pace is 10% under its peak. No match lasts the week that a peak is kept.
func alerts(epochs []tournament.Settlement) (unbacked, paceFell uint64) {
	var peak uint64
	for _, e := range epochs {
		peak = max(peak, e.GetTotalPace())
		if unbacked == 0 && 20*(e.GetStayingWeight()-e.GetBackedWeight()) > e.GetStayingWeight() {
			unbacked = e.GetNumber()
		}
		if paceFell == 0 && 10*e.GetTotalPace() < 9*peak {
			paceFell = e.GetNumber()
		}
	}
	return unbacked, paceFell
}

func TestACalmNetworkRaisesNoAlert(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, scale := range []float64{0.001, 1, 1000} {
		setting := tournament.Setting{Hosts: 40, Share: half, Epochs: sized(12, 100), GenesisScale: scale}
		r := tournament.Play(t, tournament.Strategy{Events: tournament.Events{Outages: 1}}, setting)
		if unbacked, paceFell := alerts(r.Epochs); unbacked+paceFell > 0 {
			t.Errorf("with first weights times %v, alerts came in epochs %d and %d", scale, unbacked, paceFell)
		}
	}
}

// Under rules 2 a flood that grew by a tenth an epoch took the whole table in seven epochs, with no alert.
func TestACreepingFloodMovesAFifthOfTheWayAlertsAndHeals(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const first, healing = 2, 25
	growths := sized([]float64{0.19, 0.05}, []float64{0.19, 0.05, 0.0125})
	rows := table(t, "| growth an epoch | flooded epochs | unbacked alert in | pace alert in | share then % | peak % | at the end % |", len(growths))
	for i, growth := range growths {
		t.Run(fmt.Sprint(growth), func(t *testing.T) {
			t.Parallel()
			last := first + int(1/growth)
			flood := tournament.Flood{From: tournament.Claiming, Share: growth, Growth: growth, In: tournament.Epochs{First: first, Last: last}}
			setting := tournament.Setting{Hosts: sized(40, 400), Share: half, Epochs: last + healing, Steady: true}
			r := tournament.Play(t, tournament.Strategy{Flood: flood}, setting)
			for epoch := first; epoch <= last; epoch++ {
				before, after := r.Epochs[epoch-2].Share, r.Epochs[epoch-1].Share
				if after-before > (1-before)/5+0.001 {
					t.Errorf("epoch %d moved the cartel from %v to %v", epoch, before, after)
				}
			}
			unbacked, paceFell := alerts(r.Epochs)
			if unbacked == 0 || paceFell == 0 {
				t.Fatalf("the alerts came in epochs %d and %d", unbacked, paceFell)
			}
			warned, end := r.Epochs[min(unbacked, paceFell)-1].Share, r.Epochs[len(r.Epochs)-1].Share
			if warned > mostAfterOneFlood[half] || end > half+0.002 {
				t.Errorf("the cartel had %v at the first alert, and %v at the end", warned, end)
			}
			rows[i] = fmt.Sprintf("| %v | %d | %d | %d | %.1f | %.1f | %.1f |", growth, last-first+1, unbacked, paceFell, 100*warned, 100*r.PeakShare, 100*end)
		})
	}
}

// After a long flood its victims are newcomers. Under rules 2, unopened fakes then kept them out for a small fee.
func TestLockingOutAFloodsVictimsCostsMoreThanTheCartelEarnsAndTheyComeBack(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const floodEnds, fakesEnd, healing = 1 + protocol.RecentEpochs, 8, 20
	// The fakes outbid only the slowest machines, which is the cheapest crowding that keeps anyone out.
	const fakeScore = 300_000
	s := tournament.Strategy{
		Flood:          tournament.Flood{From: tournament.Claiming, Share: 1, In: tournament.Epochs{First: 2, Last: floodEnds}},
		Fakes:          tournament.Fakes{Score: fakeScore, InEveryPlace: true, In: tournament.Epochs{First: floodEnds + 1, Last: fakesEnd}},
		OpensOnlyLucky: true,
	}
	r := tournament.Play(t, s, tournament.Setting{Hosts: 40, Share: half, Epochs: fakesEnd + healing, Steady: true})
	for _, e := range r.Epochs[floodEnds:fakesEnd] {
		if e.Displaced == 0 || e.CartelNet >= 0 {
			t.Errorf("in epoch %d the cartel kept %d hosts out, and earned %d", e.GetNumber(), e.Displaced, e.CartelNet)
		}
	}
	if end := r.Epochs[len(r.Epochs)-1]; end.Displaced > 0 || end.Share > half+0.005 {
		t.Errorf("at the end it keeps %d hosts out, and has %v of the weight", end.Displaced, end.Share)
	}
}
