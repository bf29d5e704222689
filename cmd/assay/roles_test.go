package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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

// refounded stops a network of one keeper, and founds another from its backup.
func refounded(t *testing.T, c *keepertest.Cluster, folder string) (*keepertest.Cluster, string) {
	t.Helper()
	c.Stop(1)
	r := remains{backup: folder, ended: time.Unix(1, 0)}
	books, err := r.replay(t.Context())
	noError(t, err)
	_, _, err = r.takeOver(books)
	noError(t, err)
	return foundWithListedBackup(t, keepertest.Options{From: books.Checkpoint})
}

func TestARefoundingReopensNoServicesIDs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	files, public := map[string]string{}, map[string]string{}
	grant := func(service, rights string, more ...string) {
		t.Helper()
		if files[service] == "" {
			files[service], public[service] = newKeyFile(t, c)
		}
		expectOn(t, c, keysCommand(), 0, "", append([]string{"grant", public[service], "--may", rights, "--limit", "99"}, more...)...)
	}
	credit := func(code int, text, service, id, amount string) {
		t.Helper()
		expectOn(t, c, creditCommand(), code, text, "--id", id, "host-0", amount, "--operator-key", files[service])
	}
	use := func(service string, more ...string) {
		t.Helper()
		grant(service, "deposit", more...)
		credit(0, "1 credited now", service, service, "5")
	}
	use("widened")
	grant("widened", "deposit,reward")
	use("named", "--role", "shop")
	// These are revoked, in a settled epoch and in the open one. No summary lists the keys of an order that grants so many.
	for _, when := range []string{"settled", "open"} {
		use(when, "--role", when)
		crowd := []string{"--role", "crowd-" + when}
		for i := range 16 {
			crowd = append(crowd, fmt.Sprintf("%x", c.NewHost(fmt.Sprint(when, i)).Public()))
		}
		use("crowd-"+when, crowd...)
		expectOn(t, c, keysCommand(), 0, "", "revoke", public[when], public["crowd-"+when])
		if when == "settled" {
			c.Play()
			c.Until("the backup has the epoch", func() bool { return c.Leader().GetBackups()[0].GetEpoch() > 0 })
		}
	}

	// The second network grants nothing, and the third must still know every role.
	c, folder = refounded(t, c, folder)
	c, _ = refounded(t, c, folder)
	grant("successor", "deposit,reward")
	credit(exitBadInput, "before this network was founded", "successor", "widened", "6")
	for _, service := range []string{"widened", "named", "settled", "crowd-settled", "open", "crowd-open"} {
		grant(service, "deposit,reward,name")
		credit(exitBadInput, "before this network was founded", service, service, "6")
	}
	grant("new", "deposit", "--role", "new")
	credit(0, "1 credited now", "new", "named", "6")
}

func TestAnOldEpochThatCannotBeReadStopsNoRefoundingThatIsTakenOnTrust(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	file, public := newKeyFile(t, c)
	expectOn(t, c, keysCommand(), 0, "", "grant", public, "--may", "deposit", "--limit", "99")
	for range 3 {
		c.Play()
	}
	c.Until("the backup has the epochs", func() bool { return c.Leader().GetBackups()[0].GetEpoch() > 2 })
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "last", "host-0", "5", "--operator-key", file)
	c.Stop(1)
	// A link to itself fails to open, as a file on a bad sector fails to read.
	index := filepath.Join(folder, "archive", "0000000001.index")
	noError(t, errors.Join(os.Remove(index), os.Symlink(index, index)))
	if _, err := foundFromSnapshot(t, folder, time.Unix(1, 0), waiveNothing, "--confirmed", "last", naming(t, folder)); err == nil || !strings.Contains(err.Error(), "--waive evidence") {
		t.Errorf("with no waiver, init says %v", err)
	}
	_, err := foundFromSnapshot(t, folder, time.Unix(1, 0), "--waive=evidence")
	noError(t, err)
}

func TestNoOrderPassesForAFoundersNote(t *testing.T) {
	t.Parallel()
	c, books := keepertest.New(t, keepertest.Options{}), &pb.Checkpoint{PaymentsKey: []byte("key")}
	operator.AddNotes(books, []byte("network"), nil)
	for _, note := range books.GetOrders() {
		order := &pb.Order{Id: note.GetId(), Epoch: 1, Transfers: []*pb.Transfer{{Host: c.Hosts[0].Public(), Credit: 1}}}
		if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}); pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED {
			t.Errorf("of an order under the ID of a note, the keepers say %v", err)
		}
	}
}
