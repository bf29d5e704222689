package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/wake"
)

// sharedMachine lets a test look at a machine that a Runner drives.
type sharedMachine struct {
	sync.Mutex
	machine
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

type process struct {
	*Runner
	disk    *memdisk.Disk
	machine *sharedMachine
	inbox   *wake.Queue[func()]
	ended   chan error
}

// runFour starts four runners in the test's virtual time, which refuse the batch "unbearable".
func runFour(t *testing.T) []*process {
	ids := []uint64{1, 2, 3, 4}
	all := make([]*process, len(ids))
	for i, id := range ids {
		p := &process{disk: memdisk.New(), machine: &sharedMachine{machine: machine{founded: ids}}, inbox: wake.NewQueue[func()](), ended: make(chan error, 1)}
		log, err := wal.Open(p.disk, wal.Options{})
		if err == nil {
			err = Bootstrap(log, ids)
		}
		if err != nil {
			t.Fatal(err)
		}
		p.Runner, err = NewRunner(consensus.Config{
			ID: id, Members: ids, Keys: keys(id), Log: log, Machine: p.machine,
			ReadAhead: func(e consensus.Entry) any { return e.Index },
			CheckProposal: func(data []byte) error {
				return map[string]error{"unbearable": errMalformed}[string(data)]
			},
			Send: func(to uint64, data []byte, _ bool) { all[to-1].inbox.Push(func() { all[to-1].Deliver(id, data) }) },
		})
		if err != nil {
			t.Fatal(err)
		}
		all[i] = p
	}
	for _, p := range all {
		go func() { p.ended <- p.Run(t.Context()) }()
		go func() {
			_ = p.inbox.Serve(t.Context(), func(deliveries []func()) error {
				for _, deliver := range deliveries {
					deliver()
				}
				return nil
			})
		}()
	}
	time.Sleep(3 * time.Second)
	return all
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
