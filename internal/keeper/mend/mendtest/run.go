package mendtest

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Run refills empty archives with a sound one's epochs up to last. The snapshot's sender has each forgery of
// each epoch in turn, beside two sound keepers, one, and none. No false file may be stored, and one sound keeper must be enough.
func Run(t *testing.T, network *pb.Network, sound disk.FS, last uint64) {
	t.Helper()
	snapshot := snapshotAfter(t, network, sound, last)
	r := run{t, network, snapshot, sound}
	r.expectRefill("a network of two", true, sound)
	synctest.Test(t, func(t *testing.T) {
		run{t, network, snapshot, sound}.expectRefill("a sender that never ends a file", true, dripping{sound}, sound)
	})
	for epoch := uint64(1); epoch <= last; epoch++ {
		for _, forgery := range all {
			forged := memdisk.New()
			err := errors.Join(archive.View(forged).Fill(t.Context(), archive.FolderSource(sound), 1, last, 1), forgery.Apply(forged, epoch))
			if errors.Is(err, errNothingToForge) {
				continue
			}
			if err != nil {
				t.Fatal(err)
			}
			what := "forged " + forgery.Name + " in " + archive.File{Epoch: epoch, Part: forgery.Part}.Name()
			r.expectRefill(what+" and two sound keepers", true, forged, sound, sound)
			if forgery.Name == padding.Name {
				continue
			}
			r.expectRefill(what+" and one sound keeper", true, forged, sound)
			r.expectRefill(what+" and no sound keeper", forgery.Part != archive.Record, forged)
		}
	}
}

// TimeBesideAHungSender returns the virtual time of a refill from one sound keeper, when the snapshot's sender answers nothing.
func TimeBesideAHungSender(t *testing.T, network *pb.Network, sound disk.FS, last uint64) (took time.Duration) {
	t.Helper()
	snapshot := snapshotAfter(t, network, sound, last)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		run{t, network, snapshot, sound}.expectRefill("a sender whose disk hangs", true, hung{sound}, sound)
		took = time.Since(began)
	})
	return took
}

// HeardLate marks a folder as that of a keeper which is not live yet when a refill begins.
func HeardLate(dir disk.FS) disk.FS { return heardLate{dir} }

func snapshotAfter(t *testing.T, network *pb.Network, dir disk.FS, last uint64) *pb.Checkpoint {
	t.Helper()
	_, snapshot, err := epochs.NewStore(archive.View(dir), protocol.NetworkID(network)).Checkpoints(last)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

type run struct {
	t        *testing.T
	network  *pb.Network
	snapshot *pb.Checkpoint
	sound    disk.FS
}

func (r run) expectRefill(what string, succeeds bool, from ...disk.FS) {
	r.t.Helper()
	into := memdisk.New()
	err := refill(r.t.Context(), r.network, r.snapshot, into, from...)
	if epochs.IsForeign(err) || (err == nil) != succeeds {
		r.t.Errorf("with %s, the refill ends with: %v", what, err)
	}
	for epoch := uint64(1); epoch < r.snapshot.GetEpoch(); epoch++ {
		for _, f := range archive.FilesOf(epoch) {
			got, _ := disk.ReadFile(into, f.Name())
			want, _ := disk.ReadFile(r.sound, f.Name())
			needed := succeeds && !f.Part.Prunable() || from[0] == r.sound
			if (needed || got != nil) && !bytes.Equal(got, want) {
				r.t.Errorf("with %s, %s has %d bytes that are not the true %d", what, f.Name(), len(got), len(want))
			}
		}
	}
}
