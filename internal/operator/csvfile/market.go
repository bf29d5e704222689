package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"kestrelgrid.example/assay/internal/support/formula"
	"kestrelgrid.example/assay/protocol"
)

// MarketRow is a host as a market's old system has it. It has a name, a key or both.
type MarketRow struct {
	Line int
	Name string
	Key  []byte
	// Weight is in any unit, and may be 0.
	Weight  float64
	Balance uint64
}

// Label returns the row's name, or else its key.
func (r MarketRow) Label() string { return cmp.Or(r.Name, fmt.Sprintf("%x", r.Key)) }

// marketLayout returns that of a market's own table. A file without weights may call them scores.
func marketLayout(withBalances bool) layout {
	l := layout{
		kind: "a market's table", example: "name,weight", escaped: true, hasFractions: true, figures: []string{"weight"},
		columns: []string{"name", "key", "weight", "score"}, required: [][]string{{"name", "key"}, {"weight", "score"}},
	}
	if withBalances {
		l.example, l.figures = l.example+",balance", append(l.figures, "balance")
		l.columns, l.required = append(l.columns, "balance"), append(l.required, []string{"balance"})
	}
	return l
}

// ReadMarketFile returns the rows of a file with the columns weight or score, and name or key or both. It takes all the spellings
// that Read does, and weights with decimals. With withBalances, each row has a balance too. Names and keys are unique.
func ReadMarketFile(path string, withBalances bool, totals Totals) (rows []MarketRow, ignored Ignored, err error) {
	control, lines := newControl(totals), map[string]int{}
	var cells []string
	add := func(r record, line int) error {
		if len(rows) == protocol.MaxImportRows {
			return fmt.Errorf("a file has at most %d hosts", protocol.MaxImportRows)
		}
		row, err := r.parseMarketRow(withBalances)
		if err != nil {
			return err
		}
		for _, id := range []string{fmt.Sprintf("name %q", row.Name), fmt.Sprintf("key %x", row.Key)} {
			if first, seen := lines[id]; seen && id != `name ""` && id != "key " {
				return fmt.Errorf("%s is already on line %d", id, first)
			}
			lines[id] = line
		}
		if row.Balance > math.MaxInt64-control.sums["balance"] {
			return fmt.Errorf("balance %d takes the total above 2^63-1", row.Balance)
		}
		control.add("balance", row.Balance)
		row.Line = line
		rows, cells = append(rows, row), append(cells, r.weight)
		return nil
	}
	err = withFile(path, func(r io.Reader) error {
		if ignored, err = scan(r, marketLayout(withBalances), control, add); err != nil {
			return err
		}
		if err := readWeights(rows, cells, totals); err != nil {
			return err
		}
		// A repeat of go-live knows its file by the weights, so their scale must not depend on a total that it may leave out.
		if withBalances && (areAlike(cells, ".") || areAlike(cells, ",")) {
			if err := readWeights(rows, cells, nil); err != nil {
				return err
			}
		}
		return checkMarketSums(rows, control)
	})
	return rows, ignored, err
}

func (r record) parseMarketRow(withBalance bool) (row MarketRow, err error) {
	host, err := ParseAmount(r.name, r.key, "0")
	if err != nil {
		return row, err
	}
	row.Name, row.Key = host.Name, host.Key
	if key, isKey := protocol.ParseKey(protocol.CanonicalHost(row.Name)); isKey && row.Key == nil {
		row.Name, row.Key = "", key[:]
	}
	switch plain := formula.Unescape(row.Name); {
	case row.Key == nil && plain != row.Name:
		return row, fmt.Errorf("name %.80q may also be %.80q, as Assay writes it for spreadsheets: give the host's key", row.Name, plain)
	case row.Key == nil && totalsLabel.MatchString(row.Name):
		return row, fmt.Errorf("%q looks like a totals row: delete it, or give its key if it is a host", row.Name)
	case row.Name == "":
		err = checkKey(row.Key)
	default:
		err = checkAccount(row.Name, row.Key)
	}
	if err != nil || !withBalance {
		return row, err
	}
	if row.Balance, err = parseWhole(r.balance); err != nil {
		return row, fmt.Errorf("balance %.40q of %.80q %w", r.balance, row.Label(), err)
	}
	return row, nil
}

// checkMarketSums doubts subtotals, and holds the balances to the rules of any other funds.
func checkMarketSums(rows []MarketRow, c *control) error {
	if sumOfWeights(rows) == 0 {
		return errors.New("every weight is 0")
	}
	weights, balances := make([]figure, len(rows)), make([]figure, len(rows))
	for i, row := range rows {
		weights[i] = figure{row.Line, row.Name, row.Key != nil, uint64(min(math.Round(row.Weight), 1<<62))}
		balances[i] = figure{row.Line, row.Name, row.Key != nil, row.Balance}
	}
	return cmp.Or(c.checkNoSubtotal("weight", weights, noRun), c.checkNoSubtotal("balance", balances, runFromTop), c.check())
}
