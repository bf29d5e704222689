package keeper_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var firstIndex = archive.File{Epoch: 1, Part: archive.Index}

func archiveOf(data disk.FS) disk.FS { return get(data.Sub(setup.ArchiveFolder)) }

// contentOf returns nil for a file that is missing.
func contentOf(data disk.FS, f archive.File) []byte {
	content, _ := disk.ReadFile(archiveOf(data), f.Name())
	return content
}

func damage(data disk.FS, f archive.File) {
	content := contentOf(data, f)
	clear(content[len(content)/8:])
	get(0, disk.WriteFile(archiveOf(data), f.Name(), content))
}

func remove(data disk.FS, f archive.File) { get(0, archiveOf(data).Remove(f.Name())) }

// copyEpochs puts all files of epochs first to last into another data folder.
func copyEpochs(to, from disk.FS, first, last uint64) {
	for number := first; number <= last; number++ {
		for _, f := range archive.FilesOf(number) {
			get(0, disk.WriteFile(archiveOf(to), f.Name(), contentOf(from, f)))
		}
	}
}

// playArchived settles epochs up to last, and waits until some keepers have all their files.
func playArchived(t *testing.T, c *keepertest.Cluster, last uint64, keepers ...uint64) {
	for c.Epoch().GetNumber() <= last {
		c.Play()
	}
	for _, id := range keepers {
		for number := uint64(1); number <= last; number++ {
			awaitExport(t, c, id, number)
		}
	}
}

func awaitSameFiles(c *keepertest.Cluster, got, want disk.FS, last uint64) {
	for number := uint64(1); number <= last; number++ {
		for _, f := range archive.FilesOf(number) {
			c.Until("it has the right "+f.Name(), func() bool { return bytes.Equal(contentOf(got, f), contentOf(want, f)) })
		}
	}
}

func TestRefillPassesOverBadFilesAtTheLeader(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	other := keepertest.New(t, keepertest.Options{})
	playArchived(t, other, 1, 1)
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 2, 1, 2, 3)
	want := c.Disk(1).Clone()
	for _, spoil := range []func(disk.FS){
		func(data disk.FS) { damage(data, firstIndex) },
		func(data disk.FS) { remove(data, archive.File{Epoch: 1, Part: archive.Record}) },
		func(data disk.FS) { copyEpochs(data, other.Disk(1), 1, 1) },
	} {
		leader := c.Leader().GetKeeper()
		spoil(c.Disk(leader))
		empty := leader%3 + 1
		c.Stop(empty)
		c.Disk(empty).Wipe()
		c.Start(empty)
		c.Leader()
		if !bytes.Equal(contentOf(c.Disk(empty), firstIndex), contentOf(want, firstIndex)) {
			t.Fatal("the refilled keeper is ready with another index")
		}
		awaitSameFiles(c, c.Disk(empty), want, 2)
		copyEpochs(c.Disk(leader), want, 1, 1)
	}
}

func TestALookUpOfADamagedFileHasItFetchedAgain(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 1, 1, 2, 3)
	want := get(verdictOf(t, c, 1, 1))
	for _, spoil := range []func(disk.FS, archive.File){damage, remove} {
		spoil(c.Disk(1), firstIndex)
		c.Until("it answers again", func() bool { return failure(verdictOf(t, c, 1, 1)) == nil })
		wantEqual(t, get(verdictOf(t, c, 1, 1)), want)
	}
}

func TestEveryBadFileIsFoundUnaskedAndReplaced(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 3, 1, 2, 3)
	for _, spoil := range []func(disk.FS, archive.File){damage, remove} {
		c.Stop(1)
		for _, f := range get(archive.List(archiveOf(c.Disk(1)))) {
			spoil(c.Disk(1), f)
		}
		c.Start(1)
		awaitSameFiles(c, c.Disk(1), c.Disk(2), 3)
		c.Until("it is well", func() bool { s := c.Status(1); return s.GetReady() && s.GetWaiting() == "" })
	}
}

func TestAKeeperThatLacksAnEpochIsNotReadyWhileAnotherMayHaveIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	playArchived(t, c, 2, 1, 2, 3, 4, 5)
	record := archive.File{Epoch: 1, Part: archive.Record}
	want := contentOf(c.Disk(5), record)
	restartWithout := func(keepers uint64) {
		c.Stop(1)
		for id := range keepers {
			_ = archiveOf(c.Disk(id + 1)).Remove(record.Name()) // some lack it already
		}
		c.Start(1)
	}

	// The last copy is on a keeper that is down.
	c.Stop(5)
	restartWithout(4)
	c.Until("it serves", func() bool { s := c.Status(1); return s.GetReady() || s.GetFetchingProofs() })
	for range 100 {
		if time.Sleep(20 * time.Millisecond); c.Status(1).GetReady() {
			t.Fatal("it is ready without epoch 1")
		}
	}
	c.Start(5)
	c.Until("it is ready", func() bool { return c.Status(1).GetReady() })
	if !bytes.Equal(contentOf(c.Disk(1), record), want) {
		t.Error("it is ready, and has not fetched epoch 1")
	}

	// An epoch that no keeper has is not waited for.
	restartWithout(5)
	c.Until("it is ready again", func() bool { return c.Status(1).GetReady() })
}

func TestALoneKeeperNamesItsDamagedFileAndGoesOn(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	playArchived(t, c, 1, 1)
	whole := c.Disk(1).Clone()
	damage(c.Disk(1), firstIndex)
	damage(c.Disk(1), archive.File{Epoch: 1, Part: archive.Record})
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(verdictOf(t, c, 1, 1)))
	if waiting := c.Answer(1).GetWaiting(); !strings.Contains(waiting, "0000000001.index is damaged") && !strings.Contains(waiting, "0000000001.record is damaged") {
		t.Errorf("it says %q", waiting)
	}
	c.Play()
	awaitExport(t, c, 1, 2)
	copyEpochs(c.Disk(1), whole, 1, 1)
	c.Until("it is well", func() bool { return c.Status(1).GetWaiting() == "" })
	get(verdictOf(t, c, 1, 1))
}

func TestAnotherNetworksEpochsAreNeverServed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, other := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	playArchived(t, c, 2, 1)
	playArchived(t, other, 1, 1)
	copyEpochs(c.Disk(1), other.Disk(1), 1, 1)
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(verdictOf(t, c, 1, 1)))
	// No look-up can serve it, so the repair that this one has set off must not halt the keeper.
	c.Play()
	c.Stop(1)
	if _, err := keeper.Open(c.Config(1)); !epochs.IsForeign(err) {
		t.Errorf("a start gives %v", err)
	}
}

// forked returns a cluster of three that has settled epochs up to last, and the data folder
// of another history of it, which shares only epoch 1 and ends with epoch 3.
func forked(t *testing.T, last uint64) (c *keepertest.Cluster, otherHistory disk.FS) {
	c = keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 1, 1, 2, 3)
	snapshots := map[uint64]*memdisk.Disk{}
	each := func(do func(uint64)) {
		for id := uint64(1); id <= 3; id++ {
			do(id)
		}
	}
	each(c.Stop)
	each(func(id uint64) { snapshots[id] = c.Disk(id).Clone() })
	each(c.Start)
	playArchived(t, c, 3, 1)
	each(c.Stop)
	otherHistory = c.Disk(1).Clone()
	each(func(id uint64) { c.SetDisk(id, snapshots[id]) })
	each(c.Start)
	playArchived(t, c, last, 1, 2, 3)
	return c, otherHistory
}

func TestAnotherHistorysEpochsAreReplacedOrRefused(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, otherHistory := forked(t, 4)

	// A folder that was restored from the other history's backup is put right before it serves.
	c.Stop(1)
	c.Disk(1).Wipe()
	copyEpochs(c.Disk(1), otherHistory, 1, 3)
	c.Start(1)
	c.Leader()
	for number := uint64(1); number <= 4; number++ {
		wantEqual(t, get(verdictOf(t, c, 1, number)), get(verdictOf(t, c, 2, number)))
	}
	awaitSameFiles(c, c.Disk(1), c.Disk(2), 4)

	// The scan finds older epochs that were copied in.
	playArchived(t, c, 5, 1)
	c.Stop(1)
	copyEpochs(c.Disk(1), otherHistory, 2, 3)
	c.Start(1)
	awaitSameFiles(c, c.Disk(1), c.Disk(2), 4)
}

func TestAKeeperHaltsIfItsLastEpochIsOfAnotherHistory(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, otherHistory := forked(t, 3)
	c.Stop(1)
	copyEpochs(c.Disk(1), otherHistory, 2, 3)
	c.Start(1)
	if reason := c.Halt(1); !epochs.IsForeign(reason) {
		t.Errorf("it halted with %v", reason)
	}
}

func TestAKeeperHaltsIfItCannotReplaceAnotherHistorysEpoch(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, otherHistory := forked(t, 5)
	for id := uint64(1); id <= 3; id++ {
		copyEpochs(c.Disk(id), otherHistory, 2, 3)
	}
	c.Stop(1)
	c.Start(1)
	if reason := c.Halt(1); !epochs.IsForeign(reason) {
		t.Errorf("it halted with %v", reason)
	}
}

// fullArchive is a data folder whose archive has no room.
type fullArchive struct{ disk.FS }

func (d fullArchive) Sub(name string) (disk.FS, error) {
	if name != setup.ArchiveFolder {
		return d.FS.Sub(name)
	}
	full := memdisk.New()
	full.SetFull(true)
	return full, nil
}

func TestADiskThatFillsInARefillHaltsTheKeeper(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var full atomic.Bool
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) {
		if full.Load() {
			config.Data = fullArchive{memdisk.New()}
		}
	}})
	playArchived(t, c, 2, 1, 2, 3)
	c.Stop(3)
	full.Store(true)
	c.Start(3)
	if reason := c.Halt(3); !errors.Is(reason, syscall.ENOSPC) {
		t.Errorf("it halted with %v", reason)
	}
}

func TestAMissingProofsFileIsGatheredAgain(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, proofs := keepertest.New(t, keepertest.Options{Keepers: 3}), archive.File{Epoch: 1, Part: archive.Proofs}
	playArchived(t, c, 2, 1, 2, 3)
	remove(c.Disk(1), proofs)
	c.Play()
	awaitSameFiles(c, c.Disk(1), c.Disk(2), 1)
}

func TestAnotherHistorysOlderEpochsAreNeverServed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, otherHistory := forked(t, 5)
	want := get(verdictOf(t, c, 2, 2))
	copyEpochs(c.Disk(1), otherHistory, 2, 3)
	if got, err := verdictOf(t, c, 1, 2); err == nil {
		wantEqual(t, got, want)
	}
	awaitSameFiles(c, c.Disk(1), c.Disk(2), 5)
	wantEqual(t, get(verdictOf(t, c, 1, 2)), want)
}

func TestMissingOpeningsAreNotCalledPrunedAndAreFetched(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, openings := keepertest.New(t, keepertest.Options{Keepers: 3}), archive.File{Epoch: 1, Part: archive.Openings}
	playArchived(t, c, 2, 1, 2, 3)
	remove(c.Disk(1), openings)
	if _, err := exportOf(t, c, 1, 1); err != nil && pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Fatalf("the export is refused: %v", err)
	}
	awaitSameFiles(c, c.Disk(1), c.Disk(2), 1)
}

func TestOpeningsThatOneKeeperGetsBackReachTheOthers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, openings := keepertest.New(t, keepertest.Options{Keepers: 3}), archive.File{Epoch: 1, Part: archive.Openings}
	playArchived(t, c, 2, 1, 2, 3)
	backup := c.Disk(1).Clone()
	for id := uint64(1); id <= 3; id++ {
		remove(c.Disk(id), openings)
	}
	c.Until("keeper 2 has given them up", func() bool {
		_, err := exportOf(t, c, 2, 1)
		if err == nil { // a late pass of another keeper's had fetched them again
			for id := uint64(1); id <= 3; id++ {
				_ = archiveOf(c.Disk(id)).Remove(openings.Name())
			}
		}
		return pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND
	})
	copyEpochs(c.Disk(1), backup, 1, 1)
	c.Play()
	awaitSameFiles(c, c.Disk(2), backup, 1)
}

func TestASuccessorGetsTheOpeningsThatOnlyTheLeavingKeeperKept(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id < 3 {
			config.KeepOpenings = 1
		}
	}})
	playArchived(t, c, 3, 3)
	c.Change(3, 4)
	c.Client.Survey(t.Context(), time.Minute) // it learns of keeper 4
	c.Stop(3)
	c.Start(4)
	c.Until("the successor has caught up", func() bool { return c.Status(4).GetEpoch().GetNumber() == 4 })
	time.Sleep(3 * time.Second) // for a successor that does not wait to take over
	c.Start(3)
	c.Until("keeper 3 has left", func() bool { return c.Status(4).GetReady() && !slices.Contains(c.Status(4).GetMembers(), 3) })
	c.Stop(3)
	if _, err := exportOf(t, c, 4, 1); err != nil {
		t.Error(err)
	}
}
