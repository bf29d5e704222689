package handover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// lastWord is the entry that ends Raft's log.
	lastWord = "end"
	delay    = 20 * time.Millisecond
)

// machine lists the words of the log, each once, and takes storeTime to store the last of Raft's.
type machine struct {
	runner    *Runner
	voters    []uint64
	storeTime time.Duration

	mu    sync.Mutex
	words []string
	stamp int64
}

func (m *machine) Apply(e consensus.Entry) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	word := string(e.Data)
	if e.Stamp < m.stamp {
		return fmt.Errorf("the stamp of entry %d falls", e.Index)
	}
	m.stamp = e.Stamp
	if slices.Contains(m.words, word) {
		return nil
	}
	m.words = append(m.words, word)
	if state := strings.Join(m.words, " "); word == lastWord {
		time.AfterFunc(m.storeTime, func() { _ = m.runner.Compact(e.Index, []byte(state)) })
	}
	return nil
}

func (m *machine) Restore(_ uint64, state []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.words = strings.Fields(string(state))
	return nil
}

func (m *machine) Prepare(context.Context, uint64, []byte) error { return nil }
func (m *machine) Members() consensus.Members                    { return consensus.Members{Voters: m.voters} }
func (m *machine) Useful() int                                   { return 0 }

func (m *machine) all() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.words)
}

func (m *machine) has(word string) bool { return slices.Contains(m.all(), word) }

// cluster is whole Runners in the test's virtual time.
type cluster struct {
	t           *testing.T
	ids         []uint64
	disks, keys map[uint64]*memdisk.Disk
	running     sync.Map // of *keeper, by ID
}

type keeper struct {
	*Runner
	*machine
	stop func()
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) openLog(id uint64) *wal.Log {
	folder, err := c.disks[id].Sub("log")
	c.must(err)
	log, err := wal.Open(folder, wal.Options{})
	c.must(err)
	return log
}

func (c *cluster) floor(id uint64) consensus.File {
	return consensus.File{Dir: c.keys[id], Name: "floor"}
}

func (c *cluster) at(id uint64) *keeper {
	k, _ := c.running.Load(id)
	return k.(*keeper)
}

func newCluster(t *testing.T, size uint64) *cluster {
	c := &cluster{t: t, disks: map[uint64]*memdisk.Disk{}, keys: map[uint64]*memdisk.Disk{}}
	for id := range size {
		c.ids = append(c.ids, id+1)
	}
	for _, id := range c.ids {
		c.disks[id], c.keys[id] = memdisk.New(), memdisk.New()
		log := c.openLog(id)
		c.must(errors.Join(replica.Bootstrap(log, c.ids), log.Close()))
		c.start(id)
	}
	time.Sleep(5 * time.Second)
	return c
}

func (c *cluster) start(id uint64) {
	const storeTime = 70 * time.Millisecond
	log, m := c.openLog(id), &machine{voters: c.ids, storeTime: time.Duration(id) * storeTime}
	r, err := NewRunner(consensus.Config{
		ID: id, Members: c.ids, Keys: consensustest.Keys(id), Log: log, Data: c.disks[id], Floor: c.floor(id), Machine: m,
		RaftHasEnded: func() bool { return m.has(lastWord) }, Send: c.linksFrom(id),
	})
	c.must(err)
	m.runner = r
	ctx, cancel := context.WithCancel(c.t.Context())
	ended := make(chan error, 1)
	go func() { ended <- r.Run(ctx) }()
	k := &keeper{r, m, sync.OnceFunc(func() {
		c.running.Delete(id)
		cancel()
		c.must(errors.Join(<-ended, log.Close()))
	})}
	c.running.Store(id, k)
	c.t.Cleanup(k.stop)
}

// linksFrom returns a keeper's Send. Its messages keep their order.
func (c *cluster) linksFrom(from uint64) func(uint64, []byte, bool) {
	type message struct {
		due  time.Time
		to   uint64
		data []byte
	}
	sent := wake.NewQueue[message]()
	go func() {
		_ = sent.Serve(c.t.Context(), func(messages []message) error {
			for _, m := range messages {
				if k, runs := c.running.Load(m.to); wake.Sleep(c.t.Context(), time.Until(m.due), nil) && runs {
					k.(*keeper).Deliver(from, m.data)
				}
			}
			return nil
		})
	}()
	return func(to uint64, data []byte, _ bool) { sent.Push(message{time.Now().Add(delay), to, data}) }
}

// log proposes a word as a keeper does: again when the leader changes, and after a second.
func (k *keeper) log(ctx context.Context, word string) {
	for !k.has(word) && ctx.Err() == nil {
		changed, patience := k.LeaderChanged(), time.Second
		if k.Propose([]byte(word)) != nil {
			patience = 0
		}
		giveUp := time.Now().Add(patience)
		for waits := true; waits; {
			waits = wake.Sleep(ctx, time.Millisecond, nil) && !k.has(word) && time.Now().Before(giveUp) && !isClosed(changed)
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (c *cluster) checkHandedOver(words ...string) {
	c.t.Helper()
	for _, id := range c.ids {
		k := c.at(id)
		c.must(k.Barrier(c.t.Context()))
		if got := k.all(); !slices.Equal(got, words) || !IsDone(k.cfg.Log) || k.Status().Waiting != "" {
			c.t.Errorf("keeper %d has %q, want %q; its status is %+v", id, got, words, k.Status())
		}
	}
}

// traffic is clients that post and read at keepers until a time.
type traffic struct {
	t          *testing.T
	end        time.Time
	lastLogged atomic.Value
}

func (tr *traffic) post(k *keeper) {
	for i := 0; time.Now().Before(tr.end); i++ {
		word, start := fmt.Sprint(k.cfg.ID, "-", i), time.Now()
		k.log(tr.t.Context(), word)
		tr.lastLogged.Store(word)
		if took := time.Since(start); took >= time.Second {
			tr.t.Errorf("%s took %v", word, took)
		}
		time.Sleep(delay)
	}
}

func (tr *traffic) read(k *keeper) {
	for ; time.Now().Before(tr.end); time.Sleep(3 * time.Millisecond) {
		word, wanted := tr.lastLogged.Load().(string)
		if err := k.Barrier(tr.t.Context()); err != nil || wanted && !k.has(word) {
			tr.t.Errorf("a read at keeper %d gave %v, and was to include %s", k.cfg.ID, err, word)
		}
		if apart := k.Now() - time.Now().UnixMilli(); max(apart, -apart) > delay.Milliseconds() {
			tr.t.Errorf("keeper %d's time is off by %d ms", k.cfg.ID, apart)
		}
	}
}

func TestNoReadFailsAndNoProposalWaitsASecond(t *testing.T) {
	for _, size := range []uint64{1, 2, 3, 5, 6} {
		synctest.Test(t, func(t *testing.T) {
			t.Log(size, "keepers")
			c := newCluster(t, size)
			tr := &traffic{t: t, end: time.Now().Add(3 * time.Second)}
			var clients sync.WaitGroup
			for _, id := range c.ids {
				clients.Go(func() { tr.post(c.at(id)) })
				clients.Go(func() { tr.read(c.at(id)) })
			}
			time.Sleep(time.Second)
			c.at(size).log(t.Context(), lastWord)
			clients.Wait()
			c.must(c.at(1).Barrier(t.Context()))
			c.checkHandedOver(c.at(1).all()...)
		})
	}
}

func TestABareMajorityNeedsNoVouchAndIsFollowedByAnyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		c.at(4).stop()
		c.at(5).stop()
		old := c.disks[3].Clone()
		for _, word := range []string{"before", lastWord, "after"} {
			c.at(2).log(t.Context(), word)
		}
		c.disks[5] = memdisk.New()
		c.start(4)
		c.start(5)
		time.Sleep(5 * time.Second)
		c.checkHandedOver("before", lastWord, "after")

		c.at(3).stop()
		c.disks[3] = old
		c.at(4).stop()
		c.start(3)
		c.start(4)
		time.Sleep(5 * time.Second)
		c.checkHandedOver("before", lastWord, "after")
		if _, err := c.disks[4].Open(replica.AttestationsFile); err == nil {
			t.Error("Raft's attestations are left")
		}
	})
}

func TestDisksFromBeforeTheHandoverStartNoRaft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		old := map[uint64]*memdisk.Disk{1: c.disks[1].Clone(), 2: c.disks[2].Clone()}
		for _, word := range []string{lastWord, "after"} {
			c.at(1).log(t.Context(), word)
		}
		time.Sleep(5 * time.Second)
		present := c.disks[2]
		for _, id := range c.ids {
			c.at(id).stop()
			c.disks[id] = old[id]
			c.start(id)
		}
		time.Sleep(10 * time.Second)
		if s := c.at(1).Status(); s.Leader != 0 || !strings.Contains(s.Waiting, "old copy") {
			t.Errorf("two old disks have %+v", s)
		}

		// The pair needs both, so the old disk must not count as an empty one.
		c.at(2).stop()
		c.disks[2] = present
		c.start(2)
		time.Sleep(10 * time.Second)
		c.checkHandedOver(lastWord, "after")
	})
}

// A keeper gets its first floor only after the handover.
func TestKnownIssueTwoOldDisksOfAPairRunOnRaft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.ids = []uint64{1, 2, 3, 4, 5, 6} // as the network file has them by now
		for _, id := range c.ids[:2] {
			c.at(id).stop()
			c.start(id)
		}
		time.Sleep(10 * time.Second)
		s := c.at(1).Status()
		knownbug.Want(t, s.Recovering, "two disks of a former pair have %+v", s)
	})
}

// The other keeper may still need this one's Raft to reach the end.
func TestAKeeperHasNoFloorUntilTheNewEngineHasCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for _, word := range []string{lastWord, "after"} {
			c.at(1).log(t.Context(), word)
			time.Sleep(5 * time.Second)
			stored, err := c.floor(1).Read()
			c.must(err)
			if !IsDone(c.at(1).cfg.Log) || (stored != nil) != (word == "after") {
				t.Errorf("after %q the floor is %x", word, stored)
			}
		}
	})
}

func TestAKeeperWaitsOnRaftForASecondAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.at(2).storeTime, c.at(3).storeTime = 20*time.Second, time.Hour
		c.at(1).log(t.Context(), lastWord)
		end := c.at(1).Status().Applied
		c.must(c.at(1).Propose([]byte("void")))
		time.Sleep(10 * time.Second)
		for id, phrase := range map[uint64]string{1: "once another keeper has too", 2: "is storing the last epoch"} {
			k := c.at(id)
			if s := k.Status(); IsDone(k.cfg.Log) || s.Commit != end || !strings.Contains(s.Waiting, phrase) {
				t.Errorf("keeper %d has %+v", id, s)
			}
		}
		c.at(1).log(t.Context(), "after")
		if got := c.at(1).all(); !slices.Equal(got, []string{lastWord, "after"}) {
			t.Errorf("the log has %q", got)
		}
	})
}
