//go:build external && linux

package deploy

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestAPayoutsFileShowsAnOlderCopyThoughARevokedKeyHadUsedItsID(t *testing.T) {
	t.Parallel()
	d := newBackupDisk(t)
	p := newPayer(t, keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }}))
	listBackup(t, p.Cluster)
	p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit(`set -e; key=$(assay keys new shop.key); assay keys grant "$key" --may deposit --role shop --limit 9
		assay credit --operator-key shop.key --id "payouts run 1" host-0 1; assay keys revoke "$key"`, 0, "")
	p.Stop(1)
	older := copyOf(t, d.folder)
	p.Start(1)
	p.wantExit("pay", 0, "Sent 300")
	p.Stop(1)
	p.wantExit(fmt.Sprintf("assay backups reach --receipts payouts %q", older), 2, `such as ["payouts run 1"]`)
	p.wantExit(fmt.Sprintf("assay backups reach --receipts payouts %q", d.folder), 0, "all 1 receipts")
}

func TestADebitTakesNoSpareIDThatAnotherRoleWouldMiss(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.wantExit(`set -e; for right in deposit debit; do assay keys grant "$(assay keys new $right.key)" --may $right --role shop --limit 99; done
		assay credit --operator-key deposit.key --id week-1 host-0 1`, 0, "")
	p.wantExit("assay debit --operator-key debit.key --id week-1 --deposit host-1 7", 2, "different order")
	p.wantExit("assay debit --force --id week-1 --deposit host-1 7", 0, "1 debited now")
	p.wantExit("assay debit --force --operator-key debit.key --id week-1 --deposit host-1 7", 0, "0 debited now")
}
