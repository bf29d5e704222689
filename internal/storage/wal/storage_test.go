package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func TestRangesGiveTheErrorsThatRaftExpects(t *testing.T) {
	_, l := populated(t)
	for _, c := range []struct {
		lo, hi, maxSize uint64
		count           int
		err             error
	}{
		{10, 12, math.MaxUint64, 0, raft.ErrCompacted},
		{11, 28, math.MaxUint64, 0, raft.ErrUnavailable},
		{12, 11, math.MaxUint64, 0, raft.ErrUnavailable},
		{11, 27, math.MaxUint64, 16, nil},
		{27, 27, math.MaxUint64, 0, nil},
		{11, 27, 0, 1, nil},
		{11, 27, uint64(l.index.places[0].size + l.index.places[1].size), 2, nil},
	} {
		if entries, err := l.Entries(c.lo, c.hi, c.maxSize); len(entries) != c.count || !errors.Is(err, c.err) {
			t.Errorf("%+v: got %d entries and %v", c, len(entries), err)
		}
	}
	for i, want := range map[uint64]error{9: raft.ErrCompacted, 10: nil, 26: nil, 27: raft.ErrUnavailable} {
		if _, err := l.Term(i); !errors.Is(err, want) {
			t.Errorf("Term(%d): got %v, want %v", i, err, want)
		}
	}
}

func TestBadWritesAreRefusedAndChangeNothing(t *testing.T) {
	_, l := populated(t)
	rng, want := rand.New(rand.NewPCG(1, 1)), observe(t, l).String()
	for name, err := range map[string]error{
		"gap before":            l.Append(nil, randomEntries(rng, 28, 2, 1)),
		"gap within":            l.Append(nil, append(randomEntries(rng, 27, 2, 1), randomEntries(rng, 29, 2, 1)...)),
		"long meta":             l.SetMeta(make([]byte, MaxMetaBytes+1)),
		"old install":           l.Install(snapshotAt(10, 1), nil),
		"old compaction":        l.Compact(snapshotAt(9, 1), 9),
		"snapshot past the end": l.Compact(snapshotAt(27, 2), 20),
		"snapshot of a rival":   l.Compact(snapshotAt(20, 3), 20),
		"past the snapshot":     l.Compact(snapshotAt(20, 2), 21),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if got := observe(t, l).String(); got != want {
		t.Errorf("the log became %s", got)
	}
	check(t, l.Append(nil, randomEntries(rng, 27, 2, 1)))
}

func TestAFoundingSnapshotSurvivesAndEndsEmptiness(t *testing.T) {
	dir := must(disk.OS(t.TempDir()))
	check(t, must(Open(dir, Options{})).Close())
	l := must(Open(dir, Options{}))
	if !l.Empty() {
		t.Fatal("a new log is not empty")
	}
	check(t, l.Install(snapshotAt(0, 0), nil))
	check(t, l.Close())
	if err := l.Sync(); !errors.Is(err, ErrClosed) {
		t.Errorf("a closed log gave %v", err)
	}
	l = must(Open(dir, Options{}))
	defer l.Close()
	if got := must(l.Snapshot()); l.Empty() || !proto.Equal(got, raftpb.EnsureSnapshot(snapshotAt(0, 0))) {
		t.Fatalf("empty=%v with snapshot %v", l.Empty(), got)
	}
}

func TestMemoryAndDiskStayBounded(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 1)), memdisk.New()
	l := must(Open(d, small))
	for i := uint64(1); i <= 1000; i++ {
		check(t, l.Append(nil, randomEntries(rng, i, 1, 1)))
	}
	var cached int64
	for _, p := range l.index.places {
		if p.cached != nil {
			cached += p.size
		}
	}
	if cached == 0 || cached > small.CacheBytes {
		t.Errorf("%d bytes are cached", cached)
	}
	check(t, l.Compact(snapshotAt(1000, 1), 1000))
	if names := must(d.List()); len(names) != 2 {
		t.Errorf("a full compaction left %v", names)
	}
}

// gatedDisk holds each sync of a segment until the gate is closed.
type gatedDisk struct {
	disk.FS
	entered, gate chan struct{}
}

type gatedFile struct {
	disk.File
	*gatedDisk
}

func (d *gatedDisk) Edit(name string) (disk.File, error) {
	file, err := d.FS.Edit(name)
	return gatedFile{file, d}, err
}

func (f gatedFile) Sync() error {
	if f.gate != nil {
		f.entered <- struct{}{}
		<-f.gate
	}
	return f.File.Sync()
}

func TestReadsDoNotWaitForASync(t *testing.T) {
	d := &gatedDisk{FS: memdisk.New()}
	l := must(Open(d, Options{CacheBytes: 1}))
	d.entered, d.gate = make(chan struct{}, 2), make(chan struct{})
	check(t, l.Append(nil, randomEntries(rand.New(rand.NewPCG(1, 1)), 1, 1, 5)))
	synced := make(chan error)
	go func() { synced <- l.Sync() }()
	<-d.entered
	if got := observe(t, l); len(got.entries) != 5 {
		t.Errorf("read %v", got)
	}
	close(d.gate)
	check(t, <-synced)
}

func TestReadersBesideCompactionGetEntriesOrErrCompacted(t *testing.T) {
	rng, l := rand.New(rand.NewPCG(1, 1)), must(Open(memdisk.New(), small))
	var readers sync.WaitGroup
	done := make(chan struct{})
	for range 2 {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				first := must(l.FirstIndex())
				entries, err := l.Entries(first, must(l.LastIndex())+1, math.MaxUint64)
				if err != nil && !errors.Is(err, raft.ErrCompacted) || len(entries) > 0 && entries[0].GetIndex() != first {
					t.Errorf("from %d: got %v, %v", first, entries, err)
					return
				}
			}
		})
	}
	for last := uint64(20); last <= 10000; last += 20 {
		check(t, l.Append(nil, randomEntries(rng, last-19, 1, 20)))
		check(t, l.Compact(snapshotAt(last, 1), last-10))
	}
	close(done)
	readers.Wait()
}
