//go:build external

package wasm_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os/exec"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// inNode runs each metered module on each job, and prints the outputs.
const inNode = `
const { modules, jobs } = JSON.parse(require("fs").readFileSync(0));
console.log(JSON.stringify(modules.map((hex) => {
  const module = new WebAssembly.Module(Buffer.from(hex, "hex"));
  const { unit, memory } = new WebAssembly.Instance(module, { assay: { refuel: () => 1000n } }).exports;
  return jobs.map((job) => {
    try {
      const at = unit(...new BigInt64Array(Uint8Array.from(job).buffer), 0n, 1);
      return Buffer.from(memory.buffer, at, 16).toString("hex");
    } catch (error) {
      if (!(error instanceof WebAssembly.RuntimeError)) throw error;
      return "00".repeat(16);
    }
  });
})));`

// access is how a value of one type is loaded and stored.
type access struct{ load, store []byte }

var (
	i32, i64, f32, f64 = access{[]byte{0x28}, []byte{0x36}}, access{[]byte{0x29}, []byte{0x37}}, access{[]byte{0x2a}, []byte{0x38}}, access{[]byte{0x2b}, []byte{0x39}}
	v128               = access{[]byte{0xfd, 0}, []byte{0xfd, 11}}
)

// around returns a module that gives the halves of the job to an instruction, and outputs its result.
// It finds the instruction's types by trying them, and returns nil if none fit.
func around(t *testing.T, instruction []byte) []byte {
	const jobAt = 16
	var storeJob []byte
	for word := range byte(4) {
		storeJob = join(storeJob, []byte{0x41, jobAt, 0x20, word, 0x37, 0, 8 * word})
	}
	all := []access{v128, i32, i64, f32, f64}
	signatures := [][]access{{v128, v128, v128}}
	for _, a := range all {
		signatures = append(signatures, []access{a}, []access{a, a}, []access{v128, a})
	}
	for _, arguments := range signatures {
		code := join(storeJob, []byte{0x41, 0})
		for i, a := range arguments {
			code = join(code, []byte{0x41, jobAt}, a.load, []byte{0, []byte{0, 16, 8}[i]})
		}
		for _, result := range all {
			// Inside a block, an argument that is left over makes the module invalid.
			binary := running(join([]byte{0x02, 0x40}, code, instruction, result.store, []byte{0, 0, 0x0b})...)
			if _, err := wasm.Load(t.Context(), binary); err == nil {
				return binary
			}
		}
	}
	return nil
}

// edgeJobs returns jobs whose lanes are the values at which processors tend to differ, or random.
func edgeJobs() (jobs []puzzle.Job) {
	rng := rand.New(rand.NewPCG(1, 2))
	floats := []float64{0, 0.5, 1, 1.5, 2.5, 0x1p31, 0x1p31 - 1, 0x1p32, 0x1p63, 0x1p64, 1e-45, 5e-324, math.MaxFloat32, math.Inf(1), math.NaN()}
	lane := func(size int, isFloat bool) uint64 {
		sign, float := uint64(1)<<(8*size-1), floats[rng.IntN(len(floats))]
		switch {
		case rng.IntN(5) == 0:
			return rng.Uint64()
		case isFloat && size == 4:
			return uint64(math.Float32bits(float32(float))) | sign&rng.Uint64()
		case isFloat && size == 8:
			return math.Float64bits(float) | sign&rng.Uint64()
		}
		return []uint64{0, 1, sign, sign - 1, math.MaxUint64, math.MaxUint64 - sign>>9, uint64(8 * size)}[rng.IntN(7)]
	}
	for range 1000 {
		size, isFloat := 1<<rng.IntN(4), rng.IntN(2) == 0
		var job []byte
		for len(job) < len(puzzle.Job{}) {
			job = append(job, binary.LittleEndian.AppendUint64(nil, lane(size, isFloat))[:size]...)
		}
		jobs = append(jobs, puzzle.Job(job))
	}
	return jobs
}

func TestEveryArithmeticInstructionAgreesWithNode(t *testing.T) {
	var candidates, instructions, modules [][]byte
	for op := 0x45; op <= 0xc4; op++ {
		candidates = append(candidates, []byte{byte(op)})
	}
	for op := range byte(8) {
		candidates = append(candidates, []byte{0xfc, op})
	}
	for op := 14; op < 256; op++ {
		if takesLane := op >= 21 && op <= 34; takesLane {
			candidates = append(candidates, []byte{0xfd, byte(op), 1})
		} else if touchesMemory := op >= 84 && op <= 93; !touchesMemory {
			candidates = append(candidates, join([]byte{0xfd}, number(op)))
		}
	}
	var metered []string
	for _, instruction := range candidates {
		if binary := around(t, instruction); binary != nil {
			instructions, modules = append(instructions, instruction), append(modules, binary)
			metered = append(metered, hex.EncodeToString(must(meter.Parse(binary)).Metered()))
		}
	}
	if want := 128 + 8 + 212; len(modules) != want {
		t.Errorf("%d instructions can be used, want %d", len(modules), want)
	}

	jobs := edgeJobs()
	node := exec.CommandContext(t.Context(), "node", "-e", inNode)
	node.Stdin, node.Stderr = bytes.NewReader(must(json.Marshal(map[string]any{"modules": metered, "jobs": jobs}))), t.Output()
	var want [][]string
	must(0, json.Unmarshal(must(node.Output()), &want))
	for i, binary := range modules {
		p := load(binary).Puzzle(1)
		for j, job := range jobs {
			if got := p.Unit(job, 0); hex.EncodeToString(got[:]) != want[i][j] {
				t.Errorf("instruction %x gives %x on %x, and %s in Node", instructions[i], got, job, want[i][j])
				break
			}
		}
	}
}
