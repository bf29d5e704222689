package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/payout"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// mostNamed is how many orders a message names.
const mostNamed = 5

// checkHasEvidence refuses to take a copy on trust.
func (r remains) checkHasEvidence(books checkedBooks) error {
	switch {
	case r.onTrust:
		return nil
	case len(r.receipts)+len(r.confirmed) == 0:
		return operator.Evidence.Lacking("nothing shows that this copy has the last confirmed orders: " +
			"give --receipts the folder of your payouts, and --confirmed the ID of your last deposit")
	case !books.isRecognised:
		// It withholds the backup's own ID, which would be pasted into the flag.
		return operator.Evidence.Lacking("nothing shows that this is a backup of your network, and a faulty keeper can have put one of its own there: " +
			"give --old-network-id the ID that you published for hosts to join by")
	}
	return nil
}

// checkNetwork refuses a backup of another network than the operator has named.
func (r remains) checkNetwork(id []byte) error {
	if r.networkID != "" && !strings.EqualFold(r.networkID, hex.EncodeToString(id)) {
		return fmt.Errorf("--old-network-id: this is a backup of the network %x, and not of %.80q", id, r.networkID)
	}
	return nil
}

// recognises reports whether something that no one keeper can have written names the backup's network, whose keys could sign anything.
// By then checkNetwork has compared the operator's word, and salvage the survivors'.
func (r remains) recognises(id []byte) (bool, error) {
	keepers := map[uint64]bool{}
	for _, data := range r.survivors {
		keeper, err := setup.KeeperOf(data)
		if err != nil {
			return false, err
		}
		keepers[keeper] = true
	}
	if r.networkID != "" || len(keepers) > 1 {
		return true, nil
	}
	receipts, err := r.allReceipts()
	return slices.ContainsFunc(receipts, func(paid operator.Receipt) bool { return paid.Network == hex.EncodeToString(id) }), err
}

func (r remains) allReceipts() (receipts []operator.Receipt, _ error) {
	for _, path := range r.receipts {
		found, err := readReceipts(path)
		if err != nil {
			return nil, fmt.Errorf("--receipts: %w", err)
		}
		receipts = append(receipts, found...)
	}
	return receipts, nil
}

// checkSigned can be waived, since one damaged epoch must not keep the only backup from founding a network.
func (r remains) checkSigned(ctx context.Context, b *backup.Backup, books backup.Books) error {
	if r.onTrust {
		return nil
	}
	if err := b.CheckSigned(ctx, books); err != nil {
		return fmt.Errorf("%w\nUse the other backup. If no keeper was faulty, `assay init --waive evidence` takes this one", err)
	}
	return nil
}

// checkEvidence refuses books that lack an order which the operator knows to have succeeded. It returns a sentence on what it has checked.
func (r remains) checkEvidence(books *pb.Checkpoint, done operator.PastOrders) (string, error) {
	receipts, err := r.allReceipts()
	if err != nil {
		return "", err
	}
	var lacked []string
	for _, receipt := range receipts {
		has, err := done.HasDebit(receipt)
		if err != nil {
			return "", fmt.Errorf("--receipts: %w", err)
		}
		if !has {
			lacked = append(lacked, receipt.ID)
		}
	}
	for _, id := range r.confirmed {
		has, err := done.Has(id)
		if err != nil {
			return "", fmt.Errorf("--confirmed: %w", err)
		}
		if !has {
			lacked = append(lacked, id)
		}
	}
	switch {
	case len(lacked) > 0:
		return "", fmt.Errorf("%s\nIt lacks %d of the orders that succeeded, such as %q, so it is an older or a damaged copy. "+
			"Use a later one, or add a --survivor. If there is neither, leave them out here, and repeat them in the new network",
			describeReach(books), len(lacked), lacked[:min(len(lacked), mostNamed)])
	case len(receipts)+len(r.confirmed) == 0:
		return "It was checked against no receipt. Give --receipts or --confirmed to do that.\n", nil
	}
	return fmt.Sprintf("It has the debits of all %d receipts, and all %d orders named with --confirmed.\n", len(receipts), len(r.confirmed)), nil
}

// readReceipts returns the receipt at a path, or all in a folder and its subfolders. Only the file of a payout, or one with its ID beside it, can be checked.
func readReceipts(path string) (receipts []operator.Receipt, _ error) {
	top, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	err = filepath.WalkDir(top, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		paid, err := payout.ReceiptIn(file)
		if err != nil || paid.ID != "" {
			receipts = append(receipts, paid)
			return err
		}
		id, err := os.ReadFile(file + idSuffix)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		text, unread := os.ReadFile(file)
		if err := errors.Join(err, unread); err != nil {
			return err
		}
		rows, isReceipt := csvfile.ParseReceipt(text)
		if !isReceipt {
			return fmt.Errorf("%s has an ID beside it, but is no receipt", file)
		}
		given, err := readGiven(file)
		receipts = append(receipts, operator.Receipt{ID: strings.TrimRight(string(id), "\r\n"), Rows: rows, Given: given})
		return err
	})
	if err == nil && len(receipts) == 0 {
		err = fmt.Errorf("%s has no receipt of a debit with its %s file beside it, and no file of `assay payouts run`", path, idSuffix)
	}
	return receipts, err
}

// describeReach says in one line where books end.
func describeReach(books *pb.Checkpoint) string {
	text := fmt.Sprintf("The copy reaches entry %d, in epoch %d", books.GetIndex(), books.GetEpoch())
	if books.GetStamp() > 0 {
		text += ", of " + utcText(books.GetStamp())
	}
	orders := operator.WithoutNotes(books.GetOrders())
	if len(orders) == 0 {
		return text + ". It has no order of the operator's."
	}
	var last []string
	for _, o := range orders[max(len(orders)-mostNamed, 0):] {
		last = append(last, o.GetId())
	}
	return fmt.Sprintf("%s. It has %d orders of the operator's, which end with %q.", text, len(orders), last)
}
