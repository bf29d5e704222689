package main

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func expectEarnings(t *testing.T, c *keepertest.Cluster, host string, want uint64) {
	t.Helper()
	answer, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: host})
	noError(t, err)
	if got := answer.GetAccount().GetEarnings(); got != want {
		t.Errorf("%s has %d of earnings, not %d", host, got, want)
	}
}

func TestAPlainDebitThatMayUndoACreditTakesNoEarnings(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "earned", "--earnings", "host-0", "50")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "mistake", "host-0", "5000")
	for _, amount := range []string{"5000", "4500"} {
		expectOn(t, c, debitCommand(), exitBadInput, `such as "mistake", add --deposit`, "--id", "undo", "host-0", amount)
	}
	expectOn(t, c, debitCommand(), exitBadInput, "unless it equals the last credit, add --force", "--id", "undo", "host-0", "5000")
	expectOn(t, c, debitCommand(), exitBadInput, "set deposit if it undoes the credit", "--id", "forced", "--force", "host-0", "5000")
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "undo", "--deposit", "host-0", "5000")
	expectEarnings(t, c, "host-0", 50)

	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "payout", "--force", "host-0", "20")
	expectOn(t, c, debitCommand(), 0, "1 already", "--id", "payout", "host-0", "20")
	expectEarnings(t, c, "host-0", 30)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "more than any credit", "host-0", "5001")
}

func TestLargeNewEarningsNeedForceButABouncedPaymentDoesNot(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), exitBadInput, "--force", "--id", "huge", "--earnings", "host-0", "9000000000000")
	expectEarnings(t, c, "host-0", 0)
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "huge", "--earnings", "--force", "host-0", "9000000000000")
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "payout", "--earnings", "host-0", "9000000000000")
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "bounced", "--earnings", "host-0", "9000000000000")
}

func TestAChangeOfPuzzleThatMultipliesPayNeedsForce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, paramsCommand(), 0, "argon2id", "--puzzle", "argon2id", "--cost", "2048", "--min-score", "1000", "--force")
	dear := []string{"--puzzle", "sha256-chain", "--cost", "2048", "--min-score", "1000"}
	expectOn(t, c, paramsCommand(), exitBadInput, "times as much", dear...)
	expectOn(t, c, paramsCommand(), 0, "sha256-chain", append(dear, "--force")...)
}

func TestACreditFileIsHeldToItsControlTotal(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	file, before := fileHolding(t, "name,note,amount\nhost-0,2,500\n"), balanceOf(t, c, "host-0")
	expectOn(t, c, creditCommand(), exitBadInput, "line 2: 2,500 may be", "--id", "pay", "--csv", file)
	expectOn(t, c, creditCommand(), exitBadInput, "adds up to 500", "--id", "pay", "--csv", file, "--total", "2500")
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "pay", "--csv", file, "--total", "500")
	expectBalance(t, c, "host-0", before+500)
}
