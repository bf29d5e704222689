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

func TestTheNewestTrialsAreKeptAndNoneThatIsDamaged(t *testing.T) {
	f := &File{Dir: memdisk.New()}
	for n := range byte(2 * (mostTrials + 1)) {
		if err := f.SaveTrial([32]byte{n / 2}, []byte{n, n, n}); err != nil {
			t.Fatal(err)
		}
	}
	text, _ := disk.ReadFile(f.Dir, TrialsName)
	text[len(text)-2] ^= 1
	if err := disk.WriteFile(f.Dir, TrialsName, text); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[byte][]byte{0: nil, 1: nil, 2: {5, 5, 5}} {
		if got, err := f.LoadTrial([32]byte{name}); err != nil || !slices.Equal(got, want) {
			t.Errorf("trial %d is %v, want %v (%v)", name, got, want, err)
		}
	}
}
