//go:build unix

package upgrade_test

import (
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/payout"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// carelessBank sends all that it is given, however often.
const carelessBank = `#!/bin/sh
case $1 in
send) cat >>%[1]q ;;
report) awk -F, '{ print $1 ",sent," $3 }' %[1]q ;;
esac
`

func TestAPayoutOfVersion7IsPaidOnceFromItsFolderOrFromTheRecord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version7, "grown")
	n := startKeepers(t, s.layout, s.atMs, func(c *keeper.Config) {
		data := s.layout.Data(get(c.Keys.Identity()).ID())
		c.Backup = &backup.Stream{Folder: s.beside("backup"), Data: data, Network: c.Network, Genesis: c.Genesis, KeepOpenings: 1}
	})
	n.startHosts(s.layout.Hosts())
	n.settle(grownEpoch)

	books, program := s.beside("bank.csv"), s.beside("bank")
	check(t, os.WriteFile(program, fmt.Appendf(nil, carelessBank, books), 0o700))
	given := string(get(os.ReadFile(books)))
	o := operator.Operator{Client: n.client, Signer: n.operator()}
	config := payout.Config{
		Payer: o.With(signing.AtHand(get(keys.Load(s.beside("net", "payer.key"))))), Least: math.MaxUint64, Watch: 30 * 24 * time.Hour,
		Bank: payout.Bank{Program: program, Timeout: time.Hour, Log: io.Discard},
	}
	payFrom := func(dir, bankHas string) {
		t.Helper()
		check(t, os.WriteFile(books, []byte(bankHas), 0o600))
		config.Dir = dir
		report := get(payout.Run(n.ctx, config))
		if has := string(get(os.ReadFile(books))); has != given || len(report.Unfinished)+report.Pending.Payments > 0 || report.Stopped != nil {
			t.Fatalf("the bank has\n%sand not\n%safter %+v", has, given, report)
		}
	}
	// This is the file of a run that was killed before the bank had anything.
	killed := t.TempDir()
	file := string(get(os.ReadFile(s.beside("payouts", "00000001.payout"))))
	file = strings.NewReplacer(`"sent"`, `"debited"`, `"pending"`, `"debited"`).Replace(file)
	check(t, os.WriteFile(filepath.Join(killed, "00000001.payout"), []byte(file), 0o600))
	payFrom(killed, "")
	payFrom(s.beside("payouts"), given)
	config.Reconcile = true
	payFrom(t.TempDir(), given)
	payFrom(t.TempDir(), "")
}
