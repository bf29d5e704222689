package replica

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/halt"
)

// hangingDisk is a disk whose files' syncs wait, once hung is set, until mended is closed.
type hangingDisk struct {
	disk.FS
	hung   atomic.Bool
	mended chan struct{}
}

type hangingFile struct {
	disk.File
	on *hangingDisk
}

func (d *hangingDisk) Create(name string) (disk.File, error) {
	f, err := d.FS.Create(name)
	return hangingFile{f, d}, err
}

func (d *hangingDisk) Edit(name string) (disk.File, error) {
	f, err := d.FS.Edit(name)
	return hangingFile{f, d}, err
}

func (f hangingFile) Sync() error {
	if f.on.hung.Load() {
		<-f.on.mended
	}
	return f.File.Sync()
}

func TestRunnerReturnsAfterFiveMinutesThoughItsSyncStillHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &hangingDisk{FS: memory(), mended: make(chan struct{})}
		defer close(d.mended)
		bootstrap(t, d, idsUpTo(1))
		r := must(NewRunner(consensus.Config{ID: 1, Data: memdisk.New(), Members: idsUpTo(1), Keys: consensustest.Keys(1), Log: must(wal.Open(d, wal.Options{})), Machine: &journal{}}))
		exit := make(chan error, 1)
		go func() { exit <- r.Run(t.Context()) }()
		time.Sleep(time.Second)
		d.hung.Store(true)
		must(0, r.Propose([]byte("x")))
		select {
		case err := <-exit:
			if !errors.Is(err, halt.ErrHung) || !strings.Contains(err.Error(), "no write for 5m") {
				t.Errorf("it returned %v", err)
			}
		case <-time.After(6 * time.Minute):
			t.Error("it still runs")
		}
	})
}

func TestRunnerHaltsOnceItsNodeHasNotRunForFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memory()
		bootstrap(t, d, idsUpTo(1))
		r := must(NewRunner(consensus.Config{ID: 1, Data: memdisk.New(), Members: idsUpTo(1), Keys: consensustest.Keys(1), Log: must(wal.Open(d, wal.Options{})), Machine: &journal{}}))
		start := time.Now()
		if err := r.watchTicks(t.Context()); err == nil || time.Since(start).Truncate(time.Minute) != 5*time.Minute {
			t.Errorf("after %v it returned %v", time.Since(start), err)
		}
	})
}
