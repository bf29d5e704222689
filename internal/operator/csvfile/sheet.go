package csvfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/assay/internal/support/formula"
	"kestrelgrid.example/assay/internal/support/textfile"
)

// MaxSize is the size in bytes of the largest file that Read accepts. It holds a row with
// a key, a name and two numbers for each of the most claims that an epoch can have.
const MaxSize = 256 << 20

// headerLines is how far down the file the header may be.
const headerLines = 50

var lineEnds = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// Ignored is what a file holds besides its header and the cells that are read.
type Ignored struct {
	// Columns are the titles of the other columns.
	Columns []string
	// Lines counts those above the header.
	Lines int
}

// scan passes each record and its line to add. There must be at least one.
func scan(r io.Reader, l layout, c *control, add func(record, int) error) (Ignored, error) {
	sheet, err := openSheet(r, l, c)
	if err != nil {
		return Ignored{}, err
	}
	for rows := 0; ; rows++ {
		record, line, err := sheet.next()
		switch {
		case errors.Is(err, io.EOF) && rows == 0:
			return Ignored{}, errors.New("there are no hosts below the header")
		case errors.Is(err, io.EOF):
			return Ignored{Columns: sheet.others, Lines: sheet.titles}, nil
		case err != nil:
			return Ignored{}, err
		}
		if err := add(record, line); err != nil {
			return Ignored{}, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// A sheet yields the records below a header.
type sheet struct {
	reader    *csv.Reader
	width     int            // of the header
	positions map[string]int // of the columns that are read
	others    []string       // the titles of the rest
	above     int            // lines that the reader did not see
	titles    int            // lines above the header
	strays    []error        // for the rows among those, until next has returned them
	escaped   bool           // as in a layout
	results   header         // if it is that of exported results
	text      string         // that the reader reads
	figures   []string       // those of the layout that the file has, from left to right
	fraction  string         // the one of those that may have decimals, if any
	looks     func() []look  // of each column
	control   *control
}

func openSheet(r io.Reader, l layout, c *control) (*sheet, error) {
	data, err := io.ReadAll(io.LimitReader(textfile.Decode(r), MaxSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxSize {
		return nil, fmt.Errorf("the file is larger than %d MiB", MaxSize>>20)
	}
	text := lineEnds.Replace(string(data))
	rest := text
	for titles := 0; titles < headerLines && rest != ""; titles++ {
		line, below, _ := strings.Cut(rest, "\n")
		h, separator, size := l.parseHeader(rest)
		if h == nil || line == "" {
			rest = below
			continue
		}
		s := &sheet{reader: newReader(rest[size:], separator), text: rest[size:], titles: titles, escaped: l.escaped, control: c}
		if err := s.readHeader(l, h, rest[:size]); err != nil {
			return nil, fmt.Errorf("line %d: %w", titles+1, err)
		}
		s.strays = s.checkTitles(strings.TrimSuffix(text, rest))
		return s, nil
	}
	first, _, _ := strings.Cut(text, "\n")
	return nil, fmt.Errorf("line 1 is %.60q: %s is UTF-8 CSV that starts with the header %s", first, l.kind, l.example)
}

// readHeader finds the columns. text is the header as it is in the file.
func (s *sheet) readHeader(l layout, h header, text string) (err error) {
	s.width, s.above = len(h), s.titles+strings.Count(text, "\n")
	s.positions, s.others, err = l.locate(h)
	if err != nil {
		return err
	}
	if at, found := s.positions[l.nameTitle]; found {
		s.positions["name"] = at
	}
	s.figures = slices.DeleteFunc(slices.Clone(l.figures), func(column string) bool { return !h.has(column) })
	if at, found := s.positions["score"]; found && h.has("weight") {
		s.others = append(s.others, h[at])
	} else if found {
		s.positions["weight"], s.figures = at, append(s.figures, "weight")
	}
	if l.hasFractions {
		s.fraction = "weight"
	}
	rows, separator := s.text, s.reader.Comma
	s.looks = sync.OnceValue(func() []look { return looksOf(newReader(rows, separator), len(h)) })
	slices.SortFunc(s.figures, func(a, b string) int { return s.positions[a] - s.positions[b] })
	if err := cmp.Or(l.checkOthers(h, s.others, newReader(s.text, s.reader.Comma)), s.checkQuotes(h, text, 0)); err != nil {
		return err
	}
	s.findKeysUnderHost(h, s.text)
	return nil
}

// findKeysUnderHost reads the column `host` as the keys, if it has no other use and starts with one. The product's own files are so.
func (s *sheet) findKeysUnderHost(h header, rows string) {
	isHost := func(title string) bool { return strings.EqualFold(title, "host") }
	if h.has("key") || !slices.ContainsFunc(s.others, isHost) {
		return
	}
	trial := *s
	trial.reader, trial.positions = newReader(rows, s.reader.Comma), map[string]int{"key": slices.IndexFunc(h, isHost)}
	first, _, _ := trial.next() // the row's own turn reports any error
	if key, _ := parseKey(first.key); key != nil {
		s.positions["key"], s.others = trial.positions["key"], slices.DeleteFunc(s.others, isHost)
		s.escaped = true
		if h.isResults() {
			s.results = h
		}
	}
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // it would swallow empty cells between tabs
	return reader
}

// next returns the next record that is not blank and its line, or io.EOF. After any other error it goes on with the next row.
func (s *sheet) next() (record, int, error) {
	if len(s.strays) > 0 {
		stray := s.strays[0]
		s.strays = s.strays[1:]
		return record{}, 0, stray
	}
	for {
		from := s.reader.InputOffset()
		cells, err := s.reader.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			s.resumeAfter(syntax.StartLine)
			return record{}, 0, fmt.Errorf("line %d: %w", s.above, syntax.Err)
		}
		if err != nil {
			return record{}, 0, err
		}
		text := s.text[from:s.reader.InputOffset()]
		if doubt := s.checkQuotes(cells, text, 1); doubt != nil {
			line, _ := s.reader.FieldPos(0)
			doubt = fmt.Errorf("line %d: %w", s.above+line, doubt)
			if s.control != nil {
				return record{}, 0, doubt
			}
			// Whoever pays writes a bank's memo, so nothing inside one may count as a row. The record itself counts.
			s.strays = append(s.strays, doubt)
		}
		id := s.idOf(cells, text)
		var untrimmed string
		if i, found := s.positions["name"]; found && i < len(cells) {
			untrimmed = cells[i]
		}
		cells = trim(cells)
		if len(cells) == 0 {
			continue
		}
		line, _ := s.reader.FieldPos(0)
		line += s.above
		if len(cells) > s.width {
			return record{}, 0, fmt.Errorf("line %d: %.60q has no column: write numbers without separators, and quote a name that contains %q",
				line, cells[len(cells)-1], s.reader.Comma)
		}
		cell := func(column string) string { return s.cell(cells, column) }
		if err := s.checkFigures(cells, text); err != nil {
			return record{}, 0, fmt.Errorf("line %d: %w", line, err)
		}
		// Only beside a key can a wrong guess at an apostrophe move no funds.
		name := cell("name")
		if s.escaped && cell("key") != "" {
			name, untrimmed = strings.TrimSpace(formula.Unescape(name)), formula.Unescape(untrimmed)
		}
		return record{
			name: name, weight: cell("weight"), key: cell("key"), balance: cell("balance"),
			amount: cell("amount"), earnings: cell(EarningsColumn), address: cell(AddressColumn), untrimmed: untrimmed,
			id: id, allowance: cell("allowance"), newKey: cell("new_key"),
		}, line, nil
	}
}

func (s *sheet) checkFigures(cells []string, text string) error {
	if s.reader.Comma == ',' {
		if err := cmp.Or(s.checkCommas(cells, text), s.checkDecimalCommas(cells, text)); err != nil {
			return err
		}
	}
	s.readThousands(cells)
	return s.readZeros(cells)
}

// cell returns "" if the row or the file lacks the column.
func (s *sheet) cell(cells []string, column string) string {
	if i, found := s.positions[column]; found && i < len(cells) {
		return cells[i]
	}
	return ""
}

// idOf returns a row's ID. Spaces around it are part of it only within quotes. text is the row as it is in the file.
func (s *sheet) idOf(cells []string, text string) string {
	i, found := s.positions["id"]
	switch {
	case !found || i >= len(cells):
		return ""
	case strings.Contains(text, `"`+strings.ReplaceAll(cells[i], `"`, `""`)+`"`):
		return cells[i]
	}
	return strings.TrimSpace(cells[i])
}

// resumeAfter goes on below one of the reader's lines, since a quote that is never closed has taken in the later ones.
func (s *sheet) resumeAfter(line int) {
	for range line {
		_, s.text, _ = strings.Cut(s.text, "\n")
	}
	s.above += line
	s.reader = newReader(s.text, s.reader.Comma)
}

// trim removes the spaces around each cell, and the empty cells at the end.
func trim(cells []string) []string {
	used := 0
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
		if cells[i] != "" {
			used = i + 1
		}
	}
	return cells[:used]
}
