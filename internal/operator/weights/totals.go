package weights

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

// totalWords are what spreadsheets and people call a total, in common languages.
const totalWords = `(grand ?|sub-?)?total[se]?|sum|(gesamt|zwischen)?summe|(ins)?gesamt(ergebnis)?|totaal|somme|` +
	`suma|razem|итого|всего|合計|合计|总计|総計|합계`

var (
	// totalsLabel matches a name that says nothing but "total", as in "Total (2 hosts):".
	totalsLabel = regexp.MustCompile(`(?i)^(` + totalWords + `) ?(\(.*\))?:?$`)
	// mentionsTotal matches a name such as "Rack 7 total".
	mentionsTotal = regexp.MustCompile(`(?i)(^|\PL)(` + totalWords + `)($|\PL)`)
)

// A tally finds the rows that add up other rows. Taken for a host, such a row
// would hold half the weight, or be paid everything a second time.
type tally struct {
	rows int
	sum  uint64
	// earlier holds the sum of the rows above each row, and that row's number.
	earlier map[uint64]int
	// lastOfStyle is the number of the last row whose name is written in each style.
	lastOfStyle map[style]int
	// stranger is the first keyless row that adds up two or more just above it, and is named in another style than all of those.
	stranger *figure
	// mentions are the keyless rows whose names mention a total.
	mentions []figure
	// last is the last row, if it has no key.
	last *figure
	// subtotals are the keyless rows that each add up two or more rows, back to the
	// subtotal before. The rows since the last of them are the open group.
	subtotals []figure
	openRows  int
	openSum   uint64
}

// A figure is the weight or amount of a row that has no key.
type figure struct {
	line  int
	name  string
	value uint64
	// endsRun says that the value is the sum of the rows just above it, from some row on.
	endsRun bool
}

// A style says which kinds of character a name has. It tells "North hall" from "node-7".
type style struct{ upper, digit, space, letter bool }

func styleOf(name string) style {
	has := func(kind func(rune) bool) bool { return strings.ContainsFunc(name, kind) }
	return style{has(unicode.IsUpper), has(unicode.IsDigit), has(unicode.IsSpace), has(unicode.IsLetter)}
}

func newTally() *tally { return &tally{earlier: map[uint64]int{}, lastOfStyle: map[style]int{}} }

func (t *tally) add(line int, name string, key []byte, value uint64) {
	t.last = nil
	if key == nil && value > 0 {
		first, endsRun := t.earlier[t.sum-value]
		t.last = &figure{line: line, name: name, value: value, endsRun: endsRun}
		if endsRun && first < t.rows && t.lastOfStyle[styleOf(name)] < first {
			t.stranger = cmp.Or(t.stranger, t.last)
		}
		if mentionsTotal.MatchString(name) {
			t.mentions = append(t.mentions, *t.last)
		}
	}
	if t.last != nil && t.openRows > 1 && value == t.openSum {
		t.subtotals, t.openRows, t.openSum = append(t.subtotals, *t.last), 0, 0
	} else {
		t.openRows++
		t.openSum += value
	}
	t.rows++
	t.earlier[t.sum], t.lastOfStyle[styleOf(name)] = t.rows, t.rows
	t.sum += value
}

// sumsAllOthers reports whether a row's value is the sum of all other rows.
func (t *tally) sumsAllOthers(f figure) bool { return f.value == t.sum-f.value }

// checkLabelled refuses a total or subtotal that is named as one, wherever it stands.
func (t *tally) checkLabelled() error {
	for _, f := range t.mentions {
		if f.endsRun || t.sumsAllOthers(f) {
			return f.refuse()
		}
	}
	return nil
}

// checkAll also refuses, under any name, a last row that is the sum of two or more above
// it, and the subtotals of a sheet in which every group has one. A lone row further up that
// equals the sum of others is as likely to be a host.
func (t *tally) checkAll() error {
	if err := t.checkLabelled(); err != nil {
		return err
	}
	if t.last != nil && t.rows > 2 && t.sumsAllOthers(*t.last) {
		return t.last.refuse()
	}
	// A grand total is a third of a sheet that also holds the hosts and their subtotals.
	endsInGrandTotal := t.last != nil && t.openRows == 1 && t.sum-t.openSum == 2*t.openSum
	if len(t.subtotals) > 1 && (t.openRows == 0 || endsInGrandTotal) {
		return t.subtotals[0].refuse()
	}
	return nil
}

// checkNewHosts also refuses a lone row that is the sum of those just above it, and is named unlike
// them. In a list of amounts it may be an owner among hosts, and a subtotal there has no account.
func (t *tally) checkNewHosts() error {
	if err := t.checkAll(); err != nil || t.stranger == nil {
		return err
	}
	return t.stranger.refuse()
}

func (f figure) refuse() error {
	return fmt.Errorf("line %d: %.80q looks like a totals row, since %d is the sum of other rows: "+
		"delete it or, if it is a host, give its key or move it to another place", f.line, f.name, f.value)
}
