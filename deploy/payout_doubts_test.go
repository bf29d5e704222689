//go:build external && linux

package deploy

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
)

const overAMonth = 31 * 24 * time.Hour

// newPayerOwing returns one whose network owes 100 to each of so many accounts.
func newPayerOwing(t *testing.T, accounts int) (payer, []csvfile.Amount) {
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	return p, p.earn("earned", accounts, func(int) uint64 { return 100 })
}

func TestAPaymentThatTheBankMayHaveForgottenWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	unsent := fmt.Sprintf("%x", earned[0].Key)
	p.wantExit("echo "+unsent+" >stuck; touch slow; pay", 4, "has not taken it")
	paid := p.payments()[0].id
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("rm stuck slow; sed s/pending/sent/ bank.log >forgotten; : >bank.log; pay", 4, paid)
	p.wantExit("rm -r payouts; pay --reconcile", 4, unsent)
	p.wantExit("pay --settled "+paid, 4, unsent)
	p.wantExit("test ! -s bank.log && pay --send 1-3", 0, "Sent 100 (payments: 1)")
	p.wantExit("pay && cat forgotten >>bank.log", 0, "Sent 0")
	p.wantAllPaid(earned)
}

func TestAReturnOnTheRecordOutlastsTheFolder(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	p.wantExit("pay && sed -i s/sent/returned/ bank.log && pay", 0, "Sent 100 (payments: 1). Returned 100")
	p.settle()
	p.wantExit("cp bank.log books; sed -i 1d bank.log; rm -r payouts; pay --reconcile", 0, "Returned 0")
	p.wantAllPaid(earned)
	p.wantExit("sed s/returned/sent/ books >bank.log; rm -r payouts; pay --reconcile", 4, "though it was returned")
}

func TestAnotherOrderUnderAPaymentsIDIsNotItsReturn(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	p.wantExit("pay", 0, "Sent 100")
	m := p.payments()[0]
	p.wantExit(`set -e; assay keys grant "$(assay keys new shop.key)" --may deposit --limit 999 --role shop
		assay credit --operator-key shop.key --id `+m.id+` host-0 100; sed -i s/sent/returned/ bank.log; pay`, 4, "may have been credited already")
	p.wantExit("pay --return-to "+m.id+"="+m.account, 0, "Sent 100 (payments: 1). Returned 100")
	p.wantAllPaid(earned)
}

func TestReconcilingKeepsAPlanWithAShortRowAcrossARefounding(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 3)
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("touch dies; pay; true", 0, "")
	p.forgetDebit(1)
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	get(p.AsOperator().Transfer(t.Context(), "by hand", earned[:1], operator.Debit))
	p.wantExit("pay; rm dies", 0, "")
	p.forgetDebit(1)
	p.settle()
	p.refound()
	p.wantExit("pay --reconcile", 0, "Sent 200")
	p.wantAllPaid(earned[1:])
}

func TestAnotherFoldersPayoutIsFoundUnderAPlansNumberOrInAGap(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("touch dies; pay; true", 0, "")
	p.forgetDebit(1)
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	// A key of another role debits other rows from another folder, and is killed before it sends them.
	earned = append(earned, p.earn("more", 1, func(int) uint64 { return 5 })...)
	p.wantExit(`assay keys grant "$(assay keys new other.key)" --may debit --limit 999 --role other; pay --dir other --payments-key other.key; rm dies`, 0, "")
	p.settle()
	p.wantExit("pay", 4, `lacks the payout "payouts run 1"`)
	p.wantExit("echo 0 >takes; pay --reconcile", 4, "has not taken it")
	earned = append(earned, p.earn("still more", 1, func(int) uint64 { return 7 })...)
	p.wantExit("pay", 4, "Debited 7")
	p.wantExit("rm takes payouts/00000001.payout; pay", 4, `lacks the payout "payouts run 1"`)
	p.wantExit("pay --reconcile", 0, "Sent 212")
	p.wantAllPaid(earned)
}

// The bank's pipeline waits at a gate, as a slow one would, until its run has ended.
func TestNothingOfAStoppedCallGoesOnSending(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]string{"the run is stopped": "kill -TERM $PPID", "the program is killed": "kill -KILL $$"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, earned := newPayerOwing(t, 2)
			p.wrapBank(`#!/bin/bash
[[ $1 == report ]] || ! mkdir once || cat | { exec 4>pipeline; flock 4; ` + stop + `; until [[ -e gate ]]; do sleep 0.1; done; cat >late; } >/dev/null 2>&1
exec %q $1
`)
			p.wantExit("pay; touch gate; flock pipeline test ! -e late", 0, "")
			p.finish()
			p.wantAllPaid(earned)
		})
	}
}

func TestAReturnIsCreditedHoweverItIsSpeltAndWhateverTheMachinesClockSays(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	p.Advance(2 * overAMonth)
	p.wrapBank("#!/bin/bash\n%q $1 | sed -E '/returned/s/^[^,]*/\\U&/'\n")
	p.wantExit("pay && sed -i 1s/sent/returned/ bank.log && pay", 0, "Returned 100")
	// These are the files of version 7 after a run whose clock was far ahead.
	p.wantExit(`sed -Ei '1s/"format":3/"format":1/; 1s/"last_look":"[^"]+"/"last_look":"2999-01-01T00:00:00Z"/' payouts/*.payout
		sed -i 2s/sent/returned/ bank.log; pay`, 0, "Returned 100")
	p.wantAllPaid(earned)
	// By the machine's clock, no time passes.
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("pay && : >bank.log && pay", 0, "Sent 0")
}

func TestTwoNetworksPayThroughOneBank(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.finish()
	p.Cluster = keepertest.New(t, keepertest.Options{})
	p.allow()
	p.earn("earned", 1, func(int) uint64 { return 100 })
	p.wantExit("pay --dir south", 0, "")
	if sent := p.payments(); len(sent) != 2 || sent[0].account != sent[1].account {
		t.Errorf("the bank has %+v", sent)
	}
}

func TestWhatVersion7OnlyTookToBeSentIsNamed(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	unsent := fmt.Sprintf("%x", earned[0].Key)
	p.wantExit("echo "+unsent+" >stuck; pay", 4, "has not taken it")
	// This is the file that its --reconcile wrote for an old payout.
	p.wantExit(`rm stuck; sed -Ei '1s/"format":3/"format":1/; 1s/"(made|last_news)":"[^"]+"/"\1":"2020-01-01T00:00:00Z"/g; 1s/"finished":false/"finished":true/
		s/"state":"debited"/"state":"sent"/' payouts/*.payout; pay`, 4, unsent)
	p.wantExit("pay --send 1", 0, "Sent 100 (payments: 1)")
	p.wantAllPaid(earned)
}
