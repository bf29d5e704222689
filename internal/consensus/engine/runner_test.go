package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/wake"
)

// sharedMachine lets a test look at a machine that a Runner drives.
type sharedMachine struct {
	sync.Mutex
	machine
	prepared atomic.Int32
}

func (m *sharedMachine) Apply(e consensus.Entry) error {
	m.Lock()
	defer m.Unlock()
	if e.Read != e.Index {
		return fmt.Errorf("entry %d came with the reading %v", e.Index, e.Read)
	}
	return m.machine.Apply(e)
}

func (m *sharedMachine) applied() []string {
	m.Lock()
	defer m.Unlock()
	return slices.Clone(m.entries)
}

func (m *sharedMachine) Restore(index uint64, state []byte) error {
	m.Lock()
	defer m.Unlock()
	return m.machine.Restore(index, state)
}

func (m *sharedMachine) Prepare(context.Context, uint64, []byte) error {
	m.prepared.Add(1)
	return nil
}

func (m *sharedMachine) snapshot() (index uint64, state []byte) {
	m.Lock()
	defer m.Unlock()
	return m.index, m.state()
}

type process struct {
	*Runner
	disk    *memdisk.Disk
	machine *sharedMachine
	inbox   *wake.Queue[func()]
	ended   chan error
	cancel  context.CancelFunc
	// previews counts the batches that it has checked ahead.
	previews atomic.Int32
}

func (p *process) stop() {
	p.cancel()
	synctest.Wait()
}

// farm runs runners in the test's virtual time. They refuse the batch "unbearable".
type farm struct {
	t       *testing.T
	founded []uint64
	running sync.Map // of *process, by ID
}

// start runs a keeper on a new disk, which is empty unless it founds the record.
func (f *farm) start(id uint64, named []uint64, founds bool) *process {
	p := &process{disk: memdisk.New(), machine: &sharedMachine{machine: machine{founded: f.founded}}, inbox: wake.NewQueue[func()](), ended: make(chan error, 1)}
	log, err := wal.Open(p.disk, wal.Options{})
	if err == nil && founds {
		err = Bootstrap(log, f.founded)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	p.Runner, err = NewRunner(consensus.Config{
		ID: id, Members: named, Keys: keys(id), Log: log, Machine: p.machine,
		ReadAhead:  func(e consensus.Entry) any { return e.Index },
		CheckAhead: func([]byte) { p.previews.Add(1) },
		CheckProposal: func(data []byte) error {
			return map[string]error{"unbearable": errMalformed}[string(data)]
		},
		Send: func(to uint64, data []byte, _ bool) {
			if other, found := f.running.Load(to); found {
				other.(*process).inbox.Push(func() { other.(*process).Deliver(id, data) })
			}
		},
	})
	if err != nil {
		f.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	p.cancel = cancel
	f.running.Store(id, p)
	go func() { p.ended <- p.Run(ctx) }()
	go func() {
		_ = p.inbox.Serve(ctx, func(deliveries []func()) error {
			for _, deliver := range deliveries {
				deliver()
			}
			return nil
		})
	}()
	return p
}

func newFarm(t *testing.T, ids ...uint64) (f *farm, all []*process) {
	f = &farm{t: t, founded: ids}
	for _, id := range ids {
		all = append(all, f.start(id, ids, true))
	}
	time.Sleep(3 * time.Second)
	return f, all
}

func runFour(t *testing.T) []*process {
	_, all := newFarm(t, 1, 2, 3, 4)
	return all
}

func (f *farm) commit(p *process, text string) {
	f.t.Helper()
	err := p.Propose([]byte(text))
	time.Sleep(time.Second)
	if err != nil || !slices.Contains(p.machine.applied(), text) {
		f.t.Fatalf("keeper %d has not committed %q: %v, %+v", p.cfg.ID, text, err, p.Status())
	}
}

func (f *farm) compact(all []*process) {
	for _, p := range all {
		if err := p.Compact(p.machine.snapshot()); err != nil {
			f.t.Fatal(err)
		}
	}
	time.Sleep(time.Second)
}

func TestRunnerRefillsAWipedKeeperAcrossCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, all := newFarm(t, 1, 2, 3)
		victim := all[0].Status().Leader%3 + 1
		f.commit(all[0], "old")
		f.compact(all)
		f.commit(all[0], "new")
		all[victim-1].stop()
		p := f.start(victim, f.founded, false)
		if err := p.Barrier(t.Context()); !errors.Is(err, consensus.ErrRecovering) {
			t.Errorf("an empty keeper's read gave %v", err)
		}
		time.Sleep(3 * time.Second)
		if err := p.Barrier(t.Context()); err != nil || !slices.Equal(p.machine.applied(), []string{"old", "new"}) || p.machine.prepared.Load() != 1 {
			t.Errorf("after a read that gave %v, it holds %q from %d transfers", err, p.machine.applied(), p.machine.prepared.Load())
		}
	})
}

func TestRunnerReplacesTheLeaderWithANewKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, all := newFarm(t, 1, 2, 3)
		leader := all[all[0].Status().Leader-1]
		f.commit(leader, "before")
		f.compact(all)
		staying := slices.DeleteFunc(all, func(p *process) bool { return p == leader })
		wanted := consensus.Members{Voters: []uint64{staying[0].cfg.ID, staying[1].cfg.ID, 9}}
		newcomer := f.start(9, wanted.Voters, false)
		f.commit(leader, fmt.Sprint("voters ", wanted.Voters[0], wanted.Voters[1], 9))
		go func() { _ = leader.ChangeMembers(t.Context(), wanted) }() // it may never learn that it is out
		var changes errgroup.Group
		for _, p := range append(staying, newcomer) {
			changes.Go(func() error { return p.ChangeMembers(t.Context(), wanted) })
		}
		if err := changes.Wait(); err != nil {
			t.Fatal(err)
		}
		leader.stop()
		staying[0].stop()
		f.commit(newcomer, "after")
		if s := newcomer.Status(); newcomer.machine.applied()[0] != "before" || !slices.Equal(s.Members, wanted.Voters) {
			t.Errorf("the new keeper has %+v", s)
		}
	})
}

func TestABatchThatWaitsForANewLeaderIsCheckedAheadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, all := newFarm(t, 1, 2, 3, 4)
		leader := all[0].Status().Leader
		proposer, other := all[leader%4], all[(leader+1)%4]
		all[leader-1].stop()
		f.commit(proposer, "waits")
		if own, others := proposer.previews.Load(), other.previews.Load(); own != 0 || others != 1 {
			t.Errorf("its keeper checked it %d times, and another %d times", own, others)
		}
	})
}

func TestRunnersCommitReadAndCompact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := runFour(t)
		follower := all[all[0].Status().Leader%4]
		if err := errors.Join(follower.Propose([]byte("unbearable")), follower.Propose([]byte("a")), follower.Propose([]byte("b"))); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		for _, p := range all {
			if err := p.Barrier(t.Context()); err != nil || !slices.Equal(p.machine.applied(), []string{"a", "b"}) {
				t.Fatalf("after a read that gave %v, keeper %d has %q", err, p.cfg.ID, p.machine.applied())
			}
		}
		last := follower.Status().Applied
		var read []consensus.Entry
		for e, err := range follower.Entries(0, last) {
			if err != nil {
				t.Fatal(err)
			}
			read = append(read, e)
		}
		if len(read) != 2 || read[1].Index != last || !read[1].EndsBlock || read[1].Stamp != follower.Now() {
			t.Errorf("the log has %+v", read)
		}
		if follower.Compact(last+1, []byte("a\nb")) == nil {
			t.Error("an entry is compacted that is not committed")
		}
		time.Sleep(time.Second)
		for _, p := range all {
			if err := p.Compact(last, []byte("a\nb")); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		for _, err := range follower.Entries(0, last) {
			if err == nil {
				t.Error("compacted entries are still read")
			}
		}
	})
}

func TestARunnerHaltsOnAFailedSyncAndTheOthersGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := runFour(t)
		leader := all[all[0].Status().Leader-1]
		other := all[leader.cfg.ID%4]
		changed := other.LeaderChanged()
		leader.disk.SetFailSync(true)
		if err := other.Propose([]byte("a")); err != nil {
			t.Fatal(err)
		}
		if err := <-leader.ended; err == nil {
			t.Error("it ends without a reason")
		}
		for _, err := range []error{leader.Propose([]byte("b")), leader.Barrier(t.Context()), leader.Vouch(context.Background(), nil)} {
			if !errors.Is(err, consensus.ErrStopped) {
				t.Errorf("a call gave %v", err)
			}
		}
		<-changed
		time.Sleep(time.Second)
		if err := other.Barrier(t.Context()); err != nil || !slices.Equal(other.machine.applied(), []string{"a"}) {
			t.Errorf("after a read that gave %v, the keeper has %q", err, other.machine.applied())
		}
	})
}
