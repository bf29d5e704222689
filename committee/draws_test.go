package committee

import (
	"slices"
	"testing"
)

func TestEachClassChecksOnlyItself(t *testing.T) {
	var rows []Row
	for i := range 30 {
		rows = append(rows, Row{ID: []byte{byte(i)}, Weight: uint64(1+i) << (10 * (i % 3)), Class: []string{"", "a", "b"}[i%3]})
	}
	table := mustTable(t, rows)
	// Class a has claims 7 to 9, and no committees.
	classOf := slices.Concat(slices.Repeat([]string{""}, 7), slices.Repeat([]string{"a"}, 3), slices.Repeat([]string{"b"}, 12))
	stretch := func(class string) Seat {
		first, _, total := table.Class(class)
		return Seat{table.Seat(first).Offset, total}
	}
	draws := Draws{NewClassDraw(seal(0), 1, 0, 7, Slots, stretch("")), NewClassDraw(seal(0), 1, 10, 12, Slots, stretch("b"))}
	held := make([][]Place, table.Len())
	for claim, class := range classOf {
		members := draws.Committee(table, claim)
		if (members == nil) != (class == "a") {
			t.Fatalf("claim %d of class %q has %d slots", claim, class, len(members))
		}
		for slot, row := range members {
			if got := table.Row(int(row)).Class; got != class {
				t.Fatalf("a host of class %q checks claim %d of class %q", got, claim, class)
			}
			held[row] = append(held[row], Place{uint32(claim), uint16(slot)})
		}
	}
	for row, want := range held {
		if found, _ := table.Find(table.Row(row).ID); found != row {
			t.Errorf("row %d is found at %d", row, found)
		}
		var had, listed []Place
		holding := draws.Holding(table.Seat(row))
		for claim := range uint32(len(classOf)) {
			for slot := range uint16(Slots) {
				if holding.Has(Place{claim, slot}) {
					had = append(had, Place{claim, slot})
				}
			}
			for slot := range holding.SlotsOn(claim) {
				listed = append(listed, Place{claim, slot})
			}
		}
		if !slices.Equal(draws.Places(table.Seat(row), nil), want) || !slices.Equal(had, want) || !slices.Equal(listed, want) {
			t.Errorf("row %d finds other slots from its seat than the committees give it", row)
		}
	}
}

func TestAnEmptyTable(t *testing.T) {
	table, err := NewTableOrEmpty(nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, found := table.Find([]byte{1}); found || table.Len() != 0 || table.Total() != 0 {
		t.Errorf("it has %d rows of weight %d", table.Len(), table.Total())
	}
}
