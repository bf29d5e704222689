//go:build external

package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/protocol"
)

const nextRules = protocol.Version + 1

// releases has the paths of this program, and of one with a further version of the rules.
type releases struct{ this, next string }

func TestARollingUpgrade(t *testing.T) {
	r := releases{get(buildtest.Program(t.TempDir())), get(buildtest.Program(t.TempDir(), buildtest.NextRelease...))}
	t.Run("costs no host any pay", r.rollThroughLoad)
	t.Run("stops those left behind until they are upgraded", r.leaveSomeBehind)
}

// expect runs a command, which must end with an exit code and say some phrases.
func expect(t *testing.T, cmd *exec.Cmd, code int, phrases ...string) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	t.Logf("%v\n%s", cmd.Args[1:], out)
	if cmd.ProcessState.ExitCode() != code {
		t.Fatalf("it ended with %v, want code %d", err, code)
	}
	for _, phrase := range phrases {
		if !strings.Contains(string(out), phrase) {
			t.Fatalf("it did not say %q", phrase)
		}
	}
}

const rollout = `
seed = 1
epochs = 5
relays = 2
swarms = 2
upgrade_from = %q
timing = { work = "4s", validation = "6s", escalation = "6s", period = "1s" }
puzzle = { cost = 1 }
hosts = { count = 100, weights = "lognormal:1.5", mean_score = 512 }
group = [{ behaviour = "fake", count = 10 }]
`

func (r releases) rollThroughLoad(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	in := func(program string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Dir = dir
		return cmd
	}
	check(t, os.WriteFile(filepath.Join(dir, "rollout.toml"), fmt.Appendf(nil, rollout, r.this), 0o600))
	expect(t, in(r.next, "run", "rollout.toml", "--dir", "run", "--report", "report.json", "--equal-priority"), 0)
	var judged report.Report
	check(t, json.Unmarshal(get(os.ReadFile(filepath.Join(dir, "report.json"))), &judged))
	if judged.HonestPay == 0 || judged.HonestPayLostWorst > 0 {
		t.Errorf("honest hosts were paid %d, and one lost %v of an epoch's pay", judged.HonestPay, judged.HonestPayLostWorst)
	}
	const network = "--network=run/network.json"
	expect(t, in(r.next, "audit", network, "run/exports"), 0, fmt.Sprint("under rules ", protocol.Version), fmt.Sprint("under rules ", nextRules))
	expect(t, in(r.this, "audit", network, "run/exports/epoch-4"), 0, "no discrepancy")
	expect(t, in(r.this, "audit", network, "run/exports/epoch-5"), 2, fmt.Sprint("has format version ", nextRules))
}
