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
func drawChain(t *rapid.T) (chain, Job) {
	steps := rapid.OneOf(rapid.Uint32Range(1, 600), rapid.SampledFrom([]uint32{255, 256, 257, 512, 513}))
	return chain{steps.Draw(t, "steps")}, Job(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "job"))
}

func drawUnits(t *rapid.T, least, most int) []Unit {
	units := make([]Unit, rapid.IntRange(least, most).Draw(t, "units"))
	for i := range units {
		units[i] = Unit{Job: NewJob(network, rapid.Uint64().Draw(t, "epoch"), challenge, host), Index: rapid.Uint64().Draw(t, "index")}
	}
	return units
}

func wantOutputs(t *rapid.T, p Puzzle, units []Unit, outputs []Output) {
	for i, unit := range units {
		if outputs[i] != p.Unit(unit.Job, unit.Index) {
			t.Fatalf("output %d is wrong", i)
		}
	}
}

func TestComputeEqualsOneUnitAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, _ := drawChain(t)
		p := rapid.SampledFrom([]Puzzle{c, argon{minArgonKiB}}).Draw(t, "puzzle")
		units := drawUnits(t, 0, 3*Lanes+2)
		outputs := make([]Output, len(units))
		if err := Compute(t.Context(), p, units, outputs); err != nil {
			t.Fatal(err)
		}
		wantOutputs(t, p, units, outputs)
	})
}

func TestWorkEqualsOneUnitAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, job := drawChain(t)
		first := rapid.OneOf(rapid.Uint64Max(MaxScore), rapid.Uint64Range(1<<32-Lanes, 1<<32)).Draw(t, "first")
		n := rapid.Uint64Max(3*Lanes+2).Draw(t, "n")
		outputs := make([]byte, n*OutputSize)
		if err := Work(t.Context(), p, job, first, outputs); err != nil {
			t.Fatal(err)
		}
		for i := range n {
			if outputAt(outputs, i) != p.Unit(job, first+i) {
				t.Fatalf("output %d is wrong", i)
			}
		}
	})
}

// cancelling ends a context during its first unit, and counts its units.
type cancelling struct {
	cancel func()
	units  int
}

func (c *cancelling) Unit(Job, uint64) Output {
	c.units++
	c.cancel()
	return Output{1}
}

func TestOtherPuzzlesStopAfterOneUnit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	p := &cancelling{cancel: cancel}
	err := Compute(ctx, p, make([]Unit, Lanes), make([]Output, Lanes))
	if p.units != 1 || !errors.Is(err, context.Canceled) {
		t.Fatalf("computed %d units, and gave %v", p.units, err)
	}
}

// One unit of this chain takes minutes, on every path.
func TestWorkAtTheHighestCostCanBeCancelled(t *testing.T) {
	p := newPuzzle(t, KindChain, math.MaxUint32)
	for _, units := range []int{1, 2, Lanes} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		outputs := make([]byte, units*OutputSize)
		err := Work(ctx, p, job, 0, outputs)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || outputAt(outputs, 0) != (Output{}) {
			t.Errorf("%d units gave %x, %v", units, outputs, err)
		}
	}
}

func BenchmarkCompute(b *testing.B) {
	for _, cost := range []uint32{1, 1024, 65536} {
		b.Run(fmt.Sprintf("cost=%d", cost), func(b *testing.B) {
			p, units, outputs := newPuzzle(b, KindChain, cost), make([]Unit, Lanes), make([]Output, Lanes)
			for b.Loop() {
				if err := Compute(b.Context(), p, units, outputs); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*Lanes)/float64(cost), "ns/hash")
		})
	}
}
