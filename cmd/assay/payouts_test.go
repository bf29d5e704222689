package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explorer"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAStrangerJoinsByAURLAndGetsItsDepositBackOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{Keepers: 3}), t.TempDir()
	site := httptest.NewServer(explorer.New(t.Context(), c.Client))
	defer site.Close()
	url, id := site.URL+"/network.json", fmt.Sprintf("%x", protocol.NetworkID(c.Network))
	asHost := func(code int, text string, args ...string) string {
		t.Helper()
		return strings.TrimSpace(expectOn(t, c, hostCommand(), code, text, append(args, "--dir", filepath.Join(dir, "host"))...))
	}
	asHost(exitBadInput, "go together", "join", url)
	asHost(exitBadInput, "has the network with the ID "+id, "join", url, "--network-id", strings.Repeat("0", len(id)))
	asHost(exitBadInput, "has a slash", "join", url, "--network-id", id, "--name", "acme/1")
	application := asHost(0, "", "join", url, "--network-id", id, "--name", "rig")
	// This one finds the network in the host's folder.
	if _, err := outputOf(hostCommand(), "address", "home", "--dir", filepath.Join(dir, "host")); !strings.Contains(fmt.Sprint(err), "no account until") {
		t.Errorf("before its deposit, the host is told: %v", err)
	}
	expectOn(t, c, applicantCommand(), exitBadAnswer, "has not applied", "rival", application)
	expectOn(t, c, applicantCommand(), exitBadAnswer, "not an application", "rig", id)
	key := strings.TrimSpace(expectOn(t, c, applicantCommand(), 0, "", "rig", application))

	expectOn(t, c, payoutsCommand(), exitBadInput, "such as 72h", "delay", "0")
	expectOn(t, c, payoutsCommand(), 0, "for 1s", "delay", "1s")
	c.Play()
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "deposit", "--name", "rig", key, "1000")
	asHost(exitBadInput, "ASCII", "address", "a,b")
	asHost(0, "CHANGES  to typo", "address", "typo")
	if out := asHost(0, "", "address", "--cancel"); strings.Contains(out, "CHANGES") {
		t.Errorf("after --cancel: %s", out)
	}
	asHost(0, "held     1000", "address", "home")
	asHost(exitBadInput, "the deposit is 1000", "withdraw", "1001")
	asHost(0, "asked    400", "withdraw", "400")
	list := func(code int, name string) {
		expectOn(t, c, payoutsCommand(), code, "", "due", "--out", filepath.Join(dir, name))
	}
	take := func(name, want string) {
		t.Helper()
		path := filepath.Join(dir, name)
		expectOn(t, c, debitCommand(), 0, "", "--id", name, "--csv", path, "--receipt", path+".paid")
		if receipt, err := os.ReadFile(path + ".paid"); string(receipt) != strings.ReplaceAll(want, "TAG", tagOf(t, c, "rig")) {
			t.Errorf("the receipt of %s is %q (%v), not %q", name, receipt, err, want)
		}
	}
	list(exitBadAnswer, "too soon")
	c.Play()
	list(0, "first")
	list(0, "overtaken")
	for range 2 {
		take("first", "key,amount,signed_address\n"+key+",400,TAG\n")
		take("overtaken", "key,amount\n")
	}

	asHost(0, "", "address", "thief")
	asHost(0, "address  home\nCHANGES  to thief", "address")
	expectOn(t, c, accountCommand(), 0, "CHANGES  to private:", "rig")
	page := httptest.NewRecorder()
	site.Config.Handler.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/hosts/"+key, nil))
	if !strings.Contains(page.Body.String(), "The new address is private, and waits") {
		t.Errorf("the host's page is %s", page.Body)
	}
	asHost(0, "due      600", "close")
	c.Play()
	list(0, "frozen")
	expectOn(t, c, payoutsCommand(), 0, "not paid", "freeze", "rig")
	take("frozen", "key,amount\n")
	expectOn(t, c, payoutsCommand(), 0, "paid again", "thaw", "rig")
	list(0, "last")
	take("last", "key,amount,signed_address\n"+key+",600,TAG\n")
}

func tagOf(t *testing.T, c *keepertest.Cluster, who string) string {
	account, err := owner.Account(t.Context(), c.Client, who)
	noError(t, err)
	return account.GetPayee().GetAddress()
}

func TestAFrozenAccountsEarningsAreSaidToBeHeldBack(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "", "--id", "earned", "--earnings", "--force", "host-0", "700")
	expectOn(t, c, payoutsCommand(), 0, "", "freeze", "host-0")
	const text = "Held back: 700, which is frozen"
	expectOn(t, c, earningsCommand(), exitBadAnswer, text, "--out", filepath.Join(t.TempDir(), "file"))
	expectOn(t, c, payoutsCommand(), exitBadAnswer, text, "due", "--out", filepath.Join(t.TempDir(), "file"))
}

func TestARepeatedAddressWaitsNoLongerAndOlderRulesPublishNoneUnasked(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := shopOn(t, keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6)}), nil)
	s.do("payouts delay 1h")
	for _, line := range []string{"host address home", "owner address home", "payouts rekey"} {
		cmd, args := s.parse(line)
		expectOn(t, s.c, cmd, exitBadInput, "until its operator has activated rules 7", args...)
	}
	s.do("host address home --public; owner address home --public")
	expectOn(t, s.c, accountCommand(), 0, "CHANGES  to home", "golf")

	s = newShop(t, nil)
	s.do("payouts delay 1h; host address home")
	s.c.Play()
	before := s.do("host address")
	if after := s.do("host address home"); after != before || !strings.Contains(after, "CHANGES  to home") {
		t.Errorf("a repeat changes %q to %q", before, after)
	}
}

func TestOneOfflineSignatureEnrolsAFleetAndOneOrderChangesIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	in := func(name ...string) string { return filepath.Join(append([]string{dir}, name...)...) }
	asOwner := func(code int, text string, args ...string) string {
		t.Helper()
		return strings.TrimSpace(expectOn(t, c, ownerCommand(), code, text, append(args, "--owner-key", in("owner.key"))...))
	}
	enrol := func(name string, code int, text string) {
		t.Helper()
		expectOn(t, c, hostCommand(), code, text, "join", "--token", in("token"), "--name", name, "--dir", in(name))
	}
	key := strings.TrimSpace(expectOn(t, c, applicantCommand(), 0, "", "acme", asOwner(0, "", "init", "--name", "acme")))
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "deposit", "--name", "acme", key, "1000000")
	draft := fileHolding(t, expectOn(t, c, ownerCommand(), 0, "", "token", "--draft-for", "acme", in("token"), "6", "50000"))
	enrol("new", exitBadInput, "never sent")
	expectOn(t, c, ownerCommand(), 0, "carried out", "send", fileHolding(t, asOwner(0, "", "sign", draft)))
	asOwner(0, "", "token", in("token"), "6", "50000")
	asOwner(exitBadInput, "has a token already", "token", in("token"), "6", "60000")
	machines := map[string]*keepertest.Host{}
	for _, name := range []string{"new", "new", "working", "failed", "missing", "stopped"} {
		enrol(name, 0, "is a machine of owner "+key)
		secret, err := keys.Load(in(name, keys.HostFile))
		if err != nil {
			t.Fatal(err)
		}
		machines[name] = c.NewHost(name)
		machines[name].Key = secret
	}
	_, listed, _ := strings.Cut(asOwner(0, "can enrol 1 machines", "show"), "token ")
	asOwner(0, "carried out", "revoke", strings.Fields(listed)[0])
	enrol("late", exitBadInput, "revoked")

	asOwner(exitBadInput, `line 2: "000" has no column`, "apply", fileHolding(t, "machine,allowance\nnew,60,000\n"))
	asOwner(exitBadInput, "given twice", "apply", fileHolding(t, "machine,allowance\nnew,1\nacme/new,2\n"))
	asOwner(0, "carried out", "apply", fileHolding(t, "machine,allowance\nnew,60 000\nstopped,0\n"))
	c.Hosts = append(c.Hosts, machines["missing"])
	c.Play()
	e := c.Seal(machines["working"], machines["failed"])
	c.Open(e, machines["working"])
	c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	for state := range machines {
		out := asOwner(0, "all 1 ", "show", "--state", state)
		_, row, _ := strings.Cut(out, "acme/"+state)
		score := map[string]uint64{"working": keepertest.Score, "failed": keepertest.Score}[state]
		if cells := strings.Fields(row); len(cells) < 6 || cells[4] != state || cells[5] != fmt.Sprint(score) {
			t.Errorf("the machines that are %s:\n%s", state, out)
		}
	}
	asOwner(0, `"allowance": "60000"`, "show", "--json", "--state", "new")
}

func TestAWithdrawalAboveThePaymentsKeysLimitStopsNobodysPay(t *testing.T) {
	t.Parallel()
	const limit = 50_000
	c, dir := keepertest.New(t, keepertest.Options{Hosts: 2}), t.TempDir()
	keyFile, file := filepath.Join(dir, "payments.key"), filepath.Join(dir, "payout.csv")
	key := strings.TrimSpace(expectOn(t, c, keysCommand(), 0, "", "new", keyFile))
	expectOn(t, c, keysCommand(), 0, "", "grant", key, "--may", "debit", "--limit", fmt.Sprint(limit))
	expectOn(t, c, payoutsCommand(), 0, "", "delay", "1s")
	for i, h := range c.Hosts {
		parts := c.AddressOf(h.Public(), h.Name)
		parts.Withdrawal = new(uint64(i * 2 * limit))
		noError(t, c.Client.Instruct(t.Context(), h.Signer, parts))
	}
	c.Play()
	c.Play()
	modest, err := owner.Account(t.Context(), c.Client, "host-0")
	if err != nil {
		t.Fatal(err)
	}
	expectOn(t, c, payoutsCommand(), 0, "", "due", "--payments-key", keyFile, "--out", file)
	expectOn(t, c, debitCommand(), 0, "2 debited", "--payments-key", keyFile, "--id", "day", "--csv", file, "--total", fmt.Sprint(limit))
	if text, err := os.ReadFile(file); !strings.Contains(string(text), fmt.Sprintf(",%d,%s", modest.GetEarnings(), modest.GetPayee().GetAddress())) {
		t.Errorf("host-0 has earned %d, and the file is %q (%v)", modest.GetEarnings(), text, err)
	}
}

func TestAHostJoinsByNoURLThatCouldBeTamperedWith(t *testing.T) {
	t.Parallel()
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	// A name, unlike an address, may lead anywhere.
	byName := strings.Replace(site.URL, "127.0.0.1", "localhost", 1)
	detour := httptest.NewServer(http.RedirectHandler(byName, http.StatusFound))
	defer detour.Close()
	for _, url := range []string{byName, detour.URL} {
		_, err := outputOf(hostCommand(), "join", url, "--network-id", strings.Repeat("0", 64), "--dir", t.TempDir())
		if !strings.Contains(fmt.Sprint(err), "must start with https") {
			t.Errorf("joining by %s gives: %v", url, err)
		}
	}
}

func TestANetworkIsFoundedWithNoHosts(t *testing.T) {
	t.Parallel()
	out, err := outputOf(initCommand(), "--deal", "--dir", t.TempDir(), "127.0.0.1:7410")
	if err != nil || !strings.Contains(out, "with 0 hosts") {
		t.Errorf("it prints %q, %v", out, err)
	}
}

func TestALostPayoutIsTakenAgainThoughItsAddressAndWithdrawalAreLostToo(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Hosts: 2})
	expectOn(t, c, payoutsCommand(), 0, "", "delay", "1s")
	// This network has the second host's request, and nothing else of what led to the payout.
	if err := c.Client.Instruct(t.Context(), c.Hosts[1].Signer, &pb.Instruction{Withdrawal: new(uint64(700))}); err != nil {
		t.Fatal(err)
	}
	rows := fmt.Sprintf("key,amount,signed_address\n%x,700,new\n%x,700,home\n", c.Hosts[0].Public(), c.Hosts[1].Public())
	receipt := filepath.Join(t.TempDir(), "lost.paid")
	if err := writeReceipt(receipt, "lost", []byte(rows)); err != nil {
		t.Fatal(err)
	}
	for _, outcome := range []string{"2 debited now", "2 already before"} {
		expectOn(t, c, debitCommand(), 0, outcome, "--id", "lost", "--csv", fileHolding(t, rows), "--receipt", receipt)
	}
	for _, h := range c.Hosts {
		if a, err := owner.Account(t.Context(), c.Client, h.Name); protocol.Total(a) != ledgertest.Funds-700 || a.GetPayee().GetWithdrawal() > 0 {
			t.Errorf("the account is %v (%v)", a, err)
		}
	}
}
