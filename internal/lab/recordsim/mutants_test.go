//go:build mutants

package recordsim

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/buildtest/inject"
)

// TestPlantedBugsAreCaught builds the tests once with every bug, turns one on at a time, and expects a failure.
// Most show within a few dozen schedules, so it searches on from a seed. One that a change has spoilt only costs time.
//
//	go test ./internal/lab/recordsim -tags mutants -run Planted -v
func TestPlantedBugsAreCaught(t *testing.T) {
	var mutations []buildtest.Mutation
	for _, b := range bugs {
		mutations = append(mutations, b.mutation())
	}
	dir := t.TempDir()
	overlay, err := buildtest.Overlay(dir, mutations...)
	if err != nil {
		t.Fatal(err)
	}
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet", "off", "-overlay", overlay, "-o", dir, ".", "../../consensus/voting", "../../consensus/engine")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	failure := regexp.MustCompile(`-replay \d+: ".*" is broken|--- FAIL: \w+`)
	for _, b := range bugs {
		t.Run(b.guard, func(t *testing.T) {
			t.Parallel()
			program := cmp.Or(unitTested[b.guard], "recordsim")
			var args []string
			script := scripts[b.guard]
			if script == "" && program == "recordsim" {
				script = "TestSchedules$/^4-keepers-liar-old"
			}
			if script != "" {
				args = []string{"-test.run", "^" + script + "$"}
			}
			if strings.HasPrefix(script, "TestSchedules") {
				args = append(args, "-schedules", "3000", "-violations", "1", "-first", fmt.Sprint(firstSeeds[b.guard]))
			}
			run := exec.CommandContext(t.Context(), filepath.Join(dir, program+".test"), append(args, "-test.failfast")...)
			run.Env = append(run.Environ(), inject.BugVariable+"="+b.guard, "ASSAY_TESTS=full", "GOMAXPROCS=1")
			out, _ := run.CombinedOutput()
			caught := failure.FindAll(out, -1)
			if len(caught) == 0 {
				t.Fatalf("not caught:\n%.2000s", out)
			}
			t.Logf("%s", caught[len(caught)-1])
		})
	}
}

func TestEveryRuleHasAPlantedBug(t *testing.T) {
	guard := regexp.MustCompile(`(?m)guard: ([a-z-]+)$`)
	for _, folder := range []string{"voting", "engine"} {
		paths, globErr := filepath.Glob(filepath.Join("../../consensus", folder, "*.go"))
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err := cmp.Or(globErr, err); err != nil {
				t.Fatal(err)
			}
			for _, match := range guard.FindAllSubmatch(text, -1) {
				name := string(match[1])
				if harmless[name] == "" && !slices.Contains(elsewhere, name) && !slices.ContainsFunc(bugs, func(b bug) bool { return b.guard == name }) {
					t.Errorf("no bug breaks the guard %s in %s", name, path)
				}
			}
		}
	}
}
