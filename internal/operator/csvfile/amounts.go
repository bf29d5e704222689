package csvfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrelgrid.example/assay/internal/support/formula"
	"kestrelgrid.example/assay/protocol"
)

// Amount is one row of a file of credits or debits. It has a name, a key or both.
type Amount struct {
	Name   string
	Key    []byte
	Amount uint64
	// Typed is the name as it was given, if it had spaces around it or accents that are not composed.
	Typed string
	// Earnings is set if the amount is added to the account's earnings, or taken from those alone. All rows of a file agree on it.
	Earnings bool
	// Deposit is set, in all rows or none, if a debit leaves the earnings alone.
	Deposit bool
	// Address is set, in all rows or none, if a debit is a payout to the address that the account has signed.
	Address string
}

// A file's amounts are earnings if it has the column EarningsColumn, with EarningsMark in every row.
const (
	EarningsColumn = "only_earnings"
	EarningsMark   = "yes"
)

// AddressColumn has each row's Address. An operator's own column of addresses is unlikely to have this title.
const AddressColumn = "signed_address"

var amountsLayout = layout{
	kind: "a file of amounts", example: "name,amount", escaped: true, figures: []string{"amount"},
	columns: []string{"name", "key", "amount", EarningsColumn, AddressColumn}, required: [][]string{{"name", "key"}, {"amount"}},
}

// ReadAmounts returns the rows of a file with the columns amount, and name or
// key or both. It takes all the spellings that Read does. A host may have several rows.
// Only a debit may name a key that cannot be funded.
func ReadAmounts(r io.Reader, debit bool, totals Totals) (rows []Amount, ignored Ignored, err error) {
	control := newControl(totals)
	var figures []figure
	var funded [][]byte
	var fundedLines []int
	ignored, err = scan(r, amountsLayout, control, func(record record, line int) error {
		row, err := ParseAmount(record.name, record.key, record.amount)
		if plain := formula.Unescape(record.name); record.key == "" && plain != record.name {
			err = cmp.Or(err, fmt.Errorf("name %.80q may also be %.80q, as Assay writes it for spreadsheets: give the account's key", record.name, plain))
		}
		row.noteTyped(record.untrimmed)
		row.Earnings, row.Address = record.earnings != "", record.address
		rows = append(rows, row)
		if (row.Address == "") != (rows[0].Address == "") {
			err = cmp.Or(err, fmt.Errorf("%s must be given in every row, or in none", AddressColumn))
		}
		if row.Earnings != rows[0].Earnings || row.Earnings && record.earnings != EarningsMark {
			err = cmp.Or(err, fmt.Errorf("%s must be %q in every row, or empty in every row", EarningsColumn, EarningsMark))
		}
		control.add("amount", row.Amount)
		figures = append(figures, figure{line, row.Name, row.Key != nil, row.Amount})
		if err == nil && !debit && row.Key != nil {
			funded, fundedLines = append(funded, row.Key), append(fundedLines, line)
		}
		return err
	})
	if place, err := protocol.CheckKeys(funded); err != nil {
		return nil, Ignored{}, fmt.Errorf("line %d: %w", fundedLines[place], err)
	}
	if err := cmp.Or(err, control.checkNoSubtotal("amount", figures, runFromTop), control.check()); err != nil {
		return nil, Ignored{}, err
	}
	return rows, ignored, nil
}

// ReadAmountsFile is ReadAmounts on a named file. Its errors name the file.
func ReadAmountsFile(path string, debit bool, totals Totals) (rows []Amount, ignored Ignored, err error) {
	err = withFile(path, func(r io.Reader) error {
		rows, ignored, err = ReadAmounts(r, debit, totals)
		return err
	})
	return rows, ignored, err
}

// FormatAmounts returns the text of a file of amounts. It has no names, since an account that is paid in full can lose its name.
func FormatAmounts(rows []Amount) []byte {
	header, mark := amountsHeader, ""
	if len(rows) > 0 && rows[0].Earnings {
		header, mark = header+","+EarningsColumn, ","+EarningsMark
	}
	if len(rows) > 0 && rows[0].Address != "" {
		header += "," + AddressColumn
	}
	text := []byte(header + "\n")
	for _, row := range rows {
		if row.Address != "" {
			mark = "," + row.Address
		}
		text = fmt.Appendf(text, "%x,%d%s\n", row.Key, row.Amount, mark)
	}
	return text
}

const amountsHeader = "key,amount"

// ParseReceipt returns the rows from which FormatAmounts made a text, and false if it is no such text. There may be none.
func ParseReceipt(text []byte) (rows []Amount, ok bool) {
	_, lines, _ := strings.Cut(string(text), "\n")
	for line := range strings.Lines(lines) {
		var row Amount
		if _, err := fmt.Sscanf(line, "%x,%d", &row.Key, &row.Amount); err != nil {
			return nil, false
		}
		_, afterKey, _ := strings.Cut(strings.TrimSpace(line), ",")
		_, row.Address, _ = strings.Cut(afterKey, ",")
		rows = append(rows, row)
	}
	return rows, bytes.Equal(FormatAmounts(rows), text)
}

func (a *Amount) noteTyped(text string) {
	if a.Name != "" && text != a.Name {
		a.Typed = text
	}
}

// ParseAmount reads the cells of one row.
func ParseAmount(name, key, amount string) (row Amount, err error) {
	row.Name = Name(name)
	row.noteTyped(name)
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
