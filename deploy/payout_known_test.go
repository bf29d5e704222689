//go:build external && linux

package deploy

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueAReturnThatTheBankForgetsBetweenTwoRunsIsLost(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("pay && sed -i s/sent/returned/ bank.log", 0, "Sent 100")
	p.Advance(overAMonth)
	p.settle()
	code, out := p.exit(": >bank.log; pay")
	knownbug.Want(t, code != 0 || strings.Contains(out, "Returned 100"), "the run exits with %d: %s", code, out)
}

func TestKnownIssueALostOldFileHidesItsUnsentPayment(t *testing.T) {
	t.Parallel()
	p, unsent := newPayerWithOldDebt(t)
	code, out := p.exit("rm payouts/00000001.payout; pay --reconcile")
	knownbug.Want(t, strings.Contains(out, unsent), "the run exits with %d: %s", code, out)
}

func TestKnownIssueAReturnHidesWhatVersion7OnlyTookToBeSent(t *testing.T) {
	t.Parallel()
	p, earned := newPayerOwing(t, 2)
	unsent := fmt.Sprintf("%x", earned[0].Key)
	p.wantExit("echo "+unsent+" >stuck; pay", 4, "has not taken it")
	p.wantExit("sed -i s/sent/returned/ bank.log; pay", 4, "Returned 100")
	p.Advance(overAMonth)
	p.settle()
	// This is the file of its --reconcile, once the return has given it a later time.
	code, out := p.exit(`rm stuck; sed -Ei '1s/"format":2/"format":1/; 1s/"made":"[^"]+"/"made":"2020-01-01T00:00:00Z"/; 1s/"finished":false/"finished":true/
		s/"state":"debited"/"state":"sent"/' payouts/00000001.payout; pay`)
	knownbug.Want(t, strings.Contains(out, unsent), "the run exits with %d: %s", code, out)
}

func TestKnownIssueAnAnswerLeftInTheTimerPaysTwice(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("echo 0 >takes; pay; rm takes; touch slow; pay --send 1", 1, "Pending 100")
	p.Advance(overAMonth)
	p.settle()
	_, out := p.exit("rm slow; : >bank.log; pay --send 1")
	knownbug.Want(t, len(p.payments()) == 0, "once the bank has forgotten the payment, the run says: %s", out)
}

func TestKnownIssueAnOldCopySendsWhatWasPaidByHand(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wantExit("echo 0 >takes; pay; cp -a payouts copy; pay --settled $(grep -Eom1 '\\b[0-9a-f]{32}\\b' payouts/*.payout)", 0, "")
	_, out := p.exit("rm takes; pay --dir copy")
	knownbug.Want(t, len(p.payments()) == 0, "the run says: %s", out)
}

func TestKnownIssueADebitThatRecordAndFolderHaveLostIsPaidAgain(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("pay && rm -r payouts", 0, "Sent 100")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	_, out := p.exit("pay --reconcile")
	knownbug.Want(t, len(p.payments()) == 1, "the bank has %d payments, and the run says: %s", len(p.payments()), out)
}

// The first call to send outlives its run, and waits at a gate. It holds a lock, by which a later call sees it.
func TestKnownIssueCallsOfTheBankOverlapOnceTheFolderIsReplaced(t *testing.T) {
	t.Parallel()
	p, _ := newPayerOwing(t, 1)
	p.wrapBank(`#!/bin/bash
exec 4>calls
flock -n 4 || touch overlapped
[[ $1 == report ]] || ! mkdir once || { kill -KILL $PPID; until [[ -e gate ]]; do sleep 0.1; done; exit; }
exec %q $1
`)
	p.wantExit("pay; mv payouts lost; cp -a lost payouts; pay --bank-timeout 20s; touch gate; flock calls true", 0, "")
	code, _ := p.exit("test ! -e overlapped")
	knownbug.Want(t, code == 0, "a call began while that of the killed run was sending")
}
