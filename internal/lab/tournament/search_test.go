package tournament_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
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
// of keys and goodbyes, with and without a change of puzzle. Keys vote only when they have pay to lose.
func TestEveryCycleOfKeysAndGoodbyesEarnsLessThanHonestPlay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	setting := tournament.Setting{Hosts: 4, Share: half, Epochs: sized(8, 16), Steady: true}
	moves := allMoves()
	all := sized(cycles(moves, 2), slices.Concat(cycles(moves, 3), cycles(moves, 4)))
	allEvents := []tournament.Events{{}, {PuzzleChangesIn: setting.Epochs / 2}}
	for _, events := range sized(allEvents[:1], allEvents) {
		t.Run(fmt.Sprint("puzzle changes in ", events.PuzzleChangesIn), func(t *testing.T) {
			honest := tournament.Play(t, tournament.Strategy{Events: events}, setting).Cartel.Net
			for part := range slices.Chunk(all, len(all)/16+1) {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					for _, cycle := range part {
						s := tournament.Strategy{Then: numberKeys(cycle), Shirks: true, Events: events}
						earned := tournament.Play(t, s, setting).Cartel.Net
						if earned > honest || earned == honest && slices.ContainsFunc(cycle, departs) {
							t.Errorf("%s earns %.3f%% of honest play", describe(s.Then), percent(earned, honest))
						}
					}
				})
			}
		})
	}
}

// departs reports whether a move differs from honest play. Retiring keys that have no weight does not.
func departs(m tournament.Move) bool { return m.Keys != 0 || m.Leaves || m.Idle }
