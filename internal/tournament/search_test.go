package tournament_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/tournament"
)

// allMoves returns each thing that a cartel with two sets of keys can do in an epoch.
func allMoves() (moves []tournament.Move) {
	for _, move := range []tournament.Move{{}, {Leaves: true}, {Keys: 1}, {Keys: 1, Leaves: true}, {Idle: true}} {
		for _, move.Retires = range []bool{false, true} {
			for _, move.Silent = range []bool{false, true} {
				moves = append(moves, move)
			}
		}
	}
	return moves
}

// cycles returns every sequence of n moves.
func cycles(moves []tournament.Move, n int) [][]tournament.Move {
	if n == 0 {
		return [][]tournament.Move{nil}
	}
	var all [][]tournament.Move
	for _, rest := range cycles(moves, n-1) {
		for _, move := range moves {
			all = append(all, append(slices.Clone(rest), move))
		}
	}
	return all
}

// describe spells each move as A or B for the keys that claim, or - for none,
// and then l for Leaves, r for Retires and s for Silent.
func describe(moves []tournament.Move) string {
	mark := func(set bool, letter string) string { return map[bool]string{true: letter}[set] }
	var words []string
	for _, m := range moves {
		keys := cmp.Or(mark(m.Idle, "-"), string(rune('A'+m.Keys)))
		words = append(words, keys+mark(m.Leaves, "l")+mark(m.Retires, "r")+mark(m.Silent, "s"))
	}
	return strings.Join(words, " ")
}

// The listed strategies are the ones that somebody thought of. This tries every short
// cycle of keys, goodbyes and silences, with and without a change of cost near the end.
func TestNoCycleOfMovesEarnsAsMuchForFewerDuties(t *testing.T) {
	t.Parallel()
	setting := tournament.Setting{Hosts: 4, Share: half, Epochs: sized(12, 24), Closing: sized(4, 16)}
	moves := allMoves()
	all := sized(cycles(moves, 1), slices.Concat(cycles(moves, 2), cycles(moves, 3)))
	honestPlay := &baselines{setting: setting}
	for _, events := range []tournament.Events{{}, {CostDoublesIn: setting.Epochs - 1}} {
		t.Run(fmt.Sprint("cost doubles in ", events.CostDoublesIn), func(t *testing.T) {
			honest := honestPlay.under(t, events).Cartel
			var ties ties
			t.Cleanup(func() { t.Logf("%d cycles; %s", len(all), &ties) })
			for part := range slices.Chunk(all, len(all)/16+1) {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					for _, cycle := range part {
						r := tournament.Play(t, tournament.Strategy{Then: cycle, Events: events}, setting).Cartel
						ties.check(t, cycle, r, honest)
					}
				})
			}
		})
	}
}

// ties counts the cycles that earn what honest play does, and keeps the one that votes least.
type ties struct {
	mu           sync.Mutex
	count        int
	laziest      string
	slotsPercent float64
}

func (s *ties) check(t *testing.T, cycle []tournament.Move, r, honest tournament.Earnings) {
	// Blends and the draw give a side a few slots more or less.
	const leastSlotsPercent = 90
	if r.Net < honest.Net {
		return
	}
	slots := percent(r.Slots, honest.Slots)
	if r.Net > honest.Net || slots < leastSlotsPercent {
		earns := percent(r.Net, honest.Net)
		t.Errorf("%s earns %.2f%% of honest play, for %.0f%% of its votes", describe(cycle), earns, slots)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count++
	if s.count == 1 || slots < s.slotsPercent {
		s.laziest, s.slotsPercent = describe(cycle), slots
	}
}

func (s *ties) String() string {
	return fmt.Sprintf("%d tie with honest play; of those, %q votes least: %.0f%%", s.count, s.laziest, s.slotsPercent)
}
