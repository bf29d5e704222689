package engines

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/misses"
	"kestrelgrid.example/assay/puzzle"
)

func TestAUnitThatACheckerHasMissedOutlastsItsKeepersRestart(t *testing.T) {
	file, unit := &misses.File{Dir: memdisk.New()}, Unit{Module: [32]byte{1}, Unit: puzzle.Unit{Index: 7}}
	before, after := Missed{Store: file}, Missed{Store: file}
	before.Learn(unit)
	before.Learn(Unit{Module: [32]byte{2}})
	for _, m := range []*Missed{&before, &before, &after} {
		if units, err := m.Load(unit.Module); err != nil || !slices.Equal(units, []puzzle.Unit{unit.Unit}) {
			t.Errorf("the units are %v (%v)", units, err)
		}
	}
	if all := after.All(); !slices.Equal(all, []Unit{unit}) {
		t.Errorf("checkers would be told of %v", all)
	}
}

func TestOnlySoManyUnitsAreLearnt(t *testing.T) {
	var m Missed
	for index := range uint64(4 * MostMissed) {
		m.Learn(Unit{Unit: puzzle.Unit{Index: index / 2}})
	}
	if all := m.All(); len(all) != MostMissed || all[1].Index != 1 {
		t.Errorf("it has %v", all)
	}
}
