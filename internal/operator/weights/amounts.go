package weights

import (
	"cmp"
	"errors"
	"fmt"
	"io"
)

// Amount is one row of a file of credits or debits. It has a name, a key or both.
type Amount struct {
	Name   string
	Key    []byte
	Amount uint64
}

var amountsLayout = layout{
	kind: "a file of amounts", example: "name,amount",
	columns: []string{"name", "key", "amount"}, required: [][]string{{"name", "key"}, {"amount"}},
}

// ReadAmounts returns the rows of a file with the columns amount, and name or
// key or both. It takes all the spellings that Read does. A host may have several rows.
// Only a debit may name a key that cannot be funded.
func ReadAmounts(r io.Reader, debit bool) (rows []Amount, ignored Ignored, err error) {
	tally := newTally()
	ignored, err = scan(r, amountsLayout, func(record record, line int) error {
		row, err := ParseAmount(record.name, record.key, record.amount)
		rows = append(rows, row)
		tally.add(line, row.Name, row.Key, row.Amount)
		if err != nil || debit {
			return err
		}
		return checkKey(row.Key)
	})
	if err := cmp.Or(err, tally.checkAll()); err != nil {
		return nil, Ignored{}, err
	}
	return rows, ignored, nil
}

// ReadAmountsFile is ReadAmounts on a named file. Its errors name the file.
func ReadAmountsFile(path string, debit bool) (rows []Amount, ignored Ignored, err error) {
	err = withFile(path, func(r io.Reader) error {
		rows, ignored, err = ReadAmounts(r, debit)
		return err
	})
	return rows, ignored, err
}

// ParseAmount reads the cells of one row.
func ParseAmount(name, key, amount string) (row Amount, err error) {
	row.Name = Name(name)
	if name == "" && key == "" {
		return Amount{}, errors.New("the row has no name and no key: delete it if it is a totals row")
	}
	if err := checkName(name); err != nil && name != "" {
		return Amount{}, fmt.Errorf("name %.80q %w", name, err)
	}
	if row.Key, err = parseKey(key); err != nil {
		return Amount{}, fmt.Errorf("key %.80q %w", key, err)
	}
	if row.Amount, err = parseWhole(amount); err != nil {
		return Amount{}, fmt.Errorf("amount %.40q %w", amount, err)
	}
	return row, nil
}
