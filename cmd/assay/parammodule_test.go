package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// puzzleFlags returns the flags that choose a module, which it writes to a file.
func puzzleFlags(t *testing.T, module []byte) []string {
	path := filepath.Join(t.TempDir(), "benchmark.wasm")
	if err := os.WriteFile(path, module, 0o600); err != nil {
		t.Fatal(err)
	}
	return []string{"--puzzle", path, "--cost", "1", "--min-score", "256"}
}

// foundWith runs `assay init` in a new folder, and returns the genesis.
func foundWith(t *testing.T, args ...string) (*pb.Checkpoint, error) {
	layout := setup.Layout(t.TempDir())
	if _, err := outputOf(initCommand(), append(args, "--dir", string(layout), "--deal", "127.0.0.1:7400")...); err != nil {
		if made, _ := os.ReadDir(string(layout)); len(made) > 0 {
			t.Errorf("a refused init left %v", made)
		}
		return nil, err
	}
	_, genesis, err := (&networkFile{layout.Network()}).readWithGenesis("")
	return genesis, err
}

func TestInitAndParamsRefuseAModuleThatFailsTheCheck(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, hosts := keepertest.New(t, keepertest.Options{}), fileHolding(t, "name,weight\na,1000\n")
	for want, flags := range map[string][]string{
		"trapped":      puzzleFlags(t, wasmtest.Traps()),
		"steps":        puzzleFlags(t, wasmtest.Loops()),
		"import":       puzzleFlags(t, wasmtest.ImportsFiles()),
		"too large":    puzzleFlags(t, wasmtest.TooLarge()),
		"is empty":     puzzleFlags(t, nil),
		"no such file": {"--puzzle", "absent.wasm"},
		"give --cost":  puzzleFlags(t, wasmtest.Mix())[:2],
		"module":       {"--puzzle", puzzle.ModuleKind([]byte("unknown")), "--cost", "1", "--min-score", "256"},
	} {
		expectOn(t, c, paramsCommand(), exitBadInput, want, append(flags, "--force")...)
		if _, err := foundWith(t, append(flags, "--force", "--hosts", hosts)...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("init %v gives %v, want %q", flags, err, want)
		}
	}
	for _, module := range [][]byte{wasmtest.Traps(), wasmtest.ImportsFiles()} {
		_, err := foundWith(t, append(puzzleFlags(t, module), "--hosts", hosts)...)
		if text := fmt.Sprint(err); !strings.Contains(text, "benchmark.wasm: ") || strings.Contains(text, puzzle.ModuleKind(module)) {
			t.Errorf("a refused module is not named by its file: %v", err)
		}
	}
	genesis, err := foundWith(t, append(puzzleFlags(t, wasmtest.Largest()), "--hosts", hosts)...)
	if err != nil || !bytes.Equal(genesis.GetModule(), wasmtest.Largest()) {
		t.Fatalf("the largest module gives a genesis with %d bytes of it (%v)", len(genesis.GetModule()), err)
	}
	network := &pb.Network{GenesisHash: protocol.CheckpointHash(genesis)}
	genesis.GetModule()[1000]++
	if setup.IsGenesisOf(network, genesis) {
		t.Error("a genesis with a damaged module is taken for the network's")
	}
}

func TestAnOrderedModuleIsTheNextPuzzleAndIsAudited(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, module := keepertest.New(t, keepertest.Options{}), wasmtest.Mix()
	expectOn(t, c, paramsCommand(), 0, puzzle.ModuleKind(module), puzzleFlags(t, module)...)
	expectOn(t, c, paramsCommand(), exitBadInput, "steps", "--cost", "4000000000", "--force")
	expectOn(t, c, paramsCommand(), 0, puzzle.ModuleKind(module), "--fee", "7")
	c.Play()
	c.Play()
	expectOn(t, c, explainCommand(), 0, "passed", "--epoch", "2", "--host", "host-0")

	export := filepath.Join(t.TempDir(), "epoch-2")
	expectOn(t, c, exportCommand(), 0, "", "--epoch", "2", "--out", export)
	expectOn(t, c, auditCommand(), 0, "4 claims: 4 passed", export)
}

func TestOtherSettingsCanChangeWhileTheModuleIsBroken(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.UseModule(wasmtest.Traps())
	expectOn(t, c, paramsCommand(), 0, "45s", "--validation", "45s")
	expectOn(t, c, paramsCommand(), 0, "", append(puzzleFlags(t, wasmtest.Mix()), "--at-once")...)
	if got := c.Epoch().GetParams().GetPuzzle(); got != puzzle.ModuleKind(wasmtest.Mix()) {
		t.Errorf("the open epoch's puzzle is %s", got)
	}
}

func TestExplainSaysWhetherTheModuleIsWhyAClaimWasAbandoned(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for want, module := range map[string][]byte{"module fails on sample 0, which is unit": wasmtest.Traps(), "module fails on none": wasmtest.Mix()} {
		c := keepertest.New(t, keepertest.Options{})
		c.UseModule(module)
		epoch := c.Seal(c.Hosts...).GetNumber()
		c.RunTo(epoch+1, pb.Phase_PHASE_WORK)
		for _, text := range []string{"abandoned", want} {
			expectOn(t, c, explainCommand(), 0, text, "--epoch", fmt.Sprint(epoch), "--host", "host-0")
		}
	}
}

func TestInitWarnsOfAWindowTooShortForAModulesChecks(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	hosts := fileHolding(t, "name,weight\na,1000\n")
	for window, want := range map[string]bool{"100ms": true, "12h": false} {
		var stderr strings.Builder
		cmd := initCommand()
		cmd.SetOut(io.Discard)
		cmd.SetErr(&stderr)
		cmd.SetArgs([]string{
			"--puzzle", exampleModule, "--cost", "4", "--min-score", "256", "--validation", window,
			"--hosts", hosts, "--dir", t.TempDir(), "--deal", "127.0.0.1:7400",
		})
		if err := cmd.Execute(); err != nil || strings.Contains(stderr.String(), "lengthen --validation") != want {
			t.Errorf("with a window of %s it says %q, and gives %v", window, &stderr, err)
		}
	}
}
