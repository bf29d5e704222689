package main

import (
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// tryOn runs a command on a cluster, whether it succeeds or not.
func tryOn(c *keepertest.Cluster, cmd *cobra.Command, args ...string) (string, error) {
	cmd.SilenceUsage = true
	return outputOf(cmd, append(args, "--network", c.Layout.Network())...)
}

// ownerOn founds the owner acme, and returns a function that runs its commands.
func ownerOn(t *testing.T, c *keepertest.Cluster) func(args ...string) (string, error) {
	t.Helper()
	keyFile := filepath.Join(t.TempDir(), "owner.key")
	key := expectOn(t, c, ownerCommand(), 0, "", "init", "--owner-key", keyFile)
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "acme", "--name", "acme", strings.TrimSpace(key), "100000")
	return func(args ...string) (string, error) {
		return tryOn(c, ownerCommand(), append(args, "--owner-key", keyFile)...)
	}
}

// consentOf returns the consent of the host in a folder to be adopted by acme.
func consentOf(t *testing.T, c *keepertest.Cluster, dir string) string {
	t.Helper()
	return strings.TrimSpace(expectOn(t, c, hostCommand(), 0, "consent:", "consent", "acme", "--dir", dir))
}

func TestNoAccountGetsANameThatReadsAsSomethingElse(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := hex.EncodeToString(c.NewHost("new").Public())
	for i, name := range []string{base64.StdEncoding.EncodeToString(c.Hosts[0].Public()), "host-0 "} {
		if _, err := tryOn(c, creditCommand(), "--id", fmt.Sprint(i), "--name", name, key, "9000"); pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
			t.Errorf("the name %q gives %v", name, err)
		}
	}
	openAccount(t, c, "new", "new", "9000")
}

func TestAnOldNameThatSpellsAKeyIsAmbiguous(t *testing.T) {
	t.Parallel()
	first := keepertest.New(t, keepertest.Options{})
	name, old := base64.StdEncoding.EncodeToString(first.Hosts[0].Public()), proto.CloneOf(first.Genesis)
	for _, a := range old.GetAccounts() {
		if a.GetName() == "host-1" {
			a.Name = name
		}
	}
	c := keepertest.New(t, keepertest.Options{From: old})
	for cmd, args := range map[*cobra.Command][]string{debitCommand(): {"--id", "a", name, "5"}, accountCommand(): {name}, statementCommand(): {name}} {
		if _, err := tryOn(c, cmd, args...); err == nil || !strings.Contains(err.Error(), "is both") {
			t.Errorf("%s gives %v", cmd.Name(), err)
		}
	}
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "b", "--name", name, hex.EncodeToString(c.Hosts[1].Public()), "5")
}

func TestAShortNameThatFitsTwoMachinesIsRefused(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	asOwner := ownerOn(t, c)
	named, key := initHost(t)
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "--name", "rack-1", hex.EncodeToString(key), "1")
	_, err := asOwner("add", expectOn(t, c, approveCommand(), 0, "", "rack-1", "acme", consentOf(t, c, named)), "7000")
	noError(t, err)
	fresh, _ := initHost(t)
	_, err = asOwner("add", "--name", "rack-1", consentOf(t, c, fresh), "7000")
	noError(t, err)
	if _, err = asOwner("fund", "rack-1", "0"); err == nil || !strings.Contains(err.Error(), "fits two") {
		t.Errorf("a name of two machines gives %v", err)
	}
	_, err = asOwner("fund", hex.EncodeToString(key), "0")
	noError(t, err)
	left := balanceOf(t, c, "acme/rack-1")
	if left != 7000 {
		t.Errorf("emptying rack-1 left acme/rack-1 with %d of 7000 (%v)", left, err)
	}
}

func TestAnEscapedNameCreditsNoOtherAccount(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Hosts = append(c.Hosts, c.NewHost("formula"))
	openAccount(t, c, "formula", "=1+1", "1000000")
	other := openAccount(t, c, "other", "'=1+1", "1")
	c.Play()
	rows, err := csv.NewReader(strings.NewReader(expectOn(t, c, resultsCommand(), 0, "", "--host", "=1+1", "--csv"))).ReadAll()
	noError(t, err)
	if len(rows) < 2 {
		t.Fatalf("the results are %q", rows)
	}
	cell := func(title string) string { return rows[1][slices.Index(rows[0], title)] }
	sheet := fileHolding(t, fmt.Sprintf("host,name,amount\n%s,%s,500\n", cell("host"), cell("name")))
	before := balanceOf(t, c, "=1+1")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "--csv", sheet)
	if gained := balanceOf(t, c, "=1+1") - before; gained != 500 {
		t.Errorf("the row of =1+1 credited it %d of 500", gained)
	}
	_, err = tryOn(c, creditCommand(), "--id", "b", "--csv", fileHolding(t, "name,amount\n"+cell("name")+",500\n"))
	gained := balanceOf(t, c, other) - 1
	if gained != 0 {
		t.Errorf("the row of =1+1 credited %d to the host named '=1+1 (%v)", gained, err)
	}
}

func TestAMachineIsToldToAskItsOwnerForFunds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	asOwner := ownerOn(t, c)
	dir, _ := initHost(t)
	_, err := asOwner("add", "--name", "1", consentOf(t, c, dir), "1")
	noError(t, err)
	// A machine that stalls while it is timed seems too slow for this score, and needs other funds.
	selfTest := func() (said string) {
		c.Until("the machine is timed at its full score", func() bool {
			said, err = tryOn(c, hostCommand(), "test", "--dir", dir, "--for", "10ms", "--max-score", "1000")
			if exitCode(err) != exitBadAnswer {
				noError(t, err)
			}
			return err == nil && strings.Contains(said, "about 1000 ")
		})
		return said
	}
	said := selfTest()
	_, advice, _ := strings.Cut(said, "`assay owner ")
	command, _, advised := strings.Cut(advice, "`")
	if !advised {
		t.Fatalf("a credit is swept to the owner, but a machine is told:\n%s", said)
	}
	_, err = asOwner(strings.Fields(command)...)
	noError(t, err)
	c.Play()
	if said := selfTest(); !strings.Contains(said, "Funds") || strings.Contains(said, "Ask") {
		t.Errorf("after the advice was followed, the machine is told:\n%s", said)
	}
}

func TestAnOrdersStatementHasTheRowsOfItsLaterParts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	sheet := fileHolding(t, "name,amount\n"+strings.Repeat("host-0,1\n", protocol.MaxTransfers)+"host-1,777\n")
	expectOn(t, c, debitCommand(), 0, "10001 debited now", "--id", "payout-17", "--csv", sheet)
	expectOn(t, c, statementCommand(), 0, "-777", "host-1")
	said := expectOn(t, c, statementCommand(), 0, "", "host-1", "--order", "payout-17")
	if !strings.Contains(said, "-777") {
		t.Errorf("of the debit in row 10001, the statement says %q", said)
	}
}

func TestANewNameFindsOldClaims(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	h := c.NewHost("unnamed")
	key := hex.EncodeToString(h.Public())
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", key, "1000000")
	h.Name = key
	c.Hosts = append(c.Hosts, h)
	c.Play()
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "b", "--name", "rack-1", key, "1")
	expectOn(t, c, explainCommand(), 0, "passed", "--epoch", "1", "--host", key)
	expectOn(t, c, explainCommand(), 0, "It settled", "--epoch", "1")
	expectOn(t, c, verdictCommand(), 0, "passed", "--epoch", "1", "--host", "rack-1")
	expectOn(t, c, resultsCommand(), 0, "passed", "--host", "rack-1")
	said, err := tryOn(c, explainCommand(), "--epoch", "1", "--host", "rack-1")
	if !strings.Contains(said, "passed") {
		t.Errorf("of a claim that passed, explain says %q (%v)", said, err)
	}
}

func TestACutOffKeeperGivesNoStatementByName(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	former := openAccount(t, c, "former", "lab", "777")
	c.Play()
	c.Until("keeper 3 has the epoch", func() bool {
		return c.Status(3).GetEpoch().GetPhase() == pb.Phase_PHASE_WORK && c.Status(3).GetEpoch().GetNumber() == 2
	})
	c.Stop(3)
	expectOn(t, c, debitCommand(), 0, "1 debited", "--id", "close", "lab", "777")
	c.Play()
	openAccount(t, c, "present", "lab", "1")
	c.Stop(1)
	c.Stop(2)
	c.Start(3)
	firstEpochOf := func(host string) (*pb.ListStatementResponse, error) {
		return c.Client.At(3).ListStatement(t.Context(), &pb.ListStatementRequest{Host: host, FirstEpoch: 1, LastEpoch: 1})
	}
	c.Until("it answers for a key", func() bool {
		answer, _ := firstEpochOf(former)
		return len(answer.GetLines()) > 0
	})
	answer, err := firstEpochOf("lab")
	if pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("the name's key had no account in epoch 1, and its statement is %v (%v)", answer.GetLines(), err)
	}
}

func TestHostInitAsksNoCreditForAReplacementKey(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	// This folder's key is to sign for host-0, so a credit to it opens another account.
	expectOn(t, c, hostCommand(), 0, "", "init", "--for", "host-0", "--dir", dir)
	var said strings.Builder
	cmd := hostCommand()
	cmd.SetOut(&said)
	cmd.SetErr(&said)
	cmd.SetArgs([]string{"init", "--dir", dir})
	err := cmd.Execute()
	misleads := strings.Contains(said.String(), "to credit") && !strings.Contains(said.String(), hex.EncodeToString(c.Hosts[0].Public()))
	if misleads {
		t.Errorf("in the folder of a replacement key, it says %q (%v)", &said, err)
	}
}

func TestAReusedNameHasOnlyItsNewKeysHistory(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	former, founders := c.NewHost("lab"), c.Hosts
	formerKey := openAccount(t, c, "lab", "lab", "1000000")
	c.Hosts = append(slices.Clone(founders), former)
	c.Play()
	c.Hosts = founders
	_, err := c.Client.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: former.Goodbye(&pb.Goodbye{Epoch: 2})})
	noError(t, err)
	c.Play()
	expectOn(t, c, debitCommand(), 0, "1 debited", "--id", "close", "lab", fmt.Sprint(balanceOf(t, c, "lab")))
	c.Until("the account is closed", func() bool {
		c.Play()
		_, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: formerKey})
		return pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND
	})
	openAccount(t, c, "present", "lab", "1")
	expectOn(t, c, explainCommand(), 0, "passed", "--epoch", "1", "--host", "lab")
	said, err := tryOn(c, resultsCommand(), "--host", "lab", "--csv")
	rows := strings.Count(said, formerKey)
	if rows != 0 {
		t.Errorf("the results of the name's new key have %d rows of its former one (%v)", rows, err)
	}
}

func TestOldNamesThatAreNotTidyMeanTheirAccounts(t *testing.T) {
	t.Parallel()
	const spaced, decomposed = "lab ", "Zoe\u0308"
	old := proto.CloneOf(keepertest.New(t, keepertest.Options{}).Genesis)
	for _, a := range old.GetAccounts() {
		a.Name = cmp.Or(map[string]string{"host-0": spaced, "host-1": decomposed}[a.GetName()], a.GetName())
	}
	c := keepertest.New(t, keepertest.Options{From: old})
	for i, name := range []string{spaced, decomposed} {
		key := hex.EncodeToString(c.Hosts[i].Public())
		before, byName := balanceOf(t, c, key), fileHolding(t, "name,amount\n"+name+",10\n")
		expectOn(t, c, accountCommand(), 0, key, name)
		expectOn(t, c, creditCommand(), 0, "1 credited", "--id", key+"a", name, "1")
		expectOn(t, c, creditCommand(), 0, "1 credited", "--id", key+"b", "--csv", byName)
		expectOn(t, c, creditCommand(), 0, "1 already", "--id", key+"b", "--csv", byName)
		expectOn(t, c, creditCommand(), 0, "1 credited", "--id", key+"c", "--csv", fileHolding(t, "key,name,amount\n"+key+","+name+",100\n"))
		expectOn(t, c, statementCommand(), 0, "+100", name)

		tidy := csvfile.Name(strings.TrimSpace(name))
		openAccount(t, c, tidy, tidy, "5")
		if _, err := tryOn(c, creditCommand(), "--id", key+"d", "--csv", byName); pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
			t.Errorf("the row of %+q gives %v once %+q has an account", name, err, tidy)
		}
		if gained, twins := balanceOf(t, c, key)-before, balanceOf(t, c, tidy); gained != 111 || twins != 5 {
			t.Errorf("%+q has gained %d of 111, and its twin has %d of 5", name, gained, twins)
		}
	}
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "padded", "--csv", fileHolding(t, "name,amount\nhost-2 ,1\n"))
}
