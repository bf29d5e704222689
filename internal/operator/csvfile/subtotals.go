package csvfile

import (
	"fmt"
	"regexp"
	"strings"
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
