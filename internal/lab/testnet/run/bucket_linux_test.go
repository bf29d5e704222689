package run_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestEpochsThatKeepersPruneAreAuditedWithTheirProofs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd, dir := runCommand(t, `
epochs = 3
keepers = 3
swarms = 1
bucket = true
timing = {work = "4s", validation = "6s", escalation = "10s", period = "4s"}
puzzle = {cost = 1}
hosts = {count = 6, mean_score = 512}`)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if out, err := exec.Command(binary, "audit", filepath.Join(dir, "exports")).CombinedOutput(); err != nil {
		t.Errorf("the exports fail their audit: %v\n%s", err, out)
	}
}
