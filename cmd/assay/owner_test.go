package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnOwnersCommandsAreSafeToRepeatAndSayWhatIsWrong(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	asOwner := func(code int, text string, args ...string) string {
		t.Helper()
		return strings.TrimSpace(expectOn(t, c, ownerCommand(), code, text, append(args, "--owner-key", filepath.Join(dir, "owner.key"))...))
	}
	asHost := func(folder string, code int, text string, args ...string) string {
		t.Helper()
		return strings.TrimSpace(expectOn(t, c, hostCommand(), code, text, append(args, "--dir", filepath.Join(dir, folder))...))
	}
	asOwner(exitBadInput, "assay owner init", "show")
	ownerKey, firstKey := asOwner(0, "", "init"), asHost("old", 0, "", "init")
	asOwner(exitBadInput, "no account yet", "fund", firstKey, "1")
	asOwner(exitBadInput, "no account yet", "show")
	asHost("old", exitBadInput, "no account yet", "consent", "acme")
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "a", "--name", "acme", ownerKey, "100000")

	consent := asHost("old", 0, "consent:", "consent", "acme")
	asOwner(exitBadInput, "not a consent", "add", firstKey, "5")
	asOwner(exitBadInput, "amount", "add", consent, "lots")
	asOwner(exitBadInput, "the owner has 100000", "add", consent, "100000")
	asOwner(exitBadInput, "not the owner", "fund", "host-0", "5")
	for range 2 {
		asOwner(0, "acme/1 holds 30000", "add", "--name", "1", consent, "30 000")
	}
	asOwner(exitBadInput, "adopted already, with an allowance of 30000", "add", "--name", "1", consent, "40000")
	// This order is signed offline.
	draft := fileHolding(t, expectOn(t, c, ownerCommand(), 0, "", "fund", "--draft-for", "acme", "1", "20000"))
	expectOn(t, c, ownerCommand(), exitBadInput, "signature is not by", "send", draft)
	expectOn(t, c, ownerCommand(), exitBadInput, "is another key", "sign", draft, "--owner-key", filepath.Join(dir, "old", "host.key"))
	asOwner(exitBadInput, "not an owner's order", "sign", c.Layout.Network())
	signed := fileHolding(t, asOwner(0, "", "sign", draft))
	for range 2 {
		expectOn(t, c, ownerCommand(), 0, "holds 20000", "send", signed)
	}

	asHost("old", exitBadInput, "has a key already", "init", "--for", "acme/1")
	// A folder that was made without --for can be given it later.
	nextKey := asHost("new", 0, "", "init")
	asOwner(exitBadInput, "assay host init --for", "replace", "acme/1", nextKey)
	asOwner(exitBadInput, "for another machine", "replace", "acme/1", asHost("other", 0, "", "init", "--for", "host-0"))
	newKey := asHost("new", 0, nextKey, "init", "--for", "acme/1")
	asHost("new", 0, newKey, "init", "--for", firstKey)
	asHost("new", exitBadInput, "has a key already", "init", "--for", "host-0")
	asHost("new", exitBadInput, "has an owner already", "consent", "acme")
	asOwner(exitBadInput, "not a machine's new key", "replace", "acme/1", "new")
	for range 2 {
		asOwner(0, nextKey+" signs for it", "replace", "acme/1", newKey)
	}
	asHost("old", exitBadInput, nextKey+" signs for this host", "leave")
	asOwner(exitBadInput, "is a machine, and its owner is "+ownerKey, "show", "acme/1")
	asOwner(0, nextKey, "show")
	expectOn(t, c, accountCommand(), 0, "signer   "+nextKey, firstKey)
	expectOn(t, c, statementCommand(), 0, "sweep", "acme")

	var shown struct {
		Owner    struct{ Nonce string }
		Machines []struct{ Name, Allowance string }
	}
	noError(t, json.Unmarshal([]byte(expectOn(t, c, ownerCommand(), 0, "", "show", "acme", "--json")), &shown))
	if len(shown.Machines) != 1 || shown.Machines[0].Allowance != "20000" || shown.Owner.Nonce != "5" {
		t.Errorf("it shows %+v", shown)
	}

	// The machine has never had weight, and its funds return all the same.
	asHost("new", 0, "leaves when epoch 1 settles", "leave", "--now")
	c.Play()
	asHost("new", 0, "its owner has its funds", "leave")
	expectOn(t, c, earningsCommand(), 0, `"name": "host-0"`, "--json")
}

func TestAHostWithFundsIsAdoptedOnlyWithTheOperatorsApproval(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	ownerKey := []string{"--owner-key", filepath.Join(dir, "owner.key")}
	word := func(cmd *cobra.Command, args ...string) string {
		return strings.TrimSpace(expectOn(t, c, cmd, 0, "", args...))
	}
	word(creditCommand(), "--id", "a", "--name", "acme", word(ownerCommand(), append(ownerKey, "init")...), "100000")
	word(creditCommand(), "--id", "b", "--name", "alpha", word(hostCommand(), "init", "--dir", dir), "5000")
	fresh := t.TempDir()
	word(hostCommand(), "init", "--dir", fresh)
	expectOn(t, c, ownerCommand(), exitBadInput, "may be a host's",
		"--owner-key", filepath.Join(dir, "host.key"), "add", word(hostCommand(), "consent", "--dir", fresh, "alpha"), "1000")
	consent := word(hostCommand(), "consent", "--dir", dir, "acme")
	expectOn(t, c, ownerCommand(), exitBadInput, "assay approve", append(ownerKey, "add", consent, "0")...)
	expectBalance(t, c, "alpha", 5000)
	expectOn(t, c, approveCommand(), exitBadInput, "the consent is that of", "host-0", "acme", consent)
	expectOn(t, c, approveCommand(), exitBadInput, "the consent is that of", "alpha", "host-0", consent)
	approved := word(approveCommand(), "alpha", "acme", consent)
	for range 2 {
		expectOn(t, c, ownerCommand(), 0, "alpha holds 300", append(ownerKey, "add", approved, "300")...)
	}
}

// The host is adopted between the file and its debit, with an allowance above all that it holds, and later leaves.
func TestAnAdoptionWithinAPayoutLosesNoEarningsAndPaysNoneTwice(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	acme, host, ctx := c.NewHost("acme"), c.Hosts[0], t.Context()
	openAccount(t, c, "acme", "acme", fmt.Sprint(10*ledgertest.Funds))
	var paid, earned int64
	payout := func(name string, between func()) {
		file := filepath.Join(dir, name)
		expectOn(t, c, earningsCommand(), 0, "Wrote", "--out", file)
		between()
		expectOn(t, c, debitCommand(), 0, "", "--id", name, "--csv", file, "--receipt", file+".paid")
		rows, _ := csvfile.ParseReceipt([]byte(textOf(t, file+".paid")))
		for _, row := range rows {
			if bytes.Equal(row.Key, host.Public()) || bytes.Equal(row.Key, acme.Public()) {
				paid += int64(row.Amount)
			}
		}
	}
	c.Play()
	payout("week-1", func() {
		drafter, err := owner.NewDrafter(ctx, c.Client, "acme")
		noError(t, err)
		order, err := drafter.Adopt(ctx, c.Operator.Approve(host.Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()})), "", 5*ledgertest.Funds)
		noError(t, err)
		_, err = owner.Send(ctx, c.Client, acme.OwnerOrder(order))
		noError(t, err)
	})
	c.Play()
	_, err := c.Client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: host.Goodbye(&pb.Goodbye{Epoch: c.Epoch().GetNumber()})})
	noError(t, err)
	c.Hosts = c.Hosts[1:]
	c.Play()
	payout("week-2", func() {})
	for _, name := range []string{host.Name, "acme"} {
		for line, err := range c.Client.Statement(ctx, name, 0, 0) {
			noError(t, err)
			if kind := line.GetKind(); kind == pb.LineKind_LINE_KIND_REWARD || kind == pb.LineKind_LINE_KIND_FEE {
				earned += line.GetAmount()
			}
		}
	}
	if paid != earned || earned <= 0 {
		t.Errorf("%d were paid, of %d earned", paid, earned)
	}
}
