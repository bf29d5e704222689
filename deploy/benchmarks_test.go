//go:build external && linux

package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

func TestBenchmarksPageWorksAsWritten(t *testing.T) {
	const example = "../examples/matmul"
	dir := t.TempDir()
	get(0, os.CopyFS(dir, os.DirFS(example)))
	get(0, os.Remove(filepath.Join(dir, "matmul.wasm")))
	followPage(t, "benchmarks.md", dir)
	read := func(name string) string { return string(get(os.ReadFile(filepath.Join(dir, name)))) }

	for _, host := range []string{"alpha", "bravo", "charlie"} {
		// This is its row of `assay results`. Its own log may end before it has read the settlement.
		paid := regexp.MustCompile(`(?m)^1 +` + host + ` +\d+ +[a-z ]+ [1-9]\d* +0 `)
		if !paid.MatchString(read("page.log")) {
			t.Errorf("%s was not paid for epoch 1", host)
		}
	}
	if log := read("charlie.log"); !strings.Contains(log, "the runner passed its tests") || strings.Contains(log, "the runner failed") {
		t.Error("charlie did not work with its runner")
	}

	// Another release of clang gives other bytes, so the outputs are what must be the same.
	var outputs [2][puzzle.Samples * puzzle.OutputSize]byte
	for i, folder := range []string{example, dir} {
		module := get(wasm.Load(t.Context(), get(os.ReadFile(filepath.Join(folder, "matmul.wasm")))))
		get(0, puzzle.Work(t.Context(), module.Puzzle(3), puzzle.NewJob(nil, 1, nil, nil), 0, outputs[i][:]))
	}
	if outputs[0] != outputs[1] {
		t.Error("the committed module is not what its source builds")
	}
}
