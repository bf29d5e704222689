//go:build !race

package shelving_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// voting has a keeper take the snapshot, as it does before it votes.
func (a *archives) voting(k *shelver, open uint64) *shelver {
	get(0, k.Mender.FillLatest(a.t.Context(), 2, a.end, open))
	k.end = a.end
	return k
}

func (a *archives) wantAll(k *shelver) {
	a.t.Helper()
	for _, f := range get(archive.List(a.sound)) {
		if !f.Part.Prunable() && !a.holds(k, f) {
			a.t.Errorf("%s is missing or false", f.Name())
		}
	}
	if !k.Mender.HasEpochs() || k.Mender.Trouble() != nil || k.Status().Trouble != nil || k.Status().Lacks > 0 {
		a.t.Errorf("it has %d epochs to copy and %+v, and says: %v", k.Mender.Owes(), k.Status(), k.Mender.Trouble())
	}
}

func TestAnEmptyKeeperNeedsOneEpochToVoteAndCopiesTheRestWithoutUnpacking(t *testing.T) {
	testmode.Full(t)
	for _, count := range []int{settled + 1, 10 * (settled + 1)} {
		withHistory(t, count, 0, func(t *testing.T, a *archives) {
			a.runAWhile(a.keepers[2]) // so that one donor's word comes from its stubs
			k := a.voting(a.emptied(), 0)
			if files := get(archive.List(k.disk)); files[0].Epoch != uint64(count) || k.Mender.Owes() != count-1 || k.Mender.HasEpochs() {
				t.Errorf("of %d epochs it has %v, and says that it lacks %d", count, files, k.Mender.Owes())
			}
			if _, err := k.store.Epoch(2); !k.Mender.Report(err) || k.Mender.Trouble() != nil || strings.Contains(err.Error(), "damaged") {
				t.Errorf("an epoch that it lacks gives %v, and then it says: %v", err, k.Mender.Trouble())
			}
			a.keepers[1] = a.newKeeper(2, a.sound.Clone(), new(buckettest.Server))
			a.runAWhile(k)
			a.wantAll(k)
			if asked := a.fingerprintsAsked.Load(); asked > 0 || k.indexesOnDisk() != settled-old {
				t.Errorf("it asked for %d fingerprints, and its disk has %d indexes", asked, k.indexesOnDisk())
			}
		})
	}
}

func TestAHungBucketDelaysNoVote(t *testing.T) {
	testmode.Full(t)
	withHistory(t, 20, 0, func(t *testing.T, a *archives) {
		for _, open := range []uint64{0, 2} {
			k := a.emptied()
			if open == 2 {
				a.serveFirst(k)
			}
			k.giveRoom(10)
			k.server.Fail(buckettest.Hung)
			start := time.Now()
			if a.voting(k, open); time.Since(start) != 0 || k.Mender.Owes() == 0 {
				t.Errorf("from epoch %d it takes %v of virtual time, and leaves %d epochs", open, time.Since(start), k.Mender.Owes())
			}
			k.server.Fail(buckettest.None)
			a.runAWhile(k)
			a.wantAll(k)
		}
	})
}

func TestOlderEpochsAreCopiedAfterARestartAndFillNoDisk(t *testing.T) {
	testmode.Full(t)
	const count, room, underWay = 45, 20, 8
	withHistory(t, count, 0, func(t *testing.T, a *archives) {
		k := a.voting(a.emptied(), 0)
		k = a.newKeeper(1, k.disk, k.server)
		get(0, k.Mender.Resume())
		k.giveRoom(room)
		k.server.Fail(buckettest.Down)
		a.runAWhile(k)
		if owed := k.Mender.Owes(); owed == 0 || k.indexesOnDisk() > room+underWay || k.Mender.Trouble() != nil {
			t.Errorf("with no bucket it holds %d epochs, lacks %d, and says: %v", k.indexesOnDisk(), owed, k.Mender.Trouble())
		}
		k.server.Fail(buckettest.None)
		a.runAWhile(k)
		a.wantAll(k)
	})
}

func TestOlderEpochsWaitWhileTheOpenOneIsBusy(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		k := a.voting(a.emptied(), 0)
		a.busy.Store(true)
		if a.runAWhile(k); a.filesSent.Load() > 0 {
			t.Errorf("it asked for %d files", a.filesSent.Load())
		}
		a.busy.Store(false)
		a.runAWhile(k)
		a.wantAll(k)
	})
}

func TestNoForgeryGetsIntoTheOlderEpochs(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(_ *testing.T, a *archives) {
		for _, forgery := range []mendtest.Forgery{mendtest.Verdicts, mendtest.Facts, mendtest.Scores, mendtest.Ending, mendtest.Theft} {
			forged := a.sound.Clone()
			get(0, forgery.Apply(forged, 3))
			// The donors' order is drawn, so each is the liar in turn.
			for liar := range uint64(2) {
				a.keepers[1+liar], a.keepers[2-liar] = a.newKeeper(2+liar, forged, new(buckettest.Server)), a.newKeeper(3-liar, a.sound.Clone(), new(buckettest.Server))
				k := a.voting(a.emptied(), 0)
				a.runAWhile(k)
				a.wantAll(k)
			}
		}
	})
}

func TestFactsThatTwoKeepersShareMustStillChain(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		for epoch := uint64(2); epoch < settled; epoch++ {
			forged := a.sound.Clone()
			get(0, mendtest.Facts.Apply(forged, epoch))
			a.keepers[1], a.keepers[2] = a.newKeeper(2, forged, new(buckettest.Server)), a.newKeeper(3, forged.Clone(), new(buckettest.Server))
			k := a.voting(a.emptied(), 0)
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			halt := k.Mender.Run(ctx)
			stop()
			if halt == nil && k.Mender.Trouble() == nil {
				t.Errorf("it finds no fault with the facts of epoch %d", epoch)
			}
		}
	})
}

func TestDamageThatTwoKeepersShareIsNotCopied(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		damaged := bytes.Clone(a.file(secondRecord))
		damaged[len(damaged)/2] ^= 1
		for _, donor := range a.keepers[1:] {
			get(0, disk.WriteFile(donor.disk, secondRecord.Name(), damaged))
		}
		k := a.voting(a.emptied(), 0)
		a.runAWhile(k)
		if get(archive.View(k.disk).Exists(secondRecord)) || k.Mender.Trouble() == nil || !a.holds(k, archive.File{Epoch: 1, Part: archive.Index}) {
			t.Errorf("it has the damaged file or lacks the epoch before, and says: %v", k.Mender.Trouble())
		}
	})
}

func TestARottenRecordThatARefillFindsInPlaceIsRepairedAndGetsItsOpenings(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		a.startWithout(2, a.unpruned)
		a.startWithout(3, a.unpruned)
		k, rotten := a.emptied(), bytes.Clone(a.file(secondRecord))
		rotten[len(rotten)/2] ^= 1
		get(0, disk.WriteFile(k.disk, secondRecord.Name(), rotten))
		k.keepOpenings = settled
		// The daily scan passes while the epoch is still owed.
		a.busy.Store(true)
		time.AfterFunc(time.Minute, func() { a.busy.Store(false) })
		ctx, stop := context.WithTimeout(t.Context(), time.Hour)
		defer stop()
		get(0, a.voting(k, 0).Mender.Run(ctx)) // with no mover, which would read the record
		if !a.holds(k, secondRecord) || !k.Mender.HasOpenings() {
			t.Errorf("it has the rotten record or lacks openings, and says: %v", k.Mender.Trouble())
		}
	})
}

func TestAnotherHistoryIsNotServedWhileEpochsAreMissingNorTakenForTheKeepersOwn(t *testing.T) {
	testmode.Full(t)
	withArchives(t, func(t *testing.T, a *archives) {
		other := playForked(t, settled, 0, 2)
		restored := func(last uint64) *shelver {
			d := memdisk.New()
			get(0, archive.View(d).Fill(t.Context(), archive.FolderSource(other.sound), 1, last, last+1))
			k := a.newKeeper(1, d, new(buckettest.Server))
			k.end = &pb.Checkpoint{Epoch: 1}
			k.giveRoom(1000)
			return k
		}
		k := a.voting(restored(3), 0)
		restarted := a.newKeeper(1, k.disk, k.server)
		get(0, restarted.Mender.Resume())
		for _, k := range []*shelver{k, restarted} {
			if _, err := k.store.Epoch(3); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
				t.Errorf("the other history's epoch gives %v", err)
			}
		}
		a.runAWhile(k)
		a.wantAll(k)

		// This one has served the other history, and has stored one more epoch of it.
		k = restored(3)
		_, k.end = get2(k.store.Checkpoints(2))
		if err := k.Mender.FillLatest(t.Context(), 2, a.end, 3); err == nil {
			t.Error("a keeper of the other history takes the snapshot")
		}
	})
}

func get2[A, B any](a A, b B, err error) (A, B) { return get(a, err), b }

func TestANewcomerJoinsEarlyOnlyIfMostOfItsRosterHasTheHistory(t *testing.T) {
	withArchives(t, func(t *testing.T, a *archives) {
		roster := &pb.Roster{Keepers: []*pb.Keeper{{Id: 1}, {Id: 2}, {Id: 3}}}
		mayJoin := func(k *shelver) bool {
			ctx, stop := context.WithCancel(t.Context())
			done := make(chan error)
			go func() { done <- k.Mender.Run(ctx) }()
			k.Mender.MayJoin(roster)
			time.Sleep(time.Minute)
			stop()
			get(0, <-done)
			return k.Mender.MayJoin(roster)
		}
		a.runAWhile(a.keepers[1:]...)
		a.busy.Store(true)
		if !mayJoin(a.voting(a.emptied(), 0)) {
			t.Error("it waits though both others have every epoch")
		}

		k := a.voting(a.emptied(), 0)
		a.startWithout(3, a.sound, archive.KeptFilesOf(2)...)
		get(0, a.keepers[2].Mender.Resume())
		a.runAWhile(a.keepers[2])
		if mayJoin(k) {
			t.Error("it joins though only one other has every epoch")
		}
		a.busy.Store(false)
		if !mayJoin(k) {
			t.Error("it waits though it has every epoch")
		}
	})
}
