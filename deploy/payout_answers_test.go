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

// firstID has a script read the ID of the first payment into $id.
const firstID = `id=$(grep -Eom1 '"id":"[0-9a-f]{32}"' payouts/00000001.payout | cut -d'"' -f4); `

func TestAnAnswersIDIsPlacedOrRefused(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("echo 0 >takes; pay", 4, "has not taken it")
	for _, slip := range []string{"${id:1}", "${id:1}0", "${id:1}0"} {
		p.wantExit(firstID+"rm -f takes; pay --settled "+slip, 4, "has no such payment")
	}
	p.wantExit(firstID+"cp -a payouts copy; pay --settled ${id^^}", 0, "Sent 0")
	p.wantExit("rm -r payouts; mv copy payouts; pay", 4, "the record has a --settled")
	p.wantExit(firstID+"pay --send ${id:0:8}-${id:8}", 0, "Sent 100")
}

func TestAReturnThatWasPutRightByHandIsNotCredited(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("pay && cp -a payouts copy && sed -i s/sent/returned/ bank.log && pay --bounce-key ''", 4, "is not credited")
	p.wantExit("pay --settled 1", 4, "is not credited while --settled")
	p.wantExit(firstID+"pay --settled $id", 0, "Returned 0")
	p.wantExit("pay", 0, "Returned 0")
	p.wantExit("rm -r payouts; cp -a copy payouts; pay", 4, "may have been credited already")
	// An answer cannot be meant for a return that no run has told of.
	p.wantExit(firstID+"rm -r payouts; mv copy payouts; pay --settled $id --anew again", 4, "may have been credited already")
	p.wantExit(firstID+"pay --return-to ${id^^}=$(cut -d, -f2 bank.log)", 0, "Returned 100")
}
