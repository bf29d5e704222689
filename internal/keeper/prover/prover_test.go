package prover

import (
	"bytes"
	"errors"
	"flag"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// naiveHash is RFC 6962's definition, over facts lo to hi-1.
func (k *keeper) naiveHash(lo, hi uint64) tlog.Hash {
	if hi-lo == 1 {
		return proof.Leaf(k.network, must(k.Facts(lo, 1))[0])
	}
	mid := lo + 1<<(bits.Len64(hi-lo-1)-1)
	return tlog.NodeHash(k.naiveHash(lo, mid), k.naiveHash(mid, hi))
}

func (k *keeper) wantTrueHead(t *testing.T) {
	t.Helper()
	// A damaged file costs one refusal.
	head, err := k.ownHead(int64(k.Count()))
	if pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE {
		head, err = k.ownHead(int64(k.Count()))
	}
	if err != nil || head.Hash != k.naiveHash(0, k.Count()) {
		t.Fatalf("the head of %d facts is %v, %v", k.Count(), head, err)
	}
}

func TestTreeMatchesTheDefinitionAtEverySize(t *testing.T) {
	k := newCluster(t, 0, inMemory).keepers[0]
	for _, size := range []uint64{1, 2, 255, 256, 257, 511, 512, 777, 1024, epochFacts, epochFacts + 1, 9000} {
		k.count.Store(size)
		k.wantTrueHead(t)
	}
}

func TestProofsVerifyFromTheNetworkFileAlone(t *testing.T) {
	c := newCluster(t, 5000, inMemory)
	c.keepers[1].down.Store(true)
	// Every keeper has been replaced since.
	later := proto.CloneOf(c.network)
	later.Keepers = nil
	for _, seq := range []uint64{0, 255, 256, epochFacts, 4863, 4864, 4999} {
		p := must(c.keepers[0].prove(t.Context(), seq, 7))
		if head := must(proof.Verify(c.network, p)); head.N != 5000 || !slices.Equal(head.Keepers, []uint64{1, 3}) || proof.Facts(p)[0].GetSeq() != seq {
			t.Errorf("fact %d is proven under %+v", seq, head)
		}
		must(proof.Verify(later, p))
	}
}

func TestKeepersSignAgainOnlyForANewerFact(t *testing.T) {
	c := newCluster(t, 10, inMemory)
	k := c.keepers[0]
	old := must(k.prove(t.Context(), 3)).GetHead()
	c.grow(20)
	if must(k.prove(t.Context(), 9)).GetHead() != old {
		t.Error("an old fact got a new head")
	}
	if head := must(proof.Verify(c.network, must(k.prove(t.Context(), 10)))); head.N != 20 {
		t.Errorf("the new head has %d facts", head.N)
	}
}

func TestNoMinorityGetsAHistorySigned(t *testing.T) {
	c := newCluster(t, 600, inMemory)
	c.keepers[0].flipped.Store(5)
	if _, err := c.keepers[0].prove(t.Context(), 5); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || !strings.Contains(err.Error(), "differ") {
		t.Errorf("a false fact got %v", err)
	}
	must(proof.Verify(c.network, must(c.keepers[1].prove(t.Context(), 5))))
	c.keepers[1].down.Store(true)
	if _, err := c.keepers[2].prove(t.Context(), 5); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("one keeper alone got %v", err)
	}
}

func TestRequestsOutOfRangeAreRefused(t *testing.T) {
	k := newCluster(t, 10, inMemory).keepers[0]
	prove := func(facts ...uint64) error { _, err := k.prove(t.Context(), facts...); return err }
	prefix := func(size, treeSize uint64) error {
		_, err := k.GetPrefix(t.Context(), &pb.GetPrefixRequest{Size: size, TreeSize: treeSize})
		return err
	}
	for reason, errs := range map[pb.Reason][]error{
		pb.Reason_REASON_MALFORMED: {prove(), prove(make([]uint64, proof.MaxFacts+1)...), prefix(0, 0), prefix(0, 5), prefix(6, 5)},
		pb.Reason_REASON_NOT_FOUND: {prove(10), prove(1, math.MaxUint64), prefix(1, 11), prefix(math.MaxUint64, math.MaxUint64)},
	} {
		for i, err := range errs {
			if pb.ReasonOf(err) != reason {
				t.Errorf("request %d got %v, want %v", i, err, reason)
			}
		}
	}
}

func TestRestartRehashesOnlyTheLastBlocks(t *testing.T) {
	k := newCluster(t, 9000, inMemory).keepers[0]
	k.wantTrueHead(t)
	k.restart()
	k.record.read.Store(0)
	must(k.ownHead(9000))
	if read := k.record.read.Load(); read > 2*blockFacts {
		t.Errorf("it read %d facts", read)
	}
	k.wantTrueHead(t)
}

func TestFileOfAnotherHistoryIsNotUsed(t *testing.T) {
	k := newCluster(t, 9000, inMemory).keepers[0]
	k.wantTrueHead(t)
	k.flipped.Store(999)
	k.count.Store(1024)
	k.restart()
	k.wantTrueHead(t)
	k.count.Store(9000)
	k.wantTrueHead(t)
}

func TestLongHistoryIsRefusedUntilItIsHashed(t *testing.T) {
	k := newCluster(t, 2*stride*blockFacts, inMemory).keepers[0]
	if _, err := k.GetHead(t.Context(), nil); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("got %v", err)
	}
	k.wantTrueHead(t)
}

// FuzzTreeFile overwrites and cuts the file, as a crash or a bad disk may.
func FuzzTreeFile(f *testing.F) {
	k := newCluster(f, 2000, inMemory).keepers[0]
	want := must(k.ownHead(2000)).Hash
	whole := must(disk.ReadFile(k.Dir, treeFile))
	for at := 0; at < len(whole); at += nodeBytes - 1 {
		f.Add(uint16(at), []byte{0xff, 0}, uint16(len(whole)))
		f.Add(uint16(0), []byte{}, uint16(at))
	}
	f.Add(uint16(0), whole[nodeBytes:], uint16(len(whole)))
	f.Fuzz(func(t *testing.T, at uint16, junk []byte, size uint16) {
		data := bytes.Clone(whole)
		copy(data[int(at)%len(data):], junk)
		if err := disk.WriteFile(k.Dir, treeFile, data[:min(int(size), len(data))]); err != nil {
			t.Fatal(err)
		}
		k.restart()
		for range len(whole) / nodeBytes {
			if head, err := k.ownHead(2000); err == nil {
				if head.Hash != want {
					t.Fatal("it signed a wrong hash")
				}
				return
			}
		}
		t.Fatal("it did not repair the file")
	})
}

// watch checks every keeper twice.
func (c *cluster) watch(t *testing.T, w *proof.Watcher) error {
	for i := range 2 * len(c.keepers) {
		if _, err := w.Check(t.Context(), c.network.GetKeepers()[i%len(c.keepers)], c.keepers[i%len(c.keepers)]); err != nil {
			return err
		}
	}
	return nil
}

func TestWatcherAcceptsKeepersThatLagOrRestart(t *testing.T) {
	c := newCluster(t, 0, inMemory)
	w := proof.NewWatcher(c.network)
	for _, sizes := range [][3]uint64{{0, 0, 0}, {1, 0, 300}, {700, 256, 300}, {5, 900, 900}, {901, 900, 900}} {
		for i, k := range c.keepers {
			k.count.Store(sizes[i])
		}
		if err := c.watch(t, w); err != nil || uint64(w.Largest().N) != slices.Max(sizes[:]) {
			t.Fatalf("at sizes %v: %v, with %d facts", sizes, err, w.Largest().N)
		}
	}
}

func TestWatcherCatchesAKeeperThatShowsTwoHistories(t *testing.T) {
	for name, size := range map[string]uint64{"larger": 900, "equal": 600, "smaller": 300} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 600, inMemory)
			w, liar := proof.NewWatcher(c.network), c.keepers[1]
			if err := c.watch(t, w); err != nil {
				t.Fatal(err)
			}
			liar.flipped.Store(77)
			liar.count.Store(size)
			liar.Dir = inMemory()
			liar.restart()
			err := c.watch(t, w)
			fork, found := errors.AsType[*proof.Fork](err)
			if !found {
				t.Fatalf("got %v", err)
			}
			if proven := must(proof.VerifyFork(c.network, fork.Evidence())); !slices.Equal(proven.Smaller.Keepers, []uint64{2}) {
				t.Errorf("the evidence shows %v", proven)
			}
		})
	}
}

func TestWatcherHoldsAllKeepersToARememberedHead(t *testing.T) {
	c := newCluster(t, 600, inMemory)
	head := must(proof.RecallHead(c.network, must(c.keepers[0].prove(t.Context(), 1)).GetHead()))
	c = newCluster(t, 700, inMemory)
	for _, k := range c.keepers {
		k.flipped.Store(77)
	}
	w := proof.NewWatcher(c.network)
	w.Remember(head)
	if err := c.watch(t, w); err == nil || !strings.Contains(err.Error(), "two histories: a majority of keepers") {
		t.Errorf("got %v", err)
	}
}

var yearFacts = flag.Uint64("facts", 200_000, "the number of facts in BenchmarkLongHistory")

// BenchmarkLongHistory times one proof, and reports what the tree costs to build, reopen and keep.
func BenchmarkLongHistory(b *testing.B) {
	c := newCluster(b, *yearFacts, func() disk.FS { return must(disk.OS(b.TempDir())) })
	k, size := c.keepers[0], int64(*yearFacts)
	start := time.Now()
	must(k.tree.grow(size, math.MaxInt64))
	built := time.Since(start)
	start = time.Now()
	k.restart()
	head := must(k.ownHead(size))
	reopened := time.Since(start)
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		seq := random.Int64N(size)
		err := k.tree.read(size, func(hashes tlog.HashReader) error {
			leaf := proof.Leaf(k.network, must(k.Facts(uint64(seq), 1))[0])
			return tlog.CheckRecord(must(tlog.ProveRecord(size, seq, hashes)), size, head.Hash, seq, leaf)
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(built.Seconds(), "build-s")
	b.ReportMetric(reopened.Seconds()*1000, "reopen-ms")
	b.ReportMetric(float64(must(k.tree.file.Size()))/1e6, "file-MB")
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
}

// blockedRecord is a record whose next read waits for release, as one does behind a settlement or on a cold disk.
type blockedRecord struct {
	Record
	block   atomic.Bool
	release chan struct{}
}

func (b *blockedRecord) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	if b.block.Swap(false) {
		<-b.release
	}
	return b.Record.Facts(from, limit)
}

func TestAReadThatWaitsHoldsUpOtherProofsForOneTurnAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newCluster(t, 1000, inMemory).keepers[0]
		record := &blockedRecord{Record: k.record, release: make(chan struct{})}
		k.Record = record
		k.restart()
		prove := func(when string) {
			start := time.Now()
			must(k.GetPrefix(t.Context(), &pb.GetPrefixRequest{Size: 10, TreeSize: 1000}))
			if waited := time.Since(start); waited > longestTurn {
				t.Errorf("%s, a proof waited %v of virtual time", when, waited)
			}
		}
		prove("at first")
		record.block.Store(true)
		go func() { must(k.GetHead(t.Context(), nil)) }()
		synctest.Wait()
		prove("while a read waits")
		time.Sleep(2 * time.Second)
		close(record.release)
		synctest.Wait()
		prove("after that read")
	})
}
