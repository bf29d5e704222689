//go:build mutants

package sim

import (
	"bytes"
	"os/exec"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

func TestPlantedBugsOfCashAreCaught(t *testing.T) {
	for name, bug := range map[string]bt.Mutation{
		"no credit is held":           bt.Always("hold-credit"),
		"an address does not wait":    bt.Rewrite("address-waits", "$waits && $over", "$waits"),
		"a withdrawal is never spent": bt.Always("serve-withdrawal"),
		"a token is never used up":    bt.Always("use-token-up"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bt.Overlay(t.TempDir(), bug)
			if err != nil {
				t.Fatal(err)
			}
			tests := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-run", "CustomersServe")
			if out, _ := tests.CombinedOutput(); !bytes.Contains(out, []byte("cash broken")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
		})
	}
}
