package ledger_test

import (
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// firstWeights is the total of the tables below, and tokenScore their minimum score.
const firstWeights, tokenScore = 1200, 2

// scaleOf plays epoch 1 with keys of some weights and scores, and one more, absent, that has the rest of the table.
// It returns what became of each unit of weight.
func scaleOf(t *testing.T, weights, scores []uint64) float64 {
	t.Helper()
	absent := uint64(firstWeights)
	for _, w := range weights {
		absent -= w
	}
	config := ledgertest.Config{Weights: append(weights, absent), Tune: func(p *pb.Params) { p.MinScore = tokenScore }}
	m, claims := &market{ledgertest.New(t, config), t}, map[*ledgertest.Host]uint64{}
	for i, claimed := range scores {
		claims[m.Hosts[i]] = max(claimed, tokenScore)
	}
	return float64(m.playScores(claims).Summary().GetStayingWeight()) / firstWeights
}

func TestNoKeyWithUnderATwelfthOfTheWeightSetsTheScale(t *testing.T) {
	testmode.Full(t)
	dice := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		small, others := 1+dice.Uint64N(firstWeights/12-1), firstWeights/2+dice.Uint64N(firstWeights*5/12)>>dice.IntN(6)
		claimed := dice.Uint64N(4*firstWeights) >> (10 * dice.IntN(2))
		if scale := scaleOf(t, []uint64{others, small}, []uint64{others, claimed}); scale < 0.8 || scale > 1 {
			t.Errorf("beside %d that score their weight, a key of %d that scores %d gives the scale %.2f", others, small, claimed, scale)
		}
	}
}

func TestHalfTheWeightMovesTheScaleOnlySoFarWhileATwelfthOfTheRestScores(t *testing.T) {
	testmode.Full(t)
	dice := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		cartel, honest := firstWeights/2-dice.Uint64N(20), firstWeights/12+20+dice.Uint64N(firstWeights/3)>>dice.IntN(6)
		// The cartel has two keys, and shares out any part of its work between them.
		first, work := 1+dice.Uint64N(cartel-1)>>dice.IntN(6), cartel>>(10*dice.IntN(2))
		firsts := work >> dice.IntN(3)
		scale := scaleOf(t, []uint64{honest, first, cartel - first}, []uint64{honest, firsts, work - firsts})
		if scale < 0.79 || scale > 4.8 {
			t.Errorf("beside %d honest, keys of %d and %d that score %d and %d give the scale %.2f", honest, first, cartel-first, firsts, work-firsts, scale)
		}
	}
}

func TestALargeHostThatJoinedLatelyInflatesNoWeightAtAChangeOfPuzzle(t *testing.T) {
	m := steadyMarket(t, 3)
	scores := map[*ledgertest.Host]uint64{m.Hosts[0]: score, m.Hosts[1]: score, m.Hosts[2]: score, m.newcomer(): 6 * score}
	m.change("change", false, func(p *pb.Params) { p.Puzzle, p.MinScore = puzzle.KindArgon2id, score/4 })
	m.playScores(scores)
	s := m.playScores(scores).Summary()
	equal(t, "the rule", s.GetTableRule(), byShares)
	equal(t, "weight that is not backed", s.GetStayingWeight()-s.GetBackedWeight(), 0)
}
