package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/wake"
)

// journal is a Machine that lists what it is given.
type journal struct {
	mu       sync.Mutex
	items    []string
	last     consensus.Entry
	prepared int
	refuse   error // what Prepare returns
	// readsAhead is set if each entry must come with its index as its Read.
	readsAhead bool
	roster     *roster
}

// roster is the members that all the journals of a test want.
type roster struct {
	atomic.Pointer[consensus.Members]
}

func (r *roster) order(wanted consensus.Members) consensus.Members {
	r.Store(&wanted)
	return wanted
}

func isJunk(data []byte) bool { return bytes.HasPrefix(data, []byte("junk")) }

func (j *journal) Useful() int {
	if isJunk(j.last.Data) {
		return 0
	}
	return len(j.last.Data)
}

func (j *journal) Members() consensus.Members {
	if j.roster == nil || j.roster.Load() == nil {
		return consensus.Members{}
	}
	return *j.roster.Load()
}

func (j *journal) Apply(e consensus.Entry) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if e.Stamp < j.last.Stamp || e.Index <= j.last.Index {
		return fmt.Errorf("entry %+v follows %+v", e, j.last)
	}
	if j.readsAhead && e.Read != any(e.Index) {
		return fmt.Errorf("entry %d came with the reading of %v", e.Index, e.Read)
	}
	if string(e.Data) == "poison" {
		return errors.New("poisoned")
	}
	j.items, j.last = append(j.items, string(e.Data[:min(len(e.Data), 32)])), e
	return nil
}

func (j *journal) Restore(index uint64, snapshot []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.items, j.last = nil, consensus.Entry{Index: index}
	for item := range bytes.Lines(snapshot) {
		j.items = append(j.items, string(bytes.TrimSuffix(item, []byte("\n"))))
	}
	return nil
}

func (j *journal) Prepare(context.Context, uint64, []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.prepared++
	return j.refuse
}

func (j *journal) snapshot() (index uint64, state []byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, item := range j.items {
		state = append(state, item+"\n"...)
	}
	return j.last.Index, state
}

func (j *journal) has(item string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Contains(j.items, item)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func idsUpTo(count int) (ids []uint64) {
	for id := range uint64(count) {
		ids = append(ids, id+1)
	}
	return ids
}

func bootstrap(t testing.TB, dir disk.FS, members []uint64) {
	t.Helper()
	log := must(wal.Open(dir, wal.Options{}))
	if err := errors.Join(Bootstrap(log, members), log.Close()); err != nil {
		t.Fatal(err)
	}
}

// process is one run of a Runner.
type process struct {
	*Runner
	journal *journal
	cancel  func()
	exit    chan error
}

// farm joins Runners by links that keep order and take a fixed time.
type farm struct {
	t       testing.TB
	members []uint64
	delay   time.Duration
	disks   map[uint64]disk.FS
	roster  roster

	mu      sync.Mutex
	running map[uint64]*process
}

type parcel struct {
	data []byte
	due  time.Time
}

func newFarm(t testing.TB, count int, delay time.Duration, newDisk func() disk.FS) *farm {
	f := &farm{t: t, members: idsUpTo(count), delay: delay, disks: map[uint64]disk.FS{}, running: map[uint64]*process{}}
	for _, id := range f.members {
		f.disks[id] = newDisk()
		bootstrap(t, f.disks[id], f.members)
		f.start(id)
	}
	return f
}

func memory() disk.FS { return memdisk.New() }

func (f *farm) get(id uint64) *process {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.running[id]
}

func (f *farm) start(id uint64) {
	ctx, cancel := context.WithCancel(f.t.Context())
	type lane struct {
		to     uint64
		urgent bool
	}
	lanes := map[lane]*wake.Queue[parcel]{}
	var carriers sync.WaitGroup
	p := &process{journal: &journal{roster: &f.roster, readsAhead: true}, cancel: cancel, exit: make(chan error, 1)}
	log := must(wal.Open(f.disks[id], wal.Options{}))
	p.Runner = must(NewRunner(consensus.Config{
		Data: memdisk.New(),
		Keys: consensustest.Keys(id),
		ID:   id, Members: f.members, Log: log, Machine: p.journal,
		ReadAhead: func(e consensus.Entry) any { return e.Index },
		Send: func(to uint64, data []byte, urgent bool) {
			q := lanes[lane{to, urgent}]
			if q == nil {
				q = wake.NewQueue[parcel]()
				lanes[lane{to, urgent}] = q
				carriers.Go(func() { _ = q.Serve(ctx, f.carrier(id, to)) })
			}
			q.Push(parcel{data, time.Now().Add(f.delay)})
		},
	}))
	f.mu.Lock()
	f.running[id] = p
	f.mu.Unlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		err := p.Run(ctx)
		cancel()
		carriers.Wait()
		_ = log.Close()
		p.exit <- err
	}()
	f.t.Cleanup(func() { <-done })
}

func (f *farm) carrier(from, to uint64) func([]parcel) error {
	return func(parcels []parcel) error {
		for _, parcel := range parcels {
			time.Sleep(time.Until(parcel.due))
			if p := f.get(to); p != nil {
				p.Deliver(from, parcel.data)
			}
		}
		return nil
	}
}

func (f *farm) stop(id uint64) {
	p := f.get(id)
	p.cancel()
	if err := <-p.exit; err != nil {
		f.t.Errorf("keeper %d halted: %v", id, err)
	}
}

// await polls. Tests run it in virtual time, where waiting costs nothing.
func (f *farm) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (f *farm) awaitHealthy() (leader uint64) {
	f.t.Helper()
	f.await("every keeper to catch up", func() bool {
		return !slices.ContainsFunc(f.members, func(id uint64) bool { return f.get(id).Status().Waiting != "" })
	})
	return f.get(f.members[0]).Status().Leader
}

func (f *farm) commit(via uint64, item string) {
	f.t.Helper()
	var next time.Time
	f.await(item, func() bool {
		if time.Now().After(next) && f.get(via).Propose([]byte(item)) == nil {
			next = time.Now().Add(time.Second)
		}
		return f.get(via).journal.has(item)
	})
}

func TestRunnerBarrierSeesWhatAnyKeeperApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, 5, 10*time.Millisecond, memory)
		f.awaitHealthy()
		for _, via := range f.members {
			item := fmt.Sprint("through ", via)
			f.commit(via, item)
			var readers sync.WaitGroup
			for i := range 1000 {
				readers.Go(func() {
					p := f.get(f.members[i%5])
					if err := p.Barrier(t.Context()); err != nil || !p.journal.has(item) {
						t.Errorf("a read missed %q: %v", item, err)
					}
				})
			}
			readers.Wait()
		}
	})
}

func TestRunnerRefusesWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, 3, time.Millisecond, memory)
		leader := f.awaitHealthy()
		p := f.get(leader)
		changed := p.LeaderChanged()
		f.stop(leader%3 + 1)
		f.stop((leader+1)%3 + 1)
		if err := p.Barrier(t.Context()); !errors.Is(err, consensus.ErrNoQuorum) {
			t.Errorf("a read gave %v", err)
		}
		<-changed
		if err := p.Propose([]byte("x")); !errors.Is(err, consensus.ErrNoLeader) {
			t.Errorf("a proposal gave %v", err)
		}
		f.stop(leader)
		if err := p.Propose([]byte("x")); !errors.Is(err, consensus.ErrStopped) {
			t.Errorf("a proposal after the end gave %v", err)
		}
	})
}

func TestRunnerRefillsAWipedKeeperAcrossCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, 3, time.Millisecond, memory)
		victim := f.awaitHealthy()%3 + 1
		f.commit(1, "old")
		for _, id := range f.members {
			f.await("the entry", func() bool { return f.get(id).journal.has("old") })
			if err := f.get(id).Compact(f.get(id).journal.snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		f.commit(1, "new")
		f.stop(victim)
		f.disks[victim] = memory()
		f.start(victim)
		p := f.get(victim)
		if err := p.Barrier(t.Context()); !errors.Is(err, consensus.ErrRecovering) {
			t.Errorf("an empty keeper's read gave %v", err)
		}
		f.await("a read", func() bool { return p.Barrier(t.Context()) == nil })
		if !p.journal.has("old") || !p.journal.has("new") || p.journal.prepared != 1 {
			t.Errorf("it holds %q after %d transfers", p.journal.items, p.journal.prepared)
		}
	})
}

func TestRunnerListsAppliedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, 1, 0, memory)
		f.commit(1, "a")
		f.commit(1, "b")
		p := f.get(1)
		last, _ := p.journal.snapshot()
		var listed []string
		for e, err := range p.Entries(1, last) {
			listed = append(listed, string(must(e, err).Data))
		}
		if !slices.Equal(listed, []string{"a", "b"}) {
			t.Errorf("listed %q", listed)
		}
		if err := p.Propose(make([]byte, consensus.MaxProposal+1)); !errors.Is(err, consensus.ErrTooLarge) {
			t.Errorf("an oversized proposal gave %v", err)
		}
		if err := p.Compact(last+10, nil); err == nil {
			t.Error("compacted entries that do not exist")
		}
	})
}

func TestRunnerHaltsAndSaysWhy(t *testing.T) {
	for name, c := range map[string]struct {
		breakDisk func(*memdisk.Disk)
		cause     error
	}{
		"failed fsync": {func(d *memdisk.Disk) { d.SetFailSync(true) }, syscall.EIO},
		"full disk":    {func(d *memdisk.Disk) { d.SetFull(true) }, syscall.ENOSPC},
		"machine":      {func(*memdisk.Disk) {}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFarm(t, 1, 0, memory)
				f.commit(1, "fine")
				c.breakDisk(f.disks[1].(*memdisk.Disk))
				p := f.get(1)
				if err := p.Propose([]byte("poison")); err != nil {
					t.Fatal(err)
				}
				if err := <-p.exit; err == nil || c.cause != nil && !errors.Is(err, c.cause) {
					t.Errorf("Run returned %v", err)
				}
			})
		})
	}
}

func TestRunnerReplacesTheLeaderWithANewKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, 3, time.Millisecond, memory)
		leader := f.awaitHealthy()
		stays := leader%3 + 1
		f.commit(leader, "before")
		for _, id := range f.members {
			f.await("the entry", func() bool { return f.get(id).journal.has("before") })
			must(0, f.get(id).Compact(f.get(id).journal.snapshot()))
		}
		time.Sleep(10 * f.delay) // for a second keeper's signature
		f.members = append(slices.DeleteFunc(idsUpTo(3), func(id uint64) bool { return id == leader }), 9)
		f.disks[9] = memory()
		f.start(9)
		// Whichever keeper leads takes the steps. The one that leaves may never learn that it is out.
		changed := make(chan error, 4)
		ctx, cancel := context.WithCancel(t.Context())
		for _, id := range append([]uint64{leader}, f.members...) {
			go func() { changed <- f.get(id).ChangeMembers(ctx, f.roster.order(consensus.Members{Voters: f.members})) }()
		}
		for range f.members {
			if err := <-changed; err != nil {
				t.Fatal(err)
			}
		}
		cancel()
		if err := <-changed; err != nil && !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		f.stop(leader)
		f.stop(stays)
		f.commit(9, "after")
		if s := f.get(9).Status(); !f.get(9).journal.has("before") || !slices.Equal(s.Members, f.members) {
			t.Errorf("the new keeper has %+v", s)
		}
	})
}

// BenchmarkBurst commits 4,000 proposals of 16 KiB, spread over five keepers
// that write to real files.
func BenchmarkBurst(b *testing.B) {
	f := newFarm(b, 5, 0, func() disk.FS { return must(disk.OS(b.TempDir())) })
	f.awaitHealthy()
	opening := make([]byte, 16<<10)
	total := 0
	b.SetBytes(4000 * int64(len(opening)))
	b.ReportAllocs()
	for b.Loop() {
		for i := range 4000 {
			if err := f.get(f.members[i%5]).Propose(opening); err != nil {
				b.Fatal(err)
			}
		}
		total += 4000
		for _, id := range f.members {
			j := f.get(id).journal
			f.await("the burst", func() bool {
				j.mu.Lock()
				defer j.mu.Unlock()
				return len(j.items) == total
			})
		}
	}
}

func TestRunnerWhoseNodeHangsSaysThatItLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := memdisk.New()
		bootstrap(t, dir, idsUpTo(1))
		r := must(NewRunner(consensus.Config{ID: 1, Data: memdisk.New(), Members: idsUpTo(1), Keys: consensustest.Keys(1), Log: must(wal.Open(dir, wal.Options{}))}))
		if r.Status().Lagging {
			t.Error("it lags from the start")
		}
		// It is never run, so like a node that hangs it never ticks.
		time.Sleep((frozenMs + 1) * time.Millisecond)
		if s := r.Status(); !s.Lagging || s.Waiting == "" {
			t.Errorf("it has %+v", s)
		}
	})
}

func TestARunnerThatHasNotRunSaysThatItsLogIsUnapplied(t *testing.T) {
	c := running(t, 1)
	c.commit(1)
	c.commit(1)
	log := must(wal.Open(c.keepers[1].disk.Clone(), wal.Options{}))
	r := must(NewRunner(consensus.Config{Data: memdisk.New(), Keys: consensustest.Keys(1), ID: 1, Members: c.ids, Log: log}))
	if s := r.Status(); s.Applied >= s.Commit {
		t.Errorf("its status is %+v", s)
	}
}
