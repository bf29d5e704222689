// Package csvfile reads weight tables, and lists of credits or debits, from CSV files as spreadsheets save them.
//
// A file is read by the CSV standard. If its writer may have meant other rows or figures, it is refused with the line
// and the cause. Only a control total from the file's source lifts that refusal.
package csvfile

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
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
func ReadFile(path string, totals Totals) ([]Row, error) {
	var rows []Row
	err := withFile(path, func(r io.Reader) (err error) {
		rows, err = Read(r, totals)
		return err
	})
	return rows, err
}

func withFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read returns the rows of a weights file, in file order.
//
// The header names the columns name and weight, and optionally key and balance,
// in any order and any obvious spelling. Other columns, blank rows and titles above
// the header are ignored. The text is UTF-8, or UTF-16 with a byte-order mark,
// separated by commas, semicolons, tabs or bars, and at most MaxSize bytes.
//
// There is at least one row, names and keys are unique, weights are positive
// and their total is at most committee.MaxTotal. Otherwise the error gives the
// line, the value and the cause.
func Read(r io.Reader, totals Totals) ([]Row, error) {
	table := newBuilder(totals)
	onlyWeights := weightsLayout
	onlyWeights.figures = []string{"weight"}
	if _, err := scan(r, onlyWeights, table.control, table.add); err != nil {
		return nil, err
	}
	if err := table.check(noRun); err != nil {
		return nil, err
	}
	return table.rows, nil
}

// ReadHostsFile is ReadFile for hosts that are to get accounts. It also refuses
// a name or key that no account can have, and doubts a subtotal under any name.
func ReadHostsFile(path string, totals Totals) (rows []Row, ignored Ignored, err error) {
	table := newBuilder(totals)
	add := func(record record, line int) error {
		if err := table.add(record, line); err != nil {
			return err
		}
		row := table.rows[len(table.rows)-1]
		return checkAccount(row.Name, row.Key)
	}
	err = withFile(path, func(r io.Reader) error {
		if ignored, err = scan(r, weightsLayout, table.control, add); err != nil {
			return err
		}
		return table.check(anyRun)
	})
	return table.rows, ignored, err
}

// checkAccount reports why no account can be opened under a name and a key, if any.
func checkAccount(name string, key []byte) error {
	if err := protocol.CheckName(name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	return cmp.Or(protocol.CheckNewName(name), checkKey(key))
}

// checkKey refuses a key, if there is one, that may not be funded.
func checkKey(key []byte) error {
	if key == nil {
		return nil
	}
	return protocol.CheckKey(key)
}

var weightsLayout = layout{
	kind: "a weights file", example: "name,weight", figures: []string{"weight", "balance"},
	columns: []string{"name", "weight", "key", "balance"}, required: [][]string{{"name"}, {"weight"}},
}

// A builder collects rows and checks each against those before it.
type builder struct {
	rows                []Row
	figures             []figure
	control             *control
	nameLines, keyLines map[string]int
}

func newBuilder(totals Totals) *builder {
	return &builder{control: newControl(totals), nameLines: map[string]int{}, keyLines: map[string]int{}}
}

func (b *builder) check(within reach) error {
	return cmp.Or(b.control.checkNoSubtotal("weight", b.figures, within), b.control.check())
}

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
	if row.Key == nil && totalsLabel.MatchString(row.Name) {
		return fmt.Errorf("%q looks like a totals row: delete it, or rename it if it is a host", row.Name)
	}
	if row.Weight > committee.MaxTotal-b.control.sums["weight"] {
		return fmt.Errorf("weight %d takes the total above 2^63-1", row.Weight)
	}
	b.nameLines[row.Name], b.keyLines[string(row.Key)] = line, line
	b.control.add("weight", row.Weight)
	b.control.add("balance", row.Balance)
	b.figures = append(b.figures, figure{line, row.Name, row.Key != nil, row.Weight})
	b.rows = append(b.rows, row)
	return nil
}
