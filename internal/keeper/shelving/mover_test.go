//go:build !race

package shelving_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var secondIndex = archive.File{Epoch: 2, Part: archive.Index}

func (a *archives) forged() *memdisk.Disk {
	d := a.sound.Clone()
	get(0, mendtest.Verdicts.Apply(d, secondIndex.Epoch))
	return d
}

func TestNoEpochLeavesTheDiskWhileTheStoreFails(t *testing.T) {
	testmode.Full(t)
	for _, fault := range buckettest.Faults {
		withArchives(t, func(t *testing.T, a *archives) {
			k := a.keepers[0]
			k.server.Fail(fault)
			a.runAWhile(k)
			if took := k.Status().ProbeTook; (took > time.Second) != (fault == buckettest.Slow) {
				t.Errorf("a probe of a store that is %s took %v", fault, took)
			}
			if fault != buckettest.Slow {
				a.wantWhole(k, 0)
				if k.Status().Trouble == nil || k.Status().Lacks != settled || k.Mender.Trouble() != nil {
					t.Errorf("a store that is %s lacks %d epochs, with the trouble %v; the archive has %v", fault, k.Status().Lacks, k.Status().Trouble, k.Mender.Trouble())
				}
			}
			k.server.Fail(buckettest.None)
			a.runAWhile(k)
			a.wantWhole(k, old)
			if k.Status().Trouble != nil || k.Status().Lacks > 0 || len(k.server.Paths()) != 2*settled {
				t.Errorf("a store that was %s has %q, with the trouble %v", fault, k.server.Paths(), k.Status().Trouble)
			}
		})
	}
}

func TestAStoreThatFailsLaterIsReportedAndNothingIsLost(t *testing.T) {
	testmode.Full(t)
	for _, fault := range []buckettest.Fault{buckettest.Down, buckettest.Hung, buckettest.Wrong} {
		withArchives(t, func(t *testing.T, a *archives) {
			a.runAWhile(a.keepers[:]...)
			a.loseEverywhere(nil) // or another keeper could mend the first one's file from its memory
			k := a.keepers[0]
			for _, now := range []buckettest.Fault{fault, buckettest.None} {
				for _, k := range a.keepers {
					k.server.Fail(now)
				}
				a.runAWhile(a.keepers[:]...)
				get(k.store.Figures(1))
				_, err := get(k.store.Epoch(1)).Hosts(nil, 1)
				if fails := now == fault; (err != nil) != fails || (errors.Join(k.Status().Trouble, k.Mender.Trouble()) != nil) != fails {
					t.Errorf("with the stores %q, a read gives %v, and the trouble is %v and %v", now, err, k.Status().Trouble, k.Mender.Trouble())
				}
			}
			a.wantWhole(a.keepers[0], old)
		})
	}
}

func TestABucketThatIsEmptiedIsFilledAgainFromTheOthers(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		k := a.keepers[0]
		for _, path := range k.server.Paths() {
			k.server.Set(path, nil)
		}
		a.runAWhile(k)
		a.wantWhole(k, old)
		if k.Status().BadCopies == 0 || k.Status().Trouble != nil || k.Mender.Trouble() != nil || len(k.server.Paths()) != 2*settled {
			t.Errorf("after %d bad copies it has %q, with the trouble %v and %v", k.Status().BadCopies, k.server.Paths(), k.Status().Trouble, k.Mender.Trouble())
		}
	})
}

func TestAForgedCopyIsNeitherServedNorDestroyed(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		k, forged := a.restartFirst(), get(disk.ReadFile(a.forged(), secondIndex.Name()))
		k.server.Set(pathOf(secondIndex), forged)
		if hosts, err := get(k.store.Epoch(secondIndex.Epoch)).Hosts(nil, 2); !k.Mender.Report(err) {
			t.Fatalf("the forged index gives %v, %v", hosts, err)
		}
		a.runAWhile(k)
		a.wantWhole(k, old)
		if trouble := k.Status().Trouble; trouble == nil || !strings.Contains(trouble.Error(), "move it away") || !bytes.Equal(k.server.Get(pathOf(secondIndex)), forged) {
			t.Errorf("the forged index is gone, or the trouble is %v", trouble)
		}
	})
}

func TestADamagedFileIsRepairedBeforeItIsMoved(t *testing.T) {
	withArchives(t, func(_ *testing.T, a *archives) {
		k := a.keepers[0]
		// The second time, it is the stub that is damaged.
		for range 2 {
			damaged := get(disk.ReadFile(k.disk, secondIndex.Name()))
			damaged[len(damaged)/2] ^= 1
			get(0, disk.WriteFile(k.disk, secondIndex.Name(), damaged))
			a.runAWhile(k)
			a.wantWhole(k, old)
		}
	})
}

func TestAKeeperRefillsFromItsBucketOnTheWordOfTwoOthers(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		server := a.keepers[0].server
		refill := func() *shelver {
			k := a.newKeeper(1, memdisk.New(), server)
			k.end = &pb.Checkpoint{Epoch: 1}
			get(0, k.Mender.Fill(t.Context(), 2, a.end))
			return k
		}
		a.keepers[1].server.Fail(buckettest.Down)
		a.keepers[2].server.Fail(buckettest.Down)
		a.wantWhole(refill(), old)
		if sent := a.filesSent.Load(); sent > 0 {
			t.Errorf("it asked the others for %d old files", sent)
		}

		// The snapshot's sender is faulty, and has written its forgery to this keeper's bucket.
		a.keepers[1] = a.newKeeper(2, a.forged(), new(buckettest.Server))
		server.Set(pathOf(secondIndex), get(disk.ReadFile(a.keepers[1].disk, secondIndex.Name())))
		if !bytes.Equal(get(disk.ReadFile(refill().Shelf, secondIndex.Name())), a.file(secondIndex)) {
			t.Error("it took the forgery")
		}
	})
}

func TestAKeeperRefillsWhileItsBucketHangs(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		k := a.newKeeper(1, memdisk.New(), a.keepers[0].server)
		k.server.Fail(buckettest.Hung)
		k.end = &pb.Checkpoint{Epoch: 1}
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		a.wantWhole(k, 0)
	})
}

func TestARefillWritesNothingToABucketThatItCannotClaim(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		k.end = &pb.Checkpoint{Epoch: 1}
		k.Mender.Claim = func() error { return errors.New("it is another network's") }
		get(0, k.Mender.Fill(t.Context(), 2, a.end))
		a.wantWhole(k, 0)
		if written := k.server.Paths(); len(written) > 0 {
			t.Errorf("it wrote %q", written)
		}
	})
}

func TestARottenCopyIsMendedBeforeOrAfterItsEpochLeavesTheDisk(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.keepers[0].server.Set(pathOf(secondIndex), a.file(secondIndex))
		for range 2 {
			k := a.restartFirst()
			k.server.Rot(pathOf(secondIndex))
			a.runAWhile(k)
			a.wantWhole(k, old)
			if status := k.Status(); status.BadCopies == 0 || status.Trouble != nil {
				t.Errorf("the bucket's status is %+v", status)
			}
		}
	})
}

func TestAStoreThatCutsEveryReadShortHasLostNothing(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[0])
		k := a.restartFirst()
		for _, path := range k.server.Paths() {
			k.server.Rot(path)
		}
		a.runAWhile(k)
		if status := k.Status(); status.BadCopies > 0 || status.Trouble == nil {
			t.Errorf("the bucket's status is %+v", status)
		}
	})
}

func TestARefillGoesOnWithoutAnOldFileThatEveryStoreHasLost(t *testing.T) {
	testmode.Full(t)
	for _, lost := range [][]archive.File{
		{{Epoch: 1, Part: archive.Record}}, {{Epoch: 3, Part: archive.Index}}, append(archive.KeptFilesOf(2), archive.KeptFilesOf(3)...),
	} {
		withArchives(t, func(t *testing.T, a *archives) {
			a.runAWhile(a.keepers[:]...)
			a.loseEverywhere(lost)
			k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
			k.end = &pb.Checkpoint{Epoch: 1}
			a.keepers[2].server.Fail(buckettest.Down)
			if k.Mender.Fill(t.Context(), 2, a.end) == nil {
				t.Error("a file is given up though a store that is down may have it")
			}
			a.keepers[2].server.Fail("")
			a.silent = []uint64{4, 5}
			if k.Mender.Fill(t.Context(), 2, a.end) == nil {
				t.Error("a file is given up though half of the others were not asked")
			}
			a.silent = []uint64{4} // as the keeper is that this one replaces
			get(0, k.Mender.Fill(t.Context(), 2, a.end))
			a.silent = nil
			for _, f := range get(archive.List(a.sound)) {
				if data, _ := disk.ReadFile(k.Shelf, f.Name()); bytes.Equal(data, a.file(f)) == slices.Contains(lost, f) {
					t.Errorf("with %v lost, %s has %d bytes", lost, f.Name(), len(data))
				}
			}
			k.end = a.end
			a.runAWhile(k)
			rebuilt := len(lost) == 1 && lost[0].Part == archive.Index
			if !k.Mender.HasEpochs() || (k.Mender.Trouble() == nil) != rebuilt || a.holds(k, lost[0]) != rebuilt {
				t.Errorf("with %v lost, the keeper is not ready, or is wrong to say: %v", lost, k.Mender.Trouble())
			}
		})
	}
}

func TestAnEpochThatAllHaveLostIsNoLastingFailureOfTheBucket(t *testing.T) {
	testmode.Full(t)
	for idle, lost := range map[int][]archive.File{300: {{Epoch: 3, Part: archive.Record}}, 0: append(archive.KeptFilesOf(2), archive.KeptFilesOf(3)...)} {
		withHistory(t, 10, idle, func(t *testing.T, a *archives) {
			a.runAWhile(a.keepers[:]...)
			a.loseEverywhere(lost)
			refilled := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
			refilled.end = &pb.Checkpoint{Epoch: 1}
			get(0, refilled.Mender.Fill(t.Context(), 2, a.end))
			refilled.end, a.keepers[0] = a.end, refilled

			a.silent = []uint64{4}
			if a.runAWhile(a.keepers[:]...); refilled.Status().Trouble == nil || errors.Is(refilled.Mender.Trouble(), mend.ErrLost) {
				t.Error("a file is called lost though a silent keeper may have it")
			}
			for _, a.silent = range [][]uint64{nil, {4}} {
				a.runAWhile(a.keepers[:]...)
				for i, k := range a.keepers {
					if s := k.Status(); s.Trouble != nil || s.Lacks > 0 || s.BadCopies > uint64(len(lost)) || !errors.Is(k.Mender.Trouble(), mend.ErrLost) {
						t.Errorf("with %v lost, keeper %d has %+v, and says: %v", lost, i+1, s, k.Mender.Trouble())
					}
				}
			}

			a.silent = nil
			for _, f := range lost {
				a.keepers[1].server.Set(pathOf(f), a.file(f))
			}
			a.runAWhile(a.keepers[:]...)
			for i, k := range a.keepers {
				if k.Mender.Trouble() != nil || k.Status().Trouble != nil || !k.Shelf.Moved(3) {
					t.Errorf("with a copy back, keeper %d has %+v, and says: %v", i+1, k.Status(), k.Mender.Trouble())
				}
			}
		})
	}
}

func TestTheRecordBeforeALostEpochIsRepairedOnTwoKeepersWord(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		a.loseEverywhere(archive.KeptFilesOf(3))
		k, f := a.keepers[0], archive.File{Epoch: 2, Part: archive.Record}
		k.server.Set(pathOf(f), nil)
		k.Mender.Report(k.Shelf.Probe(archive.File{Epoch: 3, Part: archive.Record}))
		a.runAWhile(k)
		if data, err := disk.ReadFile(k.Shelf, f.Name()); !bytes.Equal(data, a.file(f)) {
			t.Errorf("the record is not back: %v", err)
		}
	})
}

func TestKeptEpochsNeedNoBucketThoughManyAccountsAreIdle(t *testing.T) {
	testmode.Full(t)
	withHistory(t, settled, 1000, func(t *testing.T, a *archives) {
		refilled := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		refilled.end = &pb.Checkpoint{Epoch: 1}
		get(0, refilled.Mender.Fill(t.Context(), 2, a.end))
		refilled.end = a.end
		for _, k := range []*shelver{a.keepers[0], refilled} {
			a.runAWhile(k)
			a.wantWhole(k, old)
			k = a.newKeeper(1, k.disk, k.server)
			k.server.Fail(buckettest.Down)
			for number := uint64(old + 1); number <= settled; number++ {
				if _, _, err := k.store.Checkpoints(number); err != nil {
					t.Errorf("epoch %d: %v", number, err)
				}
			}
		}
	})
}

func TestRecordsLeaveTheDiskOnceNoKeptEpochNeedsThem(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 10, 300, func(t *testing.T, a *archives) {
		k := a.keepers[0]
		for _, kept := range []uint64{9, 2} {
			k.Mender.KeepEpochs = kept
			a.runAWhile(k)
			if moved := k.Shelf.InBucket(archive.File{Epoch: 1, Part: archive.Record}); moved != (kept == 2) {
				t.Errorf("with %d epochs kept, the first record has moved: %t", kept, moved)
			}
		}
	})
}

// measured is a folder that tells its volume's space.
type measured struct {
	disk.FS
	space func() disk.Space
}

func (m measured) Space() (disk.Space, error) { return m.space(), nil }

// serveFirst makes an empty keeper one that has missed all epochs but the first.
func (a *archives) serveFirst(k *shelver) {
	for _, f := range archive.KeptFilesOf(1) {
		get(0, disk.WriteFile(k.disk, f.Name(), a.file(f)))
	}
	_, k.end = get2(a.keepers[1].store.Checkpoints(1))
}

func TestAHungBucketDelaysNoKeeperThatHasRoomToCatchUp(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 20, 0, func(t *testing.T, a *archives) {
		k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		a.serveFirst(k)
		k.Shelf.FS = measured{k.disk, func() disk.Space { return disk.Space{Size: 1 << 40, Free: 5 << 30} }}
		k.server.Fail(buckettest.Hung)
		start := time.Now()
		if err := k.Mender.Fill(t.Context(), 2, a.end); err != nil || time.Since(start) > 0 {
			t.Errorf("after %v of virtual time it gives %v", time.Since(start), err)
		}
	})
}

func TestAllTriesOfARefillThatFitsWaitOnceForAHungBucket(t *testing.T) {
	testmode.Full(t)
	const stall = 5 * time.Second
	for name, served := range map[string]bool{"an empty disk": false, "one that must move epochs": true} {
		t.Run(name, func(t *testing.T) {
			withArchives(t, func(t *testing.T, a *archives) {
				k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
				k.end = &pb.Checkpoint{Epoch: 1}
				if served {
					a.serveFirst(k)
				}
				k.server.Fail(buckettest.Hung)
				start := time.Now()
				for _, last := range []uint64{settled - 2, settled - 1, settled} {
					get(0, k.Mender.Fill(t.Context(), 2, get(a.keepers[1].store.End(last))))
				}
				if took := time.Since(start); took > stall {
					t.Errorf("they take %v of virtual time", took)
				}
				a.wantWhole(k, 0)
				k.server.Fail(buckettest.None)
				k.end = a.end
				a.runAWhile(k)
				a.wantWhole(k, old)
			})
		})
	}
}

func TestARefillThatIsGivenUpEndsAtOnceThoughItsBucketHangs(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 20, 0, func(t *testing.T, a *archives) {
		for _, claimTakes := range []time.Duration{0, time.Minute} {
			k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
			a.serveFirst(k)
			k.Shelf.FS = measured{k.disk, func() disk.Space { return disk.Space{Size: 1 << 30} }}
			k.Mender.Claim = func() error {
				time.Sleep(claimTakes)
				return nil
			}
			k.server.Fail(buckettest.Hung)
			ctx, stop := context.WithTimeout(t.Context(), time.Second)
			start := time.Now()
			if err := k.Mender.Fill(ctx, 2, a.end); err == nil || time.Since(start) != time.Second {
				t.Errorf("after %v of virtual time it gives %v", time.Since(start), err)
			}
			stop()
			time.Sleep(claimTakes)
		}
	})
}

func TestARefillWithRoomEndsThoughItsBucketIsDown(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 90, 0, func(t *testing.T, a *archives) {
		k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		k.end = &pb.Checkpoint{Epoch: 1}
		k.Shelf.FS = measured{k.disk, func() disk.Space { return disk.Space{Size: 1 << 40, Free: 5 << 30} }}
		k.server.Fail(buckettest.Down)
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stop()
		if err := k.Mender.Fill(ctx, 2, a.end); err != nil {
			t.Error(err)
		}
	})
}

func TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp(t *testing.T) {
	testmode.Full(t)
	const count, room = 90, 75
	withHistory(t, count, 0, func(t *testing.T, a *archives) {
		k := a.newKeeper(1, memdisk.New(), new(buckettest.Server))
		k.end = &pb.Checkpoint{Epoch: 1}
		k.giveRoom(room)
		k.server.Fail(buckettest.Down)
		filled := make(chan error)
		go func() { filled <- k.Mender.Fill(t.Context(), 2, a.end) }()
		time.Sleep(10 * time.Minute)
		during := k.indexesOnDisk()
		if k.Status().Trouble == nil {
			t.Error("the status does not say what the refill waits for")
		}
		k.server.Fail(buckettest.None)
		if err := <-filled; err != nil || during > room || k.indexesOnDisk() > count-during {
			t.Errorf("the disk had %d epochs in the outage, and has %d after the refill, which gives %v", during, k.indexesOnDisk(), err)
		}
	})
}

func TestWhicheverCallToItsStoreFailsARefillEndsWhole(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[0])
		store := a.keepers[0].server
		for _, mishap := range buckettest.Mishaps {
			for request, heal := range store.FailEachCall(mishap) {
				k := a.newKeeper(1, memdisk.New(), store)
				k.end = &pb.Checkpoint{Epoch: 1}
				healing := time.AfterFunc(time.Minute, heal)
				err := k.Mender.Fill(t.Context(), 2, a.end)
				healing.Stop()
				if heal(); err != nil {
					get(0, k.Mender.Fill(t.Context(), 2, a.end))
				}
				for _, f := range get(archive.List(a.sound)) {
					if data, err := disk.ReadFile(k.Shelf, f.Name()); !bytes.Equal(data, a.file(f)) || !bytes.Equal(store.Get(pathOf(f)), data) {
						t.Fatalf("request %d was %s, and %s has changed (%v)", request, mishap, f.Name(), err)
					}
				}
			}
		}
	})
}

func TestAFileThatIsPutBackByHandReachesTheBucketWithNoRestart(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[:]...)
		lost := archive.File{Epoch: 2, Part: archive.Index}
		for _, k := range a.keepers {
			k.server.Set(pathOf(lost), nil)
		}
		k := a.restartFirst()
		a.runAWhile(k)
		get(0, archive.View(k.disk).Copy(t.Context(), archive.FolderSource(a.sound), lost))
		a.runAWhile(k)
		if k.server.Get(pathOf(lost)) == nil {
			t.Errorf("the bucket lacks it, and the keeper says %v", k.Mender.Trouble())
		}
	})
}
