package deploy

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// backupDisk is a backup folder that a test can take away from the keepers that feed it.
type backupDisk struct {
	folder string
	// down fails every write, and takesNoEpoch only the copies of settled epochs.
	down, takesNoEpoch atomic.Bool
	// hangs is locked while no write returns.
	hangs sync.RWMutex
}

func newBackupDisk(t *testing.T) *backupDisk {
	return &backupDisk{folder: filepath.Join(t.TempDir(), "backup")}
}

// onRealDisk moves a keeper to its data folder, which it returns.
func onRealDisk(config *keeper.Config) string {
	data := filepath.Join(filepath.Dir(string(config.Keys)), "data")
	config.Data = get(disk.OS(data))
	return data
}

func (d *backupDisk) feedFrom(config *keeper.Config) {
	stream := &backup.Stream{Folder: d.folder, Data: onRealDisk(config), Network: config.Network, Genesis: config.Genesis, KeepOpenings: config.KeepOpenings}
	if bucket.IsURL(d.folder) {
		stream.Bucket = get(bucket.Open(context.Background(), d.folder, nil))
	}
	config.Backup = faultyBackup{stream, d}
}

// fail returns once no write is under way.
func (d *backupDisk) fail() {
	d.hangs.Lock()
	defer d.hangs.Unlock()
	d.down.Store(true)
}

type faultyBackup struct {
	backups.Target
	*backupDisk
}

var errBackupDown = errors.New("the backup's disk is gone")

func (b faultyBackup) Append(ctx context.Context, log backups.Log, listed backups.Listed) (*pb.Backup, error) {
	b.hangs.RLock()
	defer b.hangs.RUnlock()
	if b.down.Load() {
		return nil, errBackupDown
	}
	return b.Target.Append(ctx, log, listed)
}

func (b faultyBackup) CopyEpochs(ctx context.Context, listed backups.Listed) error {
	b.hangs.RLock()
	defer b.hangs.RUnlock()
	if b.down.Load() || b.takesNoEpoch.Load() {
		return errBackupDown
	}
	return b.Target.CopyEpochs(ctx, listed)
}

// awaitBackups waits until the record lists so many backups, and each has every order and settlement.
func awaitBackups(c *keepertest.Cluster, count int) (listed []*pb.Backup) {
	c.Until("the backups are up to date", func() bool {
		status := c.Leader()
		listed = slices.DeleteFunc(status.GetBackups(), (*pb.Backup).GetUnlisted)
		for _, b := range listed {
			if b.GetId() == ledger.UnopenedBackup || b.GetIndex() < status.GetBookedIndex() {
				return false
			}
		}
		return len(listed) == count
	})
	return listed
}

// listBackup lists the one backup that the keepers feed, waits until it is up to date, and returns its ID.
func listBackup(t *testing.T, c *keepertest.Cluster) uint64 {
	get(0, c.AsOperator().AddBackups(t.Context(), 0, 0))
	return awaitBackups(c, 1)[0].GetId()
}

// impatient returns an operator that soon gives up on an order.
func impatient(t *testing.T, c *keepertest.Cluster, file *pb.Network) operator.Operator {
	o := c.AsOperator()
	o.Client = get(client.New(file, client.Options{Patience: time.Millisecond}))
	t.Cleanup(o.Client.Close)
	return o
}

func debit(t *testing.T, o operator.Operator, id string) error {
	_, err := o.Transfer(t.Context(), id, []csvfile.Amount{{Name: "host-1", Amount: 7}}, operator.Debit)
	return err
}

func wantWithheld(t *testing.T, what string, err error) {
	t.Helper()
	if !client.Retryable(err) || !strings.Contains(err.Error(), "a backup lacks it") {
		t.Errorf("with the backup down, %s gives %v", what, err)
	}
}

func TestNoOrderOnFundsSucceedsWhileTheBackupHangsAndEpochsGoOn(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d, ctx := newBackupDisk(t), t.Context()
	n := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	listBackup(t, n.Cluster)
	relay := n.addRelay()
	relayed, acme := proto.CloneOf(n.Network), n.NewHost("acme")
	relayed.Relays = n.relays
	direct, throughRelay := impatient(t, n.Cluster, n.Network), impatient(t, n.Cluster, relayed)
	deposit := []csvfile.Amount{{Name: acme.Name, Key: acme.Public(), Amount: 1_000_000}}
	get(n.AsOperator().Transfer(ctx, "deposit", deposit, operator.Credit))
	consent := n.Operator.Approve(n.Hosts[0].Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()}))
	drafter := get(owner.NewDrafter(ctx, n.Client, acme.Name))
	adopt := func(o operator.Operator) error {
		_, err := owner.Send(ctx, o.Client, acme.OwnerOrder(get(drafter.Adopt(ctx, consent, "", 500_000))))
		return err
	}

	d.hangs.Lock()
	_, err := direct.Transfer(ctx, "too much", []csvfile.Amount{{Name: "host-1", Amount: 1 << 60, Deposit: true}}, operator.Debit)
	wantWithheld(t, "a refusal", err)
	for way, o := range map[string]operator.Operator{"directly": direct, "through a relay": throughRelay} {
		wantWithheld(t, "a debit "+way, debit(t, o, "payout"))
		wantWithheld(t, "an adoption "+way, adopt(o))
		past := get(o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: "payout"})).GetOrder()
		_, err = o.Client.PostOrder(ctx, &pb.PostOrderRequest{Recall: &pb.OrderRecall{Id: "payout", ContentHash: past.GetContentHash()}})
		wantWithheld(t, "the debit's recall "+way, err)
	}
	_, err = direct.SetPaymentsKey(ctx, acme.Public())
	wantWithheld(t, "a payments key", err)
	if counted := names(`assay_relay_(\w+)_total{kind="orders"} [1-9]`, relay.metrics()); !slices.Equal(counted, []string{"batches", "questions"}) {
		t.Errorf("the relay was not asked, or took the answer for a keeper's failure: it counts %v", counted)
	}
	get(0, throughRelay.Release(ctx))
	n.Play()
	n.Play()
	n.Until("the status says why", func() bool { return strings.Contains(n.Status(1).GetBackupTrouble(), "hangs") })

	d.hangs.Unlock()
	n.Until("the trouble is over", func() bool { return n.Status(1).GetBackupTrouble() == "" })
	get(0, debit(t, n.AsOperator(), "payout"))
	awaitBackups(n.Cluster, 1)
	get(0, debit(t, throughRelay, "payout"))
}

func TestABackupThatIsDownCountsUntilTheOperatorForgetsIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	disks := map[uint64]*backupDisk{1: newBackupDisk(t), 2: newBackupDisk(t)}
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if d := disks[id]; d != nil {
			get(0, get(backup.OpenOrCreate(d.folder, "", config.Network, config.Genesis)).Close())
			d.feedFrom(config)
		}
	}})
	for keeper := range disks {
		get(0, c.AsOperator().AddBackups(t.Context(), 0, keeper))
	}
	c.Play()
	listed := awaitBackups(c, 2)
	// Keeper 3 has no backup, and learns of the others' from a checkpoint.
	c.Stop(3)
	c.Disk(3).Wipe()
	disks[1].fail()
	c.Play()
	c.Start(3)
	c.Leader()
	c.Stop(1)
	c.Leader()
	atThird := c.AsOperator()
	atThird.Client = c.Client.At(3)
	wantWithheld(t, "a debit", debit(t, atThird, "payout"))

	if c.AsOperator().ForgetBackup(t.Context(), 17) == nil {
		t.Error("a mistyped ID is forgotten")
	}
	for _, b := range listed {
		if b.GetLoneFeeder() == 1 {
			get(0, c.AsOperator().ForgetBackup(t.Context(), b.GetId()))
		}
	}
	get(0, debit(t, c.AsOperator(), "payout"))
}

func TestABackupThatHasNeverWorkedDoesNotCountAsNone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	d.fail()
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	wantWithheld(t, "a debit", debit(t, impatient(t, c, c.Network), "payout"))
	c.Until("the status says why", func() bool { return c.Status(1).GetBackupTrouble() == errBackupDown.Error() })
	d.down.Store(false)
	get(0, debit(t, c.AsOperator(), "payout"))
}

func TestNoBackupIsStartedInThePlaceOfAListedOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	first, away := listBackup(t, c), d.folder+"-away"
	c.Stop(1)
	get(0, os.Rename(d.folder, away))
	c.Start(1)
	c.Until("the status says why", func() bool {
		if _, err := os.Stat(d.folder); err == nil {
			t.Fatal("the keeper wrote where the volume should be")
		}
		return strings.Contains(c.Status(1).GetBackupTrouble(), "mount it again")
	})
	get(0, os.Rename(away, d.folder))
	get(0, debit(t, c.AsOperator(), "payout"))

	d.hangs.Lock()
	get(0, os.RemoveAll(d.folder))
	d.hangs.Unlock()
	get(0, c.AsOperator().ForgetBackup(t.Context(), first))
	c.Play()
	if listBackup(t, c) == first {
		t.Error("the forgotten backup is listed again")
	}
}

func TestKeepersThatShareABackupStandInForEachOther(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	listBackup(t, c)
	for id, order := range map[uint64]string{1: "first", 2: "second", 3: "third"} {
		c.Stop(id)
		c.Play()
		get(0, debit(t, c.AsOperator(), order))
		c.Start(id)
		awaitBackups(c, 1)
	}
	b := get(backup.Open(d.folder))
	defer b.Close()
	get(0, b.Verify(t.Context()))
	if books := get(b.Books(t.Context())); books.GetEpoch() != 4 || len(books.GetOrders()) != 4 { // one is the listing
		t.Errorf("the backup ends in epoch %d with the orders %v", books.GetEpoch(), books.GetOrders())
	}
}

func TestAKeeperThatIsPausedWithABackupsLockHoldsUpNoEpochsCopy(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	listBackup(t, c)
	pausedKeepersLock := get(disk.Lock(d.folder))
	c.Play()
	c.Play()
	c.Until("the backup has both epochs", func() bool {
		return len(get(filepath.Glob(filepath.Join(d.folder, "archive", "*.index")))) == 2
	})
	get(0, debit(t, c.AsOperator(), "payout"))
	c.Stop(1)
	get(0, pausedKeepersLock.Close())
	b := get(backup.Open(d.folder))
	defer b.Close()
	get(0, b.Verify(t.Context()))
}

// withLostMounts returns keepers that share a backup, of which only the first few have ever reached it. It is listed if those are enough.
func withLostMounts(t *testing.T, keepers int, mounted uint64) (*keepertest.Cluster, *backupDisk) {
	volume, lost := newBackupDisk(t), newBackupDisk(t)
	lost.fail()
	c := keepertest.New(t, keepertest.Options{Keepers: keepers, Configure: func(id uint64, config *keeper.Config) {
		if id <= mounted {
			volume.feedFrom(config)
		} else {
			lost.feedFrom(config)
		}
	}})
	if keepers == 1 || mounted > 1 {
		listBackup(t, c)
	}
	return c, volume
}

func TestKeepersWithoutTheirMountConfirmWhatTwoOthersHaveSeen(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, volume := withLostMounts(t, 5, 3)
	get(0, debit(t, c.AsOperator(), "first"))
	volume.fail()
	wantWithheld(t, "a debit", debit(t, impatient(t, c, c.Network), "second"))
}

func TestKeepersThatNeverReachedTheirBackupTakeNoOneKeepersWord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, _ := withLostMounts(t, 3, 1)
	c.Until("the record has its word", func() bool { return len(c.Leader().GetBackups()) == 1 })
	wantWithheld(t, "a debit", debit(t, impatient(t, c, c.Network), "payout"))
}

func TestAPauseAndItsRepeatWaitForTheBackup(t *testing.T) {
	t.Parallel()
	c, volume := withLostMounts(t, 1, 1)
	volume.fail()
	pause := &pb.PostGoodbyeRequest{Goodbye: c.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1, PauseUntil: 2})}
	for range 2 {
		_, err := impatient(t, c, c.Network).Client.PostGoodbye(t.Context(), pause)
		wantWithheld(t, "a pause", err)
	}
	volume.down.Store(false)
	get(c.Client.PostGoodbye(t.Context(), pause))
}
