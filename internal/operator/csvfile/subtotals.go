package csvfile

import (
	"fmt"
	"math"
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

// A figure is the weight, amount or balance of a row.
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

// runFromTop is for amounts and balances, where a row needs an account. Only a sheet that is grouped by account has such subtotals.
func runFromTop(above, run int) bool { return run > 1 && run == above }

// noRun is for weights of hosts that have accounts, or need none.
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
	var all, upToHere uint64
	for _, f := range figures {
		all += f.value
	}
	for i, f := range figures {
		upToHere += f.value
		isSum := runs[i] > 0 || f.value == all-f.value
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

// CheckOwners doubts an owner's row that has funds and is the sum of its machines' rows, in balance or in weight, wherever it stands.
// owners has, for each row, the place of its owner's row, or -1.
func CheckOwners(rows []MarketRow, owners []int, totals Totals) error {
	machines := make([]MarketRow, len(rows))
	for i, owner := range owners {
		if owner >= 0 {
			machines[owner].Balance += rows[i].Balance
			machines[owner].Weight += rows[i].Weight
		}
	}
	const rounding = 1e-3
	for i, row := range rows {
		sumsWeights := row.Weight > 0 && math.Abs(row.Weight-machines[i].Weight) < rounding*row.Weight
		if row.Balance > 0 && (row.Balance == machines[i].Balance || sumsWeights) {
			what := fmt.Sprintf("line %d: %.80q looks like a totals row, since it is the sum of its machines' rows, which are credited too", row.Line, row.Label())
			return newControl(totals).doubt("balance", what, "give it only the funds that no machine has, and the weight 0")
		}
	}
	return nil
}
