//go:build !race

package shelving_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// emptied returns keeper 1 with an empty disk and an empty bucket.
func (a *archives) emptied() *shelver {
	k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
	k.end = &pb.Checkpoint{Epoch: 1}
	return k
}

func TestKnownIssueALostRecordBlocksLaterIndexes(t *testing.T) {
	testmode.Full(t)
	record, index := archive.File{Epoch: 3, Part: archive.Record}, archive.File{Epoch: 4, Part: archive.Index}
	withHistory(t, 10, 300, func(t *testing.T, a *archives) {
		a.startWithout(2, a.sound, record, index)
		a.startWithout(3, a.sound, record, index)
		k := a.emptied()
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		k.end = a.end
		a.runAWhile(k)
		knownbug.Want(t, a.holds(k, index), "with no copy of the index, the keeper says: %v", k.Mender.Trouble())

		a.startWithout(3, a.sound, record)
		err := a.emptied().Mender.Fill(t.Context(), 2, a.end)
		knownbug.Want(t, err == nil, "with one copy, a refill gives: %v", err)

		get(0, archive.View(a.keepers[1].disk).Copy(t.Context(), archive.FolderSource(a.sound), index))
		get(0, a.emptied().Mender.Fill(t.Context(), 2, a.end))
	})
}

func TestKnownIssueADamagedLastCopyOfARecordBlocksARefill(t *testing.T) {
	record := archive.File{Epoch: 3, Part: archive.Record}
	withHistory(t, 10, 0, func(t *testing.T, a *archives) {
		damaged := append([]byte(nil), a.file(record)...)
		damaged[len(damaged)/2] ^= 1
		a.startWithout(2, a.sound, record)
		get(0, disk.WriteFile(a.keepers[2].disk, record.Name(), damaged))
		k := a.emptied()
		err := k.Mender.Fill(t.Context(), 2, a.end)
		knownbug.Want(t, err == nil, "the refill gives: %v", err)

		get(0, archive.View(a.keepers[2].disk).Remove(record))
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
	})
}

func TestKnownIssueARefillOnOneKeepersWordNeedsRoomForAllEpochs(t *testing.T) {
	testmode.Full(t)
	const count, room = 40, 30
	withHistory(t, count, 0, func(t *testing.T, a *archives) {
		refill := func() int {
			k := a.emptied()
			a.serveFirst(k)
			k.giveRoom(room)
			get(0, k.Mender.Fill(t.Context(), 2, a.end))
			return k.indexesOnDisk()
		}
		if held := refill(); held > room {
			t.Fatalf("beside two keepers, the disk holds %d epochs", held)
		}
		a.keepers[2] = a.newKeeper(3, memdisk.New(), new(buckettest.Server))
		held := refill()
		knownbug.Want(t, held <= room, "a disk with room for %d epochs is given %d", room, held)
	})
}
