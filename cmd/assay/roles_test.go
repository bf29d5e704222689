package main

import (
	"encoding/hex"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestAThiefBlocksNoCommandOfAnotherRole(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	thief, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit,debit,lease", "--limit", "90")
	shop, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, `in the role "shop"`, "grant", key, "--may", "deposit,debit,lease", "--limit", "90", "--role", "shop")
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit,debit,lease", "--limit", "99")
	for _, id := range []string{"invoice", "refund", "job"} {
		expectOn(t, c, creditCommand(), 0, "", "--id", id, "host-0", "1", "--operator-key", thief)
	}
	give := func(c *keepertest.Cluster, want string, key ...string) {
		t.Helper()
		expectOn(t, c, creditCommand(), 0, want, append([]string{"--id", "invoice", "host-1", "5"}, key...)...)
		expectOn(t, c, debitCommand(), 0, want, append([]string{"--id", "refund", "host-1", "3", "--deposit"}, key...)...)
		expectOn(t, c, leaseCommand(), 0, "", append([]string{"--id", "job", "host-1", "--epochs", "2"}, key...)...)
	}
	give(c, "0 already before", "--operator-key", shop)
	expectOn(t, c, creditCommand(), exitBadInput, "a different order", "--id", "invoice", "host-1", "6", "--operator-key", shop)
	give(c, "1 already before")
	c.Play()
	give(c, "1 already before", "--operator-key", shop)
	if orders := expectOn(t, c, ordersCommand(), 0, "", "--json"); strings.Count(orders, `"id":"job","does"`) != 2 {
		t.Errorf("the orders are %s", orders)
	}
	give(keepertest.New(t, keepertest.Options{From: backupOf(t, c)}), "1 already before")
}

// A key that may not name accounts drops a file's rows of 0, so its order has other content than the operator's would.
func TestTheOperatorRepeatsAPayoutOfALostKey(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	payer, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "debit", "--limit", "90")
	payout := []string{"--id", "week-1", "--csv", fileHolding(t, "name,amount\nhost-0,0\nhost-1,7\n"), "--deposit"}
	expectOn(t, c, debitCommand(), 0, "1 debited now", append(payout, "--operator-key", payer)...)
	expectOn(t, c, keysCommand(), 0, "", "revoke", key)
	expectOn(t, c, debitCommand(), 0, "0 debited now", payout...)
}

func TestTheOperatorIsWarnedOfAnotherRolesOrderAndNeverRepeatsItsAmounts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	shop, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit", "--limit", "90")
	account, err := owner.Account(t.Context(), c.Client, "host-0")
	noError(t, err)
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "invoice", hex.EncodeToString(account.GetKey()), "5", "--operator-key", shop)
	expectOn(t, c, creditCommand(), exitBadInput, "WERE carried out", "--id", "invoice", "host-0", "5", "--force")
	longer := []string{"--id", "invoice", "--csv", fileHolding(t, "name,amount\nhost-0,5\nhost-1,7\n")}
	expectOn(t, c, creditCommand(), exitBadInput, "the role deposit", longer...)
	expectOn(t, c, creditCommand(), 0, "2 credited now", append(longer, "--force")...)
}
