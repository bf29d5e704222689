package tournament

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// meanScore is the mean of what a machine scores in a work phase. None scores under leastScore.
	meanScore, leastScore = 1_000_000, 150_000
	// skew is the standard deviation of the logarithm of the part above leastScore.
	skew = 1.5
	// A machine's speed differs from one epoch to the next by up to this part.
	noise = 0.02
)

// machines returns the scores of n machines that do some work between them, lowest first.
func machines(n int, work float64) []float64 {
	scores := make([]float64, n)
	var sum float64
	for i := range scores {
		quantile := (float64(i) + 0.5) / float64(n)
		scores[i] = math.Exp(skew * math.Sqrt2 * math.Erfinv(2*quantile-1))
		sum += scores[i]
	}
	for i := range scores {
		scores[i] = leastScore + (work-float64(n)*leastScore)*scores[i]/sum
	}
	return scores
}

// speeds returns what each machine would score in an epoch. Every match has the same.
func (s Setting) speeds(machines []float64, epoch int) []float64 {
	if s.Steady {
		return slices.Clone(machines)
	}
	rng := rand.New(rand.NewPCG(uint64(epoch), math.Float64bits(machines[0])))
	speeds := slices.Clone(machines)
	for i := range speeds {
		speeds[i] *= 1 + noise*(2*rng.Float64()-1)
	}
	return speeds
}

// deal returns the units behind each of a set's keys. All the whole units done are dealt.
func deal(work []float64, keys int) []uint64 {
	units := make([]uint64, len(work))
	for i, w := range work {
		units[i] = uint64(w)
	}
	if keys == len(work) {
		return units
	}
	sum, parts := total(units), make([]uint64, keys)
	for i := range parts {
		parts[i] = (sum + uint64(i)) / uint64(keys)
	}
	return parts
}

func total[T uint64 | float64](values []T) (sum T) {
	for _, v := range values {
		sum += v
	}
	return sum
}
