package weights

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/support/textfile"
)

// FleetRow is one row of an owner's file of changes.
type FleetRow struct {
	Machine, NewKey string
	// Allowance is nil for an empty cell.
	Allowance *uint64
}

var fleetColumns = []string{"machine", "allowance", "new_key"}

// ReadFleetFile reads a CSV file with the columns machine, and allowance or new_key or both.
// It may have no other, so a comma in a number cannot go unnoticed.
func ReadFleetFile(path string) (rows []FleetRow, err error) {
	err = withFile(path, func(r io.Reader) error {
		rows, err = readFleet(r)
		return err
	})
	return rows, err
}

func readFleet(r io.Reader) (rows []FleetRow, _ error) {
	lines, err := csv.NewReader(textfile.Decode(r)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(lines) < 2 {
		return nil, errors.New("it needs a header, such as machine,allowance, and a row for each machine")
	}
	for i, line := range lines[1:] {
		cells := map[string]string{}
		for column, title := range lines[0] {
			title = strings.ToLower(strings.TrimSpace(title))
			if _, twice := cells[title]; twice || !slices.Contains(fleetColumns, title) {
				return nil, fmt.Errorf("the column %.40q is there twice, or is not one of %v", title, fleetColumns)
			}
			cells[title] = strings.TrimSpace(line[column])
		}
		row, err := parseFleetRow(cells)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func parseFleetRow(cells map[string]string) (FleetRow, error) {
	row := FleetRow{Machine: Name(cells["machine"]), NewKey: cells["new_key"]}
	if row.Machine == "" || cells["allowance"]+row.NewKey == "" {
		return row, errors.New("it needs a machine, and an allowance or a new key")
	}
	if cells["allowance"] == "" {
		return row, nil
	}
	allowance, err := parseWhole(cells["allowance"])
	if err != nil {
		return row, fmt.Errorf("allowance %.40q %w", cells["allowance"], err)
	}
	row.Allowance = &allowance
	return row, nil
}
