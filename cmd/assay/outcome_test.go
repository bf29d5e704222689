package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOrderThatIsCarriedOutNeverExitsAsRefused(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	before := balanceOf(t, c, "host-0")
	expectLostAnswer(t, c, creditCommand(), "--id", "a", "host-0", "70")
	expectOn(t, c, debitCommand(), exitUnavailable, "no receipt yet", "--id", "b", "host-0", "5", "--receipt", filepath.Join(fileHolding(t, ""), "paid"))
	expectBalance(t, c, "host-0", before+65)
	for range 2 {
		expectOn(t, c, classCommand(), 0, "begins", "add", "gpu")
	}
	expectOn(t, c, classCommand(), exitBadInput, "", "add", "gpu", "--max-claims", "7")
	c.Play()
	for range 2 {
		expectOn(t, c, classCommand(), 0, "ends", "retire", "gpu")
	}
}

func TestASentDraftNamesTheRowsThatWereLeftOut(t *testing.T) {
	t.Parallel()
	c, draft := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "draft.json")
	order := &pb.Order{Id: "week", Epoch: 1, SkipShort: true, Transfers: []*pb.Transfer{
		{Host: c.Hosts[0].Public(), Debit: 1}, {Host: c.Hosts[1].Public(), Debit: 1 << 60},
	}}
	noError(t, signing.WriteDraft(draft, &pb.Draft{
		Network: protocol.NetworkID(c.Network), Papers: []*pb.Paper{{Key: c.Operator.Public(), Kind: &pb.Paper_Order{Order: order}}},
	}))
	expectOn(t, c, draftCommand(), 0, "It is signed", "sign", draft, "--yes", "--key", c.Layout.OperatorKey())
	for range 2 {
		expectOn(t, c, draftCommand(), exitBadAnswer, "1 of 2 rows are left out", "send", draft)
	}
}

func TestARepeatedResetOfThePoolKeepsTheWork(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, paramsCommand(), 0, "", "--reward-pool", "1000000", "--force", "--at-once")
	for range 2 {
		expectOn(t, c, paramsCommand(), 0, "", "--reset-pool", "--at-once")
		if resets := c.Epoch().GetParams().GetPoolResets(); resets != 1 {
			t.Fatalf("the open epoch's pool has been reset %d times", resets)
		}
	}
}

func TestUndoingACreditThatIsStakedTakesNoEarnings(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	stake := fmt.Sprint(protocol.Stake(c.Epoch().GetParams(), keepertest.Score))
	expectOn(t, c, debitCommand(), 0, "", "--id", "empty", "host-0", fmt.Sprint(balanceOf(t, c, "host-0")))
	expectOn(t, c, creditCommand(), 0, "", "--id", "slip", "host-0", stake)
	c.Seal(c.Hosts...)
	expectOn(t, c, creditCommand(), 0, "", "--id", "earned", "--earnings", "--force", "host-0", stake)
	expectOn(t, c, debitCommand(), exitBadInput, `such as "slip", add --deposit`, "--id", "undo", "host-0", stake)
}

func TestAPayoutSaysWhatItsKeysLimitHoldsBack(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{Hosts: 3}), t.TempDir()
	keyFile, key := newKeyFile(t, c)
	for _, h := range c.Hosts {
		expectOn(t, c, creditCommand(), 0, "", "--id", h.Name, "--earnings", "--force", h.Name, "100")
	}
	due := func(code int, text, name string, flags ...string) {
		t.Helper()
		expectOn(t, c, payoutsCommand(), code, text, append([]string{"due", "--payments-key", keyFile, "--out", filepath.Join(dir, name)}, flags...)...)
	}
	due(exitBadInput, "has no grant", "early")
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "debit", "--limit", "150")
	due(0, "Accounts in it: 2", "first", "--min", "60")
	expectOn(t, c, debitCommand(), 0, "2 debited", "--payments-key", keyFile, "--id", "first", "--csv", filepath.Join(dir, "first"), "--total", "150")
	due(exitBadAnswer, "Held back: 150, which is over what is left of the key's daily limit", "second")
	expectOn(t, c, payoutsCommand(), 0, "", "delay", "1s")
	due(exitBadAnswer, "Held back: 150, until its hosts or owners have an address", "third")
}

func TestRowsOverTheKeysLimitHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	c, receipt := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "paid")
	keyFile, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "debit", "--limit", "20000")
	expectOn(t, c, creditCommand(), 0, "", "--id", "earned", "--earnings", "--force", "host-1", "90000")
	row := func(amount int) string { return fmt.Sprintf("%x,%d,yes\n", c.Hosts[1].Public(), amount) }
	file := fileHolding(t, "key,amount,only_earnings\n"+strings.Repeat(row(1), protocol.MaxTransfers)+row(50_000)+row(1))
	for _, outcome := range []string{"10000 debited now", "10000 already"} {
		expectOn(t, c, debitCommand(), 0, outcome, "--payments-key", keyFile, "--id", "week", "--csv", file, "--receipt", receipt)
	}
	expectEarnings(t, c, "host-1", 80_000)
}

func TestADebitThatTooFewKeepersCouldConfirmTakesNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	before := balanceOf(t, c, "host-0")
	c.Stop(4)
	c.Leader()
	if said := expectOn(t, c, statusCommand(), 0, ""); strings.Contains(said, "Debits") {
		t.Errorf("with one keeper down the status is %s", said)
	}
	c.Stop(5)
	c.Leader()
	expectOn(t, c, statusCommand(), 0, "Debits and payouts need 4 keepers, and only 3 serve")
	expectOn(t, c, debitCommand(), exitUnavailable, "--keepers", "--id", "a", "host-0", "5")
	expectBalance(t, c, "host-0", before)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "a", "host-0", "5", "--keepers", "3")
}

func TestOnlyATokenWithTheSameTermsIsARepeat(t *testing.T) {
	t.Parallel()
	c, key := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "owner.key")
	owner := strings.TrimSpace(expectOn(t, c, ownerCommand(), 0, "", "init", "--owner-key", key))
	expectOn(t, c, creditCommand(), 0, "", "--id", "a", "--name", "acme", owner, "100000")
	for range 2 {
		expectOn(t, c, ownerCommand(), 0, "", "token", key+".token", "3", "5", "--owner-key", key)
		expectOn(t, c, ownerCommand(), exitBadInput, "enrol 3", "token", key+".token", "500", "5", "--owner-key", key)
		expectOn(t, c, ownerCommand(), exitBadInput, "enrol 3", "token", key+".token", "3", "5", "--lasts", "720h", "--owner-key", key)
	}
}

func TestAnOwnersKeptOrderIsKnownByItsOwnNetwork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	key := filepath.Join(t.TempDir(), "owner.key")
	withdraw := []string{"withdraw", "100", "--owner-key", key}
	old := keepertest.New(t, keepertest.Options{})
	expectOn(t, old, payoutsCommand(), 0, "", "delay", "1s")
	expectOn(t, old, creditCommand(), 0, "", "--id", "a", "--name", "acme", strings.TrimSpace(expectOn(t, old, ownerCommand(), 0, "", "init", "--owner-key", key)), "100000")
	expectLostAnswer(t, old, ownerCommand(), withdraw...)
	old.Play()
	last := backupOf(t, old)
	for _, a := range last.GetAccounts() {
		a.Payee = nil // a payout has served it
	}
	next := keepertest.New(t, keepertest.Options{From: last})
	expectOn(t, next, payoutsCommand(), 0, "", "delay", "1s")
	expectOn(t, next, ownerCommand(), 0, "", withdraw...)
	if account, err := owner.Account(t.Context(), next.Client, "acme"); err != nil || account.GetPayee().GetWithdrawal() != 0 {
		t.Errorf("after the repeat the owner is %v (%v)", account, err)
	}
}

func TestNoAddressIsSignedThatCouldOnlyCountLater(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	err := c.Client.KeepAndInstruct(t.Context(), c.Hosts[0].Signer, &pb.Instruction{Address: new("home")}, func(*pb.Instruction) error {
		t.Error("it is signed, though there is no payout delay")
		return nil
	})
	if pb.ReasonOf(err) != pb.Reason_REASON_LIMIT {
		t.Errorf("the answer is %v", err)
	}
}

func TestADraftedDebitThatTooFewKeepersCouldConfirmTakesNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, draft := keepertest.New(t, keepertest.Options{Keepers: 5}), filepath.Join(t.TempDir(), "draft.json")
	before := balanceOf(t, c, "host-0")
	expectOn(t, c, debitCommand(), 0, "Nothing is ordered yet", "--id", "a", "host-0", "5", "--operator-key", fmt.Sprintf("%x", c.Operator.Public()), "--draft", draft)
	expectOn(t, c, draftCommand(), 0, "It is signed", "sign", draft, "--yes", "--key", c.Layout.OperatorKey())
	c.Stop(4)
	c.Stop(5)
	c.Leader()
	expectOn(t, c, draftCommand(), exitUnavailable, "debited nothing", "send", draft)
	expectBalance(t, c, "host-0", before)
	expectOn(t, c, draftCommand(), 0, "It is carried out", "send", draft, "--keepers", "3")
}

func TestADebitTakesNothingIfKeepersFailWhileItIsSigned(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	before, o := balanceOf(t, c, "host-0"), c.AsOperator().With(signing.Key{Public: c.Operator.Public()})
	hasty, err := client.New(c.Network, client.Options{Patience: 5 * time.Second, Direct: true})
	noError(t, err)
	defer hasty.Close()
	o.Client, o.Courier = hasty, func(_ context.Context, d *pb.Draft) error {
		signing.Sign(d, c.Operator.Key)
		c.Stop(4)
		c.Stop(5)
		c.Leader()
		return nil
	}
	if _, err := o.Transfer(t.Context(), "a", []csvfile.Amount{{Name: "host-0", Amount: 5}}, operator.Debit); !client.Retryable(err) {
		t.Errorf("the debit gives %v", err)
	}
	expectBalance(t, c, "host-0", before)
}

func TestAKeyThatMayOnlyDebitPassesOverRowsOfNothing(t *testing.T) {
	t.Parallel()
	c, receipt := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "paid")
	keyFile, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "payments", key)
	before, file := balanceOf(t, c, "host-1"), fileHolding(t, "name,amount\nhost-0,0\nhost-1,5\nhost-2,900000000000000\n")
	payer, master := "--payments-key="+keyFile, "--operator-key="+c.Layout.OperatorKey()
	for id, signers := range map[string][]string{"a": {payer, payer, master}, "b": {master, payer}} {
		for _, signer := range signers {
			expectOn(t, c, debitCommand(), 0, "", signer, "--id", id, "--csv", file, "--receipt", receipt+id)
			said := expectOn(t, c, debitCommand(), exitBadAnswer, "1 of 3 rows are left out", signer, "--id", id, "--csv", file, "--json")
			if !strings.Contains(strings.Join(strings.Fields(said), ""), `"short":[3]`) {
				t.Errorf("the debit says %s", said)
			}
		}
	}
	expectBalance(t, c, "host-1", before-10)
}

// The courier delivers each order once it is signed, as a try whose answer is lost does.
func TestAnOrderThatIsSentTwiceInOneRunIsNotCalledAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	o := c.AsOperator().With(signing.Key{Public: c.Operator.Public()})
	o.Courier = func(ctx context.Context, d *pb.Draft) error {
		signing.Sign(d, c.Operator.Key)
		noError(t, signing.Complete(d))
		_, err := c.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: signing.LoneOrder(d)})
		return err
	}
	for run, want := range []string{"1 credited now, 0 already before. A retry", "0 credited now, 1 already before."} {
		count, err := o.Transfer(t.Context(), "credit", []csvfile.Amount{{Name: "host-0", Amount: 5}}, operator.Credit)
		if said := describeCount(count, "credit"); err != nil || !strings.HasPrefix(said, want) {
			t.Errorf("run %d says %q (%v)", run, said, err)
		}
		wantJSON := []string{`{"done":1,"repeated":0,"resent":1,"short":[]}`, `{"done":0,"repeated":1,"short":[]}`}[run]
		if printed, err := json.Marshal(count); err != nil || string(printed) != wantJSON {
			t.Errorf("run %d prints %s (%v)", run, printed, err)
		}
		if repeated, err := o.Lease(t.Context(), "lease", []string{"host-0"}, 1); err != nil || repeated != (run > 0) {
			t.Errorf("in run %d, the lease is called a repeat: %t (%v)", run, repeated, err)
		}
	}
}

func TestAPayoutSaysThatWithdrawalsLackAnAddress(t *testing.T) {
	t.Parallel()
	s := newShop(t, new(sync.Map))
	s.do("payouts delay 1s; owner withdraw 70; host close")
	expectOn(t, s.c, payoutsCommand(), exitBadAnswer, "Held back: 100070, until its hosts or owners have an address in force. Accounts: 2",
		"due", "--out", filepath.Join(t.TempDir(), "due"))
}

func TestAKeyThatMayOnlyDebitFinishesAFileWithAPartOfNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, receipt := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "paid")
	keyFile, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "payments", key)
	before, payer := balanceOf(t, c, "host-1"), "--payments-key="+keyFile
	zero, five := fmt.Sprintf("%x,0\n", c.Hosts[0].Public()), fmt.Sprintf("%x,5\n", c.Hosts[1].Public())
	for id, rows := range map[string]string{"all": zero + zero, "last": five + strings.Repeat(zero, protocol.MaxTransfers)} {
		file := fileHolding(t, "key,amount\n"+rows)
		for _, signer := range []string{payer, payer, "--operator-key=" + c.Layout.OperatorKey()} {
			expectOn(t, c, debitCommand(), 0, "", signer, "--id", id, "--csv", file, "--receipt", receipt+id)
		}
		expectOn(t, c, debitCommand(), 0, "0 debited now", payer, "--id", id, "--csv", file)
		expectOn(t, c, debitCommand(), exitBadInput, "different order", payer, "--id", id, "--csv", fileHolding(t, "name,amount\nhost-1,7\n"))
	}
	expectBalance(t, c, "host-1", before-5)
}
