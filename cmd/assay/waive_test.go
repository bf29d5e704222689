package main

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// waiveNothing overrides the standing waiver that these tests run under.
const waiveNothing = "--waive="

func TestADebitNeedsAListedBackupOrTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	debit := func(code int, text, waive string) {
		t.Helper()
		expectOn(t, c, debitCommand(), code, text, waive, "--id", "paid", "--deposit", "host-0", "7")
	}
	debit(exitUnavailable, "--waive backup", waiveNothing)
	debit(exitUnavailable, "--waive backup", "--waive=delay,evidence")
	debit(exitBadInput, `not "backups"`, "--waive=backups")
	debit(0, "1 debited now", "--waive=backup")
	debit(0, "1 already before", waiveNothing)
}

func TestADraftedDebitNeedsAListedBackupToo(t *testing.T) {
	t.Parallel()
	c, draft := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "debit.json")
	public := hex.EncodeToString(c.Network.GetOperatorKey())
	expectOn(t, c, debitCommand(), 0, "", "--operator-key", public, "--draft", draft, "--id", "paid", "--deposit", "host-0", "7")
	expectOn(t, c, draftCommand(), 0, "", "sign", draft, "--key", c.Layout.OperatorKey(), "--yes")
	expectOn(t, c, draftCommand(), exitUnavailable, "--waive backup", "send", waiveNothing, draft)
	expectOn(t, c, draftCommand(), 0, "carried out", "send", "--waive=backup", draft)
}

func TestAPayoutNeedsADelayOrTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c, _ := withListedBackup(t)
	expectOn(t, c, creditCommand(), 0, "", "--id", "reward", "--earnings", "--force", "host-0", "9")
	pay := func(code int, text, waive, id string) {
		t.Helper()
		expectOn(t, c, debitCommand(), code, text, waive, "--id", id, "--earnings", "host-0", "1")
	}
	expectOn(t, c, debitCommand(), 0, "1 debited now", waiveNothing, "--id", "refund", "--deposit", "host-0", "7")
	pay(exitUnavailable, "--waive delay", waiveNothing, "first")
	pay(0, "1 debited now", "--waive=delay", "first")
	guarded := c.AsOperator()
	guarded.Safeguards = operator.Safeguards
	if err := guarded.CheckPayout(t.Context()); !errors.Is(err, operator.ErrUnguarded) {
		t.Errorf("with no delay, a payout may begin: %v", err)
	}
	noError(t, guarded.SetPayoutDelay(t.Context(), time.Hour, nil))
	noError(t, guarded.CheckPayout(t.Context()))
	pay(0, "1 debited now", waiveNothing, "second")
}

// foundFromSnapshot runs init on a copy that was taken a second before its network ended.
func foundFromSnapshot(t *testing.T, snapshot string, taken time.Time, flags ...string) (string, error) {
	ended := taken.Add(time.Second).Format(time.RFC3339)
	return outputOf(initCommand(), append(flags, "--dir", t.TempDir(), "--force", "--from-backup", snapshot, "--ended", ended, "--deal", "127.0.0.1:7410")...)
}

// naming returns the flag that names a backup's network.
func naming(t *testing.T, folder string) string {
	t.Helper()
	b, err := backup.Open(folder)
	noError(t, err)
	defer b.Close()
	return "--old-network-id=" + hex.EncodeToString(protocol.NetworkID(b.Network))
}

func TestARefoundingNeedsEvidenceOrTheOperatorsWord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	snapshot, taken := snapshotBeforeADebit(t)
	if _, err := foundFromSnapshot(t, snapshot, taken, waiveNothing); !errors.Is(err, operator.ErrUnguarded) {
		t.Errorf("with no evidence, init says %v", err)
	}
	for _, flags := range [][]string{{"--waive=evidence"}, {waiveNothing, "--confirmed", "first-debit", naming(t, snapshot)}} {
		_, err := foundFromSnapshot(t, snapshot, taken, flags...)
		noError(t, err)
	}
}

func TestKnownIssueACopyOfTheLastSecondsLacksAHostsOrder(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	noError(t, c.AsOperator().SetPayoutDelay(t.Context(), time.Hour, nil))
	expectOn(t, c, creditCommand(), 0, "", "--id", "last-deposit", "host-0", "7")
	taken, snapshot := time.UnixMilli(c.Leader().GetNow()), filepath.Join(t.TempDir(), "snapshot")
	c.Stop(1)
	noError(t, os.CopyFS(snapshot, os.DirFS(folder)))
	c.Start(1)
	shopOn(t, c, nil).do("host withdraw 5")
	said, err := foundFromSnapshot(t, snapshot, taken, waiveNothing, "--confirmed", "last-deposit", naming(t, snapshot))
	knownbug.Want(t, err != nil, "a copy that lacks a confirmed withdrawal founds a network: %s", strings.SplitN(said, "\n", 2)[0])
}

func TestKnownIssueAProgramsOwnDebitNeedsNoSafeguard(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "", "--id", "reward", "--earnings", "--force", "host-0", "9")
	order := &pb.Order{Id: "paid", Epoch: 1, Earnings: true, Transfers: []*pb.Transfer{{Host: c.Hosts[0].Public(), Debit: 9}}}
	_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)})
	knownbug.Want(t, err != nil, "the keepers confirm a payout with no backup, no delay and no waiver")
}

func TestAnUnmarkedDebitOfEarningsIsHeldToTheDelay(t *testing.T) {
	t.Parallel()
	c, _ := withListedBackup(t)
	debit := func(code int, text, id, host string, flags ...string) {
		t.Helper()
		expectOn(t, c, debitCommand(), code, text, append(flags, waiveNothing, "--force", "--id", id, host, "3")...)
	}
	receipt := func() string { return "--receipt=" + filepath.Join(t.TempDir(), "paid") }
	expectOn(t, c, creditCommand(), 0, "", "--id", "reward", "--earnings", "--force", "host-0", "9")
	debit(exitUnavailable, "--waive delay", "first", "host-0", receipt())
	debit(exitUnavailable, "--waive delay", "first", "host-0")
	debit(0, "1 debited now", "of a deposit", "host-1", receipt())

	noError(t, c.AsOperator().SetPayoutDelay(t.Context(), time.Hour, nil))
	debit(0, "1 debited now", "first", "host-0", receipt())
	shopOn(t, c, nil).do("payouts freeze host-0")
	debit(exitUnavailable, "frozen or behind a held credit", "second", "host-0", receipt())
	debit(0, "1 debited now", "taken back", "host-0")
}
