package run_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// modulePaths turns the short names in a scenario's text into the paths of modules.
func modulePaths(t *testing.T, text string) string {
	root, err := filepath.Abs("../../../..")
	if err != nil {
		t.Fatal(err)
	}
	quoted := func(path string) string { return fmt.Sprintf("%q", filepath.Join(root, path)) }
	return strings.NewReplacer(
		"MATMUL", quoted("examples/matmul/matmul.wasm"),
		"MIX", quoted("puzzle/wasm/wasmtest/modules/mix.wasm"),
		"TRAPS", quoted("puzzle/wasm/wasmtest/modules/traps.wasm"),
	).Replace(text)
}

// These networks run a module whose units take microseconds, so that passing every claim needs no fast or idle machine.
const smallNetwork = `
keepers = 3
swarms = 2
timing = {work = "6s", validation = "8s", escalation = "2s"}
hosts = {count = 8, mean_score = 256}
`

func TestANetworkFoundedOnAModuleSettlesWithRunnersAndCheatsAndIsRestored(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd, dir := runCommand(t, modulePaths(t, smallNetwork+fmt.Sprintf(`keeper_runner = [%q, "puzzle", "serve", MATMUL]`, binary)+`
relays = 1
puzzle = {kind = MIX, cost = 1}
group = [
  {behaviour = "runner", count = 1, serves = MIX},
  {behaviour = "runner", count = 1, serves = MATMUL},
  {behaviour = "inflate", count = 1, factor = 2.0},
  {behaviour = "fake", count = 2},
]`))
	printed, err := cmd.CombinedOutput()
	// The padder keeps its bond if both bonded samples are right. P8 judges that, and a broken promise is an error.
	for _, want := range []string{"honest claims  7: 7 passed", "10 claims, 7 accepted", "[23] by cheats, 0 by honest hosts"} {
		if err != nil || !regexp.MustCompile(want).Match(printed) {
			t.Fatalf("want %q (%v):\n%s", want, err, printed)
		}
	}
	var logs string
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "swarm*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		logs += string(text)
	}
	if count := strings.Count(logs, `msg="the runner`); count != 1 || !strings.Contains(logs, "the runner gave a wrong output") {
		t.Errorf("only the wrong runner should be reported:\n%s", logs)
	}
	if text, _ := os.ReadFile(filepath.Join(dir, "logs", "keeper-1.log")); !bytes.Contains(text, []byte("the runner gave a wrong output")) {
		t.Errorf("the keepers' wrong runner is not reported:\n%s", text)
	}
	runIn(t, dir, "audit exports")
	// The keepers have stopped, so none can confirm that this is all. The backup is made all the same.
	backup := exec.CommandContext(t.Context(), binary, "keeper", "backup", "backup", "--data", "keeper-1/data", "--network", "network.json")
	backup.Dir = dir
	if out, _ := backup.CombinedOutput(); backup.ProcessState.ExitCode() != 3 || !bytes.Contains(out, []byte("no keeper with a quorum")) {
		t.Fatalf("the backup ends with %v:\n%s", backup.ProcessState, out)
	}
	runIn(t, dir, "init --from-backup backup --waive evidence --dir same --cost 2 --deal 127.0.0.1:7400")
	runIn(t, dir, "init --from-backup backup --waive evidence --dir other --puzzle argon2id --cost 8 --min-score 256 --deal 127.0.0.1:7400")
	module, _ := os.ReadFile("../../../../puzzle/wasm/wasmtest/modules/mix.wasm")
	for name, want := range map[string][]byte{"same": module, "other": nil} {
		layout := setup.Layout(filepath.Join(dir, name))
		network, err := client.ReadNetwork(layout.Network())
		if err != nil {
			t.Fatal(err)
		}
		if genesis, err := setup.LoadGenesis(layout.Genesis(), network); err != nil || !bytes.Equal(genesis.GetModule(), want) {
			t.Errorf("the restored network %q has %d bytes of module, want %d (%v)", name, len(genesis.GetModule()), len(want), err)
		}
	}
}

// runIn runs a command of the program in a folder.
func runIn(t *testing.T, dir, args string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, strings.Fields(args)...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("assay %s: %v\n%s", args, err, out)
	}
}

func TestANetworkChangesToAModuleAndGetsOverABrokenOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	r := mustPlay(t, modulePaths(t, smallNetwork+`
epochs = 3
puzzle = {cost = 1}
group = [{behaviour = "fake", count = 2, zeros = true, score = 100_000}]
change = [{epoch = 2, kind = TRAPS, cost = 1}, {epoch = 3, kind = MIX, cost = 1}]
`))
	broken, repaired := r.Epochs[1], r.Epochs[2]
	if broken.Honest.Claims != 0 || broken.Fake.Abandoned != 2 || broken.TableRule != "stands" {
		t.Errorf("under the broken module nobody should score, and the table should stand: %+v", broken)
	}
	if repaired.Honest.Passed != 8 {
		t.Errorf("under the sound module every host should pass: %+v", repaired)
	}
}
