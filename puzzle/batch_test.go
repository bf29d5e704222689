package puzzle

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// drawChain favours short chains, and reaches past two calls into assembly.
func drawChain(t *rapid.T) (Puzzle, Job) {
	steps := rapid.OneOf(rapid.Uint32Range(1, 600), rapid.SampledFrom([]uint32{255, 256, 257, 512, 513}))
	return chain{steps.Draw(t, "steps")}, Job(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "job"))
}

func TestRecomputeEqualsOneUnitAtATime(t *testing.T) {
	t.Logf("chains run side by side: %v", haveLanes)
	rapid.Check(t, func(t *rapid.T) {
		p, job := drawChain(t)
		n := rapid.IntRange(0, 3*Lanes+2).Draw(t, "n")
		units, next := rapid.SliceOfN(rapid.Uint64(), n, n).Draw(t, "units"), 0
		for i, output := range Recompute(p, job, units) {
			if i != next || output != p.Unit(job, units[i]) {
				t.Fatalf("result %d is wrong", next)
			}
			next++
		}
		if next != n {
			t.Fatalf("got %d results, want %d", next, n)
		}
	})
}

func TestWorkEqualsOneUnitAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, job := drawChain(t)
		first := rapid.OneOf(rapid.Uint64Max(MaxScore), rapid.Uint64Range(1<<32-Lanes, 1<<32)).Draw(t, "first")
		n := rapid.Uint64Max(3*Lanes+2).Draw(t, "n")
		outputs := make([]byte, n*OutputSize)
		Work(p, job, first, outputs)
		for i := range n {
			if outputAt(outputs, i) != p.Unit(job, first+i) {
				t.Fatalf("output %d is wrong", i)
			}
		}
	})
}

// counting counts the units that are asked of it.
type counting struct{ units int }

func (c *counting) Unit(Job, uint64) Output {
	c.units++
	return Output{1}
}

func TestClaimWithNoWorkCostsOneSample(t *testing.T) {
	var p counting
	FirstWrong(&p, job, Picks{}, make([]byte, Samples*OutputSize), 0, Samples)
	if p.units != 1 {
		t.Fatalf("computed %d units", p.units)
	}
}

// One unit of this chain takes minutes, on every path.
func TestWorkAtTheHighestCostCanBeCancelled(t *testing.T) {
	p := newPuzzle(t, KindChain, math.MaxUint32)
	for _, units := range []int{1, 2, Lanes} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		outputs := make([]byte, units*OutputSize)
		err := WorkContext(ctx, p, job, 0, outputs)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || outputAt(outputs, 0) != (Output{}) {
			t.Errorf("%d units gave %x, %v", units, outputs, err)
		}
	}
}

func TestCancelledCheckFindsNeitherRightNorWrong(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	p := newPuzzle(t, KindChain, math.MaxUint32)
	_, _, found, err := FirstWrongContext(ctx, p, job, Picks{}, make([]byte, Samples*OutputSize), 0, Samples)
	if found || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("found: %t, error: %v", found, err)
	}
}

func BenchmarkWork(b *testing.B) {
	for _, cost := range []uint32{1, 4, 64, 65536} {
		b.Run(fmt.Sprintf("cost=%d", cost), func(b *testing.B) {
			p, outputs := newPuzzle(b, KindChain, cost), make([]byte, Samples*OutputSize)
			for b.Loop() {
				Work(p, job, 0, outputs)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*Samples), "ns/unit")
		})
	}
}
