// Package weights reads weight tables, and lists of credits or debits, from CSV files as spreadsheets save them.
package weights

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"kestrelgrid.example/assay/committee"
)

// Row is one host in a weights file.
type Row struct {
	Name       string
	Weight     uint64
	Key        []byte // an Ed25519 public key, or nil if the file gives none
	Balance    uint64
	HasBalance bool
}

// ReadFile is Read on a named file. Its errors name the file.
func ReadFile(path string) ([]Row, error) { return readFile(path, Read) }

func readFile[T any](path string, read func(io.Reader) ([]T, error)) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

// Read returns the rows of a weights file, in file order.
//
// The header names the columns name and weight, and optionally key and balance,
// in any order and case. Other columns, blank rows and lines above the header
// are ignored. The text is UTF-8, or UTF-16 with a byte-order mark, separated
// by commas, semicolons, tabs or bars, and at most MaxSize bytes.
//
// There is at least one row, names and keys are unique, weights are positive
// and their total is at most committee.MaxTotal. Otherwise the error gives the
// line, the value and the cause.
func Read(r io.Reader) ([]Row, error) {
	table := builder{nameLines: map[string]int{}, keyLines: map[string]int{}}
	if err := scan(r, weightsLayout, table.add); err != nil {
		return nil, err
	}
	return table.rows, nil
}

var weightsLayout = layout{
	kind: "a weights file", example: "name,weight", columns: []string{"name", "weight", "key", "balance"},
	isHeader: func(cells []string) bool { return slices.Contains(cells, "name") && slices.Contains(cells, "weight") },
}

// A builder collects rows and checks each against those before it.
type builder struct {
	rows                []Row
	total               uint64
	nameLines, keyLines map[string]int
}

// totalsLabel matches the name on a spreadsheet's totals row, which as a host
// would hold half the weight.
var totalsLabel = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum):?$`)

func (b *builder) add(record record, line int) error {
	row, err := record.parse()
	if err != nil {
		return err
	}
	if first, seen := b.nameLines[row.Name]; seen {
		return fmt.Errorf("name %q is already on line %d", row.Name, first)
	}
	if first, seen := b.keyLines[string(row.Key)]; seen && row.Key != nil {
		return fmt.Errorf("key %x is already on line %d", row.Key, first)
	}
	if totalsLabel.MatchString(row.Name) {
		return fmt.Errorf("%q looks like a totals row: delete it, or rename it if it is a host", row.Name)
	}
	if row.Weight > committee.MaxTotal-b.total {
		return fmt.Errorf("weight %d takes the total above 2^63-1", row.Weight)
	}
	b.nameLines[row.Name], b.keyLines[string(row.Key)] = line, line
	b.total += row.Weight
	b.rows = append(b.rows, row)
	return nil
}
