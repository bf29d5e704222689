package stall

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestADiskStandsStillUntilItsLastStallIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Switch{Dir: t.TempDir()}
		sub, err := Folder(memdisk.New(), Waiter(t.Context(), s.Dir, Disk)).Sub("log")
		check(t, err)
		check(t, s.Stall(Loop))
		check(t, disk.WriteFile(sub, "first", []byte("only the loop is stalled")))
		open, err := sub.Edit("first")
		check(t, err)

		check(t, s.Stall(Disk))
		check(t, s.Stall(Disk))
		var synced atomic.Bool
		go func() { synced.Store(open.Sync() == nil) }()
		for _, want := range []bool{false, true} {
			check(t, s.Release(Disk))
			time.Sleep(time.Second)
			if synced.Load() != want {
				t.Errorf("synced is %t, want %t", synced.Load(), want)
			}
		}
	})
}

func TestAStallDoesNotKeepAProcessFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Switch{Dir: t.TempDir()}
		check(t, s.Stall(Loop))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		Waiter(ctx, s.Dir, Loop)()
		if ctx.Err() == nil {
			t.Error("the stalled loop went on before the process was stopped")
		}
	})
}
