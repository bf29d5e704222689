//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestAReturnThatTheBankMayHaveForgottenBetweenTwoRunsIsNamed(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	p.wantExit("pay && sed -i 1s/sent/returned/ bank.log", 0, "Sent 200")
	back, kept := p.payments()[0], p.payments()[1]
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("mv bank.log forgotten; pay", 4, back.id)
	p.wantExit("pay --settled "+kept.id, 4, back.id)
	p.wantExit("pay --return-to "+back.id+"="+back.account+" && cat forgotten >>bank.log", 0, "Returned 100")
	p.wantAllPaid(earned)
}

func TestKnownIssueAnOldFolderCreditsWhatWasSettledByItsPayoutsNumber(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("pay && cp -a payouts copy", 0, "Sent 100")
	m := p.payments()[0]
	p.Advance(overAMonth)
	p.settle()
	p.wantExit(": >bank.log; pay --settled 1", 0, "")
	_, out := p.exit("rm -r payouts && mv copy payouts && pay --return-to " + m.id + "=" + m.account)
	knownbug.Want(t, len(p.payments()) == 0, "the settled payment is credited and paid again: %s", out)
}

func TestABankMayForgetWhatEveryRunHasWatched(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	for _, line := range []string{"pay", "pay", ": >bank.log; pay", "pay"} {
		p.wantExit(line, 0, "")
		p.Advance(overAMonth / 2)
		p.settle()
	}
	// The watch is over, so the file may go.
	p.earn("more", 1, func(int) uint64 { return 7 })
	p.wantExit("pay && rm payouts/00000001.payout && pay --reconcile && test ! -e payouts/00000001.payout", 0, "Sent 7")
}

func TestALostOldFileWithAnUnsentPaymentIsNamed(t *testing.T) {
	t.Parallel()
	p, unsent := newPayerWithOldDebt(t)
	p.wantExit("rm payouts/00000001.payout; pay", 4, "00000001.payout is missing")
	p.wantExit("pay", 4, "00000001.payout is missing")
	p.settle()
	p.wantExit("rm payouts/00000002.payout; pay --reconcile", 4, unsent)
	p.wantExit("rm payouts/00000001.payout; pay --reconcile", 4, unsent)
	p.wantExit("pay --send 1", 0, "Sent 100")
}

func TestAReturnHidesNothingThatVersion7OnlyTookToBeSent(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	unsent := fmt.Sprintf("%x", earned[0].Key)
	p.wantExit("echo "+unsent+" >stuck; pay", 4, "has not taken it")
	p.wantExit("sed -i s/sent/returned/ bank.log; pay", 4, "Returned 100")
	p.Advance(overAMonth)
	p.settle()
	// The time of its --reconcile is the record's, in whole milliseconds. That of its own runs is the machine's.
	asVersion7 := func(made string) string {
		return `sed -Ei '1s/"format":3/"format":1/; 1s/"made":"[^"]+"/"made":"` + made + `"/; 1s/"finished":false/"finished":true/
			s/"state":"debited"/"state":"sent"/' payouts/00000001.payout; pay`
	}
	p.wantExit("rm stuck; "+asVersion7("2020-01-01T00:00:00Z"), 4, unsent)
	p.wantExit(asVersion7("2020-01-01T00:00:00.123456789Z"), 0, "Sent 0")
}

func TestAnAnswerLeftInTheTimerCountsOnce(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("echo 0 >takes; pay; rm takes; touch slow; pay --send 1 --settled 2", 1, "Pending 100")
	p.Advance(overAMonth)
	p.settle()
	p.earn("more", 1, func(int) uint64 { return 7 })
	p.wantExit("rm slow; : >bank.log; echo 0 >takes; pay --send 1 --settled 2", 4, "answers nothing now")
	p.Advance(overAMonth)
	p.settle()
	p.wantExit("rm -r takes payouts; pay --reconcile --send 1 --settled 2", 4, `of "payouts run 2"`)
	p.wantExit("test ! -s bank.log && pay --send 2 --settled 1", 0, "Sent 7 (payments: 1)")
}

func TestAnOldCopySendsNothingThatWasSettled(t *testing.T) {
	t.Parallel()
	const id = ` $(grep -Eom1 '\b[0-9a-f]{32}\b' copy/*.payout)`
	for name, settle := range map[string]string{
		"by its ID":              "pay --settled" + id,
		"while the bank is down": "touch down; ! pay --settled" + id + " && rm down",
		"by its payout":          "rm takes; touch slow; pay; rm slow; : >bank.log; pay --settled 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newPayerOwing(t, 1)
			p.wantExit("echo 0 >takes; pay; cp -a payouts copy; "+settle, 0, "")
			p.wantExit("rm -f takes; pay --dir copy", 4, "has a --settled for it")
			p.wantExit("pay --dir copy --anew again --settled"+id+" && test ! -s bank.log", 0, "Sent 0")
		})
	}
}

func TestDebitsThatRecordAndFolderHaveLostAreReadBackFromTheBank(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	p.wantExit("pay && cp -a payouts copy", 0, "Sent 200")
	earned = append(earned, p.earn("more", 3, func(int) uint64 { return 50 })...)
	p.settle()
	before := p.lastCheckpoint()
	// The second payout's return is paid again in the third.
	p.wantExit("pay && sed -i 3s/sent/returned/ bank.log && pay && rm -r payouts && mv copy payouts", 0, "Returned 50")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	earned = append(earned, p.earn("since", 1, func(int) uint64 { return 7 })...)
	p.wantExit("pay", 4, `both lack the payout "payouts run 2"`)
	p.wantExit("pay --reconcile", 0, "Debited 7 (payments: 1)")
	p.wantAllPaid(earned)
}

func TestALostFirstPayoutToAddressesIsFound(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.TakeAddresses(time.Millisecond)
	p.Play()
	for _, h := range p.Hosts {
		get(0, p.Client.Instruct(t.Context(), h.Signer, p.AddressOf(h.Public(), h.Name)))
	}
	p.Play()
	before, due := p.lastCheckpoint(), p.earnedBy(p.Hosts, 1)
	p.wantExit("pay && rm -r payouts", 0, "")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	p.wantExit("pay", 4, `both lack the payout "payouts run 1"`)
	p.wantExit("pay --reconcile && pay", 0, "Debited 0")
	if sent, left := p.sentTo(p.Hosts), get(operator.Earners(t.Context(), p.Client)); !maps.Equal(sent, due) || len(left) > 0 {
		t.Errorf("the bank sent %v for earnings of %v, and %d accounts have some left", sent, due, len(left))
	}
}

func TestALostFirstPayoutWithNoAddressKeyIsPaidOnce(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]func(*payer){
		"with no other change":     func(*payer) {},
		"beside a new address key": func(p *payer) { p.TakeAddresses(time.Millisecond) },
		"after another refounding": func(p *payer) {
			p.settle()
			p.Cluster = keepertest.New(p.t, keepertest.Options{From: p.lastCheckpoint()})
			p.allow()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newPayerOwing(t, 1)
			p.settle()
			before := p.lastCheckpoint()
			p.wantExit("pay && rm -r payouts", 0, "Sent 100")
			p.Cluster = keepertest.New(t, keepertest.Options{From: before})
			p.allow()
			since(&p)
			p.wantExit("pay", 4, `both lack the payout "payouts run 1"`)
			p.wantExit("pay --reconcile && pay", 0, "is read back from the bank")
			if left := get(operator.Earners(t.Context(), p.Client)); len(p.payments()) != 1 || len(left) > 0 {
				t.Errorf("the bank has %+v, and %d accounts have earnings left", p.payments(), len(left))
			}
		})
	}
}

func TestTwoLostPayoutsWithNoAddressKeyArePaidOnce(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("pay", 0, "Sent 100")
	p.earn("more", 1, func(int) uint64 { return 7 })
	p.wantExit("pay && rm -r payouts", 0, "Sent 7")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	earned = append(earned, p.earn("more", 1, func(int) uint64 { return 7 })...)
	p.wantExit("pay --reconcile", 0, `"payouts run 2" is read back from the bank`)
	p.wantAllPaid(earned)
}

func TestALostPayoutOfAnEarlierReleaseIsFoundByTheFirstPayoutsHash(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 1)
	p.wantExit("pay && cp -a payouts copy", 0, "Sent 100")
	earned = append(earned, p.earn("more", 1, func(int) uint64 { return 7 })...)
	p.settle()
	before, lineage := p.lastCheckpoint(), get(p.AsOperator().PastDebit(t.Context(), "payouts run 1")).GetContentHash()
	p.wantExit("pay && rm -r payouts && mv copy payouts", 0, "Sent 7")
	earlierID := canon.New("payment").Text("payouts run 2").Bytes(earned[1].Key).Bytes(lineage[:16]).Sum()[:16]
	p.wantExit(fmt.Sprintf("sed -i s/%s/%x/ bank.log", p.payments()[1].id, earlierID), 0, "")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	p.wantExit("pay --reconcile", 0, `"payouts run 2" is read back from the bank`)
	p.wantAllPaid(earned)
}

// The first call to send outlives its run, and waits at a gate. It holds a lock, by which a later call sees it.
func TestCallsOfTheBankDoNotOverlapOnceTheFolderIsReplaced(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wrapBank(`#!/bin/bash
exec 4>calls
flock -n 4 || touch overlapped
[[ $1 == report ]] || ! mkdir once || { kill -KILL $PPID; until [[ -e gate ]]; do sleep 0.1; done; exit; }
exec %q $1
`)
	p.wantExit("pay; mv payouts lost; cp -a lost payouts; pay --bank-timeout 2s; touch gate; flock calls true", 0, "of an earlier run still has")
	p.wantExit("test ! -e overlapped && pay", 0, "Sent 100")
}
