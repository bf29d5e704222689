package main

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

func TestACopyWithTheFirstPartOfAFileLacksThatOrder(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	rows := slices.Repeat([]csvfile.Amount{{Key: key, Amount: 1}}, protocol.MaxTransfers+1)
	reach := func(id string) error {
		c.Stop(1) // it would hold the lock while it copies an epoch
		defer c.Start(1)
		_, err := outputOf(backupsCommand(), "reach", folder, "--confirmed", id)
		return err
	}
	_, err := c.AsOperator().Transfer(t.Context(), "whole", rows, operator.Credit)
	noError(t, err)
	rows[protocol.MaxTransfers].Amount = 1 << 63
	if _, err := c.AsOperator().Transfer(t.Context(), "half", rows, operator.Credit); err == nil {
		t.Fatal("the second part was carried out")
	}
	for _, where := range []string{"the log", "a settled epoch"} {
		if err := reach("half"); !strings.Contains(fmt.Sprint(err), "lacks 1 of the orders") {
			t.Errorf("with half a file in %s, it says %v", where, err)
		}
		noError(t, reach("whole"))
		c.Play()
		c.Until("the backup has an epoch", func() bool {
			copied, _ := filepath.Glob(filepath.Join(folder, "archive", "*.index"))
			return len(copied) > 0
		})
	}
}
