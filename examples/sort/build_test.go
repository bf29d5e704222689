//go:build external

package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
)

// It needs `npm ci` in this folder.
func TestTheSourceBuildsTheModuleAndItsRunner(t *testing.T) {
	dir := t.TempDir()
	module, runner := filepath.Join(dir, "sort.wasm"), filepath.Join(dir, "sort")
	assay, err := buildtest.Program(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range []*exec.Cmd{
		exec.Command("npm", "run", "build", "--", "-o", module),
		exec.Command("go", "build", "-o", runner),
		exec.Command(assay, "puzzle", "check", module, "--cost", "1", "--runner", runner),
	} {
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", cmd, err, output)
		}
	}
	checkModule(t, module)
}
