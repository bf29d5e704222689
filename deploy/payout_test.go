//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestPayoutsAreMadeExactlyOnceThroughCrashes(t *testing.T) {
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: 20}), t.Context()
	p := newPayer(t, c)

	c.Play()
	t.Logf("the first payout crashed %d times", p.crashUntilDone())
	// The second stops after its file. Then a row becomes short, the leader dies, and the debit's outcome is lost once.
	c.Play()
	p.writeOnly("second")
	short := get(c.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
	get(c.AsOperator().Transfer(ctx, "drain", []csvfile.Amount{{Key: short.GetKey(), Amount: short.GetBalance()}}, operator.Debit))
	c.Stop(c.Leader().GetKeeper())
	for range 2 {
		t.Logf("the second payout crashed %d times", p.crashUntilDone())
		p.wantExit("mv payouts/second.csv.taken-over payouts/second.csv && rm payouts/script-*", 0, "")
		p.forgetDebit(1)
	}
	p.finish()

	debits, sent := map[string]int{}, map[string]int{}
	for _, h := range c.Hosts {
		for line, err := range c.Client.Statement(ctx, h.Name, 0, 0) {
			if order := get(line, err).GetOrder(); order != "" && order != "drain" {
				debits[fmt.Sprintf("%x %d", h.Public(), -line.GetAmount())]++
			}
		}
	}
	for _, m := range p.payments() {
		sent[fmt.Sprint(m.account, " ", m.amount)]++
	}
	if !maps.Equal(sent, debits) || len(p.payments()) != 2*len(c.Hosts)-1 {
		t.Errorf("%d hosts have the debits %v, and the bank sent %v", len(c.Hosts), debits, sent)
	}
}

// In each round the bank has other faults, some payments bounce, and two runs start at once, of which either may be killed.
func TestDebitsEqualWhatIsSentOrReturnedWhateverTheBankAndTheRunsDo(t *testing.T) {
	t.Parallel()
	const accounts, rounds = 40, 30
	random := rand.New(rand.NewPCG(3, 4))
	p := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 3}))
	var earned []csvfile.Amount
	successes := 0
	for round := range rounds {
		earned = append(earned, p.earn(fmt.Sprint("earned-", round), accounts, func(int) uint64 { return 1 + random.Uint64N(100) })...)
		someone := fmt.Sprintf("%x", earned[random.IntN(accounts)].Key)
		faults := []string{"touch down", "touch slow", "echo 3 >forgets", "echo 7 >takes", "echo " + someone + " >stuck", "echo " + someone + " >closed"}
		p.wantExit("rm -f down slow forgets takes stuck closed; touch bank.log; sed -i 's/pending$/sent/; /"+someone+"/s/sent$/returned/' bank.log", 0, "")
		for range random.IntN(3) {
			p.wantExit(faults[random.IntN(len(faults))], 0, "")
		}
		outcomes := make(chan bool)
		for range 2 {
			patience := []time.Duration{time.Minute, time.Duration(random.Int64N(int64(400 * time.Millisecond)))}[min(1, random.IntN(3))]
			go func() { outcomes <- p.run(patience) }()
		}
		if first, second := <-outcomes, <-outcomes; first && second {
			successes++
		}
		if code, _ := p.exit("pay"); code == 0 {
			successes++
			p.wantAccounted(earned)
		}
		if round%10 == 9 {
			p.settle()
			p.refound()
		}
	}
	p.wantExit("rm -f down slow forgets takes stuck closed; sed -i 's/pending$/sent/' bank.log; pay", 0, "")
	p.wantAccounted(earned)
	states := map[string]int{}
	for _, m := range p.payments() {
		states[m.state]++
	}
	if left := get(operator.Earners(t.Context(), p.Client)); len(left) > 0 || successes == 0 || states["returned"] == 0 {
		t.Errorf("%d accounts are unpaid, %d runs succeeded, and the bank has %v", len(left), successes, states)
	}
}

func TestNoRunSucceedsWhileTheBankDisagreesWithADebit(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit("touch down; pay", 2, "bank report")
	p.wantAccounted(earned) // nothing is debited while the bank is down
	p.wantExit("rm down; echo 1 >forgets; pay", 4, "is debited, and the bank has not taken it")
	p.wantExit("rm forgets; touch slow; pay", 1, "Pending 300 (payments: 3)")
	// A bank that drops a pending payment looks like one that has sent it, and forgotten its ID too soon.
	dropped := p.payments()[0].id
	p.wantExit("rm slow; sed -i 1d bank.log; sed -i s/pending/sent/ bank.log; pay", 4, dropped)
	p.wantExit("pay --send "+dropped, 0, "Sent 100 (payments: 1)")

	id := p.payments()[0].id
	for lie, text := range map[string]string{
		id + ",returned,90": "reports 90 for it", id + ",sent,100": "sent 2 times", id + ",pending,100": "though it was sent",
		"$'" + id + ",returned,100\\n" + id + ",pending,100'": "though it was returned",
		id + ",paid,100": "lacks a state", "connecting": "must print only", id[1:] + ",returned,100": "does not begin with a payment's ID",
	} {
		p.wantExit("echo "+lie+" >lies; pay", 4, text)
		p.wantExit("rm lies; pay", 0, "Sent 0 (payments: 0). Returned 0")
	}
	p.settle() // or the next look might not be after the last news, as the clock has stood still
	p.wantExit("cp bank.log books; sed -i 1d bank.log; pay", 4, "no longer reports it")
	p.settle()
	p.wantExit("pay --watch 0s", 0, "Sent 0")
	p.wantExit("sed 1s/sent/returned/ books >bank.log; pay --watch 0s", 0, "Returned 0")
	p.wantExit("pay --bounce-key ''", 4, "give --bounce-key")
	p.wantExit("pay --watch 0s", 0, "Debited 100 (payments: 1). Sent 100 (payments: 1). Returned 100")
	p.wantAccounted(earned)
	p.wantExit("sed -i 1s/returned/sent/ bank.log; pay", 4, "though it was returned")
	p.wantExit("pay --watch 0s", 4, "though it was returned")
}

func TestNoCallOfTheBankOverlapsOneWhoseRunWasKilled(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3000, func(int) uint64 { return 100 }) // more than a pipe holds
	orphan := fmt.Sprintf("#!/bin/bash\n[ $1 = report ] || { kill -KILL $PPID; until [ -e go-on ]; do sleep 0.1; done; }\nexec %q $1\n", get(filepath.Abs("testdata/bank")))
	get(0, os.WriteFile(p.path("orphan"), []byte(orphan), 0o700))
	p.wantExit("pay --bank ./orphan >/dev/null 2>&1; pay --bank-timeout 1s", 4, "of an earlier run still has")
	p.wantExit("touch go-on; pay", 0, "Debited 0 (payments: 0). Sent 300000")
	p.wantAccounted(earned)
}

func TestAFolderThatLacksPayoutsPaysNothingUntilItIsReconciled(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.TakeAddresses(time.Millisecond)
	p.Play()
	for _, h := range p.Hosts {
		get(0, p.Client.Instruct(t.Context(), h.Signer, p.AddressOf(h.Public(), h.Name)))
	}
	p.Play()
	p.wantExit("pay && cp -r payouts copy", 0, "")
	p.Play()
	p.wantExit("echo 1 >takes; pay", 4, "UNFINISHED")
	p.wantExit("rm -r takes payouts; pay", 4, `lacks the payout "payouts run 1"`)
	p.wantExit("pay --payments-key "+p.Layout.OperatorKey(), 4, `lacks the payout "payouts run 1"`)
	p.wantExit("cp copy/* payouts; pay", 4, `lacks the payout "payouts run 2"`)
	p.wantExit("pay --reconcile", 4, "has settled")
	// The record no longer has what the last host's unsent payment was to go to.
	moved := slices.MaxFunc(p.Hosts, func(a, b *keepertest.Host) int { return slices.Compare(a.Public(), b.Public()) })
	get(0, p.Client.Instruct(t.Context(), moved.Signer, p.AddressOf(moved.Public(), moved.Name+"-moved")))
	p.Play()
	p.wantExit("pay --reconcile", 0, "(payments: 1). Pending 0")
	p.Play()
	p.finish()
	for _, m := range p.payments() {
		if h := strings.TrimSuffix(m.address, "-moved"); fmt.Sprintf("%x", p.NewHost(h).Public()) != m.account {
			t.Errorf("the bank has %+v", m)
		}
	}
	if sent, due := p.sentTo(p.Hosts), p.earnedBy(p.Hosts, 1); !maps.Equal(sent, due) {
		t.Errorf("the bank sent %v for earnings of %v", sent, due)
	}
	p.wantExit("rm -r payouts; : >bank.log; pay --reconcile --watch 0s", 4, "has settled")
	p.wantExit("test ! -s bank.log", 0, "")
}

func TestARunTakesOverTheFolderOfVersion6sScript(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.functions += `list() { assay payouts due --out "payouts/$1.csv"; }
take() { list "$1" && assay debit --payments-key payments.key --id "$1" --csv "payouts/$1.csv" --receipt "payouts/$1.paid"; }
row() { sed -n "$(($2 + 1))p" "payouts/$1.paid"; }
key() { row "$@" | cut -d, -f1; }
bank() { echo "$1-$(key "$1" $2),$(row "$1" $2),,$3" >>bank.log; }
mark() { printf '\n%s\n' "$(key "$@")" >>"payouts/$1.sent"; }
credit() { assay credit --operator-key bounce.key --earnings --force --id "${1##*/}-$(key "$@")" "$(key "$@")" 100; }
`
	var earned []csvfile.Amount
	for i, state := range []string{
		// All is debited and nothing sent, under a name with slashes.
		"take 2027/01/09",
		// A row is sent, one is sent and not marked, one has come back unnoticed, and two are returned, of which the bank had one.
		"n=2027/01/16; take $n; bank $n 1 sent; mark $n 1; bank $n 2 sent; bank $n 3 returned; mark $n 3; bank $n 4 returned; credit $n 4; credit $n 5; mark $n 5",
		"take 'no receipt'; rm payouts/no*.paid*",
		"take .hidden; rm payouts/.hidden.paid.id",
		"list listed",
	} {
		earned = append(earned, p.earn(fmt.Sprint("earned-", i), 6, func(int) uint64 { return 100 })...)
		p.wantExit("set -e; "+state, 0, "")
	}
	p.wantExit("cp bank.log books; pay --min 999", 4, "no run pays the files payouts/2027/01/09.*")
	p.wantExit("cmp books bank.log && printf 'name,amount\\nhost-0,5\\n' >payouts/other.csv; assay payouts take-over", 2, "no file of `assay payouts due`")
	p.wantExit("rm payouts/other.csv; touch down; pay", 4, `the payout "2027/01/09" is not checked`)
	// Version 5 had a return credited under any ID, so only the operator knows of this one.
	p.wantExit("rm down; pay", 4, "may have been credited already")
	p.wantExit("k=$(key 2027/01/16 3); pay --return-to 2027/01/16-$k=$k", 0, "Returned 100 (payments: 1)")
	// The script has returned the first row of one of two payouts whose names end alike, and both have come back.
	for _, name := range []string{"2027/03/01", "2027/04/01"} {
		earned = append(earned, p.earn("earned for "+name, 1, func(int) uint64 { return 100 })...)
		p.wantExit("set -e; n="+name+"; take $n; bank $n 1 returned; mark $n 1", 0, "")
	}
	p.wantExit("credit 2027/03/01 1; assay payouts take-over; pay --min 999", 4, "may have been credited already")
	p.wantExit("k=$(key 2027/03/01 1); pay --settled 2027/03/01-$k --return-to 2027/04/01-$k=$k", 0, "Sent 200")
	p.wantAllPaid(earned)
}

func TestAPaymentThatComesBackBetweenTwoRunsIsCreditedThoughItsWatchIsOver(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	// The bank has since forgotten another payment, which may have come back too.
	p.wantExit("pay && sed -i 1s/sent/returned/ bank.log && sed -n 2p bank.log >old && sed -i 2d bank.log", 0, "")
	p.settle()
	p.wantExit("pay --watch 1ms", 4, "Returned 100")
	p.wantExit("pay --settled $(cut -d, -f1 old) && cat old >>bank.log", 0, "")
	p.wantAllPaid(earned)
}

func TestOnlyAKeyThatMayDebitMakesAFolderLookOld(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.functions += `grant() { assay keys grant "$(assay keys new "$1.key")" --limit 999 "${@:2}"; }
take() { assay credit --operator-key "$1.key" --id "payouts run 1" host-0 "$2"; }
`
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit(`set -e; grant site --may deposit --role site; take site 1; grant thief --may deposit; take thief 2; assay keys revoke "$(assay keys new thief.key)"
		grant first --may debit --role first; pay --payments-key first.key; assay keys revoke "$(assay keys new first.key)"`, 0, "Sent 300")
	earned = append(earned, p.earn("more", 3, func(int) uint64 { return 100 })...)
	p.wantExit("rm -r payouts; pay", 4, `lacks the payout "payouts run 1"`)
	p.settle()
	p.wantExit("pay --reconcile", 0, "")
	p.wantAllPaid(earned)
}

func TestARecordThatLacksTheNewestDebitOfItsOwnNetworkStopsThePay(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.settle()
	before := p.lastCheckpoint()
	p.finish()
	// Noting the new network's ID in the file stands for a keeper that is put back, and keeps its ID.
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	p.wantExit(fmt.Sprintf(`sed -Ei 's/"network":"[^"]+"/"network":"%x"/' payouts/*.payout; pay`, protocol.NetworkID(p.Network)), 4, "lacks the debit")
	p.wantExit("pay --reconcile", 0, "Sent 0")
	p.wantAllPaid(earned)
}

func TestARecordThatLacksJustAReturnGetsItAgain(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit("pay", 0, "Sent 300")
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("sed -i 1s/sent/returned/ bank.log && pay --min 999", 0, "Returned 100")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	p.wantExit(fmt.Sprintf(`sed -Ei 's/"network":"[^"]+"/"network":"%x"/' payouts/*.payout; pay`, protocol.NetworkID(p.Network)), 0, "Sent 100")
	p.wantAllPaid(earned)
}

func TestReconcilingSendsNoDebitThatTooFewKeepersHave(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 5}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit("touch dies; pay; rm -r dies payouts", 0, "")
	p.settle()
	p.Stop(4)
	p.Stop(5)
	p.wantExit("pay --reconcile", 3, "Sent 0")
	p.wantExit("pay --reconcile --keepers 3", 0, "Sent 300")
	p.wantAllPaid(earned)
}

func TestALostDebitIsNotRepeatedBeforeTheLostReturnThatItPaid(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := []csvfile.Amount{{Key: p.Hosts[0].Public(), Amount: 100, Earnings: true}}
	p.TakeAddresses(time.Millisecond)
	p.settle()
	get(p.AsOperator().Transfer(t.Context(), "earned", earned, operator.Credit))
	get(0, p.Client.Instruct(t.Context(), p.Hosts[0].Signer, p.AddressOf(p.Hosts[0].Public(), "home")))
	p.settle()
	before := p.lastCheckpoint()
	p.wantExit("pay && sed -i s/sent/returned/ bank.log && pay", 0, "Sent 100 (payments: 1). Returned 100")
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.grant("payments.key", protocol.NoLimit, pb.Right_RIGHT_DEBIT)
	p.wantExit("pay --reconcile", 4, "the return of payment")
	p.allow()
	p.wantExit("pay --reconcile", 0, "")
	p.settle()
	p.settle()
	p.finish()
	p.wantAllPaid(earned)
}

func TestAReturnToAnAccountThatHasClosedOutlastsARefounding(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.earn("earned", 1, func(int) uint64 { return 100 })
	p.wantExit(`set -e; assay credit --id a --earnings --force --name heir "$(assay host init --dir heir)" 1; pay --min 2
		sed -i s/sent/returned/ bank.log; pay --return-to "$(cut -d, -f1 bank.log)=heir"`, 0, "Sent 101")
	p.settle()
	p.refound()
	p.wantExit("! assay account heir && pay", 0, "Debited 0")
}

func TestReconcilingSendsNothingToAnAddressThatTheRulesHaveNotChecked(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	// A thief of the payments key debits a deposit by a receipt that it has made up.
	p.wantExit(fmt.Sprintf(`printf 'key,amount,signed_address\n%x,5000,thief\n' | tee x.paid >x.csv; echo "payouts run 1" >x.paid.id
		assay debit --payments-key payments.key --id "payouts run 1" --csv x.csv --receipt x.paid`, p.Hosts[0].Public()), 0, "1 debited now")
	p.settle()
	p.wantExit("pay --reconcile", 4, "nothing of it is sent")
	p.wantExit("pay --send 1", 4, "nothing of it is sent")
	p.wantExit("pay --settled 1", 0, "")
	p.finish()
	if sent := p.payments(); len(sent) > 0 {
		t.Errorf("the bank has %+v", sent)
	}
}

func TestARowThatBecomesShortBeforeItsDebitIsNotSent(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.settle()
	before := p.lastCheckpoint()
	// This leaves the file of a payout whose debit the record does not have.
	p.wantExit("touch dies; pay; rm dies", 0, "")
	p.forgetDebit(1)
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	get(p.AsOperator().Transfer(t.Context(), "by hand", earned[:1], operator.Debit))
	p.wantExit("pay", 0, "Debited 200 (payments: 2). Sent 200")
	p.wantAllPaid(earned[1:])
}

func TestAnIDThatALimitedKeyTookUnderRules6StopsNoPayout(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6)}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.grant("deposit.key", 5, pb.Right_RIGHT_DEPOSIT)
	p.wantExit(`assay credit --operator-key deposit.key --id "payouts run 1" host-0 1 && pay`, 0, "Sent ")
	p.wantExit("pay", 0, "Debited 0")
	if left := get(operator.Earners(t.Context(), p.Client)); len(left) > 0 || len(p.payments()) < len(earned) {
		t.Errorf("%d accounts are unpaid", len(left))
	}
	p.wantExit("rm -r payouts; pay", 4, `lacks the payout "payouts run 1"`)
}

func TestReconcilingFinishesAPayoutWhoseRunWasKilledJustAfterItsDebit(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.wantExit("touch dies; pay; rm dies", 0, "")
	p.forgetDebit(1)
	p.wantExit("pay --reconcile", 0, "Sent 300")
	p.wantAllPaid(earned)
}

func TestAPayoutPaysBesideTwoLostMountsAndTakesNothingBesideTwoDeadKeepers(t *testing.T) {
	t.Parallel()
	c, _ := withLostMounts(t, 5, 3)
	p := newPayer(t, c)
	earned := p.earn("earned", 3, func(int) uint64 { return 100 })
	p.finish()
	p.wantAllPaid(earned)

	earned = append(earned, p.earn("earned again", 3, func(int) uint64 { return 100 })...)
	p.Stop(4)
	p.Stop(5)
	p.Leader()
	p.wantExit("pay", 3, "Debited 0")
	p.wantAccounted(earned)
}

// The account is empty after that payment, and must keep its address.
func TestALastPaymentThatComesBackIsSentAgainToItsAddress(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.wantExit(`set -e; assay payouts delay 1ms; assay credit --id invoice --name golf "$(assay host init --dir golf)" 100000
		assay host address --dir golf golf@bank.example`, 0, "")
	p.settle()
	p.settle()
	p.wantExit("assay host withdraw all --dir golf && pay", 0, "")
	p.wantExit("grep -c ',100000,golf@bank.example,sent' bank.log", 0, "1")
	p.settle()
	p.settle()
	p.wantExit("sed -i '/golf@/s/sent$/returned/' bank.log; pay", 0, "Returned 100000")
	p.settle()
	p.settle()
	p.finish()
	p.wantExit("grep -c ',100000,golf@bank.example,sent' bank.log", 0, "1")
}
