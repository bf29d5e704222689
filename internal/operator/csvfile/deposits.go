package csvfile

import (
	"errors"
	"fmt"
	"io"
)

// Deposit is one row of a bank's list.
type Deposit struct {
	// ID is that of the credit. It may be empty.
	ID     string
	Key    []byte
	Amount uint64
}

var depositsLayout = layout{
	kind: "a file of deposits", example: "id,key,amount", figures: []string{"amount"},
	columns: []string{"id", "key", "amount"}, required: [][]string{{"id"}, {"key"}, {"amount"}},
}

// ReadDepositsFile reads a file with the columns id, key and amount, in all the spellings that Read takes. It may have no rows.
// A row that cannot be read costs only itself, and has its error in skipped.
func ReadDepositsFile(path string) (rows []Deposit, skipped []error, err error) {
	err = withFile(path, func(r io.Reader) error {
		// There is no control, since a row only counts if a credit agrees with it.
		s, err := openSheet(r, depositsLayout, nil)
		if err != nil {
			return err
		}
		for {
			switch row, err := s.nextDeposit(); {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				skipped = append(skipped, err)
			default:
				rows = append(rows, row)
			}
		}
	})
	return rows, skipped, err
}

func (s *sheet) nextDeposit() (Deposit, error) {
	r, line, err := s.next()
	if err != nil {
		return Deposit{}, err
	}
	if r.key == "" {
		return Deposit{}, fmt.Errorf("line %d: the row has no key", line)
	}
	row, err := ParseAmount("", r.key, r.amount)
	if err != nil {
		return Deposit{}, fmt.Errorf("line %d: %w", line, err)
	}
	return Deposit{r.id, row.Key, row.Amount}, nil
}
