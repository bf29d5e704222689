package csvfile

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Totals are control totals: what the columns of figures add up to, by the file's source. A file that can be read in
// two ways is taken only if a total confirms the reading of the CSV standard. The keys are TotalFlag and BalanceFlag.
type Totals map[string]uint64

// The flags that give control totals: of the weights, amounts or allowances, and of the balances.
const (
	TotalFlag   = "total"
	BalanceFlag = "total-balance"
)

// totalFlags gives each column of figures its flag.
var totalFlags = map[string]string{"weight": TotalFlag, "amount": TotalFlag, "allowance": TotalFlag, "balance": BalanceFlag}

// Set reads a control total as a cell is read.
func (t Totals) Set(flag, text string) error {
	total, err := parseWhole(text)
	if err != nil {
		return fmt.Errorf("it %w", err)
	}
	t[flag] = total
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

// doubt returns an error that asks for a column's control total, unless there is one. remedy is the other way out.
// With no control, figures move no funds, and are read by the standard.
func (c *control) doubt(column, what, remedy string) error {
	if c == nil {
		return nil
	}
	flag := totalFlags[column]
	if _, given := c.totals[flag]; given {
		return nil
	}
	return fmt.Errorf("%s: if so, %s; if not, give --%s with what the column %q should add up to", what, remedy, flag, column)
}

func (c *control) check() error {
	for _, column := range slices.Sorted(maps.Keys(c.sums)) {
		flag := totalFlags[column]
		if total, given := c.totals[flag]; given && total != c.sums[column] {
			return fmt.Errorf("the column %q adds up to %d, but --%s is %d; without that flag, the first row that can be read in two ways is named",
				column, c.sums[column], flag, total)
		}
	}
	return nil
}
