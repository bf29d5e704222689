package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// newKeyFile makes a key, and returns its file and its public half.
func newKeyFile(t *testing.T, c *keepertest.Cluster) (path, public string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "some.key")
	return path, strings.TrimSpace(expectOn(t, c, keysCommand(), 0, "", "new", path))
}

func TestADepositKeyCreditsUpToItsLimitAndDoesNothingElse(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	file, public := newKeyFile(t, c)
	with := func(args ...string) []string { return append(args, "--operator-key", file) }
	expectOn(t, c, keysCommand(), exitBadAnswer, "has no grant", "revoke", public)
	expectOn(t, c, keysCommand(), 0, "may deposit, moving up to 100 a day", "grant", public, "--may", "deposit", "--limit", "100/day")
	expectOn(t, c, creditCommand(), 0, "1 credited now", with("--id", "a", "host-0", "60")...)
	expectOn(t, c, creditCommand(), exitBadInput, "has moved 60", with("--id", "b", "host-0", "41")...)
	expectOn(t, c, creditCommand(), exitBadInput, "nobody", with("--id", "c", "nobody", "1")...)
	expectOn(t, c, creditCommand(), exitBadAnswer, `lacks the right "reward"`, with("--id", "d", "host-0", "1", "--earnings", "--force")...)
	expectOn(t, c, debitCommand(), exitBadAnswer, `lacks the right "debit"`, with("--id", "e", "host-0", "1")...)
	expectOn(t, c, holdCommand(), exitBadInput, `lacks the right "hold"`, with()...)
	if _, err := outputOf(holdCommand(), with("--network", c.Layout.Network())...); err == nil || strings.Contains(err.Error(), "replaced") {
		t.Errorf("a key with a grant is told: %v", err)
	}
	expectOn(t, c, keysCommand(), exitBadInput, "only the operator's key", with("grant", public, "--may", "hold")...)
	expectOn(t, c, relaysCommand(), exitBadInput, "only the operator's key", with("add", notARelay(t))...)
	expectOn(t, c, keysCommand(), 0, "has moved 60", "list")
	expectOn(t, c, keysCommand(), 0, `"spent": 60`, "list", "--json")

	expectOn(t, c, keysCommand(), 0, "may do nothing", "revoke", public)
	expectOn(t, c, creditCommand(), exitBadAnswer, "has no grant", with("--id", "f", "host-0", "1")...)
	expectOn(t, c, creditCommand(), 0, "1 already before", with("--id", "a", "host-0", "60")...)
}

func TestTermsOfAGrantThatAreMistypedAreRefused(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for want, terms := range map[string]grantFlags{
		"--may takes":       {rights: []string{"deposit", "keys"}, limit: "1"},
		"needs --limit":     {rights: []string{"debit"}},
		`not "1,000"`:       {rights: []string{"debit"}, limit: "1,000"},
		"--limit goes only": {rights: []string{"hold"}, limit: "1"},
		`not "2029-12-31"`:  {rights: []string{"hold"}, until: "2029-12-31"},
		`not "soon"`:        {rights: []string{"hold"}, until: "soon"},
	} {
		if _, err := terms.parse(now); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, want %q", terms, err, want)
		}
	}
	for _, until := range []string{"2030-01-02", "2030-01-02T01:00:00+01:00", "24h"} {
		grant, err := grantFlags{rights: []string{"hold"}, until: until}.parse(now)
		if err != nil || grant.GetUntil() != now.AddDate(0, 0, 1).UnixMilli() {
			t.Errorf("--until %s gives %v (%v)", until, grant, err)
		}
	}
}

func TestALimitedKeyNeitherSwellsTheRecordNorBlocksADebit(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6)})
	file, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "a quota of 2210 rows", "grant", key, "--may", "deposit", "--limit", "2")
	for _, id := range []string{"week-1", "week-1 (debit 1)"} {
		expectOn(t, c, creditCommand(), 0, "", "--id", id, "host-0", "1", "--operator-key", file)
	}
	for range 2 {
		expectOn(t, c, debitCommand(), 0, "", "--id", "week-1", "host-1", "7")
	}
	expectOn(t, c, debitCommand(), exitBadInput, "", "--id", "week-1", "host-1", "8")
	if lines := expectOn(t, c, statementCommand(), 0, "week-1 (debit 2)", "host-1", "--order", "week-1", "--json"); strings.Count(lines, "week-1") != 1 {
		t.Errorf("the debits are %s", lines)
	}
	activateNextRules(t, c)
	expectOn(t, c, debitCommand(), 0, "1 already before", "--id", "week-1", "host-1", "7")
	many := fileHolding(t, "name,amount\n"+strings.Repeat("host-0,1\n", 2200))
	expectOn(t, c, creditCommand(), exitBadInput, "2210 rows a day", "--id", "many", "--csv", many, "--operator-key", file)
	expectOn(t, c, keysCommand(), 0, "a quota of 9000 rows", "grant", key, "--may", "hold", "--quota", "9000")
}

func TestAnIDThatAKeyTookUnderRules5BlocksNoDebitUnder6(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := underRules5(t)
	file, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit,debit", "--limit", "9")
	expectOn(t, c, creditCommand(), 0, "", "--id", "week-1", "host-0", "1", "--operator-key", file)
	expectOn(t, c, debitCommand(), 0, "", "--id", "paid", "host-0", "2", "--earnings", "--operator-key", file)
	expectOn(t, c, creditCommand(), 0, "", "--id", "invoice", "host-0", "1")
	activateNextRules(t, c)

	debit := func(id, amount string) []string { return []string{"--id", id, "host-1", amount, "--earnings"} }
	expectOn(t, c, debitCommand(), 0, "1 debited now", debit("week-1", "7")...)
	check := func(c *keepertest.Cluster) {
		expectOn(t, c, debitCommand(), 0, "1 already before", debit("week-1", "7")...)
		for _, id := range []string{"week-1", "paid", "invoice"} {
			expectOn(t, c, debitCommand(), exitBadInput, "", debit(id, "8")...)
		}
	}
	check(c)
	c.Play()
	check(keepertest.New(t, keepertest.Options{From: backupOf(t, c)}))
}

func activateNextRules(t *testing.T, c *keepertest.Cluster) {
	c.Until("the next rules are ordered", func() bool {
		_, err := c.AsOperator().Activate(t.Context(), 0, time.Minute)
		return err == nil
	})
	c.Play()
}

func TestAnIDTakenUnderRules5BlocksNoDebitAfterARefounding(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data := settledOnDiskFrom(t, keepertest.BooksOfRules(t, protocol.Version5))
	file, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit,debit", "--limit", "9")
	expectOn(t, c, creditCommand(), 0, "", "--id", "week-1", "host-0", "1", "--operator-key", file)
	expectOn(t, c, debitCommand(), 0, "", "--id", "paid", "host-0", "2", "--earnings", "--operator-key", file)
	short := fileHolding(t, "name,amount\nhost-0,9000000000000000\n")
	expectOn(t, c, debitCommand(), exitBadAnswer, "", "--id", "short", "--csv", short, "--operator-key", file)
	expectOn(t, c, creditCommand(), 0, "", "--id", "invoice", "host-0", "1")
	activateNextRules(t, c)

	c.Play()
	copied, err := backup.OpenOrCreate(t.TempDir(), "", c.Network, c.Genesis)
	noError(t, err)
	defer copied.Close()
	copied.AtLeast = c.Epoch().GetNumber() - 2
	noError(t, copied.Update(t.Context(), data, 1))
	books, err := copied.Books(t.Context())
	noError(t, err)
	refounded := keepertest.New(t, keepertest.Options{From: books.Checkpoint})
	expectOn(t, refounded, debitCommand(), 0, "1 debited now", "--id", "week-1", "host-1", "7")
	expectOn(t, refounded, debitCommand(), 0, "1 already before", "--id", "week-1", "host-1", "7")
	for _, id := range []string{"paid", "short", "invoice"} {
		expectOn(t, refounded, debitCommand(), exitBadInput, "before this network was founded", "--id", id, "host-1", "7")
	}
}

func TestTheLongestIDHasASpare(t *testing.T) {
	t.Parallel()
	c, id := keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6)}), strings.Repeat("x", protocol.MaxNameSize)
	file, key := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "deposit", "--limit", "2")
	expectOn(t, c, creditCommand(), 0, "", "--id", id, "host-0", "1", "--operator-key", file)
	for range 2 {
		expectOn(t, c, debitCommand(), 0, "", "--id", id, "host-1", "7")
	}
	if lines := expectOn(t, c, statementCommand(), 0, "", "host-1", "--order", id, "--json"); strings.Count(lines, "(debit ") != 1 {
		t.Errorf("the debits are %s", lines)
	}
}

func TestALeaseByAKeyWithNoRightIsNotRefusedForGood(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	file, _ := newKeyFile(t, c)
	expectOn(t, c, leaseCommand(), exitBadAnswer, "may still count", "--id", "x", "host-0", "--epochs", "2", "--operator-key", file)
}
