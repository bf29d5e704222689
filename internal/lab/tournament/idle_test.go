package tournament_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

func lastingFlood(first int) tournament.Flood {
	return tournament.Flood{From: tournament.Claiming, Share: 1, In: tournament.Epochs{First: first}}
}

func TestNoFloodRaisesACartelsShareOfTheSlotsThatCover(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const first, epochs = 3, 14
	before := make([]tournament.Move, first-1)
	creeping := tournament.Flood{From: tournament.Claiming, Share: 0.05, Growth: 0.05, In: tournament.Epochs{First: first}}
	for _, s := range []tournament.Strategy{
		{Name: "lasting", Flood: lastingFlood(first)},
		{Name: "creeping", Flood: creeping},
		{Name: "from raising", Flood: tournament.Flood{From: tournament.Raising, Share: 1, In: tournament.Epochs{First: first}}},
		{Name: "with fresh keys", Flood: lastingFlood(first), First: before, Then: []tournament.Move{{Fresh: true}}},
		{Name: "after a goodbye", Flood: lastingFlood(first), First: []tournament.Move{{}, {Leaves: true}}, Then: []tournament.Move{{Keys: 1}}},
		{Name: "with its old keys paused", Flood: lastingFlood(first), First: after(before, tournament.Move{Pauses: true, Keys: 1}), Then: []tournament.Move{{Keys: 1}}},
		{Name: "across a change of cost", Flood: lastingFlood(first), Events: tournament.Events{CostDoublesIn: 6}},
		{Name: "across a change of puzzle", Flood: lastingFlood(first), Events: tournament.Events{PuzzleChangesIn: 6}},
	} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			r, most := tournament.Play(t, s, tournament.Setting{Hosts: 16, Share: half, Epochs: epochs, Steady: true}), 0.0
			for _, e := range r.Epochs {
				most = max(most, e.Cover)
			}
			if most > 0.5 || r.PeakShare < 0.55 {
				t.Errorf("it reaches %.3f of the weight, and %.3f of the slots cover for it", r.PeakShare, most)
			}
			t.Logf("| %s | %.1f | %.1f |", s.Name, 100*r.PeakShare, 100*most)
		})
	}
}

func after(moves []tournament.Move, last tournament.Move) []tournament.Move {
	return append(moves[:len(moves):len(moves)], last)
}

func TestALastingFloodPassesNoMorePadding(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const padPercent = 8
	s := tournament.Strategy{Flood: lastingFlood(2), PadPercent: padPercent, HonestUntil: 12, Colludes: true, OpensOnlyLucky: true}
	paid := map[uint32]int{}
	for _, rules := range []uint32{protocol.Version6, protocol.Version} {
		r := tournament.Play(t, s, tournament.Setting{Hosts: 16, Share: half, Epochs: 16, Steady: true, Rules: rules})
		paid[rules] = r.Padded
		t.Logf("| %d | %d | %d | %d |", rules, r.Padded, r.Cartel.Net, lastEpoch(r).GetCounts().GetKeeperSamples())
	}
	if paid[protocol.Version6] < 10 || paid[protocol.Version] > 0 {
		t.Errorf("by the version of the rules, so many padded claims are paid: %v", paid)
	}
}

func TestIdleSlotsCostKeepersSamplesAndHonestHostsNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const epochs = 20
	gone := []float64{0, 0.1, 0.25, 0.5}
	rows := table(t, "| work that has left | idle slots | keepers' samples a claim, rules 6 | rules 7 | pay, against rules 6 % |", len(gone))
	for i, share := range gone {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			s := tournament.Strategy{Events: tournament.Events{SecondCommittees: true}}
			s.Flood = tournament.Flood{From: tournament.Claiming, Share: share, In: tournament.Epochs{First: 2}}
			setting := tournament.Setting{Hosts: sized(40, 400), Share: 0.01, Epochs: epochs, Score: 1_000_000}
			now := tournament.Play(t, s, setting)
			setting.Rules = protocol.Version6
			was := tournament.Play(t, s, setting)
			pay := percent(now.Others.Net, was.Others.Net)
			if pay < leastOthersPercent {
				t.Errorf("honest hosts get %.2f%% of their pay under rules 6", pay)
			}
			rows[i] = fmt.Sprintf("| %v | %d | %.1f | %.1f | %.2f |", share, lastEpoch(now).GetIdleSlots(), samplesAClaim(was), samplesAClaim(now), pay)
		})
	}
}

func samplesAClaim(r tournament.Result) float64 {
	counts := lastEpoch(r).GetCounts()
	return float64(counts.GetKeeperSamples()) / float64(counts.GetClaims())
}
