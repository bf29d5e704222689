package load

import (
	"context"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func TestOnlyTheLatestModulesAreKeptAndNoneUnderAnotherName(t *testing.T) {
	compiled.entries = nil
	fetches := 0
	load := func(named, given uint64) error {
		_, err := Module(t.Context(), puzzle.ModuleKind(wasmtest.TrapsOn(named)), func(context.Context, string) ([]byte, error) {
			fetches++
			return wasmtest.TrapsOn(given), nil
		})
		return err
	}
	if load(0, 1) == nil {
		t.Fatal("a module with another hash was taken")
	}
	order := []uint64{0}
	for n := range uint64(keptModules) {
		order = append(order, n)
	}
	// One more takes the place of module 0, and module 1 is still kept.
	for _, n := range append(order, keptModules, 1, 0) {
		if err := load(n, n); err != nil {
			t.Fatal(err)
		}
	}
	if want := keptModules + 3; fetches != want {
		t.Errorf("the source was asked %d times, want %d", fetches, want)
	}
}
