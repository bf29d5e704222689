package odds

import (
	"math"
	"math/rand/v2"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

const (
	estimateDraws = 100_000
	// With a larger relative error, a few rare draws make up most of an
	// estimate, and rarer ones that were missed may matter more.
	maxRelativeError = 0.02
	// shareBits is the precision of the attacker's share in a draw.
	shareBits = 20
)

// Estimate is a chance that was found by sampling.
type Estimate struct {
	Chance        float64 `json:"chance"`
	StandardError float64 `json:"standard_error"`
}

// EstimateWithSecond estimates the chance that [AcceptedWithSecond] bounds, by
// drawing both committees many times from a fixed seed. It returns nil if the
// chance is too small to find that way.
func EstimateWithSecond(done, attacker float64) *Estimate {
	return estimate(done, attacker, committee.Slots, committee.SecondSlots)
}

func estimate(done, attacker float64, committeeSizes ...int) *Estimate {
	random := rand.NewPCG(1, 2)
	held := make([]uint64, committee.SecondSlots/64)
	var sum, squares float64
	for range estimateDraws {
		open := vote.All()
		for _, size := range committeeSizes {
			for i := range size / 64 {
				held[i] = drawSlots(random, attacker)
			}
			open = open.Without(vote.Covered(held[:size/64], open, vote.Spot()))
		}
		chance := math.Pow(done, float64(open.Len()))
		sum += chance
		squares += chance * chance
	}
	mean := sum / estimateDraws
	spread := math.Sqrt(max(squares/estimateDraws-mean*mean, 0) / estimateDraws)
	if squares == 0 || spread > maxRelativeError*mean {
		return nil
	}
	return &Estimate{Chance: mean, StandardError: spread}
}

// drawSlots returns 64 bits, each set with a chance of share. It reads the
// share's binary digits from the last. Each halves the chance so far, and a one
// adds a half to it.
func drawSlots(random rand.Source, share float64) (slots uint64) {
	digits := uint64(math.Round(share * (1 << shareBits)))
	if digits == 1<<shareBits {
		return math.MaxUint64
	}
	for place := range shareBits {
		if digits>>place&1 == 1 {
			slots |= random.Uint64()
		} else {
			slots &= random.Uint64()
		}
	}
	return slots
}
