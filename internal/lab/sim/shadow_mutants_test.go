//go:build mutants

package sim

import (
	"bytes"
	"os/exec"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

func TestPlantedBugsOfTheShadowAreCaught(t *testing.T) {
	for name, bug := range map[string]bt.Mutation{
		"a part of a list goes live": bt.Rewrite("whole-list", "$none || $some", "$none"),
		"no absent host is awaited":  bt.Never("await-absent"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bt.Overlay(t.TempDir(), bug)
			if err != nil {
				t.Fatal(err)
			}
			tests := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-run", "ShadowsGoLive", "-shadows", "4")
			tests.Env = append(tests.Environ(), "ASSAY_TESTS=full", "TMPDIR="+t.TempDir())
			if out, _ := tests.CombinedOutput(); !bytes.Contains(out, []byte("shadow broken")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
		})
	}
}
