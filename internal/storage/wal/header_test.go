package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func TestSectorsTornInOneRecoveryAfterAnotherLoseNothing(t *testing.T) {
	whole, l := populated(t)
	want := observe(t, l).String()
	for seed := range *seeds {
		rng, d := rand.New(rand.NewPCG(seed, 1)), whole.Clone()
		d.TearSectors(smallPage)
		for range 10 {
			d.StopAfter(rng.IntN(14))
			if _, err := Open(d, small); err != nil && !errors.Is(err, memdisk.ErrStopped) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			d.Crash(rng)
		}
		if got := observe(t, must(Open(d, small))).String(); got != want {
			t.Fatalf("seed %d: found\n%s\nwant\n%s", seed, got, want)
		}
	}
}

func TestASegmentWithNoPagesIsReadAndTakesNoMoreBatches(t *testing.T) {
	d := memdisk.New()
	batch := state{term: 7, meta: "old"}.record().appendTo(nil)
	synced := unpaged.encodeMark(mark{number: 1, synced: unpaged.head() + int64(len(batch))})
	old := slices.Concat([]byte(unpagedMagic), synced, synced, batch)
	check(t, disk.WriteFile(d, segmentName(1), old))
	l := must(Open(d, small))
	check(t, l.SetMeta([]byte("new")))
	check(t, l.Sync())
	d.Crash(nil)
	got, size := observe(t, must(Open(d, small))).state, len(must(disk.ReadFile(d, segmentName(1))))
	if got != (state{term: 7, meta: "new"}) || size != len(old) {
		t.Errorf("the state is %v, and the old segment went from %d bytes to %d", got, len(old), size)
	}
}
