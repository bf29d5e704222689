package misses

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/puzzle"
)

func TestTheNewestUnitsOfEachModuleAreKeptBesideDamage(t *testing.T) {
	f := &File{Dir: memdisk.New()}
	if err := disk.WriteFile(f.Dir, Name, []byte("00 1")); err != nil {
		t.Fatal(err)
	}
	var want []puzzle.Unit
	for index := range uint64(2 * mostLines) {
		module, unit := [32]byte{byte(index % 2)}, puzzle.Unit{Job: puzzle.Job{31: 7}, Index: index}
		if err := f.Add(module, unit); err != nil {
			t.Fatal(err)
		}
		if index%2 == 0 {
			want = slices.Insert(want[:min(len(want), mostLines/2-1)], 0, unit)
		}
		if got, err := f.Load([32]byte{}); err != nil || !slices.Equal(got, want) {
			t.Fatalf("after unit %d it has %v, want %v (%v)", index, got, want, err)
		}
	}
}
