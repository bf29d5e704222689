//go:build !race

package shelving_test

import (
	"bytes"
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var secondRecord = archive.File{Epoch: 2, Part: archive.Record}

func (a *archives) holds(k *shelver, f archive.File) bool {
	data, _ := disk.ReadFile(k.Shelf, f.Name())
	return bytes.Equal(data, a.file(f))
}

// startWithout gives a keeper an empty bucket, and a copy of a disk that lacks some files.
func (a *archives) startWithout(id uint64, from *memdisk.Disk, files ...archive.File) *shelver {
	d := from.Clone()
	for _, f := range files {
		get(0, d.Remove(f.Name()))
	}
	a.keepers[id-1] = a.newKeeper(id, d, new(buckettest.Server))
	return a.keepers[id-1]
}

func TestTheIndexOfALostRecordIsRepairedAndReachesTheBucket(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		a.startWithout(1, a.sound, secondRecord, secondIndex)
		a.startWithout(2, a.sound, secondRecord)
		a.startWithout(3, a.sound, secondRecord)
		a.runAWhile(a.keepers[:]...)
		for i, k := range a.keepers {
			if !a.holds(k, secondIndex) || !errors.Is(k.Mender.Trouble(), mend.ErrLost) || k.Status().Trouble != nil {
				t.Errorf("keeper %d lacks the index, or has %+v and says: %v", i+1, k.Status(), k.Mender.Trouble())
			}
			if err := archive.View(memdisk.New()).Copy(t.Context(), k.Shelf.Source, secondIndex); err != nil {
				t.Errorf("the bucket of keeper %d lacks the index: %v", i+1, err)
			}
		}
	})
}

func TestAnIndexOnOneWordIsNeitherTakenNorCalledLost(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		k := a.startWithout(1, a.sound, secondRecord, secondIndex)
		a.startWithout(2, a.sound, secondRecord, secondIndex)
		a.startWithout(3, a.sound, secondRecord)
		a.runAWhile(a.keepers[:]...)
		if trouble := k.Mender.Trouble(); a.holds(k, secondIndex) || !k.Mender.HasEpochs() || trouble == nil || errors.Is(trouble, mend.ErrLost) {
			t.Errorf("the keeper took the index, is not ready, or is wrong to say: %v", trouble)
		}
		get(0, disk.WriteFile(a.keepers[1].disk, secondIndex.Name(), a.file(secondIndex)))
		a.runAWhile(a.keepers[:]...)
		for i, k := range a.keepers {
			if !a.holds(k, secondIndex) || !errors.Is(k.Mender.Trouble(), mend.ErrLost) {
				t.Errorf("with a second copy, keeper %d lacks the index, or says: %v", i+1, k.Mender.Trouble())
			}
		}
	})
}

func TestAnIndexThatAllHaveLostIsRebuilt(t *testing.T) {
	testmode.Full(t)
	withHistory(t, settled, 300, func(t *testing.T, a *archives) {
		thirdIndex := archive.File{Epoch: 3, Part: archive.Index}
		a.runAWhile(a.keepers[:]...)
		a.loseEverywhere([]archive.File{secondIndex, thirdIndex})
		a.runAWhile(a.keepers[:]...)
		for i, k := range a.keepers {
			if !a.holds(k, secondIndex) || !a.holds(k, thirdIndex) || k.Mender.Trouble() != nil {
				t.Errorf("keeper %d lacks an index, or says: %v", i+1, k.Mender.Trouble())
			}
		}
	})
}

func TestARefillWaitsForNoOpeningsOfALostRecord(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		k := a.startWithout(1, memdisk.New())
		a.startWithout(2, a.unpruned, secondRecord)
		a.startWithout(3, a.unpruned, secondRecord)
		k.end, k.keepOpenings = &pb.Checkpoint{Epoch: 1}, settled
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		k.end = a.end
		if a.runAWhile(k); !k.Mender.HasOpenings() {
			t.Error("the keeper still waits for openings")
		}
	})
}
