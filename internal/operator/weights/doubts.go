package weights

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"
)

// grouped matches cells that begin with one number in groups, such as 2,500, $1,200.50 or 1,00,000.
var grouped = regexp.MustCompile(`^((?:\pL*\p{Sc}\pZ?)?[1-9](?:\d{0,2}|\d?(?:,\d\d)+),\d{3}(?:\.\d+)?)\pL*(?:$|[^\pL\d.])`)

// lettered returns the currencies' symbols that are several letters, such as RM and kr. A single one also starts models, such as L40 and T4.
var lettered = sync.OnceValue(func() map[string]bool {
	symbols := map[string]bool{}
	for all := currency.Query(); all.Next(); {
		if symbol := fmt.Sprint(currency.NarrowSymbol(all.Unit())); utf8.RuneCountInString(symbol) > 1 {
			symbols[symbol] = true
		}
	}
	return symbols
})

// afterSign returns a text without what may stand before a sum: a currency's code or symbol, and signs or spaces.
func afterSign(text string) string {
	const letters = 3
	if _, err := currency.ParseISO(text[:min(len(text), letters)]); err == nil {
		text = text[letters:]
	} else if rest := strings.TrimLeftFunc(text, unicode.IsLetter); lettered()[strings.TrimSuffix(text, rest)] {
		text = rest
	}
	return strings.TrimLeftFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// fromLastDigits returns the digits with which a text ends.
func fromLastDigits(text string) string {
	return text[len(strings.TrimRight(text, "0123456789")):]
}

// checkUnsplit doubts the first figure at or after digits that may be one number, which its comma has split. text is the row as it is in the file.
// The digits must be bare, unless the row is overlong: it has more cells than another, which no program would have saved.
// Nor need they be if the row would still have an amount with them joined, since either reading would then move funds.
func (s *sheet) checkUnsplit(cells []string, text string, hasKey, overlong bool) error {
	for i := s.results.exportedCells(cells); i < len(cells)-1; i++ {
		rest := "," + strings.Join(cells[i+1:], ",")
		match := grouped.FindStringSubmatch(cells[i] + rest)
		if match == nil {
			match = grouped.FindStringSubmatch(afterSign(cells[i]) + rest)
		}
		if match == nil && (overlong || s.hasAmountIfJoined(cells, i)) {
			match = grouped.FindStringSubmatch(fromLastDigits(cells[i]) + rest)
		}
		if match == nil || strings.Contains(cells[i], ",") || !strings.Contains(text, match[1]) {
			continue
		}
		number := match[1]
		// A name starts no number, and a row with no key cannot do without its name.
		name, named := s.positions["name"]
		if named && (name == i || !hasKey && name == i+1 && name == len(cells)-1) {
			continue
		}
		// An address may start with digits. The rules pay none that the account has not signed.
		if address, found := s.positions[AddressColumn]; found && address == i+1 {
			continue
		}
		column := s.firstFigure(i, len(cells))
		if column == "" {
			return nil
		}
		what := number + " may be one number, which its comma splits into two cells"
		if err := s.control.doubt(column, what, "write it as "+strings.ReplaceAll(number, ",", "")); err != nil {
			return err
		}
	}
	return nil
}

// dateOrDecimal matches a cell whose last digits cannot start a number.
var dateOrDecimal = regexp.MustCompile(`^\d+(\.\d+|([-./]\d+){2})$`)

// hasAmountIfJoined reports whether a row has a whole sum of money if one of its cells, which is no key, is joined with the next.
func (s *sheet) hasAmountIfJoined(cells []string, i int) bool {
	isHere := func(column string) bool {
		at, found := s.positions[column]
		return found && at == i
	}
	if isHere("key") || isHere("new_key") || dateOrDecimal.MatchString(cells[i]) {
		return false
	}
	return slices.ContainsFunc(s.figures, func(column string) bool {
		at, found := s.positions[column]
		if !found || column == "weight" || at+1 >= len(cells) {
			return false
		}
		_, err := parseWhole(cells[at+1])
		return err == nil
	})
}

// firstFigure returns the first column of figures from one position up to another, or "".
func (s *sheet) firstFigure(from, to int) (first string) {
	for _, column := range s.figures {
		if at, found := s.positions[column]; found && from <= at && at < to {
			first, to = column, at
		}
	}
	return first
}

// totalWords are what spreadsheets and people call a total, in common languages.
const totalWords = `(grand ?|sub-?)?total[se]?|sum|(gesamt|zwischen)?summe|(ins)?gesamt(ergebnis)?|totaal|somme|` +
	`suma|razem|итого|всего|合計|合计|总计|総計|합계`

var (
	// totalsLabel matches a name that says nothing but "total", as in "Total (2 hosts):".
	totalsLabel = regexp.MustCompile(`(?i)^(` + totalWords + `) ?(\(.*\))?:?$`)
	// mentionsTotal matches a name such as "Rack 7 total".
	mentionsTotal = regexp.MustCompile(`(?i)(^|\PL)(` + totalWords + `)($|\PL)`)
)

// A figure is the weight or amount of a row.
type figure struct {
	line   int
	name   string
	hasKey bool
	value  uint64
}

// addsUp returns, for each figure, how many rows just above it add up to it, or 0.
func addsUp(figures []figure) []int {
	runs, rowAfterSum := make([]int, len(figures)), map[uint64]int{}
	var above uint64
	for i, f := range figures {
		rowAfterSum[above] = i
		if first, found := rowAfterSum[above-f.value]; found {
			runs[i] = i - first
		}
		above += f.value
	}
	return runs
}

// A reach says whether a row may be a subtotal under any name, given the rows above it and how many of them it adds up.
type reach func(above, run int) bool

// anyRun is for new hosts, which may have any name.
func anyRun(_, run int) bool { return run > 1 }

// runFromTop is for amounts, where a row needs an account. Only a sheet that is grouped by account has such subtotals.
func runFromTop(above, run int) bool { return run > 1 && run == above }

// noRun is for a table that moves no funds.
func noRun(int, int) bool { return false }

// startsSeries reports whether the first two rows differ only in the digits of their names, as "big-1" and "big-2" do.
// Together they must outweigh the rows above, or each could be the subtotal of a part of those.
func startsSeries(rows []figure, above uint64) bool {
	stem := func(f figure) string { return strings.Join(notDigit.FindAllString(f.name, -1), "") }
	return len(rows) > 1 && rows[0].value == rows[1].value && rows[0].value > above/2 && stem(rows[0]) == stem(rows[1])
}

// checkNoSubtotal doubts a row with no key that is the sum of others, and is either named like a total or within reach.
func (c *control) checkNoSubtotal(column string, figures []figure, within reach) error {
	runs := addsUp(figures)
	var upToHere uint64
	for i, f := range figures {
		upToHere += f.value
		isSum := runs[i] > 0 || f.value == c.sums[column]-f.value
		if f.hasKey || f.value == 0 || !isSum {
			continue
		}
		if within(i, runs[i]) && !startsSeries(figures[i:], upToHere-f.value) || mentionsTotal.MatchString(f.name) {
			what := fmt.Sprintf("line %d: %.80q looks like a totals row, since %d is the sum of other rows", f.line, f.name, f.value)
			return c.doubt(column, what, "delete it")
		}
	}
	return nil
}
