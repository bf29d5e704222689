package sim

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/parallel"
)

func TestSchedulesWithClasses(t *testing.T) {
	const oneIn = 6
	total := tally{counts: map[string]int{}}
	parallel.Runs(int(*schedules/oneIn), 1, func(from, to int) {
		for seed := *firstSeed + uint64(from); seed < *firstSeed+uint64(to); seed++ {
			result, err := RunWithClasses(seed, nil)
			if err != nil {
				t.Errorf("seed %d with classes: %v\n%s", seed, err, keep(result))
			}
			total.add(result, err)
		}
	})
	for _, kind := range []string{"class added", "class changed", "class retired", "claim in a small class"} {
		if total.counts[kind] == 0 && *schedules >= 100 {
			t.Errorf("no schedule had any %s", kind)
		}
	}
}
