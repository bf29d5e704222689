package csvfile

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Totals are control totals: what the columns of figures add up to, by the file's source. A file that can be read in
// two ways is taken only if a total confirms the reading of the CSV standard. The keys are TotalFlag and BalanceFlag.
// Each is kept as it was typed, since it is read as the cells of its column are.
type Totals map[string]string

// The flags that give control totals: of the weights, amounts or allowances, and of the balances.
const (
	TotalFlag   = "total"
	BalanceFlag = "total-balance"
)

// totalFlags gives each column of figures its flag.
var totalFlags = map[string]string{"weight": TotalFlag, "amount": TotalFlag, "allowance": TotalFlag, "balance": BalanceFlag}

// Set notes a control total, if that is a number.
func (t Totals) Set(flag, text string) error {
	if _, err := parseFraction(text); err != nil {
		return fmt.Errorf("it %w", err)
	}
	t[flag] = text
	return nil
}

// A control adds up a file's columns, and holds them against its control totals.
type control struct {
	totals Totals
	sums   map[string]uint64
}

func newControl(totals Totals) *control { return &control{totals: totals, sums: map[string]uint64{}} }

func (c *control) add(column string, value uint64) {
	c.sums[column] += min(value, math.MaxUint64-c.sums[column])
}

func (c *control) hasTotal(column string) bool { return c != nil && c.totals[totalFlags[column]] != "" }

// doubt returns an error that asks for a column's control total, unless there is one. remedy is the other way out.
// With no control, figures move no funds, and are read by the standard.
func (c *control) doubt(column, what, remedy string) error {
	if c == nil || c.hasTotal(column) {
		return nil
	}
	return fmt.Errorf("%s: if so, %s; if not, give --%s with what the column %q should add up to", what, remedy, totalFlags[column], column)
}

// check holds the columns of whole numbers against their totals.
func (c *control) check() error {
	for _, column := range slices.Sorted(maps.Keys(c.sums)) {
		text, given := c.totals[totalFlags[column]]
		if !given {
			continue
		}
		total, err := parseWhole(text)
		if err != nil {
			return fmt.Errorf("--%s %.40q %w", totalFlags[column], text, err)
		}
		if total != c.sums[column] {
			return errOtherSum(column, fmt.Sprint(c.sums[column]), fmt.Sprint(total))
		}
	}
	return nil
}

func errOtherSum(column, sum, total string) error {
	return fmt.Errorf("the column %q adds up to %s, but --%s is %s; without that flag, the first row that can be read in two ways is named",
		column, sum, totalFlags[column], total)
}
