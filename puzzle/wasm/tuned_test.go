package wasm_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// sipping runs a rewritten module with a few steps at a time, so that it refuels at every kind of place.
type sipping struct {
	runtime  wazero.Runtime
	compiled wazero.CompiledModule
	// trace hashes the fuel at each refuel. A unit runs out of steps once left falls to zero.
	trace, sip uint64
	left       int
}

func newSipping(ctx context.Context, config wazero.RuntimeConfig, binary []byte) *sipping {
	s := &sipping{runtime: wazero.NewRuntimeWithConfig(ctx, config)}
	refuel := func(fuel uint64) uint64 {
		s.trace = s.trace*1_000_003 + fuel
		if s.left--; s.left == 0 {
			panic(errors.New("out of steps"))
		}
		return s.trace >> 8 % s.sip
	}
	must(s.runtime.NewHostModuleBuilder(meter.ImportModule).NewFunctionBuilder().WithFunc(refuel).Export(meter.ImportRefuel).Instantiate(ctx))
	s.compiled = must(s.runtime.CompileModule(ctx, binary))
	return s
}

// outcome returns all that can be seen of a unit, but for which trap ended it and what its memory then held.
func (s *sipping) outcome(ctx context.Context, job puzzle.Job, fuel ration) string {
	s.trace, s.sip, s.left = 0, fuel.sip, fuel.refuels
	instance := must(s.runtime.InstantiateModule(ctx, s.compiled, wazero.NewModuleConfig().WithName("")))
	defer instance.Close(ctx)
	arguments := []uint64{0, 0, 0, 0, 0, 1}
	for i, b := range job {
		arguments[i/8] |= uint64(b) << (i % 8 * 8)
	}
	results, err := instance.ExportedFunction(meter.ExportUnit).Call(ctx, arguments...)
	memory, _ := instance.Memory().Read(0, instance.Memory().Size())
	state := fmt.Sprint("refuels ", s.trace, ", fuel ", instance.ExportedGlobal(meter.ExportFuel).Get(),
		", stack ", api.DecodeU32(instance.ExportedGlobal(meter.ExportStack).Get()), ", bytes ", len(memory))
	switch {
	case err == nil:
		return fmt.Sprintf("%d in %x, %s", api.DecodeU32(results[0]), crc32.ChecksumIEEE(memory), state)
	case strings.HasPrefix(err.Error(), "wasm error: "):
		return "a trap, " + state
	}
	return fmt.Sprintf("no steps in %x, %s", crc32.ChecksumIEEE(memory), state)
}

// ration gives a unit fewer than sip steps at a time, and ends it at its so manyth refuel.
type ration struct {
	sip     uint64
	refuels int
}

var plenty = ration{1 << 20, -1}

// compareTuned wants the tuned module, compiled, to do what the metered one does in wazero's interpreter.
func compareTuned(t *testing.T, c randomCase, rations ...ration) {
	ctx, parsed := t.Context(), must(meter.Parse(c.binary))
	plain, tuned := newSipping(ctx, wazero.NewRuntimeConfigInterpreter(), parsed.Metered()), newSipping(ctx, wazero.NewRuntimeConfigCompiler(), parsed.Tuned())
	defer plain.runtime.Close(ctx)
	defer tuned.runtime.Close(ctx)
	for _, job := range c.jobs {
		for _, fuel := range rations {
			if got, want := tuned.outcome(ctx, job, fuel), plain.outcome(ctx, job, fuel); got != want {
				t.Errorf("%s, job %x, %+v: tuned it gives\n%s, want\n%s", c.name, job, fuel, got, want)
				return
			}
		}
	}
}

func TestTunedCodeDoesWhatMeteredCodeDoes(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*randomCount; seed += shapedEvery {
		c := shapedCase(seed)
		compareTuned(t, c, plenty, ration{1, -1}, ration{300, -1}, ration{50, 1 + len(c.binary)%16})
	}
}

func TestAMaskComparedWithZeroIsNotMiscompiled(t *testing.T) {
	const i32And, i32Shl, i32Eq, i32GeU = 0x71, 0x74, 0x46, 0x4f
	zero, mask := []byte{0x41, 0}, []byte{0x20, 0, 0xa7, 0x20, 1, 0xa7, i32And}
	storeIf := []byte{0x04, 0x40, 0x41, 0, 0x41, 1, 0x36, 0, 0, 0x0b}
	for op := byte(i32Eq); op <= i32GeU; op++ {
		for _, operands := range [][]byte{join(zero, mask), join(mask, zero), join(zero, mask, zero, []byte{i32Shl})} {
			binary, jobs := running(join(operands, []byte{op}, storeIf)...), edgeJobs(chance{rand.New(rand.NewPCG(1, 3))}, 8)
			compareEngines(t, randomCase{name: fmt.Sprintf("comparison %x of %x", op, operands), binary: binary, jobs: jobs}, nil)
		}
	}
}

func TestDeadCodeMayPassAMissingOperandThroughALocal(t *testing.T) {
	t.Parallel()
	const leave, tee, setAndGet = "\x41\x00\x0f", "\x22\x05", "\x21\x05\x20\x05"
	for name, use := range map[string]string{
		"load": "\x28\x00\x00", "sum": "\x41\x01\x6a", "comparison": "\x41\x00\x48", "divisor": "\x20\x05\x6e",
	} {
		for _, pass := range []string{tee, setAndGet} {
			compareEngines(t, randomCase{name: name, binary: running([]byte(leave + pass + use + "\x1a")...), jobs: make([]puzzle.Job, 1)}, nil)
		}
	}
}
