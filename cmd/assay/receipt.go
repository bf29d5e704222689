package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// idSuffix makes the name of the file that says whose a receipt is. The receipt itself has only rows, as scripts pay each line.
const idSuffix = ".id"

// givenSuffix makes the name of the file with all the rows of a debit that left some out. A later network has only their hash.
const givenSuffix = ".given"

const adviceOnLostDebit = `This network lacks the debit of which %s is the receipt, and the earnings that it paid.
It was founded from a backup that payments did not wait for. Found it again from a later backup, or with --survivor.
If there is neither, credit with --earnings just what each row lacks`

const adviceOnLostPayout = `This network lacks the payout of which %s is the receipt, and some of the funds that it paid.
It was founded from a backup that payments did not wait for. Found it again from a later backup, or with --survivor.
If there is neither, repeat the lost credits under their IDs, and credit the lost rewards with --earnings.
If the funds are only locked again, lend the gap by a credit, and take that back with debit --deposit once they are free`

// transfer holds an order to its receipt, if that exists.
func transfer(ctx context.Context, o operator.Operator, id string, rows []csvfile.Amount, direction operator.Direction, receipt string) (operator.Transferred, error) {
	text, err := os.ReadFile(receipt)
	if receipt == "" || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return o.Transfer(ctx, id, rows, direction)
	}
	if err != nil {
		return operator.Transferred{}, err
	}
	otherReceipt := fmt.Errorf("the order is not given, as %s exists and %w: give a new file for --receipt", receipt, operator.ErrOtherReceipt)
	paid, isReceipt := csvfile.ParseReceipt(text)
	if !isReceipt {
		return operator.Transferred{}, otherReceipt
	}
	whose, err := os.ReadFile(receipt + idSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return operator.Transferred{}, err
	}
	count, err := o.DebitAsBefore(ctx, id, rows, direction, operator.Receipt{ID: strings.TrimRight(string(whose), "\r\n"), Rows: paid})
	switch {
	case errors.Is(err, operator.ErrOtherReceipt) && len(whose) == 0:
		return count, fmt.Errorf("%w\nIf it is the receipt of this ID in an earlier network, write the ID to %s", otherReceipt, receipt+idSuffix)
	case errors.Is(err, operator.ErrOtherReceipt):
		return count, otherReceipt
	case pb.ReasonOf(err) == pb.Reason_REASON_UNFUNDED && rows[0].Address != "":
		return count, fmt.Errorf("%w\n"+adviceOnLostPayout, err, receipt)
	case pb.ReasonOf(err) == pb.Reason_REASON_UNFUNDED:
		return count, fmt.Errorf("%w\n"+adviceOnLostDebit, err, receipt)
	}
	return count, err
}

// writeReceiptOf writes all the rows only once the receipt is known to be this debit's.
func writeReceiptOf(path, id string, count operator.Transferred) error {
	if err := writeReceipt(path, id, csvfile.FormatAmounts(count.Carried)); err != nil || len(count.Short) == 0 {
		return err
	}
	return disk.Replace(path+givenSuffix, csvfile.FormatAmounts(count.Given), 0o600)
}

// readGiven returns nil for a receipt that has no such file. The rows count only if they have the hash that is on the record.
func readGiven(receipt string) ([]csvfile.Amount, error) {
	text, err := os.ReadFile(receipt + givenSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	rows, _ := csvfile.ParseReceipt(text)
	return rows, err
}

// writeReceipt never changes a file, which may be the receipt of an order that is still to be paid.
func writeReceipt(path, id string, text []byte) error {
	// The ID goes first, so no crash leaves a receipt without it. One that has no receipt beside it means nothing.
	if _, err := os.Lstat(path); err != nil {
		if err := disk.Replace(path+idSuffix, []byte(id+"\n"), 0o600); err != nil {
			return err
		}
	}
	err := disk.WriteNew(path, text)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if earlier, _ := os.ReadFile(path); bytes.Equal(earlier, text) {
		return nil
	}
	return fmt.Errorf("%s exists and is not its receipt: repeat the command with a new file for --receipt", path)
}
