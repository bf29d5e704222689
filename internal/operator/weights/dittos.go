package weights

import (
	"regexp"
	"slices"
	"strings"
)

const quote = `"`

// numeral also matches the numbers that a row is refused for, such as 1.234.
var numeral = regexp.MustCompile(`^\d[\d.,'’_\pZeE+]*$`)

// swallowsRows reports whether a quoted cell of several lines can also be read as several rows, the first of which has a ditto mark.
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
		// A mark that has a line to itself is in no row.
		hasDitto := len(rows[0]) > 1 && len(rows[end]) > 1 && rows[0][i] == quote
		// The cell's own row is read from its first line, or from its last. Only a second one would be lost.
		if hasDitto && len(slices.DeleteFunc(rows, s.lacksValues)) > 1 {
			return true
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
