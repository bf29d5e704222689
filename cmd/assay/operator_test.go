package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func balanceOf(t *testing.T, c *keepertest.Cluster, host string) uint64 {
	t.Helper()
	answer, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: host})
	if err != nil {
		t.Fatal(err)
	}
	return answer.GetAccount().GetBalance()
}

func TestCreditsAndDebitsAreWholeAndSafeToRepeat(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	before := balanceOf(t, c, "host-0")
	file := fileHolding(t, fmt.Sprintf("\ufeffName;Key;Amount\r\nhost-0;;1 000\r\nnew;%x;50\r\n;;\r\n", c.NewHost("new").Public()))
	expectOn(t, c, creditCommand(), 0, "2 credited now", "--id", "a", "--csv", file)
	expectOn(t, c, creditCommand(), 0, "0 credited now, 2 already", "--id", "a", "--csv", file)
	expectOn(t, c, creditCommand(), exitBadInput, "a different order", "--id", "a", "host-0", "5")
	expectOn(t, c, creditCommand(), exitBadInput, "no account", "--id", "b", "nobody", "5")
	expectOn(t, c, creditCommand(), exitBadInput, "line 3", "--id", "b", "--csv", fileHolding(t, "name,amount\nhost-0,1\nnew,-1"))
	expectOn(t, c, debitCommand(), exitBadInput, "cannot be debited", "--id", "b", "new", "51")
	expectOn(t, c, debitCommand(), exitBadInput, "is named", "--id", "b", "--csv",
		fileHolding(t, fmt.Sprintf("name,key,amount\nhost-0,,1\nother,%x,1", c.Hosts[1].Public())))
	expectOn(t, c, debitCommand(), exitBadAnswer, "not the operator key", "--id", "b", "new", "1", "--operator-key", c.Layout.Keys(1).Path(keys.SigningFile))
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "b", "new", "20")
	expectOn(t, c, accountCommand(), 0, "balance  30 free", "new")

	long := fileHolding(t, "key,amount\n"+strings.Repeat(fmt.Sprintf("%x,1\n", c.Hosts[0].Public()), protocol.MaxTransfers+1))
	expectOn(t, c, creditCommand(), 0, "10001 credited now", "--id", "c", "--csv", long)
	expectOn(t, c, creditCommand(), 0, "10001 already", "--id", "c", "--csv", long)
	if got := balanceOf(t, c, "host-0") - before; got != 11_001 {
		t.Errorf("host-0 gained %d", got)
	}
}

// manyRows returns one more row than fits an order, each of which credits a host with 1.
func manyRows(key []byte) []csvfile.Amount {
	return slices.Repeat([]csvfile.Amount{{Key: key, Amount: 1}}, protocol.MaxTransfers+1)
}

func TestAnyLegalIDCarriesOutEveryRowOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	rows, longest := manyRows(c.Hosts[0].Public()), strings.Repeat("x", protocol.MaxNameSize-1)
	for _, id := range []string{longest + "a", longest + "b"} {
		for _, want := range []operator.Transferred{{Done: len(rows)}, {Repeated: len(rows)}} {
			if got, err := c.AsOperator().Transfer(t.Context(), id, rows, operator.Credit); err != nil || got.Done != want.Done || got.Repeated != want.Repeated {
				t.Errorf("got %d done and %d repeated (%v), want %+v", got.Done, got.Repeated, err, want)
			}
		}
	}
}

func TestAFileThatTheFirstReleasePaidIsNotPaidTwice(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := c.Hosts[0].Public()
	paid := func(id string, rows int) {
		transfers := slices.Repeat([]*pb.Transfer{{Host: key, Credit: 1}}, rows)
		order := c.Operator.Order(&pb.Order{Id: id, Epoch: 1, Transfers: transfers})
		if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); err != nil {
			t.Fatal(err)
		}
	}
	// That release paid all under an ID of up to 113 bytes, and only the first part under a longer one.
	whole, part := strings.Repeat("x", 113), strings.Repeat("x", 114)
	paid(whole, protocol.MaxTransfers)
	paid(whole+" from row 10001", 1)
	paid(part, protocol.MaxTransfers)
	for id, left := range map[string]int{whole: 0, part: 1} {
		if got, err := c.AsOperator().Transfer(t.Context(), id, manyRows(key), operator.Credit); err != nil || got.Done != left {
			t.Errorf("an ID of %d bytes gives %+v (%v), want %d done", len(id), got, err, left)
		}
	}
}

func TestANameOrKeyThatOneCommandTakesOrPrintsWorksInAll(t *testing.T) {
	t.Parallel()
	const typed = "cafe\u0301"
	c := keepertest.New(t, keepertest.Options{})
	h := c.NewHost(typed)
	c.Hosts = append(c.Hosts, h)
	key := hex.EncodeToString(h.Public())
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "--name", typed, key, "1000000")
	c.Play()
	var account struct{ Key, Name string }
	if err := json.Unmarshal([]byte(expectOn(t, c, accountCommand(), 0, "", typed, "--json")), &account); err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{typed, account.Name, account.Key, strings.ToUpper(key)} {
		expectOn(t, c, accountCommand(), 0, account.Name, host)
		expectOn(t, c, explainCommand(), 0, "claimant", "--epoch", "1", "--host", host)
		expectOn(t, c, verdictCommand(), 0, "Verdict", "--epoch", "1", "--host", host)
		expectOn(t, c, resultsCommand(), 0, account.Name, "--host", host)
		expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "for "+host, host, "5")
		sheet := fileHolding(t, "host,amount\n"+host+",5")
		expectOn(t, c, debitCommand(), 0, "1 debited", "--deposit", "--id", "from "+host, "--csv", sheet)
	}
}

func TestCreditNamesWhatItIgnoresInASheet(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	sheet := fileHolding(t, "May\nHost Name;Amount (credits);Paid by\nhost-0;5;Ann\n")
	var notes strings.Builder
	cmd := creditCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(&notes)
	cmd.SetArgs([]string{"--id", "a", "--csv", sheet, "--network", c.Layout.Network()})
	want := sheet + ": ignored all above the header, which is line 2\n" + sheet + ": ignored the column \"Paid by\"\n"
	if err := cmd.Execute(); err != nil || notes.String() != want {
		t.Errorf("it says %q (%v)", &notes, err)
	}
}

func TestALaterHoldLetsNoHeldEpochBegin(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, holdCommand(), 0, "Epoch 9 will not begin", "--epoch", "9")
	expectOn(t, c, holdCommand(), 0, "Epoch 2 will not begin")
	expectOn(t, c, holdCommand(), exitBadInput, "epoch 2 is held already", "--epoch", "48")
	expectOn(t, c, holdCommand(), 0, "Epoch 2 will not begin", "--epoch", "2")
	expectOn(t, c, releaseCommand(), 0, "No epoch is held")
	expectOn(t, c, holdCommand(), 0, "Epoch 48 will not begin", "--epoch", "48")
}

func TestChangesOfParamsAddUpAndWaitForTheNextEpoch(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, paramsCommand(), 0, "FROM EPOCH 2", "--fee", "7")
	expectOn(t, c, paramsCommand(), 0, "45s", "--validation", "45s")
	expectOn(t, c, paramsCommand(), exitBadInput, "work_ms", "--work", "0s")
	expectOn(t, c, paramsCommand(), exitBadInput, "--cost", "--puzzle", "argon2id")
	expectOn(t, c, paramsCommand(), 0, "45s", "--operator-key", "none is needed")
	expectOn(t, c, holdCommand(), exitBadInput, "has begun", "--epoch", "1")
	expectOn(t, c, holdCommand(), 0, "Epoch 2 will not begin")
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	// A keeper answers a post just before it brings its status up to date.
	c.Until("the status shows the openings", func() bool { return c.Leader().GetEpoch().GetCounts().GetOpened() == 4 })
	// On a starved machine, a line on outages comes between these two.
	expectOn(t, c, statusCommand(), 0, "to the deadline\n", "--wait", "1m")
	expectOn(t, c, statusCommand(), 0, "\n4 claims, 4 opened, turnout 0.0% (0 of 512", "--wait", "1m")
	c.Vote(e, c.Hosts...)
	next := c.RunTo(2, pb.Phase_PHASE_WAITING).GetParams()
	if e.GetParams().GetFee() == 7 || next.GetFee() != 7 || next.GetValidationMs() != 45_000 {
		t.Errorf("epoch 1 has %v, and epoch 2 %v", e.GetParams(), next)
	}
	expectOn(t, c, statusCommand(), 0, "held by the operator")
	expectOn(t, c, releaseCommand(), 0, "No epoch is held")
	c.RunTo(2, pb.Phase_PHASE_WORK)
}

func TestInitImportsHostsAndRefusesBadInputBeforeItFoundsAnything(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	own := keys.Public(ledgertest.Key("own"))
	hosts := fileHolding(t, fmt.Sprintf("name,weight,key,balance\nown,10,%x,5\nRack/../1,200000,,\nrack_1,400000,,\n", own))
	expect := func(want string, args ...string) {
		t.Helper()
		out, err := outputOf(initCommand(), append([]string{"--dir", dir, "--hosts", hosts}, args...)...)
		if all := fmt.Sprint(out, err); !strings.Contains(all, want) {
			t.Errorf("init %v gives %q, want %q", args, all, want)
		}
	}
	expect("add --deal", "127.0.0.1:7400")
	expect("others can reach", "--deal", "0.0.0.0:7400")
	expect("would both use", "--deal", "127.0.0.1:7400", "127.0.0.1:7401")
	expect("bond_fixed", "--deal", "127.0.0.1:7400", "--bond-fixed", "0")
	expect("2 of the hosts had no balance, and got two bonds and a fee each: credit any that should score more than its weight.\n1 of the hosts have less", "--deal", "127.0.0.1:7400")
	expect("already holds a network", "--deal", "127.0.0.1:7400")
	if made, _ := filepath.Glob(filepath.Join(dir, "hosts", "*", keys.HostFile)); len(made) != 2 {
		t.Errorf("init made the keys %v", made)
	}
	config, err := os.ReadFile(filepath.Join(dir, "keeper-1", "keeper.toml"))
	if err != nil || string(config) != "data = 'data'\nkeys = 'keys'\nnetwork = '../network.json'\n" {
		t.Errorf("the keeper's config is %q (%v)", config, err)
	}
}

func TestInitScalesTheDefaultFeeWithTheMinimumScore(t *testing.T) {
	t.Parallel()
	hosts := fileHolding(t, "name,weight\na,1000\n")
	for flags, want := range map[string]uint64{"": 16_000, "--min-score 1024": 1000, "--min-score 1024 --fee 7": 7} {
		layout := setup.Layout(t.TempDir())
		args := append(strings.Fields(flags), "--dir", string(layout), "--hosts", hosts, "--period", "1h")
		if _, err := outputOf(initCommand(), append(args, "--deal", "127.0.0.1:7400")...); err != nil {
			t.Fatal(err)
		}
		_, genesis, err := (&networkFile{layout.Network()}).readWithGenesis("")
		if p := genesis.GetParams(); err != nil || p.GetFee() != want || p.GetPeriodMs() != 3_600_000 {
			t.Errorf("%q gives %v (%v), want a fee of %d", flags, p, err, want)
		}
	}
}
