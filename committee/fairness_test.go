package committee

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// Sampled statistics may stray this many standard deviations. Seeds are fixed.
const sigmas = 5

func TestSlotsFollowWeightByChiSquare(t *testing.T) {
	doubling := []uint64{1 << 52}
	for shift := range 10 {
		doubling = append(doubling, 1<<(52+shift))
	}
	for name, weights := range map[string][]uint64{
		"one host holds 30%":     skewed(1000),
		"fewer units than slots": {1, 2, 3, 1, 40, 1, 9},
		"total of 2^62":          doubling,
		"dust beside a giant":    append(slices.Repeat([]uint64{3}, 200), 5000),
	} {
		table := mustTable(t, rowsOf(weights...))
		// One committee a seal: a whole seal would be proportional by construction.
		for _, claims := range []int{1, 7, 4000} {
			const seals = 2000
			counts := make([]float64, table.Len())
			for i := range seals {
				for _, row := range NewDraw(seal(i), 1, claims, Slots, table.Total()).Committee(table, claims/2) {
					counts[row]++
				}
			}
			chiSquare := 0.0
			for row, count := range counts {
				expected := seals * Slots * float64(weights[row]) / float64(table.Total())
				chiSquare += (count - expected) * (count - expected) / expected
			}
			// The cube root of chi-square is close to normal (Wilson and Hilferty).
			freedom := float64(table.Len() - 1)
			variance := 2 / (9 * freedom)
			if z := (math.Cbrt(chiSquare/freedom) - 1 + variance) / math.Sqrt(variance); z > sigmas {
				t.Errorf("%s, %d claims: chi-square is %.0f on %.0f degrees of freedom", name, claims, chiSquare, freedom)
			}
		}
	}
}

// A layout is an attacker's choice of where its weight lies. IDs order the
// table and keys are free, so any layout is within its reach.
type layout struct {
	name  string
	table *Table // the attacker has the even rows
	share float64
}

// layouts cuts the weight line into equal periods, and gives the attacker the
// start of each. The periods match the features of the shuffle's grid.
func layouts(t *testing.T, claims, slots int, percent uint64) []layout {
	var all []layout
	for _, l := range []struct {
		name    string
		periods int
	}{
		{"one stretch", 1},
		{"every other line", slots / 2},
		{"the same columns of each line", slots},
		{"nearly the same columns", slots + 1},
		{"every other host", claims},
		{"every other position", min(claims, 40) * slots / 2},
		{"part of each stratum", min(claims, 40) * slots},
	} {
		weights := slices.Repeat([]uint64{percent, 100 - percent}, l.periods)
		name := fmt.Sprintf("%d%% in %s, %d claims of %d slots", percent, l.name, claims, slots)
		all = append(all, layout{name, mustTable(t, rowsOf(weights...)), float64(percent) / 100})
	}
	return all
}

func attackerSlots(committee []uint32) (held int) {
	for _, row := range committee {
		held += int(1 - row%2)
	}
	return held
}

// tails returns, for each k, the chance that at least k of these independent events happen.
func tails(chances []float64) []float64 {
	atLeast := make([]float64, len(chances)+1)
	atLeast[0] = 1
	for _, p := range chances {
		for k := len(chances); k > 0; k-- {
			atLeast[k] += p * (atLeast[k-1] - atLeast[k])
		}
	}
	return atLeast
}

func binomialTails(slots int, share float64) []float64 {
	return tails(slices.Repeat([]float64{share}, slots))
}

// sampledTailExcess draws one committee from each of many seals. It returns the
// most that either side's tail exceeds the binomial, in standard deviations.
func sampledTailExcess(l layout, newDraw func(sealID []byte) *Draw) float64 {
	const seals = 3000
	var counts [2][Slots + 2]float64
	for i := range seals {
		held := attackerSlots(newDraw(seal(i)).Committee(l.table, 0))
		counts[0][held]++
		counts[1][Slots-held]++
	}
	worst := 0.0
	for side, share := range []float64{l.share, 1 - l.share} {
		binomial := binomialTails(Slots, share)
		for k := Slots; float64(k) >= Slots*share+1; k-- {
			counts[side][k] += counts[side][k+1]
			// Square roots of counts have deviation 1/2, even when few are expected.
			worst = max(worst, 2*(math.Sqrt(counts[side][k])-math.Sqrt(seals*binomial[k])))
		}
	}
	return worst
}

func TestSampledTailsAreNoWorseThanBinomial(t *testing.T) {
	testmode.Full(t)
	for _, claims := range []int{1, 2, 3, 16, 128, 4000} {
		for _, percent := range []uint64{30, 49} {
			for _, l := range layouts(t, claims, Slots, percent) {
				newDraw := func(sealID []byte) *Draw { return NewDraw(sealID, 1, claims, Slots, l.table.Total()) }
				if excess := sampledTailExcess(l, newDraw); excess > sigmas {
					t.Errorf("%s: a tail is %.1f deviations above the binomial", l.name, excess)
				}
			}
		}
	}
}

func TestTailCheckCatchesSlotsThatMoveTogether(t *testing.T) {
	l := layouts(t, 4000, Slots, 49)[2]
	excess := sampledTailExcess(l, func(sealID []byte) *Draw {
		draw := NewDraw(sealID, 1, 4000, Slots, l.table.Total())
		for line := range Slots {
			draw.shuffle.first[line], draw.shuffle.last[line] = draw.shuffle.first[line/2*2], 0
		}
		return draw
	})
	if excess <= sigmas {
		t.Errorf("slots tied in pairs were only %.1f deviations above the binomial", excess)
	}
}

// slotChances returns the exact chance that each slot of claim 0 is the
// attacker's, over that slot's first turn and the points, with the rest of the
// shuffle fixed. Turns and points are independent, and so the slots are.
func slotChances(draw *Draw, l layout) []float64 {
	strata, period := draw.strata, uint64(100)*draw.strata
	owned := l.table.Row(0).Weight * strata
	ownedBefore := func(position uint64) uint64 { // in units of 1/strata
		x := position * draw.total
		return x/period*owned + min(x%period, owned)
	}
	chances := make([]float64, draw.shuffle.slots)
	for slot := range chances {
		var sum uint64
		var position [1]uint64
		for turn := range uint32(draw.shuffle.claims) {
			draw.shuffle.first[slot] = turn
			draw.shuffle.positions(position[:], 0, uint64(slot))
			sum += ownedBefore(position[0]+1) - ownedBefore(position[0])
		}
		chances[slot] = float64(sum) / float64(draw.total*draw.shuffle.claims)
	}
	return chances
}

// TestExactTailsAreNoWorseThanBinomial reaches the tails that sampling cannot,
// such as the 3e-16 of capturing a second committee.
func TestExactTailsAreNoWorseThanBinomial(t *testing.T) {
	testmode.Full(t)
	for _, slots := range []int{Slots, SecondSlots} {
		for _, percent := range []uint64{10, 33, 49, 50} {
			binomial := binomialTails(slots, float64(percent)/100)
			for _, claims := range []int{1, 2, 3, 5, 16, 127, 128, 1000} {
				for i, l := range layouts(t, claims, slots, percent) {
					exact := tails(slotChances(NewDraw(seal(i), 1, claims, slots, l.table.Total()), l))
					for k := slots; float64(k) >= float64(slots)*l.share+1; k-- {
						if exact[k] > binomial[k]*(1+1e-9)+1e-300 {
							t.Fatalf("%s: %d slots or more has chance %g, binomial %g", l.name, k, exact[k], binomial[k])
						}
					}
				}
			}
		}
	}
}

func TestNoLayoutTiesClaimsTogether(t *testing.T) {
	const claims, seals = 4000, 5
	for _, l := range layouts(t, claims, Slots, 50) {
		var excess []float64
		for i := range seals {
			draw := NewDraw(seal(i), 1, claims, Slots, l.table.Total())
			for claim := range claims {
				excess = append(excess, float64(attackerSlots(draw.Committee(l.table, claim))-Slots/2))
			}
		}
		// Lag 0 is the variance, which is 1 in these units for independent slots.
		for lag, want := range map[int]float64{0: 1, 1: 0, 2: 0, 64: 0, Slots: 0, claims / 2: 0} {
			sum := 0.0
			for i, x := range excess[lag:] {
				sum += x * excess[i]
			}
			if got := sum / float64(len(excess)-lag) / (Slots / 4); math.Abs(got-want) > 0.05 {
				t.Errorf("%s: covariance at lag %d is %.3f, want %v", l.name, lag, got, want)
			}
		}
	}
}
