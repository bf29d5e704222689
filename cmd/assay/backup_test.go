package main

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// settledOnDisk returns a network that has settled one epoch, and the data folder of keeper 1.
func settledOnDisk(t *testing.T) (*keepertest.Cluster, string) { return settledOnDiskFrom(t, nil) }

func settledOnDiskFrom(t *testing.T, books *pb.Checkpoint) (*keepertest.Cluster, string) {
	t.Helper()
	data := t.TempDir()
	var files disk.FS
	c := keepertest.New(t, keepertest.Options{Keepers: 3, From: books, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 && files != nil {
			config.Data = files
		}
	}})
	c.Stop(1)
	files, err := disk.OS(data)
	noError(t, err)
	c.Start(1)
	c.Leader()
	c.Play()
	return c, data
}

// backedUp returns a network that has settled one epoch, and a backup of it.
func backedUp(t *testing.T) (*keepertest.Cluster, string) {
	t.Helper()
	c, data := settledOnDisk(t)
	folder := filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 1 settled", "backup", "--data", data, folder)
	return c, folder
}

func TestABackupFailsWhileNoQuorumSaysHowFarTheRecordHasCome(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data := settledOnDisk(t)
	folder := filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 1 settled", "backup", "--data", data, folder)

	// From keeper 1's machine, this looks just like being cut off.
	c.Stop(2)
	c.Stop(3)
	c.Until("keeper 1 has no quorum", func() bool { return !c.Client.Survey(t.Context(), statusTimeout).GetReady() })
	expectOn(t, c, keeperCommand(), exitUnavailable, "no keeper with a quorum", "backup", "--verify", "--data", data, folder)

	c.Stop(1)
	last := filepath.Join(t.TempDir(), "last")
	expectOn(t, c, keeperCommand(), exitUnavailable, "no keeper with a quorum", "backup", "--data", data, last)
	expectOn(t, c, exportCommand(), 0, "", "--from-backup", last, "--epoch", "1", "--out", filepath.Join(t.TempDir(), "export"))
}

// withDataOnDisk returns a network of one keeper, and the data folder of that or a later one.
func withDataOnDisk(t *testing.T, keeperID uint64, changes ...func(*keeper.Config)) (*keepertest.Cluster, string) {
	t.Helper()
	return foundWithDataOnDisk(t, keepertest.Options{}, keeperID, changes...)
}

func foundWithDataOnDisk(t *testing.T, options keepertest.Options, keeperID uint64, changes ...func(*keeper.Config)) (*keepertest.Cluster, string) {
	t.Helper()
	data := t.TempDir()
	files, err := disk.OS(data)
	noError(t, err)
	options.Configure = func(id uint64, config *keeper.Config) {
		if id != keeperID {
			return
		}
		if isNew, _ := disk.IsEmpty(data); id == 1 && isNew {
			noError(t, setup.Found(data, config.Network, config.Genesis, id))
		}
		config.Data = files
		for _, change := range changes {
			change(config)
		}
	}
	return keepertest.New(t, options), data
}

func TestTheFirstFileOfANetworkThatGrewConfirmsNoBackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data := withDataOnDisk(t, 2)
	first := fileHolding(t, textOf(t, c.Layout.Network()))
	addKeeper(c, 2)
	c.Play()
	c.Stop(1)
	_, err := outputOf(keeperCommand(), "backup", "--data", data, "--genesis", c.Layout.Genesis(), "--network", first, filepath.Join(t.TempDir(), "backup"))
	if !errors.Is(err, errUnconfirmed) {
		t.Errorf("with its only listed keeper down, the backup gives %v", err)
	}
}

func TestAKeeperThatIsDownConfirmsNoBackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, test := range map[string]struct {
		// change returns a network file that lists one keeper.
		change func(t *testing.T, c *keepertest.Cluster) string
	}{
		"alone": {func(_ *testing.T, c *keepertest.Cluster) string { return c.Layout.Network() }},
		"grown in the open epoch": {func(t *testing.T, c *keepertest.Cluster) string {
			first := fileHolding(t, textOf(t, c.Layout.Network()))
			addKeeper(c, 2)
			return first
		}},
		"moved": {func(t *testing.T, c *keepertest.Cluster) string {
			addKeeper(c, 2)
			c.Change(1, 0)
			c.Until("keeper 2 is alone", func() bool { return slices.Equal(c.Status(2).GetMembers(), []uint64{2}) })
			c.Stop(2)
			path := filepath.Join(t.TempDir(), "network.json")
			listed := c.Config(2).Network.GetKeepers()
			noError(t, setup.WriteNetwork(path, c.Network, listed[len(listed)-1:]))
			return path
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, data := withDataOnDisk(t, 1)
			c.Play()
			expectOn(t, c, keeperCommand(), 0, "holds 1 settled", "backup", "--data", data, filepath.Join(t.TempDir(), "backup"))
			network := test.change(t, c)
			c.Stop(1)
			_, err := outputOf(keeperCommand(), "backup", "--data", data, "--genesis", c.Layout.Genesis(), "--network", network, filepath.Join(t.TempDir(), "backup"))
			if !errors.Is(err, errUnconfirmed) {
				t.Errorf("with the only listed keeper down, the backup gives %v", err)
			}
		})
	}
}

func TestADamagedManifestHasTheExitCodeOfDamage(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := backedUp(t)
	noError(t, os.WriteFile(filepath.Join(folder, "backup.json"), []byte(`{"version":2,"epoch":1,"checksum":"0"}`), 0o600))
	const damaged = "backup.json is damaged"
	expectOn(t, c, keeperCommand(), exitBadAnswer, damaged, "backup", "--data", t.TempDir(), folder)
	expectOn(t, c, keeperCommand(), exitBadAnswer, damaged, "restore", "--data", t.TempDir(), folder)
	expectOn(t, c, exportCommand(), exitBadAnswer, damaged, "--from-backup", folder, "--epoch", "1", "--out", "-")
	if _, err := outputOf(initCommand(), "--dir", t.TempDir(), "--from-backup", folder, "--deal", "127.0.0.1:7410"); exitCode(err) != exitBadAnswer {
		t.Errorf("init says %v", err)
	}
}

func TestABackupsDamagedNetworkFileOrGenesisHasTheExitCodeOfDamage(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := backedUp(t)
	noError(t, os.Truncate(setup.Layout(folder).Genesis(), 10))
	expectOn(t, c, keeperCommand(), exitBadAnswer, "genesis.bin is damaged", "restore", "--data", t.TempDir(), folder)
	noError(t, os.Truncate(setup.Layout(folder).Network(), 10))
	expectOn(t, c, keeperCommand(), exitBadAnswer, "network.json is damaged", "backup", "--data", t.TempDir(), folder)
}

func TestASurvivorBringsTheOrdersThatASingleCopyLacks(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data := withDataOnDisk(t, 1)
	folder := filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, folder)
	expectOn(t, c, statusCommand(), 0, "has no backup that payments wait for")
	c.Play()
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "payout", "--earnings", "host-0", "7")
	c.Seal(c.Hosts...)
	c.Stop(1)
	isDebited := func(a period.Account) bool { return a.Debits == "-7" }
	for orders, flags := range [][]string{nil, {"--survivor", data}} {
		if old := accountBooks(t, c, append(flags, "--from-backup", folder)...); slices.ContainsFunc(old, isDebited) != (orders > 0) {
			t.Errorf("with %v the old books are %+v", flags, old)
		}
		layout := setup.Layout(t.TempDir())
		said, err := outputOf(initCommand(), append(flags, "--dir", string(layout), "--force", "--from-backup", folder, "--deal", "127.0.0.1:7410")...)
		noError(t, err)
		_, genesis, err := (&networkFile{layout.Network()}).readWithGenesis("")
		if err != nil || len(operator.WithoutNotes(genesis.GetOrders())) != orders || !strings.Contains(said, "did NOT wait") {
			t.Errorf("with %v it has the orders %v, and says %q (%v)", flags, genesis.GetOrders(), said, err)
		}
	}
}

// newBucket returns the URL of an empty bucket.
func newBucket(t *testing.T) string {
	server := httptest.NewServer(new(buckettest.Server))
	t.Cleanup(server.Close)
	place, err := buckettest.Place(t.TempDir(), server.URL, "assay/epochs")
	noError(t, err)
	return place
}

// withBucket returns a keeper that moves its old epochs to a bucket, with its data folder and the bucket's URL.
func withBucket(t *testing.T) (_ *keepertest.Cluster, data, place string) {
	place = newBucket(t)
	c, data := withDataOnDisk(t, 1, func(config *keeper.Config) {
		own, err := openBucket(t.Context(), "bucket", place)
		noError(t, err)
		config.Bucket, config.KeepOpenings = keeper.BucketConfig{Bucket: own, Claim: backup.Claim}, 1
	})
	return c, data, place
}

func awaitFirstEpochMoved(t *testing.T, c *keepertest.Cluster, data string) {
	epochs, err := disk.OS(filepath.Join(data, setup.ArchiveFolder))
	noError(t, err)
	c.Until("epoch 1 has left the disk", func() bool {
		return shelf.New(epochs, nil).InBucket(archive.File{Epoch: 1, Part: archive.Index})
	})
}

func TestASurvivorBringsTheEpochsThatItMovedToABucket(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data, place := withBucket(t)
	folder := filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, folder)
	for range 3 {
		c.Play()
	}
	awaitFirstEpochMoved(t, c, data)
	c.Stop(1)
	found := func(flags ...string) (string, error) {
		return outputOf(initCommand(), append(flags, "--dir", t.TempDir(), "--force", "--from-backup", folder, "--survivor", data, "--deal", "127.0.0.1:7410")...)
	}
	if _, err := found(); err == nil || !strings.Contains(err.Error(), "--bucket") {
		t.Errorf("without the bucket, init says %v", err)
	}
	if said, err := found("--bucket", place); err != nil || !strings.Contains(said, "in epoch 4") {
		t.Errorf("with it, init says %q (%v)", said, err)
	}
}

func TestARestoreMovesOldEpochsToTheKeepersBucket(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	place := newBucket(t)
	var keys string
	c, data := withDataOnDisk(t, 1, func(config *keeper.Config) { keys = string(config.Keys) })
	for range 4 {
		c.Play()
	}
	folder, restored := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	expectOn(t, c, keeperCommand(), 0, "holds 4 settled", "backup", "--data", data, folder)
	config := fileHolding(t, fmt.Sprintf("keys = %q\nbucket = %q\nkeep-epochs = 2\nkeep-openings = 1\n", keys, place))
	for range 2 {
		expectOn(t, c, keeperCommand(), 0, "Restored 4", "restore", "--config", config, "--data", restored, folder)
	}
	epochs, err := disk.OS(filepath.Join(restored, setup.ArchiveFolder))
	noError(t, err)
	for number := uint64(1); number <= 4; number++ {
		if moved := shelf.New(epochs, nil).Moved(number); moved != (number <= 2) {
			t.Errorf("epoch %d has left the disk: %t", number, moved)
		}
	}
}

func TestStatusSaysWhichBackupPaymentsWaitFor(t *testing.T) {
	behind := &pb.GetStatusResponse{Applied: 5, BackupTrouble: "disk full"}
	ahead := &pb.GetStatusResponse{Applied: 9, Now: 70_000, BookedIndex: 7, Backups: []*pb.Backup{
		{Id: 11, Keeper: 1, Index: 6, Stamp: 10_000, Epoch: 2}, {Id: 12, Keeper: 2, Index: 7, Stamp: 69_000, Epoch: 3},
	}}
	got := backupNotes(&pb.NetworkStatus{Ready: true, Keepers: []*pb.NetworkStatus_Report{{Keeper: 1, Status: behind}, {Keeper: 2, Status: ahead}}})
	want := []string{
		"Backup 11, fed by keeper 1, has 2 settled epochs and the log until 1m0s ago. Payments wait for it.",
		"Backup 12, fed by keeper 2, has 3 settled epochs and the log until 1s ago.",
		"keeper 1 cannot write its backup: disk full",
	}
	if !slices.Equal(got, want) {
		t.Errorf("it says %q", got)
	}
}

// The keeper's clock stands still, so no later entry tells its disk that the debit's is committed.
func TestTheVeryLastOrderReachesACopyAndARefounding(t *testing.T) {
	t.Parallel()
	c, data := withDataOnDisk(t, 1)
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, before)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "last", "--deposit", "host-0", "7")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, after)
	c.Stop(1)
	for _, flags := range [][]string{{"--from-backup", after}, {"--from-backup", before, "--survivor", data}} {
		layout := setup.Layout(t.TempDir())
		_, err := outputOf(initCommand(), append(flags, "--dir", string(layout), "--force", "--deal", "127.0.0.1:7410")...)
		noError(t, err)
		_, genesis, err := (&networkFile{layout.Network()}).readWithGenesis("")
		if err != nil || len(operator.WithoutNotes(genesis.GetOrders())) != 1 {
			t.Errorf("with %v it has the orders %v (%v)", flags, genesis.GetOrders(), err)
		}
	}
}

func TestOnlyTheCommandLineLowersABackupsRetention(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data := settledOnDisk(t)
	folder := filepath.Join(t.TempDir(), "backup")
	keepsProofsWith := func(flags ...string) bool {
		expectOn(t, c, keeperCommand(), 0, "holds 1 settled", append([]string{"backup", "--data", data, folder}, flags...)...)
		_, err := os.Stat(filepath.Join(folder, setup.ArchiveFolder, archive.File{Epoch: 1, Part: archive.Proofs}.Name()))
		return err == nil
	}
	got := []bool{keepsProofsWith(), keepsProofsWith("--verify", "--config", fileHolding(t, "keep-openings = 0")), keepsProofsWith("--keep-openings", "0")}
	if !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("it keeps its proofs by default, with the keeper's config, and with the flag: %v", got)
	}
}

func withAnEpochThatAllHaveLost(t *testing.T) (_ *keepertest.Cluster, file string) {
	c, data := withDataOnDisk(t, 1)
	expectOn(t, c, creditCommand(), 0, "credited", "--id", "deposit", "host-1", "5")
	for range 3 {
		c.Play()
	}
	c.Until("the index of statements has the epoch", func() bool {
		files, _ := filepath.Glob(filepath.Join(data, statements.Folder, "*1.transfers-1"))
		return len(files) > 0
	})
	c.Stop(1)
	for _, f := range archive.KeptFilesOf(1) {
		noError(t, os.Remove(filepath.Join(data, setup.ArchiveFolder, f.Name())))
	}
	c.Start(1)
	c.Leader()
	return c, archive.File{Epoch: 1, Part: archive.Record}.Name()
}

func TestStatusNamesAFileThatAllHaveLostAndDoesNotWaitForIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, lost := withAnEpochThatAllHaveLost(t)
	expectOn(t, c, statusCommand(), 0, lost, "--wait", "1m")
}

func TestALostEpochBlocksNoPlainDebit(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, _ := withAnEpochThatAllHaveLost(t)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "marked", "--earnings", "host-0", "5")
	o := c.AsOperator()
	o.Cautious, o.Client = true, c.Client.Share(client.Options{Patience: time.Second})
	_, err := o.Transfer(t.Context(), "plain", []csvfile.Amount{{Name: "host-0", Amount: 5}}, operator.Debit)
	if err != nil {
		t.Errorf("a debit that undoes no credit gives: %v", err)
	}
	_, err = o.Transfer(t.Context(), "undo", []csvfile.Amount{{Name: "host-1", Amount: 5}}, operator.Debit)
	if !errors.Is(err, operator.ErrNeedsForce) {
		t.Errorf("a debit that may undo a credit of the lost epoch gives: %v", err)
	}
}
