//go:build external && linux

package deploy

import (
	"fmt"
	"testing"
)

func TestAPaymentThatIsSettledIsNotSent(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 3)
	p.wantExit("echo 0 >takes; pay", 4, "has not taken it")
	const ids = `read -d '' first second third < <(grep -Eo '"id":"[0-9a-f]{32}"' payouts/*.payout | cut -d'"' -f4); `
	// A payout's number may be meant for its other payments, so it only holds these back.
	p.wantExit("rm takes; pay --settled 1", 4, "is not sent while --settled")
	p.wantExit(ids+"pay --settled 1 --send $first", 4, "Sent 100 (payments: 1)")
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("pay --settled 1 --send 1-3", 4, "is not sent while --settled")
	p.wantExit(ids+"pay --settled $second --send 1", 0, "Sent 100 (payments: 1)")
	p.wantExit(ids+"pay && grep $third bank.log && ! grep $second bank.log", 0, "Sent 0")
	if sent := p.payments(); len(sent) != len(earned)-1 {
		t.Errorf("the bank has %+v", sent)
	}
}

// newPayerWithOldDebt returns one whose first payout is unsent, older than the watch, and not the newest. It names the account.
func newPayerWithOldDebt(t *testing.T) (_ payer, unsent string) {
	p, earned := newPayerOwing(t, 1)
	unsent = fmt.Sprintf("%x", earned[0].Key)
	p.wantExit("echo 0 >takes; pay; rm takes", 0, "has not taken it")
	p.Advance(overAMonth)
	p.settle()
	p.earn("more", 1, func(int) uint64 { return 7 })
	p.wantExit("pay", 4, "Sent 7")
	return p, unsent
}

func TestReconcilingReadsBackADamagedFileOfAnyAge(t *testing.T) {
	t.Parallel()
	p, unsent := newPayerWithOldDebt(t)
	for _, size := range []string{"-40", "9"} {
		p.wantExit("truncate -s "+size+" payouts/00000001.payout; pay", 4, "is damaged")
		p.wantExit("pay --reconcile", 4, unsent)
	}
	p.wantExit("pay --send 1", 0, "Sent 100")
}

func TestWhatIsLeftOfTheLimitGoesByTheRecordsClock(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	p.wantExit(`assay keys grant "$(assay keys new small.key)" --may debit --limit 60; pay --payments-key small.key`, 0, "Sent 60")
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("pay --payments-key small.key", 0, "Sent 40")
	p.wantAllPaid(earned)
}
