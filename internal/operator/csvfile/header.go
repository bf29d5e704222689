package csvfile

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A layout describes the header of one kind of file.
type layout struct {
	kind, example string
	columns       []string
	// required lists sets of columns. A header has at least one column of each set.
	required [][]string
	// figures are the columns whose numbers are used.
	figures []string
	// hasFractions is set if weights may have decimals.
	hasFractions bool
	// escaped is set if names beside a key are read as the product writes them for spreadsheets.
	escaped bool
	// nameTitle is the title of the column of names, if that is not "name".
	nameTitle string
	// suits has the columns whose loss to a mistyped title would not show, and reports whether a text may belong in each.
	suits map[string]func(text string) bool
}

// spellings gives each column's other titles, without case, spaces or punctuation.
var spellings = map[string]*regexp.Regexp{
	"name":    regexp.MustCompile(`^(host|(host|node|participant)?name)$`),
	"weight":  regexp.MustCompile(`^(host|voting)?weight(units)?$`),
	"key":     regexp.MustCompile(`^(host)?(ed25519)?(pub|public)?key(ed25519)?(hex|base64)?$`),
	"balance": regexp.MustCompile(`^(opening|starting|initial|closing|ending|final|current)?balance((in)?credits)?$`),
	"score":   regexp.MustCompile(`^(host|old|benchmark)?score$`),
	"amount":  regexp.MustCompile(`^amount((in)?credits)?$`),

	"id":        regexp.MustCompile(`^(order|payment|deposit)?id$`),
	"machine":   regexp.MustCompile(`^(machine(name)?|name|host(name)?)$`),
	"allowance": regexp.MustCompile(`^allowance((in)?credits)?$`),
	"new_key":   regexp.MustCompile(`^(new)?key$`),

	EarningsColumn: regexp.MustCompile(`^onlyearnings$`),
	AddressColumn:  regexp.MustCompile(`^signedaddress$`),
}

// punctuation leaves signs such as % and $ in a title, since they change what the column holds.
var punctuation = regexp.MustCompile(`[\s\pZ_\-.:*()\[\]]`)

// A header is the titles of a file's columns, without the empty ones at the end.
type header []string

// find returns the positions of the titles that may stand for a column. The
// column's own name, in any case, outranks its other spellings.
func (h header) find(column string) []int {
	var exact, similar []int
	for i, title := range h {
		title = strings.ToLower(title)
		if title == column {
			exact = append(exact, i)
		} else if spellings[column].MatchString(punctuation.ReplaceAllString(title, "")) {
			similar = append(similar, i)
		}
	}
	if exact != nil {
		return exact
	}
	return similar
}

func (h header) has(column string) bool { return h.find(column) != nil }

// maxHeaderSize bounds the bytes in which a header is sought, as a quote that is never closed would take in the whole file.
const maxHeaderSize = 1 << 20

// parseHeader finds the separator that makes a header of the first record in a text, if one does. size is the header's, in bytes.
func (l layout) parseHeader(text string) (h header, separator rune, size int) {
	for _, separator := range ",;\t|" {
		reader := newReader(text[:min(len(text), maxHeaderSize)], separator)
		cells, err := reader.Read()
		h = trim(cells)
		lacks := func(set []string) bool { return !slices.ContainsFunc(set, h.has) }
		if err == nil && !slices.ContainsFunc(l.required, lacks) {
			return h, separator, int(reader.InputOffset())
		}
	}
	return nil, 0, 0
}

// locate returns the position of each of the layout's columns that the header
// has, and the titles of its other columns.
func (l layout) locate(h header) (positions map[string]int, others []string, err error) {
	positions, others = map[string]int{}, slices.Clone(h)
	for _, column := range l.columns {
		switch found := h.find(column); {
		case len(found) > 1:
			return nil, nil, errTwoColumns(column, h[found[0]], h[found[1]])
		case len(found) == 1:
			positions[column], others[found[0]] = found[0], ""
		}
	}
	others = slices.DeleteFunc(others, func(title string) bool { return title == "" })
	return positions, others, h.checkRivals(positions, others)
}

// fundsColumns are those whose figures are money.
var fundsColumns = []string{"amount", "balance", "allowance"}

// checkRivals refuses a header in which a column of funds has a rival that is not read, as "Opening balance" has in "Balance at close".
// A column whose title is just its name has none.
func (h header) checkRivals(positions map[string]int, others []string) error {
	for _, column := range fundsColumns {
		at, isRead := positions[column]
		rival := slices.IndexFunc(others, func(title string) bool { return strings.Contains(strings.ToLower(title), column) })
		if isRead && rival >= 0 && !strings.EqualFold(h[at], column) {
			return errTwoColumns(column, h[at], others[rival])
		}
	}
	return nil
}

func errTwoColumns(column, one, other string) error {
	return fmt.Errorf("the header has two %[1]q columns, %.40[2]q and %.40[3]q: give just the one that you mean the title %[1]q", column, one, other)
}

// checkOthers refuses a column that is not read, if its title or any of its cells suits a column that the file lacks.
func (l layout) checkOthers(h header, others []string, rows *csv.Reader) error {
	// An error is reported in its row's own turn.
	for cells, err := []string(h), error(nil); err == nil && l.suits != nil; cells, err = rows.Read() {
		for column, suits := range l.suits {
			for i, cell := range cells[:min(len(cells), len(h))] {
				if slices.Contains(others, h[i]) && suits(cell) && !h.has(column) {
					return fmt.Errorf("the column %.40q may be meant as %q: rename it, or add an empty column of that name", h[i], column)
				}
			}
		}
	}
	return nil
}
