//go:build mutants

package ledger_test

import (
	"bytes"
	"os/exec"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

// TestPlantedBugsOfKeysAreCaught builds the tests of grants and recovery with each bug, and expects one to fail.
func TestPlantedBugsOfKeysAreCaught(t *testing.T) {
	for name, bug := range map[string]bt.Mutation{
		"a grant has every right":        bt.Never("grant-right"),
		"a grant never ends":             bt.Never("grant-end"),
		"a grant has no limit":           bt.Never("grant-limit"),
		"spending is forgotten":          bt.Rewrite("grant-spent", "$place = $grant", "_ = $grant"),
		"a grant revives refused orders": bt.Rewrite("grant-cutoff", "$subjects = $more", "_ = $more"),
		"no key is frozen":               bt.Never("frozen-key"),
		"a takeover does not wait":       bt.Rewrite("takeover-delay", "$begun && $over", "$begun"),
		"a takeover can be replayed":     bt.Never("takeover-replay"),
		"an appointment does not wait":   bt.Rewrite("appointment-delay", "$first || $countersigned", "true"),
		"any key signs for an owner":     bt.Never("owner-key"),
	} {
		t.Run(name, func(t *testing.T) {
			overlay, err := bt.Overlay(t.TempDir(), bug)
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-run", "Grant|RecoveryKey|Takeover").CombinedOutput()
			if !bytes.Contains(out, []byte("--- FAIL")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
		})
	}
}
