//go:build !race

package shelving_test

import (
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// spied is a folder that tells of each file that is opened.
type spied struct {
	disk.FS
	onOpen func(name string)
}

func (s spied) Open(name string) (disk.File, error) {
	s.onOpen(name)
	return s.FS.Open(name)
}

func (s *shelver) indexesOnDisk() (count int) {
	files := shelf.New(s.disk, nil)
	for _, f := range get(archive.List(s.disk)) {
		if f.Part == archive.Index && !files.Moved(f.Epoch) {
			count++
		}
	}
	return count
}

// giveRoom makes the keeper's volume as large as some epochs.
func (s *shelver) giveRoom(epochs int) {
	s.Shelf.FS = measured{s.disk, func() disk.Space {
		return disk.Space{Size: uint64(epochs) << 20, Free: uint64(max(epochs-s.indexesOnDisk(), 0)) << 20}
	}}
}

// failingLate returns an empty keeper whose store gets a fault once a refill has copied all, and traces the moved epochs.
// Only that looks for their openings after their index has left the disk.
func (a *archives) failingLate(room int, fault buckettest.Fault) *shelver {
	k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
	k.end = &pb.Checkpoint{Epoch: 1}
	if room > 0 {
		k.giveRoom(room)
	}
	files, fail := shelf.New(k.disk, nil), sync.OnceFunc(func() { k.server.Fail(fault) })
	k.Shelf.FS = spied{k.Shelf.FS, func(name string) {
		if f, _ := archive.ParseName(name); f.Part == archive.Openings && files.Moved(f.Epoch) {
			fail()
		}
	}}
	return k
}

func TestAStoreThatHangsLateInARefillIsWaitedForOnce(t *testing.T) {
	testmode.Full(t)
	const count = 20
	withHistory(t, count, 0, func(t *testing.T, a *archives) {
		k, start := a.failingLate(0, buckettest.Hung), time.Now()
		if err := k.Mender.Fill(t.Context(), 2, a.end); err != nil || time.Since(start) != 5*time.Second {
			t.Errorf("after %v of virtual time it gives %v", time.Since(start), err)
		}
		k.server.Fail(buckettest.None)
		k.end = a.end
		if a.runAWhile(k); k.indexesOnDisk() != settled-old || k.Status().BadCopies > 0 || !a.holds(k, secondIndex) {
			t.Errorf("afterwards the disk has %d indexes, and the status is %+v", k.indexesOnDisk(), k.Status())
		}
	})
}

func TestAStoreThatFailsLateInARefillFillsNoDisk(t *testing.T) {
	testmode.Full(t)
	const count, room = 40, 25
	withHistory(t, count, 0, func(t *testing.T, a *archives) {
		for _, fault := range []buckettest.Fault{buckettest.Down, buckettest.Hung, buckettest.Slow} {
			k, filled := a.failingLate(room, fault), make(chan error, 1)
			go func() { filled <- k.Mender.Fill(t.Context(), 2, a.end) }()
			time.Sleep(20 * time.Minute)
			if waits := fault != buckettest.Slow; (len(filled) == 0) != waits || (k.Mender.MoveFailure() != nil) != waits {
				t.Errorf("beside a store that is %s, %d refills have ended, and the keeper says: %v", fault, len(filled), k.Mender.MoveFailure())
			}
			k.server.Fail(buckettest.None)
			if err := <-filled; err != nil || k.indexesOnDisk() >= room {
				t.Errorf("beside a store that was %s, the refill leaves %d indexes on the disk, and gives %v", fault, k.indexesOnDisk(), err)
			}
		}
	})
}

func TestAStoreOnWhichAMoveHasStalledIsNotWaitedForAsADonor(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 20, 0, func(t *testing.T, a *archives) {
		k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		k.end = &pb.Checkpoint{Epoch: 1}
		k.Mender.Claim = func() error {
			time.Sleep(time.Second) // by then all copying waits for the moves
			k.server.Fail(buckettest.Hung)
			return nil
		}
		start := time.Now()
		if err := k.Mender.Fill(t.Context(), 2, a.end); err != nil || time.Since(start) > 5*time.Second {
			t.Errorf("after %v of virtual time it gives %v", time.Since(start), err)
		}
	})
}
