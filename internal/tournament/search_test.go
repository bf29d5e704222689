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

// allMoves returns each thing that a cartel with two sets of keys can do
// in an epoch. Here Keys is 1 for a change to the other set, and 0 for none.
func allMoves() (moves []tournament.Move) {
	for _, move := range []tournament.Move{{}, {Leaves: true}, {Keys: 1}, {Keys: 1, Leaves: true}, {Idle: true}} {
		for _, move.Retires = range []bool{false, true} {
			moves = append(moves, move)
		}
	}
	return moves
}

// numberKeys turns a cycle's changes of keys into the sets that claim. That repeats after two rounds.
func numberKeys(cycle []tournament.Move) []tournament.Move {
	moves, set := slices.Repeat(cycle, 2), 0
	for i := range moves {
		set ^= moves[i].Keys
		moves[i].Keys = set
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

// describe spells each move as A or B for the keys that claim, or - for none, then l for Leaves and r for Retires.
func describe(moves []tournament.Move) string {
	mark := func(set bool, letter string) string { return map[bool]string{true: letter}[set] }
	var words []string
	for _, m := range moves {
		keys := cmp.Or(mark(m.Idle, "-"), string(rune('A'+m.Keys)))
		words = append(words, keys+mark(m.Leaves, "l")+mark(m.Retires, "r"))
	}
	return strings.Join(words, " ")
}

// The listed strategies are the ones that somebody thought of. This tries every short cycle
// of keys and goodbyes, with and without a change of cost in the last epoch. Keys vote only when
// they have pay to lose, which is the least that a cartel can vote and still hope to tie.
func TestNoCycleOfMovesEarnsAsMuchForFewerDuties(t *testing.T) {
	t.Parallel()
	setting := tournament.Setting{Hosts: 4, Share: half, Epochs: sized(10, 20), Closing: sized(3, 12)}
	moves := allMoves()
	all := sized(cycles(moves, 2), slices.Concat(cycles(moves, 3), cycles(moves, 4)))
	// Epoch 1 pays at once, which leaves its keys nothing to lose. A change of keys comes first, to end that.
	first := []tournament.Move{{Leaves: true}, {Keys: 1}, {Retires: true}}
	allEvents := []tournament.Events{{}, {CostDoublesIn: setting.Epochs}}
	for _, events := range sized(allEvents[:1], allEvents) {
		t.Run(fmt.Sprint("cost doubles in ", events.CostDoublesIn), func(t *testing.T) {
			honest := tournament.Play(t, tournament.Strategy{First: first, Events: events}, setting).Cartel
			var ties ties
			t.Cleanup(func() { t.Logf("%d cycles; %s", len(all), &ties) })
			for part := range slices.Chunk(all, len(all)/16+1) {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					for _, cycle := range part {
						s := tournament.Strategy{First: first, Then: numberKeys(cycle), Shirks: true, Events: events}
						ties.check(t, s.Then, tournament.Play(t, s, setting).Cartel, honest)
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
