package weights

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

const quote = `"`

// numeral also matches the numbers that a row is refused for, such as 1.234.
var numeral = regexp.MustCompile(`^\d[\d.,'’_\pZeE+]*$`)

// swallowsRows reports whether a quoted cell of several lines can also be read as several rows, with a ditto mark in its column.
func (s *sheet) swallowsRows(cells []string) bool {
	for i, cell := range cells[:min(len(cells), s.width+1)] {
		if !strings.Contains(cell, "\n") {
			continue
		}
		var rows [][]string
		for line := range strings.SplitSeq(quote+cell+quote, "\n") {
			rows = append(rows, strings.Split(line, string(s.reader.Comma)))
		}
		end := len(rows) - 1
		rows[0], rows[end] = trim(slices.Concat(cells[:i], rows[0])), trim(slices.Concat(rows[end], cells[i+1:]))
		opens, closes := rows[0][i] == quote, i > 0 && i < len(rows[end]) && rows[end][i] == quote
		// A mark that has a line to itself is in no row.
		hasDitto := len(rows[0]) > 1 && len(rows[end]) > 1 && (opens || closes)
		// The cell's own row is read from its first line, or from its last. Only a second one would be lost.
		if hasDitto && len(slices.DeleteFunc(rows, s.lacksValues)) > 1 {
			return true
		}
	}
	return false
}

// swallowsCells reports whether a quoted cell can also be read as two ditto marks in one row, which then fits the header
// and has other cells in the columns that are read. A row that a program wrote has no room for that.
func (s *sheet) swallowsCells(cells []string) bool {
	for i, cell := range cells {
		if !strings.ContainsRune(cell, s.reader.Comma) || strings.Contains(cell, "\n") {
			continue
		}
		parts := trim(strings.Split(quote+cell+quote, string(s.reader.Comma)))
		more := len(parts) - 1
		if parts[0] == quote && parts[more] == quote && len(cells)+more <= s.width {
			return i < slices.Max(slices.Collect(maps.Values(s.positions)))
		}
	}
	return false
}

// lacksValues reports whether cells have neither a number nor a key where every row needs one.
func (s *sheet) lacksValues(cells []string) bool {
	for _, column := range []string{"weight", "amount", "allowance"} {
		if numeral.MatchString(afterSign(s.cell(cells, column))) {
			return false
		}
	}
	return !fleetLayout.suits["new_key"](s.cell(cells, "new_key"))
}
