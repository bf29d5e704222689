package odds

import (
	"math"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/vote"
)

// acceptedWithIdle estimates the odds of an attacker that has half of the peak's weight, while some slots are idle.
func acceptedWithIdle(done float64, idleSlots uint32) (chance float64) {
	random, covering := rand.NewPCG(1, 2), vote.CoveringWith(idleSlots)
	attacker := committee.Slots / 2 / float64(committee.Slots-idleSlots)
	held := make([]uint64, committee.SecondSlots/64)
	for range estimateDraws {
		open := vote.All()
		for _, size := range []int{committee.Slots, committee.SecondSlots} {
			for i := range size / 64 {
				held[i] = drawSlots(random, attacker) & covering.Word(i)
			}
			open = open.Without(vote.Covered(held[:size/64], open, vote.Spot()))
		}
		chance += math.Pow(done, float64(open.Len())) / estimateDraws
	}
	return chance
}

func TestHalfOfThePeakNeverGetsBetterOddsThanHalfOfTheTable(t *testing.T) {
	const done, samplingError = 1 / 1.1, 1.05
	stated := acceptedWithIdle(done, 0)
	for _, idle := range testmode.Pick([]uint32{14}, []uint32{1, 2, 4, 8, 14, 20, 28, 36, 44, 64}) {
		chance := acceptedWithIdle(done, idle)
		if chance > samplingError*stated {
			t.Errorf("with %d idle slots the odds are %.2g, and not %.2g", idle, chance, stated)
		}
		t.Logf("| %d | %.1e |", idle, chance)
	}
}
