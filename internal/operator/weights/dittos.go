package weights

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

const quote = `"`

// maxDoubtful bounds the cells of a record that are read both ways. One with more is refused if a quote stands alone in it.
const maxDoubtful = 8

// numeral also matches the numbers that a row is refused for, such as 1.234.
var numeral = regexp.MustCompile(`^\d[\d.,'’_\pZeE+]*$`)

// asDittos returns the lines that a cell is if its quotes are ditto marks. Within one line, both must stand alone.
func (s *sheet) asDittos(cell string) (lines [][]string) {
	if !strings.ContainsRune(cell, s.reader.Comma) && !strings.Contains(cell, "\n") {
		return nil
	}
	for line := range strings.SplitSeq(quote+cell+quote, "\n") {
		lines = append(lines, trim(strings.Split(line, string(s.reader.Comma))))
	}
	if first := lines[0]; len(lines) == 1 && (first[0] != quote || first[len(first)-1] != quote) {
		return nil
	}
	return lines
}

// swallowsRows reports whether a record of several lines can also be read as several rows with ditto marks.
// Any cell may be soundly quoted, and each that is not moves the later ones to other columns. So it tries every choice.
func (s *sheet) swallowsRows(cells []string) bool {
	var doubtful []int
	var hasMark, hasLines bool
	for i, cell := range cells {
		if lines := s.asDittos(cell); lines != nil {
			doubtful = append(doubtful, i)
			hasMark = hasMark || slices.Contains(slices.Concat(lines...), quote)
			hasLines = hasLines || len(lines) > 1
		}
	}
	if !hasMark || !hasLines {
		return false
	}
	if len(doubtful) > maxDoubtful {
		return true
	}
	split := make([]bool, len(cells))
	for choice := range 1 << len(doubtful) {
		for bit, i := range doubtful {
			split[i] = choice>>bit&1 == 1
		}
		if s.splitsIntoRows(cells, split) {
			return true
		}
	}
	return false
}

// splitsIntoRows reports whether a record is several rows if the quotes of the cells to split are ditto marks.
func (s *sheet) splitsIntoRows(cells []string, split []bool) bool {
	type span struct{ from, to, column int }
	var spans []span
	rows := make([][]string, 1)
	for i, cell := range cells {
		at := len(rows) - 1
		if !split[i] {
			rows[at] = append(rows[at], cell)
			continue
		}
		lines := s.asDittos(cell)
		if len(lines) > 1 {
			spans = append(spans, span{at, at + len(lines) - 1, len(rows[at])})
		}
		rows[at] = append(rows[at], lines[0]...)
		rows = append(rows, lines[1:]...)
	}
	hasDitto := slices.ContainsFunc(spans, func(cell span) bool {
		first, last, i := trim(rows[cell.from]), trim(rows[cell.to]), cell.column
		opens, closes := first[i] == quote, i > 0 && i < len(last) && last[i] == quote
		// A mark that has a line to itself is in no row.
		return len(first) > 1 && len(last) > 1 && (opens || closes)
	})
	// The record's own row is read from one of its lines. Only a second one would be lost.
	return hasDitto && s.countWithValues(rows) > 1
}

// swallowsCells reports whether a quoted cell can also be read as two ditto marks in one row, which then fits the header
// and has other cells in the columns that are read. A row that is full has no room for that.
func (s *sheet) swallowsCells(cells []string) bool {
	for i, cell := range cells {
		if lines := s.asDittos(cell); len(lines) == 1 && len(trim(slices.Clone(cells)))+len(lines[0])-1 <= s.width {
			return i <= slices.Max(slices.Collect(maps.Values(s.positions)))
		}
	}
	return false
}

// countWithValues counts the lines that have a number or a key where every row needs one, or a ditto mark below one.
func (s *sheet) countWithValues(lines [][]string) (count int) {
	hasValue := true // in the row above the first
	for _, cells := range lines {
		if len(trim(cells)) == 0 {
			continue
		}
		isBelowOne := hasValue
		hasValue = fleetLayout.suits["new_key"](s.cell(cells, "new_key"))
		for _, column := range []string{"weight", "amount", "allowance"} {
			cell := s.cell(cells, column)
			hasValue = hasValue || numeral.MatchString(afterSign(cell)) || isBelowOne && cell == quote
		}
		if hasValue {
			count++
		}
	}
	return count
}
