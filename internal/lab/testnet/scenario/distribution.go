package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/puzzle"
)

// The bounds of a distribution's parameter keep every sample finite.
const minParameter, maxParameter = 0.1, 10.0

// Distribution is the shape of a weight table, such as "zipf:1.1".
type Distribution struct {
	shape     string
	parameter float64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Distribution) UnmarshalText(text []byte) error {
	if string(text) == "equal" {
		*d = Distribution{shape: "equal"}
		return nil
	}
	shape, number, _ := strings.Cut(string(text), ":")
	parameter, err := strconv.ParseFloat(number, 64)
	if err != nil || oneOf("", shape, "zipf", "lognormal", "pareto") != nil {
		return fmt.Errorf(`weights must be "equal", "zipf:S", "lognormal:SIGMA" or "pareto:ALPHA", not %q`, text)
	}
	*d = Distribution{shape, parameter}
	if shape == "pareto" {
		return within("the parameter of pareto", parameter, minParameter, maxParameter)
	}
	return within("the parameter of "+shape, parameter, 0, maxParameter)
}

// MarshalText implements encoding.TextMarshaler.
func (d Distribution) MarshalText() ([]byte, error) {
	if d.shape == "equal" {
		return []byte(d.shape), nil
	}
	return fmt.Appendf(nil, "%s:%g", d.shape, d.parameter), nil
}

// weights returns n weights with the given mean, none below least.
func (d Distribution) weights(rng *rand.Rand, n int, mean, least uint64) []uint64 {
	samples := make([]float64, n)
	for i := range samples {
		samples[i] = d.sample(rng, i+1)
	}
	scale := scaleToMean(samples, float64(mean), float64(least))
	weights := make([]uint64, n)
	for i, sample := range samples {
		weights[i] = max(least, uint64(min(math.Round(sample*scale), puzzle.MaxScore)))
	}
	return weights
}

func (d Distribution) sample(rng *rand.Rand, rank int) float64 {
	switch d.shape {
	case "zipf":
		return math.Pow(float64(rank), -d.parameter)
	case "lognormal":
		return math.Exp(d.parameter * rng.NormFloat64())
	case "pareto":
		return math.Pow(1-rng.Float64(), -1/d.parameter)
	}
	return 1
}

// scaleToMean returns the factor that gives the samples the wanted mean once
// those that fall below least are raised to it. Raising some leaves less for
// the others, which may push more below, so it repeats until none is added.
func scaleToMean(samples []float64, mean, least float64) float64 {
	scale := math.Inf(1)
	for {
		budget, free := mean*float64(len(samples)), 0.0
		for _, sample := range samples {
			if sample*scale < least {
				budget -= least
			} else {
				free += sample
			}
		}
		if free == 0 || budget/free >= scale {
			return scale
		}
		scale = budget / free
	}
}
