//go:build external

package wasm_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"testing"

	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// inNode runs each metered module on each of its jobs, and prints what [outcomes] would.
const inNode = `
console.log(JSON.stringify(JSON.parse(require("fs").readFileSync(0)).map(({ metered, jobs, stateless }) => {
  const module = new WebAssembly.Module(Buffer.from(metered, "base64"));
  let instance;
  return jobs.map((job) => {
    if (!instance || !stateless) instance = new WebAssembly.Instance(module, { assay: { refuel: () => 0n } });
    const { unit, memory, fuel } = instance.exports;
    const plenty = 1n << 40n;
    fuel.value = plenty;
    try {
      const at = unit(...new BigInt64Array(Uint8Array.from(job).buffer), 0n, 1);
      return Buffer.from(memory.buffer, at, 16).toString("hex") + " in " + (plenty - fuel.value) + " steps";
    } catch (error) {
      if (!(error instanceof WebAssembly.RuntimeError)) throw error;
      return "fails";
    }
  });
})));`

// compareWithNode wants Node's outcomes of every engine. Node runs the metered module, as
// wazero does, and Assay's interpreter runs the original, so the rewriting is checked too.
func compareWithNode(t *testing.T, cases []randomCase) {
	input := []map[string]any{}
	for _, c := range cases {
		input = append(input, map[string]any{"metered": must(meter.Parse(c.binary)).Metered(), "jobs": c.jobs, "stateless": c.stateless})
	}
	node := exec.CommandContext(t.Context(), "node", "-e", inNode)
	node.Stdin, node.Stderr = bytes.NewReader(must(json.Marshal(input))), t.Output()
	var want [][]string
	must(0, json.Unmarshal(must(node.Output()), &want))
	for i, c := range cases {
		compareEngines(t, c, want[i])
	}
}

func TestRandomModulesAgreeWithNode(t *testing.T) {
	t.Parallel()
	const casesARun = 250
	var cases []randomCase
	for c := range randomCases() {
		cases = append(cases, c)
		if len(cases) == casesARun {
			compareWithNode(t, cases)
			cases = nil
		}
	}
	compareWithNode(t, cases)
}

// TestArm64AgreesWithNode runs the tests that compare engines on the other processor that a release is built for.
func TestArm64AgreesWithNode(t *testing.T) {
	if runtime.GOARCH == "arm64" {
		t.Skip("the other tests run on arm64 already")
	}
	test := exec.CommandContext(t.Context(), "go", "test", "-tags=external", "-exec=qemu-aarch64-static", "-timeout=0", ".",
		"-run=(Modules|Instruction)Agrees?WithNode|Miscompile|TestVectors", fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-modules=", *randomCount))
	test.Env = append(test.Environ(), "GOARCH=arm64")
	if output, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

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

func TestEveryArithmeticInstructionAgreesWithNode(t *testing.T) {
	t.Parallel()
	var candidates [][]byte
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
	var cases []randomCase
	jobs := edgeJobs(chance{rand.New(rand.NewPCG(1, 2))}, 1000)
	for _, instruction := range candidates {
		if binary := around(t, instruction); binary != nil {
			cases = append(cases, randomCase{name: fmt.Sprintf("instruction %x", instruction), binary: binary, jobs: jobs, stateless: true})
		}
	}
	if want := 128 + 8 + 212; len(cases) != want {
		t.Errorf("%d instructions can be used, want %d", len(cases), want)
	}
	compareWithNode(t, cases)
}
