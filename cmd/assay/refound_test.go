package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// forgetCommitOf leaves a data folder as if its keeper had died before it noted an order's commit. It returns the order's first entry.
func forgetCommitOf(t *testing.T, data, id string) uint64 {
	t.Helper()
	folder, err := disk.OS(filepath.Join(data, setup.LogFolder))
	noError(t, err)
	log, err := wal.Open(folder, wal.Options{})
	noError(t, err)
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	entries, err := log.Entries(first, last+1, math.MaxUint64)
	noError(t, err)
	entry := entries[slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return bytes.Contains(e.GetData(), []byte(id)) })].GetIndex()
	meta, err := engine.ReadMeta(log)
	noError(t, err)
	meta.Committed = min(meta.Committed, entry-1)
	noError(t, errors.Join(log.SetMeta(meta.Blob()), log.Sync(), log.Close()))
	return entry
}

func TestADoubtfulOrderTakesAMajorityOfSurvivorsOrTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2, Configure: func(_ uint64, config *keeper.Config) {
		files, err := disk.OS(filepath.Join(filepath.Dir(string(config.Keys)), "data"))
		noError(t, err)
		config.Data = files
	}})
	leader, folder := c.Leader().GetKeeper(), filepath.Join(t.TempDir(), "backup")
	one, other := c.Layout.Data(leader), c.Layout.Data(3-leader)
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", one, folder)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "last-debit", "--deposit", "host-0", "7")
	c.RunPast(c.Leader().GetNow() + 1) // a disk notes a commit when it takes a later entry
	c.Stop(1)
	c.Stop(2)
	entry := forgetCommitOf(t, one, "last-debit")
	expect := func(orders int, flags ...string) {
		t.Helper()
		layout := setup.Layout(t.TempDir())
		_, err := outputOf(initCommand(), append(flags, "--survivor", one, "--dir", string(layout), "--force", "--from-backup", folder, "--deal", "127.0.0.1:7410")...)
		noError(t, err)
		if _, genesis, err := (&networkFile{layout.Network()}).readWithGenesis(""); err != nil || len(operator.WithoutNotes(genesis.GetOrders())) != orders {
			t.Errorf("with %v it has the orders %v (%v)", flags, genesis.GetOrders(), err)
		}
	}
	for _, survivors := range [][]string{{one}, {one, one}} {
		_, _, err := remains{backup: folder, survivors: survivors}.succeed(t.Context())
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf(`entry %d: ["last-debit"]`, entry)) {
			t.Errorf("with one disk of two, it says %v", err)
		}
	}
	expect(0, "--last-entry", fmt.Sprint(entry-1))
	expect(1, "--last-entry", fmt.Sprint(entry))
	expect(1, "--survivor", other)
	expect(1, "--survivor", other, "--waive=", "--confirmed", "last-debit") // two survivors show whose backup it is
}

func TestABackupWhoseLogIsDeletedDoesNotPassForOneThatNobodyWaitedFor(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, deleted := range []string{"*.entries", "id", "*"} {
		snapshot, taken := snapshotBeforeADebit(t)
		files, err := filepath.Glob(filepath.Join(snapshot, "entries", deleted))
		noError(t, err)
		for _, file := range files {
			noError(t, os.Remove(file))
		}
		if _, _, err := (remains{backup: snapshot, ended: taken.Add(time.Minute)}).succeed(t.Context()); err == nil || !regexp.MustCompile("older copy|its log is gone").MatchString(err.Error()) {
			t.Errorf("without %s, it says %v", deleted, err)
		}
	}
}

// inheritance spells out all that a refounding passes on or names, but for the IDs of orders.
func inheritance(t *testing.T, c *keepertest.Cluster, folder string) string {
	t.Helper()
	start, report, err := remains{backup: folder, ended: time.Unix(1, 0)}.succeed(t.Context())
	noError(t, err)
	genesis, err := start.Genesis(c.Genesis.GetRoster(), t.TempDir())
	noError(t, err)
	genesis.Orders = nil
	for _, a := range genesis.GetAccounts() {
		a.Nonce = 0
	}
	_, named, _ := strings.Cut(report, "\n")
	if !strings.Contains(named, "no recovery key") {
		t.Errorf("it says only %q", named)
	}
	return genesis.String() + named
}

func TestEveryKindOfOrderThatSucceededIsInANewNetworkOrIsNamed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, kind := range orderKinds {
		if kind.command == "hold" || kind.command == "release" || kind.command == "keys recovery PUBLIC" {
			continue // every network begins held and with no recovery key, as init always says
		}
		t.Run(kind.command, func(t *testing.T) {
			t.Parallel()
			c, folder := withListedBackup(t)
			s := shopOn(t, c, nil)
			s.do(kind.before + ";" + kind.unlock)
			before := inheritance(t, c, folder)
			s.do(kind.command)
			if inheritance(t, c, folder) == before {
				t.Error("a refounding undoes it in silence")
			}
		})
	}
}

// snapshotBeforeADebit returns a copy of a listed backup that lacks the network's last order, and the record's time when it was taken.
// The folder payouts beside it has the receipts of both debits.
func snapshotBeforeADebit(t *testing.T) (snapshot string, taken time.Time) {
	t.Helper()
	c, folder := withListedBackup(t)
	dir := t.TempDir()
	expectOn(t, c, debitCommand(), 0, "debited now", "--id", "first-debit", "--deposit", "host-0", "7", "--receipt", filepath.Join(dir, "payouts", "first.paid"))
	taken, snapshot = time.UnixMilli(c.Leader().GetNow()), filepath.Join(dir, "snapshot")
	c.Stop(1)
	noError(t, os.CopyFS(snapshot, os.DirFS(folder)))
	c.Start(1)
	expectOn(t, c, debitCommand(), 0, "debited now", "--id", "last-debit", "--deposit", "host-0", "9", "--receipt", filepath.Join(dir, "payouts", "last.paid"))
	return snapshot, taken
}

func TestAnOlderCopyOfTheBackupFoundsNoNetwork(t *testing.T) {
	t.Parallel()
	snapshot, taken := snapshotBeforeADebit(t)
	found := func(later time.Duration) (string, error) {
		return outputOf(initCommand(), "--dir", t.TempDir(), "--force", "--from-backup", snapshot, "--ended", taken.Add(later).Format(time.RFC3339), "--deal", "127.0.0.1:7410")
	}
	if _, err := found(time.Minute); err == nil || !strings.Contains(err.Error(), "older copy") {
		t.Errorf("if the network went on for a minute, init says %v", err)
	}
	if said, err := found(0); err != nil || !strings.Contains(said, "Payments waited") {
		t.Errorf("if it ended then, init says %q (%v)", said, err)
	}
	yesterdays := backup.Books{Streamed: true, Checkpoint: &pb.Checkpoint{Stamp: time.Now().AddDate(0, 0, -1).UnixMilli()}}
	if (remains{}).checkReach(yesterdays) == nil {
		t.Error("without --ended, yesterday's copy is taken")
	}
	yesterdays.Streamed = false
	if (remains{ended: time.Now()}).checkReach(yesterdays) == nil || (remains{}).checkReach(yesterdays) != nil {
		t.Error("a copy from before keepers streamed must be held to --ended, if that is given")
	}
}

func TestACopyOfTheLastSecondsFoundsNoNetworkBesideItsReceipts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	snapshot, taken := snapshotBeforeADebit(t)
	receipts := filepath.Join(filepath.Dir(snapshot), "payouts")
	found := func(flags ...string) (string, error) {
		ended := taken.Add(time.Second).Format(time.RFC3339)
		return outputOf(initCommand(), append(flags, "--dir", t.TempDir(), "--force", "--from-backup", snapshot, "--ended", ended, "--deal", "127.0.0.1:7410")...)
	}
	for _, evidence := range [][]string{{"--receipts", receipts}, {"--receipts", filepath.Join(receipts, "last.paid")}, {"--confirmed", "last-debit"}} {
		if _, err := found(evidence...); !strings.Contains(fmt.Sprint(err), `lacks 1 of the orders that succeeded, such as ["last-debit"]`) {
			t.Errorf("with %v, init says %v", evidence, err)
		}
		if _, err := outputOf(backupsCommand(), append([]string{"reach", snapshot}, evidence...)...); err == nil {
			t.Errorf("with %v, it reaches far enough", evidence)
		}
	}
	if _, err := found("--receipts", t.TempDir()); !strings.Contains(fmt.Sprint(err), "has no receipt") {
		t.Errorf("with an empty folder, init says %v", err)
	}
	said, err := found("--receipts", filepath.Join(receipts, "first.paid"), "--confirmed", "first-debit")
	for _, want := range []string{"The copy reaches entry", `"first-debit"].`, "all 1 receipts"} {
		if err != nil || !strings.Contains(said, want) {
			t.Errorf("init says %q (%v), and not %q", said, err, want)
		}
	}
}

func TestInitStartsAndListsTheBackupThatItIsGiven(t *testing.T) {
	t.Parallel()
	place := filepath.Join(t.TempDir(), "record")
	found := func(layout setup.Layout) error {
		_, err := outputOf(initCommand(), "--dir", string(layout), "--backup", place, "--deal", "127.0.0.1:7410")
		return err
	}
	layout := setup.Layout(t.TempDir())
	noError(t, found(layout))
	_, genesis, err := (&networkFile{layout.Network()}).readWithGenesis("")
	noError(t, err)
	id, err := os.ReadFile(filepath.Join(place, "entries", "id"))
	if listed := genesis.GetListedBackups(); err != nil || len(listed) != 1 || fmt.Sprintln(listed[0].GetId()) != string(id) {
		t.Errorf("the genesis lists %v, and the backup has the ID %q (%v)", listed, id, err)
	}
	if fed, err := config.Path(dealtHome(layout, 1).ConfigFile(), "backup"); err != nil || fed != place {
		t.Errorf("the keeper feeds %q (%v)", fed, err)
	}
	second := setup.Layout(t.TempDir())
	err = found(second)
	if _, unfounded := os.Stat(second.Network()); !strings.Contains(fmt.Sprint(err), "is not empty") || unfounded == nil {
		t.Errorf("for a second network, init says %v", err)
	}
}

func TestASpareThatVersion7MadeEndsWithItsNetwork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	old, folder := withListedBackup(t)
	sparePath := filepath.Join(t.TempDir(), "spare.key")
	spare, err := keys.Generate(sparePath)
	noError(t, err)
	unnamed, err := old.AsOperator().NextAddressKey(t.Context(), address.OpenRing(nil), keys.Public(spare))
	noError(t, err)
	unnamed.Earlier = nil
	noError(t, old.AsOperator().SetAddressKey(t.Context(), unnamed))
	old.Stop(1)
	start, _, err := remains{backup: folder, ended: time.Unix(1, 0)}.succeed(t.Context())
	noError(t, err)
	books, err := start.Genesis(old.Genesis.GetRoster(), t.TempDir())
	noError(t, err)

	c := keepertest.New(t, keepertest.Options{From: books})
	r, err := c.AsOperator().Readership(t.Context())
	noError(t, err)
	if former := r.FormerReaders(address.InForce(r.Keys)); !r.NeedsNewSpare() || len(former) != 2 {
		t.Errorf("the old spare has not ended, and the former readers are %x", former)
	}
	if said := expectOn(t, c, rekeyCommand(), 0, "address key 2", "--with", sparePath); strings.Contains(said, fmt.Sprintf("%x", keys.Public(spare))) {
		t.Errorf("the old spare still reads: %s", said)
	}
}

// foundOnAnothersBackup gives init the backup of a network that a feeder has made up, with an order under the ID of the last true one.
func foundOnAnothersBackup(t *testing.T, flags func(madeUp *pb.Network) []string) error {
	t.Helper()
	c, folder := withListedBackup(t)
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "last", "host-0", "7")
	c.Stop(1)
	ended := time.Unix(1, 0).Format(time.RFC3339)
	args := []string{"--waive=", "--dir", t.TempDir(), "--force", "--from-backup", folder, "--confirmed", "last", "--ended", ended, "--deal", "127.0.0.1:7410"}
	_, err := outputOf(initCommand(), append(args, flags(c.Network)...)...)
	return err
}

func TestOnlyABackupOfTheNamedNetworkFoundsOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	named := func(n *pb.Network) []string {
		return []string{"--old-network-id", fmt.Sprintf("%x", protocol.NetworkID(n))}
	}
	noError(t, foundOnAnothersBackup(t, named))
	err := foundOnAnothersBackup(t, func(*pb.Network) []string { return named(&pb.Network{Name: "true"}) })
	if !strings.Contains(fmt.Sprint(err), "this is a backup of the network") {
		t.Errorf("init says %v", err)
	}
}

func TestAnEmptyOldNetworkIDSkipsNoCheck(t *testing.T) {
	_, err := outputOf(backupReachCommand(), "--old-network-id", "", t.TempDir())
	if !strings.Contains(fmt.Sprint(err), "64 hex digits") {
		t.Errorf("with an unset variable for the ID, it says %v", err)
	}
}

func TestInitTakesAForgedEndingOnlyWithTheWaiver(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "last", "host-0", "7")
	c.Play()
	files := filepath.Join(folder, setup.ArchiveFolder)
	c.Until("the backup has the epoch", func() bool {
		_, err := os.Stat(filepath.Join(files, archive.File{Epoch: 1, Part: archive.Index}.Name()))
		return err == nil
	})
	c.Stop(1)
	b, err := backup.Open(folder)
	noError(t, err)
	noError(t, errors.Join(b.Close(), os.RemoveAll(filepath.Join(folder, "entries"))))
	found := func(waived string) error {
		_, err := outputOf(initCommand(), "--waive="+waived, "--dir", t.TempDir(), "--force", "--from-backup", folder,
			"--old-network-id", fmt.Sprintf("%x", protocol.NetworkID(c.Network)), "--confirmed", "last", "--ended", time.Unix(1, 0).Format(time.RFC3339), "--deal", "127.0.0.1:7410")
		return err
	}
	noError(t, found(""))
	stored, err := disk.OS(files)
	noError(t, err)
	noError(t, mendtest.Theft.Apply(stored, b.Epoch))
	if err := found(""); !strings.Contains(fmt.Sprint(err), "nothing shows that the keepers agreed") {
		t.Errorf("of a forged ending, init says %v", err)
	}
	noError(t, found("evidence"))
}

func TestAFaultyFeedersOwnNetworkFoundsNone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "last", "host-0", "7")
	c.Stop(1)
	own, madeUp := c.Layout.Data(1), fmt.Sprintf("%x", protocol.NetworkID(c.Network))
	// payoutsOf returns a folder with a payout that took nothing, so that every backup has its debit.
	payoutsOf := func(network string) string {
		dir := t.TempDir()
		heading := fmt.Sprintf(`{"format":3,"id":"payouts run 1","number":1,"rows":0,"debited":true,"network":%q}`+"\n", network)
		noError(t, os.WriteFile(filepath.Join(dir, "00000001.payout"), []byte(heading), 0o600))
		return dir
	}
	found := func(flags ...string) error {
		args := []string{"--waive=", "--dir", t.TempDir(), "--force", "--from-backup", folder, "--confirmed", "last", "--ended", time.Unix(1, 0).Format(time.RFC3339)}
		_, err := outputOf(initCommand(), slices.Concat(args, flags, []string{"--deal", "127.0.0.1:7410"})...)
		return err
	}
	for _, flags := range [][]string{nil, {"--survivor", own}, {"--survivor", own, "--survivor", own}, {"--receipts", payoutsOf(strings.Repeat("ab", 32))}} {
		if err := found(flags...); !errors.Is(err, operator.ErrUnguarded) || strings.Contains(err.Error(), madeUp) {
			t.Errorf("with %v, init says %v", flags, err)
		}
	}
	noError(t, found("--receipts", payoutsOf(madeUp)))
	noError(t, found("--waive=evidence"))
}

func TestANetworkOfEarlierRulesIsNotToldToListItsBackups(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{protocol.Version6, protocol.Version7} {
		var said strings.Builder
		new(initFlags).print(&said, &setup.Dealt{Network: new(pb.Network), Genesis: &pb.Checkpoint{Version: rules}}, new(operator.Start), "")
		if strings.Contains(said.String(), "backups add") != (rules == protocol.Version7) {
			t.Errorf("under rules %d, init says %q", rules, &said)
		}
	}
}

func TestNoTokenOutlivesItsNetwork(t *testing.T) {
	a := &pb.Account{Tokens: []*pb.Token{{Machines: 1}}}
	if ended := endTokens(&pb.Checkpoint{Accounts: []*pb.Account{{}, a}}); ended != 1 || len(a.GetTokens()) > 0 {
		t.Errorf("%d tokens ended, and the owner is {%v}", ended, a)
	}
}

func withListedBackup(t *testing.T) (*keepertest.Cluster, string) {
	t.Helper()
	return foundWithListedBackup(t, keepertest.Options{})
}

func foundWithListedBackup(t *testing.T, options keepertest.Options) (*keepertest.Cluster, string) {
	t.Helper()
	folder := filepath.Join(t.TempDir(), "backup")
	stream := &backup.Stream{Folder: folder}
	c, _ := foundWithDataOnDisk(t, options, 1, func(config *keeper.Config) {
		stream.Data, stream.Network, stream.Genesis = config.Data.Path(""), config.Network, config.Genesis
		config.Backup = stream
	})
	noError(t, c.AsOperator().AddBackups(t.Context(), 0, 0))
	return c, folder
}

func TestARepeatedRetirementWaitsForTheBackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	expectOn(t, c, classCommand(), 0, "", "add", "old")
	noError(t, os.Rename(folder, folder+"-away"))
	for range 2 {
		expectOn(t, c, classCommand(), exitUnavailable, "a backup lacks it", "retire", "old")
	}
	noError(t, os.Rename(folder+"-away", folder))
	expectOn(t, c, classCommand(), 0, "", "retire", "old")
}

func TestInitGivesEachKeeperOneOfTwoBackups(t *testing.T) {
	t.Parallel()
	places := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	layout, keepers := setup.Layout(t.TempDir()), strings.Fields("127.0.0.1:7410 127.0.0.1:7420 127.0.0.1:7430 127.0.0.1:7440")
	found := func(second string, keepers []string) error {
		_, err := outputOf(initCommand(), append([]string{"--dir", string(layout), "--backup", places[0], "--backup", second, "--deal"}, keepers...)...)
		return err
	}
	if found(places[1], keepers[:3]) == nil || found(places[0], keepers) == nil {
		t.Error("it starts a backup that would have one feeder, or two in one place")
	}
	noError(t, found(places[1], keepers))
	if _, genesis, err := (&networkFile{layout.Network()}).readWithGenesis(""); len(genesis.GetListedBackups()) != 2 {
		t.Errorf("the genesis lists %v (%v)", genesis.GetListedBackups(), err)
	}
	for i := range uint64(len(keepers)) {
		if fed, err := config.Path(dealtHome(layout, i+1).ConfigFile(), "backup"); fed != places[i%2] {
			t.Errorf("keeper %d feeds %q (%v)", i+1, fed, err)
		}
	}
}

// succeed does what init does with a backup, but for demanding evidence.
func (r remains) succeed(ctx context.Context) (start *operator.Start, report string, _ error) {
	books, err := r.replay(ctx)
	if err != nil {
		return nil, "", err
	}
	return r.takeOver(books)
}
