package committee

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"kestrelgrid.example/assay/internal/support/canon"
)

// MaxTotal is the largest total weight of a table.
const MaxTotal = math.MaxInt64

// Row is one host in a weight table.
type Row struct {
	ID     []byte
	Weight uint64
	// Class names the hosts that check each other.
	Class string
}

// Seat is a host's stretch [Offset, Offset+Weight) of the weight line.
type Seat struct {
	Offset, Weight uint64
}

// Table lays hosts end to end, in order of class and ID, on the weight line [0, Total).
// It is immutable and safe for concurrent use.
type Table struct {
	rows []Row
	ends []uint64 // where each row's seat ends
	hash []byte
	// stretches has one item for each class that has rows.
	stretches []stretch
}

// stretch is one class's part of the weight line.
type stretch struct {
	Seat
	firstRow uint32
	// ends and guide count from the stretch's start.
	ends  []uint64
	guide guide
}

// NewTable builds a table from rows in any order. It refuses an empty list,
// an ID twice in a class, a zero weight and a total above MaxTotal. The table keeps
// the rows' ID bytes, which must not change afterwards.
func NewTable(rows []Row) (*Table, error) {
	if len(rows) == 0 {
		return nil, errors.New("the weight table has no rows")
	}
	return NewTableOrEmpty(rows)
}

// NewTableOrEmpty is NewTable for a list that may be empty.
func NewTableOrEmpty(rows []Row) (*Table, error) {
	t := &Table{rows: slices.Clone(rows), ends: make([]uint64, len(rows))}
	slices.SortFunc(t.rows, func(a, b Row) int { return cmp.Or(strings.Compare(a.Class, b.Class), bytes.Compare(a.ID, b.ID)) })

	frame := canon.New("table").Uint(uint64(len(rows)))
	var total uint64
	for i, row := range t.rows {
		switch {
		case i > 0 && bytes.Equal(row.ID, t.rows[i-1].ID):
			return nil, fmt.Errorf("host %x is in the weight table twice", row.ID)
		case row.Weight == 0:
			return nil, fmt.Errorf("host %x has zero weight", row.ID)
		case row.Weight > MaxTotal-total:
			return nil, errors.New("the total weight is above 2^63-1")
		}
		total += row.Weight
		t.ends[i] = total
		frame = frame.Bytes(row.ID).Uint(row.Weight)
	}
	t.hash = frame.Sum()
	for first := 0; first < len(t.rows); {
		s := t.stretchFrom(first)
		t.stretches = append(t.stretches, s)
		first += len(s.ends)
	}
	return t, nil
}

// stretchFrom returns the stretch that starts with a row.
func (t *Table) stretchFrom(first int) stretch {
	s := stretch{Seat: Seat{Offset: t.Seat(first).Offset}, firstRow: uint32(first)}
	rows := t.rows[first:]
	s.ends = make([]uint64, sort.Search(len(rows), func(i int) bool { return rows[i].Class != rows[0].Class }))
	for i := range s.ends {
		s.Weight += rows[i].Weight
		s.ends[i] = s.Weight
	}
	s.guide = newGuide(s.ends)
	return s
}

// stretchAt returns the stretch that is exactly a part of the weight line, or nil.
func (t *Table) stretchAt(part Seat) *stretch {
	for i := range t.stretches {
		if t.stretches[i].Seat == part {
			return &t.stretches[i]
		}
	}
	return nil
}

// Len returns the number of rows.
func (t *Table) Len() int { return len(t.rows) }

// Total returns the sum of all weights.
func (t *Table) Total() uint64 {
	if len(t.ends) == 0 {
		return 0
	}
	return t.ends[len(t.ends)-1]
}

// Row returns row i, counted along the weight line. Its ID must not be changed.
func (t *Table) Row(i int) Row { return t.rows[i] }

// Seat returns the seat of row i.
func (t *Table) Seat(i int) Seat {
	return Seat{Offset: t.ends[i] - t.rows[i].Weight, Weight: t.rows[i].Weight}
}

// Find returns the index of the row with this ID, and whether there is one.
func (t *Table) Find(id []byte) (int, bool) {
	for i := range t.stretches {
		s := &t.stretches[i]
		at, found := slices.BinarySearchFunc(t.rows[s.firstRow:][:len(s.ends)], id, func(row Row, id []byte) int {
			return bytes.Compare(row.ID, id)
		})
		if found {
			return int(s.firstRow) + at, true
		}
	}
	return 0, false
}

// Class returns the first row of a class, how many it has, and their total weight.
func (t *Table) Class(name string) (first, rows int, total uint64) {
	for i := range t.stretches {
		if s := &t.stretches[i]; t.rows[s.firstRow].Class == name {
			return int(s.firstRow), len(s.ends), s.Weight
		}
	}
	return 0, 0, 0
}

// Hash returns a digest of every ID and weight.
func (t *Table) Hash() []byte { return bytes.Clone(t.hash) }
