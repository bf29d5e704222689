package host

import (
	"errors"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

var trialNetwork, realNetwork = []byte("the trial network"), []byte("the real network")

func wantMarked(t *testing.T, when string, dir disk.FS, m marker, onTrial, onReal bool) {
	t.Helper()
	ofTrial, trialErr := m.find(dir, trialNetwork)
	ofReal, realErr := m.find(dir, realNetwork)
	if err := errors.Join(trialErr, realErr); err != nil || (len(ofTrial) > 0) != onTrial || (len(ofReal) > 0) != onReal {
		t.Errorf("%s, the trial network has %v and the real one %v: %v", when, ofTrial, ofReal, err)
	}
}

func TestAHostThatLeftOneNetworkIsPaidOnAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, equalWeights(3)...), memdisk.New()
		if err := errors.Join(Leave(t.Context(), dir, trialNetwork), saveLimited(dir, trialNetwork, &pastScore{limited: true})); err != nil {
			t.Fatal(err)
		}
		r.startFrom(1, honest)
		h := r.start(0, honest, onDisk(dir))
		r.until(claimed)
		if s := h.Status(); s.Leaving || s.ShortOfFunds {
			t.Errorf("the host takes the other network's markers for its own: %+v", s)
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestJoiningOneNetworkLeavesTheOthersAsTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := memdisk.New()
		if err := errors.Join(Leave(t.Context(), dir, trialNetwork), Leave(t.Context(), dir, realNetwork), Join(dir, realNetwork)); err != nil {
			t.Fatal(err)
		}
		wantMarked(t, "after a join", dir, leavingMarker, true, false)
		if err := JoinEverywhere(dir); err != nil {
			t.Fatal(err)
		}
		wantMarked(t, "after a join of all", dir, leavingMarker, false, false)
	})
}

func TestAMarkerOfFormat6StaysWithItsNetwork(t *testing.T) {
	for _, m := range markers {
		for _, namesNetwork := range []bool{true, false} {
			dir := memdisk.New()
			var err error
			if namesNetwork {
				err = NoteNetwork(dir, trialNetwork)
			}
			if err := errors.Join(err, disk.WriteFile(dir, m.untagged(), nil)); err != nil {
				t.Fatal(err)
			}
			wantMarked(t, "before the start", dir, m, true, !namesNetwork)
			if err := NoteNetwork(dir, realNetwork); err != nil {
				t.Fatal(err)
			}
			wantMarked(t, "after a start on the real network", dir, m, namesNetwork, !namesNetwork)
		}
	}
}

func TestAHostOfVersion6SeesThatItLeavesItsLastNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := memdisk.New()
		if err := errors.Join(NoteNetwork(dir, trialNetwork), Leave(t.Context(), dir, trialNetwork), NoteNetwork(dir, trialNetwork)); err != nil {
			t.Fatal(err)
		}
		if _, err := disk.ReadFile(dir, "leaving"); err != nil {
			t.Error(err)
		}
		wantMarked(t, "after a restart", dir, leavingMarker, true, false)
	})
}
