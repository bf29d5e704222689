package statements

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// history is a record of two spans of 256 epochs and some more, with every line that its ledger made.
type history struct {
	*Index
	net     *ledgertest.Net
	store   *epochs.Store
	archive *archive.Archive
	data    *memdisk.Disk
	lines   map[protocol.Key][]*pb.Line
	// busy claims in every epoch, and seldom is paid now and then. gone was funded and paid out in two early epochs.
	busy, seldom, gone *ledgertest.Host
}

const settledEpochs = 2*fanOut*fanOut + fanOut + 3

func (h *history) Archived() uint64 { return h.net.Open().Number() - 1 }

func (h *history) Store() *epochs.Store { return h.store }

func (h *history) InMemory(number uint64) ledger.Record {
	if open := h.net.Open(); open.Number() == number {
		return open
	}
	return nil
}

func playHistory(t *testing.T) *history {
	const score, shortPhaseMs = 256, 2000
	short := func(p *pb.Params) {
		p.WorkMs, p.ValidationMs, p.EscalationMs = shortPhaseMs, shortPhaseMs, shortPhaseMs
	}
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}, Tune: short})
	stored := get(archive.Open(memdisk.New()))
	h := &history{
		net: n, data: memdisk.New(), archive: stored, store: epochs.NewStore(stored, protocol.NetworkID(n.Network)), lines: map[protocol.Key][]*pb.Line{},
		busy: n.Hosts[0], seldom: n.Hosts[1], gone: n.NewHost("gone"),
	}
	h.Index = get(Open(h.data, h, slog.New(slog.NewTextHandler(t.Output(), nil))))
	order := func(id string, transfers ...*pb.Transfer) {
		get(0, n.Order(&pb.Order{Id: id, Transfers: transfers}).Err)
	}
	note := func(epoch *ledger.View) {
		for _, host := range []*ledgertest.Host{h.busy, h.seldom, h.gone} {
			key := protocol.Key(host.Public())
			h.lines[key] = append(h.lines[key], epoch.Lines(key)...)
		}
	}
	for epoch := 1; epoch <= settledEpochs; epoch++ {
		switch {
		case epoch == 3:
			order("in", &pb.Transfer{Host: h.gone.Public(), Name: h.gone.Name, Credit: 7})
		case epoch == 5:
			order("out", &pb.Transfer{Host: h.gone.Public(), Debit: 7})
		case epoch%(fanOut*fanOut) == 0:
			order(fmt.Sprint(epoch), slices.Repeat([]*pb.Transfer{{Host: h.seldom.Public(), Credit: 2, Debit: 1}}, 3)...)
		}
		get(0, h.busy.Claim(score, score).Err)
		n.Seal()
		get(0, h.busy.Open().Err)
		settled := n.Settle()
		get(0, h.store.Write(settled, func(func(*pb.Entry, error) bool) {}))
		note(settled.(*ledger.View))
	}
	order("open", &pb.Transfer{Host: h.busy.Public(), Debit: 1}, &pb.Transfer{Host: h.seldom.Public(), Credit: 1})
	note(n.Open())
	return h
}

// list returns the lines of all of a query's pages, and the most files that one page read.
func (h *history) list(q Query) (lines []*pb.Line, mostReads int) {
	for {
		page := get(h.List(q))
		lines, mostReads = append(lines, page.Lines...), max(mostReads, page.Reads)
		if q.From = page.Next; q.From == (Place{}) {
			return lines, mostReads
		}
	}
}

// checkQueries compares pages of many sizes, over many ranges, with the lines that the ledger made.
func (h *history) checkQueries(t *testing.T) {
	t.Helper()
	random, open := rand.New(rand.NewPCG(1, 1)), h.net.Open().Number()
	for key, all := range h.lines {
		for try := range 8 {
			q := Query{Key: key, First: 1, Last: open, OldestFirst: try%2 == 0, Size: 1 + random.IntN(len(all)/2)}
			if try >= 4 {
				q.First, q.Last = 1+random.Uint64N(open/2), open/3+random.Uint64N(open/2)
			}
			want := slices.DeleteFunc(slices.Clone(all), func(l *pb.Line) bool { return l.GetEpoch() < q.First || l.GetEpoch() > q.Last })
			if q.TransfersOnly = try%3 == 0; q.TransfersOnly {
				want = slices.DeleteFunc(want, func(l *pb.Line) bool { return l.GetOrder() == "" })
			}
			if !q.OldestFirst {
				slices.Reverse(want)
			}
			if got, _ := h.list(q); !slices.EqualFunc(got, want, func(a, b *pb.Line) bool { return proto.Equal(a, b) }) {
				t.Fatalf("%+v gives %d lines, which are not the ledger's %d", q, len(got), len(want))
			}
		}
	}
	if found := get(h.KeyOf(h.gone.Name, open, nil)); len(found.Items) != 1 || string(found.Items[0]) != string(h.gone.Public()) {
		t.Errorf("the name of an account that is gone leads to %+v", found)
	}
}

func (h *history) readsForIdleAccount() int {
	_, reads := h.list(Query{Key: protocol.Key(h.gone.Public()), First: 1, Last: h.net.Open().Number(), Size: 100})
	return reads
}

func TestPagesHoldTheLedgersLinesWhateverTheStateOfTheIndex(t *testing.T) {
	testmode.Full(t)
	h := playHistory(t)
	for key, lines := range h.lines {
		if held := get(protocol.AddUp(0, lines)); held != protocol.Total(h.net.Open().Standing(key[:]).GetAccount()) {
			t.Errorf("the lines of %x come to %d", key, held)
		}
	}
	h.checkQueries(t)
	unindexed := h.readsForIdleAccount()

	get(0, h.Build(t.Context()))
	h.checkQueries(t)
	indexed := h.readsForIdleAccount()
	if indexed > fanOut || unindexed < settledEpochs {
		t.Errorf("an idle account's page takes %d reads with the index, and %d without", indexed, unindexed)
	}

	files := get(h.dir.List())
	for i, name := range files {
		if i%2 == 0 || strings.Contains(name, "256") {
			file := get(h.dir.Edit(name))
			get(file.WriteAt([]byte("damage"), get(file.Size())/2))
			get(0, file.Close())
		}
	}
	h.checkQueries(t)
	synctest.Test(t, func(t *testing.T) {
		running := get(Open(h.data, h, h.log))
		go running.Run(t.Context()) //nolint:errcheck // it only returns nil
		for range len(files) {
			get(running.List(Query{Key: protocol.Key(h.busy.Public()), First: 1, Last: settledEpochs, Size: 2 * settledEpochs}))
			time.Sleep(buildPause)
		}
	})
	if again := get(h.dir.List()); !slices.Equal(again, files) || h.readsForIdleAccount() != indexed {
		t.Errorf("the index was made again as %v", again)
	}
}

// largestOwner returns a history in whose every epoch one key has as many lines as an owner has sweeps at most.
func largestOwner(tb testing.TB) (*history, Query) {
	n := ledgertest.New(tb, ledgertest.Config{Weights: []uint64{1, 0}})
	h := &history{net: n, store: epochs.NewStore(get(archive.Open(memdisk.New())), protocol.NetworkID(n.Network))}
	h.Index = get(Open(memdisk.New(), h, slog.New(slog.DiscardHandler)))
	key := n.Hosts[1].Public()
	for epoch := range readsAtOnce + 1 {
		sweeps := slices.Repeat([]*pb.Transfer{{Host: key, Credit: 1}}, protocol.MaxMachines)
		get(0, n.Order(&pb.Order{Id: fmt.Sprint(epoch), Transfers: sweeps}).Err)
		get(0, h.store.Write(n.Settle(), func(func(*pb.Entry, error) bool) {}))
	}
	return h, Query{Key: protocol.Key(key), First: 2, Last: h.Archived(), Size: 1}
}

func TestAPageCountsAllTheLinesThatItRead(t *testing.T) {
	testmode.Full(t)
	h, query := largestOwner(t)
	if page := get(h.List(query)); len(page.Lines) != 1 || page.LinesRead != readsAtOnce*protocol.MaxMachines {
		t.Errorf("a page of %d lines counts %d as read", len(page.Lines), page.LinesRead)
	}
}

func BenchmarkPageOfTheLargestOwner(b *testing.B) {
	h, query := largestOwner(b)
	for b.Loop() {
		get(h.List(query))
	}
}

// copyLatestTransfers also checks that older copies are dropped.
func (h *history) copyLatestTransfers(t *testing.T) {
	t.Helper()
	for _, h.CopiedEpochs = range []uint64{3 * fanOut, 2 * fanOut} {
		get(0, h.Build(t.Context()))
		copies := slices.DeleteFunc(get(h.dir.List()), func(name string) bool { return !strings.HasSuffix(name, transfersPart) })
		if uint64(len(copies)) != h.CopiedEpochs || slices.Max(copies) != transfersFile(settledEpochs).Name() {
			t.Errorf("of %d epochs, there are the copies %v", h.CopiedEpochs, copies)
		}
	}
}

func TestTheLatestTransfersAreReadFromCopiesUnlessThoseAreDamaged(t *testing.T) {
	testmode.Full(t)
	const paidIn = 2 * fanOut * fanOut
	h := playHistory(t)
	q := Query{Key: protocol.Key(h.seldom.Public()), First: paidIn, Last: paidIn, Size: 100, TransfersOnly: true}
	want := get(h.List(q)).Lines
	h.copyLatestTransfers(t)
	for _, damaged := range []bool{false, true} {
		var readArchive bool
		q.Reach = func(uint64) error { readArchive = true; return nil }
		got := get(h.List(q)).Lines
		if len(got) == 0 || fmt.Sprint(got) != fmt.Sprint(want) || readArchive != damaged {
			t.Errorf("with damage: %t, it reads the archive: %t, and gives %v", damaged, readArchive, got)
		}
		get(0, disk.WriteFile(h.dir, transfersFile(paidIn).Name(), []byte("rot")))
	}
}

func TestALostEpochCostsTheIndexOnlyTheFilesThatNeedIt(t *testing.T) {
	testmode.Full(t)
	const lost = settledEpochs - fanOut
	h := playHistory(t)
	get(0, h.archive.Remove(archive.File{Epoch: lost, Part: archive.Index}))
	h.CopiedEpochs = 2 * fanOut
	if h.Build(t.Context()) == nil {
		t.Error("the loss is not reported")
	}
	for _, f := range []archive.File{transfersFile(lost - 1), span{1, fanOut * fanOut}.file()} {
		if !get(h.files.Exists(f)) {
			t.Errorf("%s was not made", f.Name())
		}
	}
}
