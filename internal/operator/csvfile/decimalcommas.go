package csvfile

import (
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

var decimalComma = regexp.MustCompile(`^\d+,\d+$`)

// checkDecimalCommas doubts a figure that a comma such as that of 2,5 may have pushed out of its column, if that is in a column with decimals.
// The sign is a number further right, in a column that is not read, and in which other rows have none.
func (s *sheet) checkDecimalCommas(cells []string, text string) error {
	if len(s.others) == 0 {
		return nil
	}
	for i := s.results.exportedCells(cells); i < len(cells)-1; i++ {
		column, number := s.columnAt(i), cells[i]+","+cells[i+1]
		if !decimalComma.MatchString(number) || !strings.Contains(text, number) {
			continue
		}
		if column == "" && !s.looks()[i].hasDecimals || column != "" && column != s.fraction {
			continue
		}
		first := slices.IndexFunc(s.figures, func(figure string) bool { return s.positions[figure] >= i })
		if first < 0 || !s.hasStrayNumber(cells, s.positions[s.figures[first]]+1) {
			continue
		}
		return s.doubtSplit(number, cells[i]+"."+cells[i+1], s.figures[first:])
	}
	return nil
}

// columnAt returns the column that is read at a position, or "".
func (s *sheet) columnAt(position int) string {
	for column, at := range s.positions {
		if at == position && column != "score" {
			return column
		}
	}
	return ""
}

// hasStrayNumber reports whether a row has a number, from some position on, in a column that is not read and not all numbers.
func (s *sheet) hasStrayNumber(cells []string, from int) bool {
	for i := from; i < len(cells); i++ {
		if s.columnAt(i) == "" && isNumber(cells[i]) && s.looks()[i].lacksNumbers {
			return true
		}
	}
	return false
}

// A look is what all rows show of one column.
type look struct{ lacksNumbers, hasDecimals bool }

// looksOf returns that of each of the first columns.
func looksOf(rows *csv.Reader, width int) []look {
	looks := make([]look, width)
	// Any other error is reported in its row's own turn.
	for cells, err := rows.Read(); !errors.Is(err, io.EOF); cells, err = rows.Read() {
		cells = trim(cells)
		if len(cells) == 0 {
			continue
		}
		cells = append(cells, make([]string, width)...)
		for i, was := range looks {
			looks[i] = look{was.lacksNumbers || !isNumber(cells[i]), was.hasDecimals || decimal.MatchString(cells[i]) || decimalComma.MatchString(cells[i])}
		}
	}
	return looks
}
