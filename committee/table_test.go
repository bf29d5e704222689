package committee

import (
	"bytes"
	"math"
	"strings"
	"testing"
)

func TestSeatsLieEndToEndInOrderOfID(t *testing.T) {
	rows := []Row{{ID: []byte("b"), Weight: 1 << 40}, {ID: []byte("ab"), Weight: 3}, {ID: []byte("a"), Weight: 2}}
	table := mustTable(t, rows)
	if string(rows[0].ID) != "b" {
		t.Error("the caller's rows were reordered")
	}
	if table.Len() != 3 || table.Total() != 1<<40+5 {
		t.Errorf("got %d rows with total %d", table.Len(), table.Total())
	}
	for id, want := range map[string]Seat{"a": {0, 2}, "ab": {2, 3}, "b": {5, 1 << 40}} {
		if i, found := table.Find([]byte(id)); !found || table.Seat(i) != want {
			t.Errorf("%s: found %v at row %d, want seat %v", id, found, i, want)
		}
	}
	for _, id := range []string{"", "aa", "c"} {
		if _, found := table.Find([]byte(id)); found {
			t.Errorf("found %q", id)
		}
	}
}

func TestBadTablesAreRefusedAtEntry(t *testing.T) {
	for name, c := range map[string]struct {
		rows []Row
		want string
	}{
		"empty":            {nil, "no rows"},
		"zero weight":      {rowsOf(5, 0), "zero weight"},
		"repeated ID":      {append(rowsOf(1, 2), rowsOf(3)...), "twice"},
		"2^63-1 and 1":     {rowsOf(MaxTotal, 1), "above 2^63-1"},
		"a sum that wraps": {rowsOf(2, math.MaxUint64), "above 2^63-1"},
	} {
		if _, err := NewTable(c.rows); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestTableHashFramesEveryField(t *testing.T) {
	for name, pair := range map[string][2][]Row{
		"one weight changed by 1": {rowsOf(5, 7), rowsOf(5, 8)},
		"weights swapped":         {rowsOf(5, 7), rowsOf(7, 5)},
		"p1, 11 and p11, 1":       {{{ID: []byte("p1"), Weight: 11}}, {{ID: []byte("p11"), Weight: 1}}},
	} {
		a, b := mustTable(t, pair[0]), mustTable(t, pair[1])
		if bytes.Equal(a.Hash(), b.Hash()) {
			t.Errorf("%s: same hash", name)
		}
		if Offline(a, seal(0)).shuffle.salt == Offline(b, seal(0)).shuffle.salt {
			t.Errorf("%s: the same seed gave the same draw", name)
		}
	}
}
