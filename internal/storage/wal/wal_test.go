package wal

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var seeds = flag.Uint64("seeds", testmode.Pick[uint64](20, 400), "fault schedules to run")

const smallPage = 64

// small makes a short test cross many segments and miss the cache.
var small = Options{SegmentBytes: 600, CacheBytes: 500, PageBytes: smallPage}

// model is the naive twin of a Log.
type model struct {
	state                    state
	base, baseTerm, snapshot uint64
	entries                  []*raftpb.Entry
}

func (m model) last() uint64 { return m.base + uint64(len(m.entries)) }

func (m model) term(i uint64) uint64 {
	if i == m.base {
		return m.baseTerm
	}
	return m.entries[i-m.base-1].GetTerm()
}

func (m model) String() string {
	var out bytes.Buffer
	fmt.Fprintf(&out, "%v base %d/%d snapshot %d:", m.state, m.base, m.baseTerm, m.snapshot)
	for _, e := range m.entries {
		fmt.Fprintf(&out, " %d/%d/%d/%x", e.GetIndex(), e.GetTerm(), e.GetType(), disk.Checksum(e.GetData()))
	}
	return out.String()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// observe reads a Log's whole content through its public methods.
func observe(t testing.TB, l *Log) model {
	t.Helper()
	hard, _, err := l.InitialState()
	check(t, err)
	m := model{state: state{meta: string(l.Meta())}.with(hard), base: must(l.FirstIndex()) - 1}
	m.baseTerm, m.snapshot = must(l.Term(m.base)), must(l.Snapshot()).GetMetadata().GetIndex()
	m.entries, err = l.Entries(m.base+1, must(l.LastIndex())+1, math.MaxUint64)
	check(t, err)
	return m
}

func snapshotAt(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: fmt.Append(nil, "state at ", index), Metadata: &raftpb.SnapshotMetadata{
		Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}
}

func (s state) hard() *raftpb.HardState {
	return &raftpb.HardState{Term: &s.term, Vote: &s.vote, Commit: &s.commit}
}

func randomEntries(rng *rand.Rand, first, term uint64, count int) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, count)
	for i := range entries {
		data := bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(150))
		entries[i] = &raftpb.Entry{Index: new(first + uint64(i)), Term: &term, Type: new(raftpb.EntryType(rng.IntN(3))), Data: data}
	}
	return entries
}

// randomWrite does to l something that Raft might, and returns what l holds if
// it succeeds and whether that is then durable.
func randomWrite(rng *rand.Rand, l *Log, m model) (next model, durable bool, err error) {
	between := func(lo, hi uint64) uint64 { return lo + rng.Uint64N(hi-lo+1) }
	switch n := rng.IntN(20); {
	case n < 5:
		return m, true, l.Sync()
	case n < 6:
		m.state.meta = fmt.Sprint(rng.Uint32())
		return m, false, l.SetMeta([]byte(m.state.meta))
	case n < 7:
		m.state.term++
		at := between(m.state.commit+1, m.last()+5)
		m.base, m.baseTerm, m.snapshot, m.entries, m.state.commit = at, m.state.term, at, nil, at
		return m, true, l.Install(snapshotAt(at, m.baseTerm), m.state.hard())
	case n < 9:
		// The snapshot may be ahead of the commit index that was written.
		at := between(m.snapshot, m.last())
		through := between(m.base, at)
		err := l.Compact(snapshotAt(at, m.term(at)), through)
		m.state.commit = max(m.state.commit, at)
		m.base, m.baseTerm, m.snapshot, m.entries = through, m.term(through), at, m.entries[through-m.base:]
		return m, true, err
	}
	first := m.last() + 1
	if rng.IntN(4) == 0 {
		first = between(m.state.commit+1, first)
		m.state.term, m.state.vote = m.state.term+1, between(1, 5)
	}
	entries := randomEntries(rng, first, m.state.term, 1+rng.IntN(4))
	m.entries = slices.Concat(m.entries[:first-m.base-1], entries)
	m.state.commit = between(m.state.commit, (m.state.commit+m.last())/2)
	return m, false, l.Append(m.state.hard(), entries)
}

// writeUntilFailure writes at random and extends allowed, the contents that may
// be found after a power cut: the last that was durable and each since.
func writeUntilFailure(t *testing.T, rng *rand.Rand, l *Log, writes int, allowed []string) ([]string, error) {
	t.Helper()
	m := observe(t, l)
	allowed = append(allowed, m.String())
	for range writes {
		next, durable, err := randomWrite(rng, l, m)
		if durable && err == nil {
			allowed = nil
		}
		m, allowed = next, append(allowed, next.String())
		if err != nil {
			return allowed, err
		}
		if got := observe(t, l); got.String() != m.String() {
			t.Fatalf("the log holds\n%v\nwant\n%v", got, m)
		}
	}
	return allowed, nil
}

func TestFaultsLoseOnlyUnsyncedBatchesFromTheEnd(t *testing.T) {
	testmode.Full(t)
	playFaults(t, small, 0)
}

func TestATornSectorLosesNothingThatWasSynced(t *testing.T) {
	testmode.Full(t)
	playFaults(t, small, smallPage)
}

func TestPagesOfTheDefaultSizeLoseNothingThatWasSynced(t *testing.T) {
	testmode.Full(t)
	const sector = 4 << 10
	playFaults(t, Options{SegmentBytes: 8 * sector, CacheBytes: small.CacheBytes}, sector)
}

func playFaults(t *testing.T, options Options, sector int) {
	faults := []struct {
		start func(*memdisk.Disk, *rand.Rand)
		want  error
	}{
		{func(d *memdisk.Disk, rng *rand.Rand) { d.StopAfter(rng.IntN(40)) }, memdisk.ErrStopped},
		{func(d *memdisk.Disk, rng *rand.Rand) { d.StopAfter(rng.IntN(10)) }, memdisk.ErrStopped},
		{func(d *memdisk.Disk, _ *rand.Rand) { d.SetFull(true) }, syscall.ENOSPC},
		{func(d *memdisk.Disk, _ *rand.Rand) { d.SetFailSync(true) }, syscall.EIO},
	}
	for seed := range *seeds {
		rng, d := rand.New(rand.NewPCG(seed, 1)), memdisk.New()
		d.TearSectors(sector)
		l := must(Open(d, options))
		for range 12 {
			allowed, err := writeUntilFailure(t, rng, l, rng.IntN(15), nil)
			check(t, err)
			fault := faults[rng.IntN(len(faults))]
			fault.start(d, rng)
			allowed, err = writeUntilFailure(t, rng, l, 500, allowed)
			if !errors.Is(err, fault.want) {
				t.Fatalf("seed %d: got %v, want %v", seed, err, fault.want)
			}
			d.SetFull(false)
			d.SetFailSync(false)
			if err := l.Sync(); !errors.Is(err, fault.want) {
				t.Fatalf("seed %d: a write after a failure got %v", seed, err)
			}
			l = restart(t, rng, d, options)
			if got := observe(t, l).String(); !slices.Contains(allowed, got) {
				t.Fatalf("seed %d: found\n%s\nwant one of\n%q", seed, got, allowed)
			}
		}
	}
}

// failingDisk lets the folder sync, and starts to fail once a segment is opened.
type failingDisk struct{ *memdisk.Disk }

func (d failingDisk) Edit(name string) (disk.File, error) {
	d.SetFailSync(true)
	return d.Disk.Edit(name)
}

func failSegmentSync(t *testing.T, d *memdisk.Disk) {
	t.Helper()
	if _, err := Open(failingDisk{d}, small); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Open on a failing disk gave %v", err)
	}
	d.SetFailSync(false)
}

// restart kills the process or cuts the power, perhaps with more faults during
// recovery, and checks that what Open returns survives one more power cut.
func restart(t *testing.T, rng *rand.Rand, d *memdisk.Disk, options Options) *Log {
	t.Helper()
	stop := func() {
		if rng.IntN(3) == 0 {
			d.Kill()
		} else {
			d.Crash(rng)
		}
	}
	stop()
	if rng.IntN(3) == 0 {
		d.StopAfter(rng.IntN(7))
		if _, err := Open(d, options); err != nil && !errors.Is(err, memdisk.ErrStopped) {
			t.Fatal(err)
		}
		stop()
	}
	if rng.IntN(3) == 0 {
		failSegmentSync(t, d)
		stop()
	}
	l, err := Open(d, options)
	check(t, err)
	if rng.IntN(2) == 0 {
		return l
	}
	opened := observe(t, l)
	d.Crash(rng)
	l, err = Open(d, options)
	check(t, err)
	if got := observe(t, l); got.String() != opened.String() {
		t.Fatalf("Open returned\n%v\nbut a power cut left\n%v", opened, got)
	}
	return l
}
