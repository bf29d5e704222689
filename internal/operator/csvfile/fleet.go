package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// FleetRow is one row of an owner's file of changes.
type FleetRow struct {
	Machine, NewKey string
	// Allowance is nil for an empty cell.
	Allowance *uint64
}

var fleetLayout = layout{
	kind: "a file of changes", example: "machine,allowance", nameTitle: "machine", figures: []string{"allowance"},
	columns: []string{"machine", "allowance", "new_key"}, required: [][]string{{"machine"}, {"allowance", "new_key"}},
	suits: map[string]func(string) bool{
		"allowance": isNumber,
		"new_key":   regexp.MustCompile(`(?i)key|[\w+/-]{43}`).MatchString,
	},
}

// ReadFleetFile reads a file with the columns machine, and allowance or new_key or both. It takes all the spellings that Read does.
func ReadFleetFile(path string, totals Totals) (rows []FleetRow, ignored Ignored, err error) {
	control := newControl(totals)
	add := func(r record, _ int) error {
		row, err := parseFleetRow(r)
		rows = append(rows, row)
		if row.Allowance != nil {
			control.add("allowance", *row.Allowance)
		}
		return err
	}
	err = withFile(path, func(r io.Reader) error {
		ignored, err = scan(r, fleetLayout, control, add)
		return cmp.Or(err, control.check())
	})
	return rows, ignored, err
}

func parseFleetRow(r record) (FleetRow, error) {
	row := FleetRow{Machine: Name(r.name), NewKey: r.newKey}
	if row.Machine == "" || r.allowance+r.newKey == "" {
		return row, errors.New("it needs a machine, and an allowance or a new key")
	}
	if totalsLabel.MatchString(row.Machine) {
		return row, fmt.Errorf("%q looks like a totals row: delete it, or give the machine's key or its name with the owner's", row.Machine)
	}
	if r.allowance == "" {
		return row, nil
	}
	allowance, err := parseWhole(r.allowance)
	if err != nil {
		return row, fmt.Errorf("allowance %.40q %w", r.allowance, err)
	}
	row.Allowance = &allowance
	return row, nil
}
