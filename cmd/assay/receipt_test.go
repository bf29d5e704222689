package main

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestADebitDoesNotObeyAnotherOrdersReceipt(t *testing.T) {
	t.Parallel()
	c, receipt := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "paid.csv")
	before := balanceOf(t, c, "host-0")
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "week-1", "--csv", fileHolding(t, "name,amount\nhost-0,7\n"), "--receipt", receipt)
	next := []string{"--id", "week-2", "--csv", fileHolding(t, "name,amount\nhost-0,7\nhost-1,9\n"), "--receipt"}
	expectOn(t, c, debitCommand(), exitBadInput, "is not its receipt", append(next, receipt)...)
	// A receipt of an earlier release does not say whose it is.
	noError(t, os.Remove(receipt+idSuffix))
	expectOn(t, c, debitCommand(), exitBadInput, "is not its receipt", append(next, receipt)...)
	expectOn(t, c, debitCommand(), 0, "1 already", "--id", "week-1", "host-0", "7", "--receipt", receipt)
	expectBalance(t, c, "host-0", before-7)
	expectOn(t, c, debitCommand(), 0, "2 debited now", append(next, receipt+"2")...)
}

// backupOf returns what a backup has of a network.
func backupOf(t *testing.T, c *keepertest.Cluster) (last *pb.Checkpoint) {
	for item, err := range c.Client.ExportWithoutOpenings(t.Context(), c.Epoch().GetNumber()-1) {
		noError(t, err)
		last = item.GetAfter()
	}
	return last
}

func TestAnEarlierNetworksReceiptThatLeftRowsOutIsEvidence(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, key, receipts := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "pay.key"), t.TempDir()
	secret, err := keys.Generate(key)
	noError(t, err)
	expectOn(t, c, keysCommand(), 0, "may debit", "grant", hex.EncodeToString(keys.Public(secret)), "--may", "debit", "--limit", "none")
	rows, receipt := fileHolding(t, "name,amount\nhost-0,1000000000000000\nhost-1,9\n"), filepath.Join(receipts, "paid.csv")
	debit := []string{"--operator-key", key, "--id", "pay", "--csv", rows, "--receipt", receipt}
	expectOn(t, c, debitCommand(), 0, "1 debited now", debit...)
	c.Play()
	books := backupOf(t, c)
	noRows := func(*pb.PastOrder) (*pb.Order, error) { return nil, nil }
	check := func() error {
		_, err := remains{receipts: []string{receipts}}.checkEvidence(books, operator.IndexOrders(books, noRows))
		return err
	}
	noError(t, check())

	// A repeat mends the receipt of an earlier release.
	noError(t, os.Remove(receipt+givenSuffix))
	expectOn(t, c, debitCommand(), 0, "1 already", debit...)
	noError(t, check())

	noError(t, os.WriteFile(receipt, []byte(strings.Replace(textOf(t, receipt), ",9\n", ",8\n", 1)), 0o600))
	if check() == nil {
		t.Error("the receipt of another debit under that ID passes")
	}
}

func TestAfterARefoundingARepeatByAFormerNameIsSaidToBeCarriedOut(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	old := keepertest.New(t, keepertest.Options{})
	key := openAccount(t, old, "first holder", "x", "500")
	expectOn(t, old, debitCommand(), 0, "1 debited now", "--id", "out", "x", "500")
	expectOn(t, old, debitCommand(), 0, "1 debited now", "--id", "stays", "host-0", "5")
	old.Play()
	c := keepertest.New(t, keepertest.Options{From: backupOf(t, old)})
	expectOn(t, c, debitCommand(), exitBadInput, "WAS carried out", "--id", "out", "x", "500")
	openAccount(t, c, "next holder", "x", "500")
	c.Play()
	expectOn(t, c, debitCommand(), exitBadInput, "WAS carried out", "--id", "out", "x", "500")
	expectOn(t, c, debitCommand(), exitBadInput, "WAS carried out", "--id", "out", key, "500")
	expectOn(t, c, debitCommand(), 0, "1 already", "--id", "out", "--name", "x", key, "500")
	expectOn(t, c, debitCommand(), 0, "1 already", "--id", "stays", "host-0", "5")
	expectBalance(t, c, "x", 500)
}
