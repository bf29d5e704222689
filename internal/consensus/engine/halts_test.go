package engine

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/halt"
)

var errPoisoned = errors.New("poisoned")

// frailMachine cannot apply the batch "poison".
type frailMachine struct{ machine }

func (m *frailMachine) Apply(e consensus.Entry) error {
	if string(e.Data) == "poison" {
		return errPoisoned
	}
	return m.machine.Apply(e)
}

// loneRunner opens a lone keeper's log, and founds it if it is empty.
func loneRunner(t *testing.T, folder disk.FS) (*Runner, error) {
	ids := []uint64{1}
	log, err := wal.Open(folder, wal.Options{})
	if err == nil && log.Empty() {
		err = Bootstrap(log, ids)
	}
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = log.Close() })
	return NewRunner(consensus.Config{ID: 1, Members: ids, Keys: keys(1), Log: log, Machine: &frailMachine{machine{founded: ids}}})
}

// runAlone returns a lone keeper that has committed "fine", and where its Run ends.
func runAlone(t *testing.T, folder disk.FS) (*Runner, chan error) {
	r, err := loneRunner(t, folder)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- r.Run(t.Context()) }()
	time.Sleep(time.Second)
	if err := r.Propose([]byte("fine")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	return r, ended
}

func TestRunnerHaltsAndSaysWhy(t *testing.T) {
	for cause, breakDisk := range map[error]func(*memdisk.Disk){
		syscall.EIO:    func(d *memdisk.Disk) { d.SetFailSync(true) },
		syscall.ENOSPC: func(d *memdisk.Disk) { d.SetFull(true) },
		errPoisoned:    func(*memdisk.Disk) {},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := memdisk.New()
			r, ended := runAlone(t, d)
			if err := r.Propose(make([]byte, consensus.MaxProposal+1)); !errors.Is(err, consensus.ErrTooLarge) {
				t.Errorf("an oversized proposal gave %v", err)
			}
			breakDisk(d)
			if err := errors.Join(r.Propose([]byte("poison")), <-ended); !errors.Is(err, cause) {
				t.Errorf("Run returned %v, want %v", err, cause)
			}
		})
	}
}

func TestRunnerRefusesWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := runFour(t)
		leader := all[all[0].Status().Leader-1]
		for _, p := range all {
			if p != leader {
				p.disk.SetFailSync(true)
			}
		}
		changed := leader.LeaderChanged()
		if err := leader.Propose([]byte("a")); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if err := leader.Barrier(t.Context()); !errors.Is(err, consensus.ErrNoQuorum) {
			t.Errorf("a read gave %v", err)
		}
		<-changed
		if err := leader.Propose([]byte("b")); !errors.Is(err, consensus.ErrNoLeader) {
			t.Errorf("a proposal gave %v", err)
		}
		leader.stop()
		if err := leader.Propose([]byte("c")); !errors.Is(err, consensus.ErrStopped) {
			t.Errorf("a proposal after the end gave %v", err)
		}
	})
}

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
		d := &hangingDisk{FS: memdisk.New(), mended: make(chan struct{})}
		defer close(d.mended)
		r, ended := runAlone(t, d)
		d.hung.Store(true)
		if err := r.Propose([]byte("x")); err != nil {
			t.Fatal(err)
		}
		select {
		case err := <-ended:
			if !errors.Is(err, halt.ErrHung) || !strings.Contains(err.Error(), "no write for 5m") {
				t.Errorf("it returned %v", err)
			}
		case <-time.After(6 * time.Minute):
			t.Error("it still runs")
		}
	})
}

// It is never run, so like a node that hangs it never ticks.
func TestRunnerWhoseNodeHangsSaysThatItLagsAndHaltsAfterFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := loneRunner(t, memdisk.New())
		if err != nil || r.Status().Lagging {
			t.Fatalf("it lags from the start, or fails with %v", err)
		}
		began := time.Now()
		if err := r.watchTicks(t.Context()); err == nil || time.Since(began).Truncate(time.Minute) != 5*time.Minute {
			t.Errorf("after %v it returned %v", time.Since(began), err)
		}
		if s := r.Status(); !s.Lagging || s.Waiting == "" {
			t.Errorf("it has %+v", s)
		}
	})
}

func TestARunnerThatHasNotRunSaysThatItsLogIsUnapplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memdisk.New()
		runAlone(t, d)
		r, err := loneRunner(t, d.Clone())
		if err != nil || r.Status().Applied >= r.Status().Commit {
			t.Errorf("it fails with %v, or says that all is applied", err)
		}
	})
}

func TestADamagedEntryHaltsTheKeeperAndNamesTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memdisk.New()
		runAlone(t, d)
		damaged := d.Clone()
		names, err := damaged.List()
		for _, name := range names {
			data, readErr := disk.ReadFile(damaged, name)
			err = errors.Join(err, readErr, disk.WriteFile(damaged, name, bytes.ReplaceAll(data, []byte("fine"), []byte("foul"))))
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := loneRunner(t, damaged); err == nil || !strings.Contains(err.Error(), ".segment is damaged") {
			t.Errorf("the start gave %v", err)
		}
	})
}

func TestAnEntryOfAnUnknownFormatKeepsItsKeeperFromStarting(t *testing.T) {
	log, err := wal.Open(memdisk.New(), wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	ids := []uint64{1}
	if err := errors.Join(Bootstrap(log, ids), log.Write(2, [][]byte{append([]byte{99}, "from a newer version"...)}, log.Meta())); err != nil {
		t.Fatal(err)
	}
	if _, err := NewRunner(consensus.Config{ID: 1, Members: ids, Keys: keys(1), Log: log}); err == nil || !strings.Contains(err.Error(), "unknown format") {
		t.Errorf("the start gave %v", err)
	}
}

func TestBootstrapRefusesBadMembers(t *testing.T) {
	for _, members := range [][]uint64{nil, {0}, {1, 1}} {
		log, err := wal.Open(memdisk.New(), wal.Options{})
		if err != nil || Bootstrap(log, members) == nil {
			t.Errorf("accepted %v, or could not open a log: %v", members, err)
		}
	}
}
