package committee

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
)

// MaxTotal is the largest total weight of a table.
const MaxTotal = math.MaxInt64

// Row is one host in a weight table.
type Row struct {
	ID     []byte
	Weight uint64
}

// Seat is a host's stretch [Offset, Offset+Weight) of the weight line.
type Seat struct {
	Offset, Weight uint64
}

// Table lays hosts end to end, in order of ID, on the weight line [0, Total).
// It is immutable and safe for concurrent use.
type Table struct {
	rows  []Row
	ends  []uint64 // where each row's seat ends
	hash  []byte
	guide guide
}

// NewTable builds a table from rows in any order. It refuses an empty list,
// a repeated ID, a zero weight and a total above MaxTotal. The table keeps
// the rows' ID bytes, which must not change afterwards.
func NewTable(rows []Row) (*Table, error) {
	if len(rows) == 0 {
		return nil, errors.New("the weight table has no rows")
	}
	t := &Table{rows: slices.Clone(rows), ends: make([]uint64, len(rows))}
	slices.SortFunc(t.rows, func(a, b Row) int { return bytes.Compare(a.ID, b.ID) })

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
	t.guide = newGuide(t.ends)
	return t, nil
}

// Len returns the number of rows.
func (t *Table) Len() int { return len(t.rows) }

// Total returns the sum of all weights.
func (t *Table) Total() uint64 { return t.ends[len(t.ends)-1] }

// Row returns row i, counted in order of ID. Its ID must not be changed.
func (t *Table) Row(i int) Row { return t.rows[i] }

// Seat returns the seat of row i.
func (t *Table) Seat(i int) Seat {
	return Seat{Offset: t.ends[i] - t.rows[i].Weight, Weight: t.rows[i].Weight}
}

// Find returns the index of the row with this ID, and whether there is one.
func (t *Table) Find(id []byte) (int, bool) {
	return slices.BinarySearchFunc(t.rows, id, func(row Row, id []byte) int {
		return bytes.Compare(row.ID, id)
	})
}

// Hash returns a digest of every ID and weight.
func (t *Table) Hash() []byte { return bytes.Clone(t.hash) }
