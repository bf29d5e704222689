//go:build external && linux

package deploy

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestAHelperThatTheBanksProgramLeavesStopsNoPayout(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	p.wrapBank("#!/bin/bash\ntail --pid=$PPID -f /dev/null &\nexec %q $1\n")
	p.finish()
	p.wantAllPaid(earned)
}

func TestRootLeavesThePayoutsFolderToItsOwnerAndFollowsNoLinkOutOfIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit(`install -d -o 65534 -m 700 payouts && pay && ! find payouts ! -uid 65534 | grep .`, 0, "Sent 100")
	for _, name := range []string{"bank-input", "bank-lock", "lock", "caught-up", "00000002.payout"} {
		p.wantExit(fmt.Sprintf(`link() { ln -sf "../$1" payouts/%[1]s; chown -h 65534 payouts/%[1]s; pay; rm payouts/%[1]s; }
			echo whole >roots; link roots; link missing; grep whole roots && test ! -e missing`, name), 0, "")
	}
}

// alertsAfter runs a line, and returns a Prometheus that has read the files of metrics.
func (p payer) alertsAfter(line string, code int) *prometheus {
	p.t.Helper()
	p.wantExit(line, code, "")
	return hourly(p.t, exporter(p.t, func() string { return p.wantExit("cat *.prom", 0, "") })).scrape(1)
}

func TestARunThatCannotStartAlerts(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	const pay = "pay --metrics-file payouts.prom"
	p.alertsAfter(pay+" --bank ./missing", 2).wantFiring("AssayPayoutsFailing")
	p.alertsAfter(pay, 0).wantFiring()
	p.alertsAfter("sed -Ei 's/^(assay_payouts_due_since_seconds) .*/\\1 1/' payouts.prom; "+pay+" --network missing.json", 2).
		wantFiring("AssayPayoutsFailing", "AssayPayoutsOverdue")
}

func TestTheUnitAlertsForARunThatWritesNothing(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	line := regexp.MustCompile(`(?m)^ExecStopPost=(.*)`).FindStringSubmatch(readText("systemd/assay-payouts.service"))[1]
	line = strings.NewReplacer("$$", "$", "/var/lib/assay-metrics/", "").Replace(line)
	p.alertsAfter("SERVICE_RESULT=oom-kill "+line, 0).wantFiring("AssayPayoutsFailing")
	p.alertsAfter("SERVICE_RESULT=success "+line, 0).wantFiring()
}

func TestAnAccountWhosePaymentsKeepComingBackAlerts(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 3)
	const pay = "pay --metrics-file payouts.prom"
	closed := fmt.Sprintf("%x", earned[0].Key)
	p.alertsAfter("echo "+closed+" >closed; "+pay, 0).wantFiring()
	p.earn("more", 3, func(int) uint64 { return 100 })
	p.alertsAfter(pay+" 2>&1 | grep '"+closed+" has come back, as did the one before'", 0).wantFiring("AssayPayoutsFailing")
	p.alertsAfter("rm closed; "+pay, 0).wantFiring()
}

func TestNoPayoutBeginsWithoutABackupAndADelayOrTheOperatorsWord(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	const pay = "unset ASSAY_WAIVE; pay --metrics-file payouts.prom"
	p.alertsAfter(pay, 2).wantFiring("AssayPayoutsFailing")
	p.wantExit(pay+" --waive delay", 2, "--waive backup")
	p.wantExit(pay+" --waive backup", 2, "--waive delay")
	p.wantExit("ls payouts/*.payout && exit 9; "+pay+" --waive backup,delay", 0, "Sent 100")
	p.wantAllPaid(earned)
}
