package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file finds the places where a typist may have meant other rows or figures than the CSV standard reads.
// It never chooses between two readings. Only a control total does.

const quote = `"`

var (
	// numeral also matches the numbers that a row is refused for, such as 1.234 and $5.
	numeral = regexp.MustCompile(`^[^\pL\d]*\d[\d.,'’_\pZeE+]*[^\pL\d]*$`)
	date    = regexp.MustCompile(`^\d{1,4}([-./]\d\d?){2}(\d\d)?$`)
	decimal = regexp.MustCompile(`^\d+\.\d+$`)
	// grouped matches a text that begins with one number in groups, such as 2,500, 1,00,000 or 5,0000.
	grouped = regexp.MustCompile(`^([1-9](?:(?:\d{0,2}|\d?(?:,\d\d)+),\d{3}|\d{0,3},0{4,})(?:\.\d+)?)\pL*(?:$|[^\pL\d.])`)
)

func isNumber(cell string) bool { return numeral.MatchString(cell) && !date.MatchString(cell) }

// isRow reports whether cells have what a row is read for: a figure, or a machine's new key.
func (s *sheet) isRow(cells []string) bool {
	cells = trim(slices.Clone(cells))
	hasNumber := func(column string) bool { return isNumber(s.cell(cells, column)) }
	return slices.ContainsFunc(s.figures, hasNumber) || s.cell(cells, "new_key") != ""
}

// doubtRows returns an error unless control totals confirm all that the rows are read for. None confirms a new key, or a bank's list.
func (s *sheet) doubtRows(what, remedy string) error {
	if _, hasNewKeys := s.positions["new_key"]; hasNewKeys || s.control == nil {
		return fmt.Errorf("%s: if so, %s; if not, reword it", what, remedy)
	}
	for _, column := range s.figures {
		if err := s.control.doubt(column, what, remedy); err != nil {
			return err
		}
	}
	return nil
}

// checkTitles doubts each row in the text above the header. A title need not be valid CSV, so each line is also read by itself.
func (s *sheet) checkTitles(text string) (doubts []error) {
	for line := 1; text != ""; line++ {
		reader := newReader(text, s.reader.Comma)
		reader.LazyQuotes = true
		cells, _ := reader.Read() // with lazy quotes, only the end of the text is an error
		var first string
		first, text, _ = strings.Cut(text, "\n")
		if first == "" || !s.isRow(cells) && !s.isRow(s.split(first)) {
			continue
		}
		if err := s.doubtRows(fmt.Sprintf("%.60q is above the header, but may be a row", first), "move the header to the top"); err != nil {
			doubts = append(doubts, fmt.Errorf("line %d: %w", line, err))
		}
	}
	return doubts
}

// split returns the cells of a line in which quote marks are plain text.
func (s *sheet) split(line string) []string { return strings.Split(line, string(s.reader.Comma)) }

// checkQuotes doubts a record whose quote marks may be ditto or inch marks, which join several cells or rows into one cell.
// text is the record as it is in the file, and rows is how many it should hold.
func (s *sheet) checkQuotes(cells []string, text string, rows int) error {
	if !strings.Contains(text, quote) {
		return nil
	}
	separator := string(s.reader.Comma)
	pieces := trim(s.split(strings.ReplaceAll(text, "\n", separator)))
	if countFunc(pieces, func(piece string) bool { return piece == quote }) > 1 {
		return s.doubtRows("a quote mark stands alone, and may be a ditto mark", "write out what it stands for")
	}
	mayHoldRows := func(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(cell, separator) }
	if slices.ContainsFunc(cells, mayHoldRows) && countFunc(s.unfold(cells), s.isRow) > rows {
		return s.doubtRows("a quoted cell of several lines may hold another row", "delete its quote marks")
	}
	return nil
}

// unfold returns the rows that a record would be if its cells of several lines had no quote marks.
func (s *sheet) unfold(cells []string) [][]string {
	rows := make([][]string, 1)
	for _, cell := range cells {
		if !strings.Contains(cell, "\n") {
			rows[len(rows)-1] = append(rows[len(rows)-1], cell)
			continue
		}
		for i, line := range strings.Split(cell, "\n") {
			if i > 0 {
				rows = append(rows, nil)
			}
			rows[len(rows)-1] = append(rows[len(rows)-1], s.split(line)...)
		}
	}
	return rows
}

func countFunc[T any](all []T, counts func(T) bool) (count int) {
	for _, one := range all {
		if counts(one) {
			count++
		}
	}
	return count
}

// checkCommas doubts the first figure that would be another if a comma at or before it were part of a number.
// text is the row as it is in the file.
func (s *sheet) checkCommas(cells []string, text string) error {
	for i := s.results.exportedCells(cells); i < len(cells)-1; i++ {
		number := s.numberAcross(cells, i)
		if number == "" || !strings.Contains(text, number) { // a quote or a space parts the two cells
			continue
		}
		first := slices.IndexFunc(s.figures, func(column string) bool { return i <= s.positions[column] && s.positions[column] < len(cells) })
		if first < 0 {
			continue
		}
		if err := s.doubtSplit(number, strings.ReplaceAll(number, ",", ""), s.figures[first:]); err != nil {
			return err
		}
	}
	return nil
}

// doubtSplit doubts a number whose comma may have split it. That would change each of some figures, so the total of any settles it.
// That of fractions may be rounded, and so vouches for no other column.
func (s *sheet) doubtSplit(number, plain string, figures []string) error {
	if len(figures) > 1 {
		figures = slices.DeleteFunc(slices.Clone(figures), func(figure string) bool { return figure == s.fraction })
	}
	doubt := func(figure string) error {
		return s.control.doubt(figure, number+" may be one number, which its comma splits into two cells", "write it as "+plain)
	}
	if slices.ContainsFunc(figures, func(figure string) bool { return doubt(figure) == nil }) {
		return nil
	}
	return doubt(figures[0])
}

// numberAcross returns the number in groups that may start at the end of a cell and go on in the next, or "".
func (s *sheet) numberAcross(cells []string, i int) string {
	isIn := func(column string, i int) bool {
		at, found := s.positions[column]
		return found && at == i
	}
	cell := cells[i]
	digits := cell[len(strings.TrimRight(cell, "0123456789")):]
	// An address may start with digits. The rules pay none that the account has not signed.
	if digits == "" || isIn("name", i) || isIn("key", i) || isIn("new_key", i) || isIn(AddressColumn, i+1) {
		return ""
	}
	match := grouped.FindStringSubmatch(digits + "," + strings.Join(cells[i+1:], ","))
	if match == nil || date.MatchString(cell) || decimal.MatchString(cell) {
		return ""
	}
	return match[1]
}

// readZeros doubts each whole figure such as 5,0000, and reads its zeros as decimals if the doubt is settled.
func (s *sheet) readZeros(cells []string) error {
	for _, column := range s.figures {
		cell := s.cell(cells, column)
		match := zerosOrGroup.FindStringSubmatch(cell)
		if match == nil || column == s.fraction {
			continue
		}
		digits := match[1] + match[2]
		if err := s.control.doubt(column, cell+" may be "+digits, "write it as "+digits); err != nil {
			return err
		}
		cells[s.positions[column]] = match[1]
	}
	return nil
}

// readThousands takes the mark out of each whole figure such as 2,500, if a control total will confirm that.
func (s *sheet) readThousands(cells []string) {
	for _, column := range s.figures {
		if cell := s.cell(cells, column); column != s.fraction && s.control.hasTotal(column) && ambiguousNumber.MatchString(cell) {
			cells[s.positions[column]] = notDigit.ReplaceAllString(cell, "")
		}
	}
}
