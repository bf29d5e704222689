//go:build !race

package shelving_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/mend"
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
	})
}

func TestAnIndexThatCannotBeCheckedHoldsUpNoRefillAndIsNamed(t *testing.T) {
	testmode.Full(t)
	record, index := archive.File{Epoch: 3, Part: archive.Record}, archive.File{Epoch: 4, Part: archive.Index}
	withHistory(t, 10, 300, func(t *testing.T, a *archives) {
		a.startWithout(2, a.sound, record, index)
		a.startWithout(3, a.sound, record)
		k := a.emptied()
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		k.end = a.end
		a.runAWhile(k)
		if trouble := k.Mender.Trouble(); !k.Mender.HasEpochs() || a.holds(k, index) || !strings.Contains(fmt.Sprint(trouble), index.Name()) || errors.Is(trouble, mend.ErrLost) {
			t.Errorf("it is ready: %v; it has one keeper's copy: %v; it says: %v", k.Mender.HasEpochs(), a.holds(k, index), trouble)
		}

		get(0, archive.View(a.keepers[1].disk).Copy(t.Context(), archive.FolderSource(a.sound), index))
		a.runAWhile(k)
		if !a.holds(k, index) {
			t.Errorf("once two keepers have it, the keeper says: %v", k.Mender.Trouble())
		}
	})
}

func TestADamagedLastCopyOfARecordCountsAsNone(t *testing.T) {
	record := archive.File{Epoch: 3, Part: archive.Record}
	withHistory(t, 10, 0, func(t *testing.T, a *archives) {
		damaged := append([]byte(nil), a.file(record)...)
		damaged[len(damaged)/2] ^= 1
		a.startWithout(2, a.sound, record)
		get(0, disk.WriteFile(a.keepers[2].disk, record.Name(), damaged))
		k := a.emptied()
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		k.end = a.end
		a.runAWhile(k)
		if trouble := k.Mender.Trouble(); !k.Mender.HasEpochs() || !errors.Is(trouble, mend.ErrLost) {
			t.Errorf("it is ready: %v; it says: %v", k.Mender.HasEpochs(), trouble)
		}

		get(0, disk.WriteFile(a.keepers[2].disk, record.Name(), a.file(record)))
		a.runAWhile(k)
		if !a.holds(k, record) {
			t.Errorf("once the copy is replaced, the keeper says: %v", k.Mender.Trouble())
		}
	})
}

func TestARefillOnOneKeepersWordStaysWithinItsRoom(t *testing.T) {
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
		if held := refill(); held > room {
			t.Errorf("a disk with room for %d epochs is given %d", room, held)
		}
	})
}
