package host

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// hanging is a folder in which no call returns, from when hung is set until release is closed.
type hanging struct {
	disk.FS
	hung    atomic.Bool
	release chan struct{}
}

func newHanging(tb testing.TB, dir disk.FS) *hanging {
	d := &hanging{FS: dir, release: make(chan struct{})}
	tb.Cleanup(func() { close(d.release) })
	return d
}

func (d *hanging) wait() disk.FS {
	if d.hung.Load() {
		<-d.release
	}
	return d.FS
}

func (d *hanging) Create(name string) (disk.File, error) { return d.wait().Create(name) }
func (d *hanging) Open(name string) (disk.File, error)   { return d.wait().Open(name) }
func (d *hanging) List() ([]string, error)               { return d.wait().List() }
func (d *hanging) Sub(name string) (disk.FS, error)      { return d.wait().Sub(name) }

// The hang outlasts the epoch that it began in, and the host.
func TestHungDiskCostsNoPayAndDoesNotHoldUpAStop(t *testing.T) {
	testmode.Full(t)
	for name, hangsAt := range map[string]func(*pb.Epoch) bool{
		"the read at the start": nil, "a raise": claimed, "a receipt": sealed,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const target = 200_000
				r, dir := newRecord(t, target), newHanging(t, memdisk.New())
				dir.hung.Store(hangsAt == nil)
				h := r.start(0, Plan{Target: target, Work: slowWork}, onDisk(dir))
				if hangsAt != nil {
					r.until(hangsAt)
					dir.hung.Store(true)
				}
				r.wantPaid(r.settle(), 0, target)
				r.wantPaid(r.settle(), 0, target)
				h.log.want(t, `msg="cannot save the outputs" why="the disk has not answered`)
				h.log.want(t, `msg="cannot keep a receipt" why="the disk has not answered`)
				h.stop()
			})
		})
	}
}

func TestSavedOutputsThatArriveLateAreStillUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = 400_000
		r, saved := newRecord(t, target), memdisk.New()
		plan := Plan{Target: target, Work: slowWork}
		h := r.start(0, plan, onDisk(saved), oneCore)
		r.sleepUntil(r.until(working).GetSealAt() - 1000)
		h.stop()
		r.until(sealed)
		dir := &hanging{FS: saved, release: make(chan struct{})}
		dir.hung.Store(true)
		h = r.start(0, plan, onDisk(dir), oneCore)
		time.Sleep(5 * time.Second)
		close(dir.release)
		r.wantPaid(r.settle(), 0, target)
		if units := h.Counters().Units.Load(); units == 0 || units > target/4 {
			t.Errorf("computed %d units again, while the disk took 5 s", units)
		}
	})
}

func TestFullDiskHoldsNoClaimBackAndTheSaveIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, testScore), memdisk.New()
		dir.SetFull(true)
		h := r.start(0, honest, onDisk(dir))
		e := r.until(claimed)
		r.sleepUntil(e.GetSealAt() - 14_000)
		h.log.want(t, "cannot save the outputs")
		dir.SetFull(false)
		r.until(sealed)
		if units := r.savedTree(t, dir, e).Units(); units != testScore {
			t.Errorf("by the seal %d units are saved", units)
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestEachWarningOfAFullDiskSaysWhatARestartWouldCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := moduleRecord(t, unseenModule(), 1), memdisk.New()
		dir.SetFull(true)
		h := r.start(0, honest, onDisk(dir))
		r.wantPaid(r.settle(), 0, testScore)
		for warning, cost := range map[string]string{
			"cannot save the outputs":             "a restart would compute them again",
			"cannot keep the challenge":           "the host would wait for the keepers",
			"cannot keep the module":              "the host would wait for the keepers",
			"cannot note that the work has begun": "it would lose the epoch's pay",
		} {
			line := fmt.Sprintf(`level=WARN msg=%q why=.+ advice=".*%s\. Free or repair the disk`, warning, cost)
			if !regexp.MustCompile(line).MatchString(h.log.String()) {
				t.Errorf("the log lacks %s:\n%s", line, &h.log)
			}
		}
	})
}

func TestEachClaimsOutputsSurviveAPowerCutSoonAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, testScore), memdisk.New()
		posted := make(chan *pb.Claim, protocol.MaxRaises)
		spy := &tap{after: func(request, _ proto.Message) error {
			if q, ok := request.(*pb.PostClaimRequest); ok {
				posted <- q.GetClaim()
			}
			return nil
		}}
		r.start(0, Plan{Target: puzzle.MaxScore, Work: slowWork}, onDisk(dir), oneCore, spy.install)
		for range postsAShortEpoch {
			c := <-posted
			synctest.Wait()
			dir.Crash(nil)
			saved := r.savedTree(t, dir, &pb.Epoch{Number: c.GetEpoch(), Challenge: c.GetChallenge()})
			if !bytes.Equal(saved.Tree(saved.Units()).Root(), c.GetRoot()) {
				t.Errorf("a power cut at a claim of %d left %d units", c.GetScore(), saved.Units())
			}
		}
	})
}

// savedTree returns what host 0 has saved of its work in an epoch.
func (r *record) savedTree(tb testing.TB, dir disk.FS, e *pb.Epoch) *puzzle.Builder {
	tb.Helper()
	network, key := r.net.Operator.Network, r.net.Hosts[0].Public()
	saved := outputs{tree: puzzle.Compact.NewBuilder(puzzle.NewSalt(network, e.GetNumber(), key), defaultTreeWidth)}
	if err := saved.load(dir, puzzle.NewJob(network, e.GetNumber(), e.GetChallenge(), key)); err != nil {
		tb.Fatal(err)
	}
	return saved.hashed()
}

// keptReceipts returns the receipts in a network's file of an epoch. Every line must be whole.
func keptReceipts(tb testing.TB, dir disk.FS, network []byte, epoch uint64) (kept []*pb.Receipt) {
	tb.Helper()
	for _, name := range []string{"receipts", fmt.Sprintf("%x", network[:8])} {
		var err error
		if dir, err = dir.Sub(name); err != nil {
			tb.Fatal(err)
		}
	}
	text, _ := disk.ReadFile(dir, fmt.Sprintf("epoch-%d.jsonl", epoch)) // a missing file has no receipts
	for line := range bytes.Lines(text) {
		receipt := new(pb.Receipt)
		if err := protojson.Unmarshal(line, receipt); err != nil {
			tb.Errorf("%q is no receipt: %v", line, err)
		}
		kept = append(kept, receipt)
	}
	return kept
}

var testNetwork = bytes.Repeat([]byte{1}, 32)

// keepAll has a new process keep receipts of some epochs, and stop.
func keepAll(tb testing.TB, dir disk.FS, network []byte, epochs ...uint64) {
	h := New(Config{Network: network, Dir: dir})
	for _, epoch := range epochs {
		h.receipts.keep(endedContext(tb), &pb.Receipt{Epoch: epoch, Signature: make([]byte, 64)})
	}
	h.receipts.flush(tb.Context())
}

func TestHostKeepsAReceiptOfEachBallotDurably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, equalWeights(3)...), memdisk.New()
		r.startFrom(1, honest)
		h := r.start(0, Plan{Vote: slowVote(2 * shortestHold)}, onDisk(dir))
		r.settle()
		dir.Crash(nil)
		kept := keptReceipts(t, dir, r.net.Operator.Network, 1)
		if ballots := h.Counters().Ballots.Load(); ballots < 2 || uint64(len(kept)) != ballots {
			t.Errorf("%d receipts of %d ballots survive", len(kept), ballots)
		}
	})
}

func TestPowerCutAtAnyPointTearsNoReceipt(t *testing.T) {
	const mostChanges = 16
	var counts []int
	for changes := range mostChanges {
		dir := memdisk.New()
		keepAll(t, dir, testNetwork, 1)
		dir.StopAfter(changes)
		keepAll(t, dir, testNetwork, 1)
		dir.Crash(rand.New(rand.NewPCG(1, uint64(changes))))
		counts = append(counts, len(keptReceipts(t, dir, testNetwork, 1)))
	}
	if slices.Min(counts) != 1 || counts[mostChanges-1] != 2 {
		t.Errorf("after each power cut, the numbers of receipts are %v", counts)
	}
}

func TestReceiptsAreKeptByNetworkAndEpochForAMonth(t *testing.T) {
	dir, other := memdisk.New(), []byte(strings.Repeat("n", 32))
	keepAll(t, dir, other, 1)
	keepAll(t, dir, testNetwork, 1, 2, 2, keptEpochs+1)
	for epoch, want := range map[uint64]int{1: 0, 2: 2, keptEpochs + 1: 1} {
		if kept := keptReceipts(t, dir, testNetwork, epoch); len(kept) != want {
			t.Errorf("epoch %d has %d receipts, want %d", epoch, len(kept), want)
		}
	}
	if kept := keptReceipts(t, dir, other, 1); len(kept) != 1 {
		t.Errorf("the other network has %d receipts", len(kept))
	}
}

func TestReceiptsWaitForAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := memdisk.New()
		dir.SetFull(true)
		h := New(Config{Network: testNetwork, Dir: dir})
		for range maxUnwrittenReceipts + 1 {
			h.receipts.keep(t.Context(), &pb.Receipt{Epoch: 1})
		}
		time.Sleep(time.Minute)
		dir.SetFull(false)
		h.receipts.flush(t.Context())
		if kept := keptReceipts(t, dir, testNetwork, 1); len(kept) != maxUnwrittenReceipts {
			t.Errorf("%d receipts were kept", len(kept))
		}
	})
}
