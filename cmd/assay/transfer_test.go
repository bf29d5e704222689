package main

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func expectBalance(t *testing.T, c *keepertest.Cluster, host string, want uint64) {
	t.Helper()
	if got := balanceOf(t, c, host); got != want {
		t.Errorf("%s has %d, not %d", host, got, want)
	}
}

// openAccount names a new key and credits it, and returns the key in hex.
func openAccount(t *testing.T, c *keepertest.Cluster, label, name, amount string) string {
	t.Helper()
	key := hex.EncodeToString(c.NewHost(label).Public())
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "open "+label, "--name", name, key, amount)
	return key
}

func TestADebitThatKeepersRefusedIsNotCarriedOutWhenItsBytesComeAgain(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	openAccount(t, c, "payee", "payee", "100")
	now, err := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
	if err != nil {
		t.Fatal(err)
	}
	rows := []*pb.Transfer{{Host: c.NewHost("payee").Public(), Name: "payee", Debit: 5000}}
	firstTry := c.Operator.Order(&pb.Order{Id: "refund", Epoch: 1, SeenIndex: now.GetIndex(), Transfers: rows})
	expectOn(t, c, debitCommand(), exitBadInput, "cannot be debited", "--id", "refund", "payee", "5000")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "deposit", "payee", "9000")
	if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: firstTry}); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the delayed first try gets %v", err)
	}
	expectBalance(t, c, "payee", 9100)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "refund", "payee", "5000")
}

func TestAnInterruptedOrderSaysThatItMayHaveBeenCarriedOut(t *testing.T) {
	err := safeToRepeat(fmt.Errorf("the next part: %w", context.Canceled))
	if exitCode(err) != exitInterrupted || !strings.Contains(err.Error(), "may have been carried out") {
		t.Errorf("it exits with %d, and says %v", exitCode(err), err)
	}
}

func TestARepeatByNameGivesTheFirstReceiptWhateverBecameOfTheName(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	openAccount(t, c, "first holder", "leaver", "500")
	receipt := filepath.Join(t.TempDir(), "paid.csv")
	debit := []string{"--id", "refunds", "--csv", fileHolding(t, "name,amount\nhost-0,7\nleaver,500\n"), "--receipt", receipt}
	expectOn(t, c, debitCommand(), 0, "2 debited now", debit...)
	first := textOf(t, receipt)
	repeat := func() {
		t.Helper()
		if err := os.Remove(receipt); err != nil {
			t.Fatal(err)
		}
		expectOn(t, c, debitCommand(), 0, "0 debited now, 2 already", debit...)
		if again := textOf(t, receipt); again != first {
			t.Errorf("the receipt is %q, and was %q", again, first)
		}
	}
	c.Play()
	expectOn(t, c, accountCommand(), exitBadInput, "no account", "leaver")
	repeat()
	openAccount(t, c, "next holder", "leaver", "500")
	repeat()
	expectOn(t, c, debitCommand(), exitBadInput, "a different order", "--id", "refunds", "--csv", fileHolding(t, "name,amount\nhost-1,7\nleaver,500\n"))
	expectBalance(t, c, "leaver", 500)
}

func TestARepeatByKeyOutlastsTheNamingOfTheAccount(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := c.NewHost("late").Public()
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "deposit", hex.EncodeToString(key), "5000")
	credit := []string{"--id", "invoice", base64.StdEncoding.EncodeToString(key), "700"}
	expectOn(t, c, creditCommand(), 0, "1 credited now", credit...)
	openAccount(t, c, "late", "late", "1")
	expectOn(t, c, creditCommand(), 0, "1 already", credit...)
}

func TestARepeatThatMovesOtherFundsIsRefused(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "plain", "host-0", "5")
	expectOn(t, c, creditCommand(), exitBadInput, "a different order", "--id", "plain", "--earnings", "host-0", "5")
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "undo", "host-0", "5")
	expectOn(t, c, debitCommand(), exitBadInput, "a different order", "--id", "undo", "--deposit", "host-0", "5")
	for _, says := range []string{"1 credited now", "1 already"} {
		expectOn(t, c, creditCommand(), 0, says, "--id", "earned", "--earnings", "host-0", "5")
	}
}

func TestARepeatByKeyIsKnownIfAnEarlierReleaseAddedTheName(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := c.Hosts[0].Public()
	first := c.Operator.Order(&pb.Order{Id: "invoice", Epoch: 1, Transfers: []*pb.Transfer{{Host: key, Name: "host-0", Credit: 500}}})
	if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: first}); err != nil {
		t.Fatal(err)
	}
	expectOn(t, c, creditCommand(), 0, "1 already", "--id", "invoice", base64.StdEncoding.EncodeToString(key), "500")
}

func TestAFileThatHasGrownOrShrunkIsRefusedBeforeAnyRowMoves(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	file := func(rows int) string {
		return fileHolding(t, "key,amount\n"+strings.Repeat(fmt.Sprintf("%x,1\n", c.Hosts[0].Public()), rows))
	}
	before := balanceOf(t, c, "host-0")
	expectOn(t, c, debitCommand(), 0, "10000 debited now", "--id", "grown", "--csv", file(protocol.MaxTransfers))
	expectOn(t, c, debitCommand(), exitBadInput, "a different order", "--id", "grown", "--csv", file(protocol.MaxTransfers+1))
	expectOn(t, c, creditCommand(), 0, "10001 credited now", "--id", "shrunk", "--csv", file(protocol.MaxTransfers+1))
	expectOn(t, c, creditCommand(), exitBadInput, "a different order, a longer list. These rows WERE carried out", "--id", "shrunk", "--csv", file(protocol.MaxTransfers))
	expectBalance(t, c, "host-0", before+1)
}

func TestAStaleFileOfEarningsTakesNoDeposit(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	stale := filepath.Join(t.TempDir(), "week-1.csv")
	expectOn(t, c, earningsCommand(), 0, "Wrote", "--out", stale)
	expectOn(t, c, debitCommand(), 0, fmt.Sprint(len(c.Hosts), " debited now"), "--id", "week-2", "--csv", stale)
	deposit := balanceOf(t, c, "host-0")
	expectOn(t, c, debitCommand(), 0, "0 debited now", "--id", "week-1", "--csv", stale, "--receipt", stale+".paid")
	expectOn(t, c, debitCommand(), 0, "0 debited now", "--id", "week-1", "--csv", stale, "--receipt", stale+".paid")
	expectOn(t, c, debitCommand(), exitBadInput, "of free earnings", "--id", "one", "--earnings", "host-0", "1")
	expectBalance(t, c, "host-0", deposit)
	for _, marks := range [][2]string{{"yes", ""}, {"", "yes"}, {"no", "no"}} {
		mixed := fileHolding(t, fmt.Sprintf("name,amount,only_earnings\nhost-0,1,%s\nhost-1,1,%s\n", marks[0], marks[1]))
		expectOn(t, c, debitCommand(), exitBadInput, "in every row", "--id", "mixed", "--csv", mixed)
	}
}

func TestANetworkThatLacksADebitTakesJustTheRowsOfItsReceipt(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	unpaid, paid := openAccount(t, c, "unpaid", "unpaid", "1000"), openAccount(t, c, "paid", "paid", "1000")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "reward", "--earnings", unpaid, "50")
	file := fileHolding(t, fmt.Sprintf("key,amount,only_earnings\n%s,50,yes\n%s,70,yes\n", unpaid, paid))
	withReceipt := func(row string) []string {
		receipt := fileHolding(t, "key,amount\n"+row+"\n")
		noError(t, os.WriteFile(receipt+idSuffix, []byte("week-1\n"), 0o600))
		return []string{"--id", "week-1", "--csv", file, "--receipt", receipt}
	}
	expectOn(t, c, debitCommand(), exitBadInput, "is not its receipt", withReceipt(paid+",71")...)
	expectOn(t, c, debitCommand(), exitBadInput, "payments did not wait for", withReceipt(paid+",70")...)
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "lost reward", "--earnings", paid, "70")
	expectOn(t, c, debitCommand(), 0, "1 debited now", withReceipt(paid+",70")...)
	expectOn(t, c, debitCommand(), 0, "1 already", withReceipt(paid+",70")...)
	expectOn(t, c, debitCommand(), exitBadInput, "is not its receipt", withReceipt(unpaid+",50")...)
	expectBalance(t, c, "unpaid", 1050)
	expectBalance(t, c, "paid", 1000)
}

func TestALargeFileIsFinishedUnderItsIDOnceABadRowIsMended(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	sound, late := fmt.Sprintf("%x,,1\n", c.Hosts[0].Public()), fmt.Sprintf("%x", c.NewHost("late").Public())
	before := balanceOf(t, c, "host-0")
	for id, mended := range map[string]string{"renamed": late + ",late,5\n", "deleted": ""} {
		credit := func(last string) []string {
			return []string{"--id", id, "--csv", fileHolding(t, "key,name,amount\n"+strings.Repeat(sound, protocol.MaxTransfers+1)+last)}
		}
		expectOn(t, c, creditCommand(), exitBadAnswer, "the first 10000 rows are carried out", credit(late+",host-1,5\n")...)
		expectOn(t, c, creditCommand(), 0, "10000 already", credit(mended)...)
		expectOn(t, c, creditCommand(), exitBadInput, "a different order", credit(mended+sound)...)
	}
	expectBalance(t, c, "host-0", before+2*(protocol.MaxTransfers+1))
	expectBalance(t, c, "late", 5)
}

func TestADebitThatWasRefusedForAClosedNameIsNotCarriedOutByItsFirstTry(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := openAccount(t, c, "payee", "payee", "1000")
	rows := []*pb.Transfer{{Host: c.NewHost("payee").Public(), Name: "payee", Debit: 500}}
	firstTry := c.Operator.Order(&pb.Order{Id: "invoice", Epoch: 1, Transfers: rows})
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "all", "payee", "1000")
	c.Play()
	expectOn(t, c, debitCommand(), exitBadInput, "has no account", "--id", "invoice", "payee", "500")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "back", "--name", "payee", key, "1000")
	if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: firstTry}); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
		t.Errorf("the delayed first try gets %v", err)
	}
	expectBalance(t, c, "payee", 1000)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "invoice", "payee", "500")
}

// operatorThatWaits returns an operator that has something happen just after it has first asked what an ID was used for.
func operatorThatWaits(t *testing.T, c *keepertest.Cluster, meanwhile func()) operator.Operator {
	t.Helper()
	var once sync.Once
	slow, err := client.New(c.Network, client.Options{Direct: true, Observe: func(a client.Attempt) {
		if asked, _ := a.Request.(*pb.GetSettingsRequest); asked.GetOrderId() != "" && a.Err == nil {
			once.Do(meanwhile)
		}
	}})
	noError(t, err)
	t.Cleanup(slow.Close)
	return operator.Operator{Client: slow, Signer: c.Operator}
}

func TestARepeatSucceedsThoughTheAccountClosesWhileItRuns(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, landsLate := range []bool{false, true} {
		for _, passesOn := range []bool{false, true} {
			c := keepertest.New(t, keepertest.Options{})
			key := openAccount(t, c, "first holder", "leaver", "500")
			firstTry := sync.OnceFunc(func() { expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "refund", "leaver", "500") })
			if !landsLate {
				firstTry()
			}
			o := operatorThatWaits(t, c, func() {
				firstTry()
				c.Play()
				if passesOn {
					openAccount(t, c, "next holder", "leaver", "500")
				}
			})
			count, err := o.Transfer(t.Context(), "refund", []csvfile.Amount{{Name: "leaver", Amount: 500}}, operator.Debit)
			if err != nil || count.Repeated != 1 || hex.EncodeToString(count.Carried[0].Key) != key {
				t.Errorf("if the first try lands late (%v) and the name passes on (%v), the repeat gives %+v (%v)", landsLate, passesOn, count, err)
			}
		}
	}
}

func TestARepeatByKeyAndAnOldUntidyNameOutlastsTheAccount(t *testing.T) {
	t.Parallel()
	first := keepertest.New(t, keepertest.Options{})
	key, old := first.NewHost("leaver").Public(), proto.CloneOf(first.Genesis)
	old.Accounts = append(old.Accounts, &pb.Account{Key: key, Name: "lab ", Balance: 500})
	c := keepertest.New(t, keepertest.Options{From: old})
	debit := []string{"--id", "refund", "--csv", fileHolding(t, fmt.Sprintf("key,name,amount\n%x,lab ,500\n", key))}
	expectOn(t, c, debitCommand(), 0, "1 debited now", debit...)
	c.Play()
	expectOn(t, c, accountCommand(), exitBadInput, "no account", hex.EncodeToString(key))
	expectOn(t, c, debitCommand(), 0, "1 already", debit...)
	expectOn(t, c, debitCommand(), exitBadInput, "a different order", "--id", "refund", "--csv", fileHolding(t, fmt.Sprintf("key,name,amount\n%x,other,500\n", key)))
}
