package auditor

import (
	"encoding/hex"
	"fmt"

	"kestrelgrid.example/assay/internal/operator/csvfile"
)

// bank is what the bank's file confirms.
type bank struct {
	rows map[deposit]bool
	// sums adds up the rows of each ID and key.
	sums map[[2]string]uint64
}

// CheckDeposits reports why a file of deposits cannot be read at all.
func CheckDeposits(path string) error {
	_, _, err := csvfile.ReadDepositsFile(path)
	return err
}

// readBank returns the rows that can be read, and logs any new trouble with the others.
func (a *Auditor) readBank() bank {
	rows, skipped, err := csvfile.ReadDepositsFile(a.Deposits)
	if len(skipped) > 0 {
		err = fmt.Errorf("%s: %w; rows that are skipped: %d", a.Deposits, skipped[len(skipped)-1], len(skipped))
	}
	if err != nil && err.Error() != a.bankTrouble {
		a.log.Warn("cannot read the bank's deposits", "reason", err)
	}
	a.bankTrouble = fmt.Sprint(err)
	b := bank{map[deposit]bool{}, map[[2]string]uint64{}}
	for _, row := range rows {
		d := deposit{row.ID, hex.EncodeToString(row.Key), row.Amount}
		b.rows[d] = true
		b.sums[d.pair()] += min(d.Amount, ^b.sums[d.pair()])
	}
	return b
}

func (d deposit) pair() [2]string { return [2]string{d.Order, d.Key} }

// lists reports whether one row or several confirm a credit. Those of a file may also have to cover later parts.
func (b bank) lists(c credit) bool {
	return b.rows[c.deposit] || c.Order != "" && b.sums[c.pair()] == c.Amount || c.InFile.Order != "" && b.sums[c.InFile.pair()] >= c.InFile.Amount
}
