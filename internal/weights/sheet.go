package weights

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the size in bytes of the largest file that Read accepts.
const MaxSize = 64 << 20

// headerLines is how far down the file the header may be.
const headerLines = 50

var lineEnds = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// A layout describes the header of one kind of file.
type layout struct {
	kind, example string
	columns       []string
	isHeader      func(cells []string) bool
}

// scan passes each record and its line to add. There must be at least one.
func scan(r io.Reader, l layout, add func(record, int) error) error {
	sheet, err := openSheet(r, l)
	if err != nil {
		return err
	}
	for rows := 0; ; rows++ {
		record, line, err := sheet.next()
		switch {
		case errors.Is(err, io.EOF) && rows == 0:
			return errors.New("there are no hosts below the header")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		if err := add(record, line); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// A sheet yields the records below a header.
type sheet struct {
	reader *csv.Reader
	header []string // in lower case, without unnamed columns at the end
	above  int      // lines that the reader did not see
}

func openSheet(r io.Reader, l layout) (*sheet, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), MaxSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxSize {
		return nil, fmt.Errorf("the file is larger than %d MiB", MaxSize>>20)
	}
	text := lineEnds.Replace(string(data))
	rest := text
	for above := 0; above < headerLines && rest != ""; above++ {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		if header, separator, ok := l.parseHeader(line); ok {
			s := &sheet{reader: newReader(rest, separator), header: header, above: above + 1}
			return s, s.checkHeader(l.columns)
		}
	}
	first, _, _ := strings.Cut(text, "\n")
	return nil, fmt.Errorf("line 1 is %.60q: %s is UTF-8 CSV that starts with the header %s", first, l.kind, l.example)
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // it would swallow empty cells between tabs
	return reader
}

// parseHeader finds the separator that splits line into a header, if one does.
func (l layout) parseHeader(line string) (header []string, separator rune, ok bool) {
	for _, separator := range ",;\t|" {
		cells, err := newReader(strings.ToLower(line), separator).Read()
		if header := trim(cells); err == nil && l.isHeader(header) {
			return header, separator, true
		}
	}
	return nil, 0, false
}

func (s *sheet) checkHeader(columns []string) error {
	for _, name := range columns {
		if i := slices.Index(s.header, name); slices.Contains(s.header[i+1:], name) {
			return fmt.Errorf("line %d: the header has two %q columns", s.above, name)
		}
	}
	return nil
}

// next returns the next record that is not blank and its line, or io.EOF.
func (s *sheet) next() (record, int, error) {
	for {
		cells, err := s.reader.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return record{}, 0, fmt.Errorf("line %d: %w", s.above+syntax.StartLine, syntax.Err)
		}
		if err != nil {
			return record{}, 0, err
		}
		if cells = trim(cells); len(cells) == 0 {
			continue
		}
		line, _ := s.reader.FieldPos(0)
		line += s.above
		if len(cells) > len(s.header) {
			return record{}, 0, fmt.Errorf("line %d: %.60q has no column: write numbers without separators, and quote a name that contains %q",
				line, cells[len(cells)-1], s.reader.Comma)
		}
		cell := func(name string) string {
			if i := slices.Index(s.header, name); i >= 0 && i < len(cells) {
				return cells[i]
			}
			return ""
		}
		return record{name: cell("name"), weight: cell("weight"), key: cell("key"), balance: cell("balance"), amount: cell("amount")}, line, nil
	}
}

// trim removes the spaces around each cell, and the empty cells at the end.
func trim(cells []string) []string {
	used := 0
	for i := range cells {
		if cells[i] = strings.TrimSpace(cells[i]); cells[i] != "" {
			used = i + 1
		}
	}
	return cells[:used]
}
