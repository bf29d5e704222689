package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const score = 256

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type record struct {
	*ledgertest.Net
	store *epochs.Store
}

func (r record) Store() *epochs.Store { return r.store }

// unarchived is a record whose last settled epoch is still in memory.
type unarchived struct{ record }

func (r unarchived) InMemory(uint64) ledger.Record { return r.Settled }

func (record) InMemory(uint64) ledger.Record { return nil }

func (record) AwaitArchived(context.Context, uint64) error { return nil }

func newRecord(t *testing.T, hosts int) record {
	short := func(p *pb.Params) { p.WorkMs, p.ValidationMs, p.EscalationMs = 2000, 2000, 2000 }
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, hosts), Tune: short})
	return record{n, epochs.NewStore(get(archive.Open(memdisk.New())), protocol.NetworkID(n.Network))}
}

func (r record) archive() {
	if r.Settled != nil {
		get(0, r.store.Write(r.Settled, func(func(*pb.Entry, error) bool) {}))
	}
}

// reader follows a feed of its own.
type reader struct {
	*Feed
	next  *pb.FeedPlace
	items []*pb.FeedItem
}

func (r record) newReader() *reader {
	return &reader{Feed: get(New(protocol.NetworkID(r.Network), r, memdisk.New())), next: &pb.FeedPlace{Epoch: 1}}
}

func (r *reader) catchUp(t *testing.T, size uint64) {
	t.Helper()
	for page := get(r.Read(t.Context(), Query{From: r.next, Size: size})); page.Len() > 0; page = get(r.Read(t.Context(), Query{From: r.next, Size: size})) {
		var hashes []byte
		for _, item := range get(page.Decode()).GetItems() {
			r.next = proof.Item{FeedItem: item, Cursor: proof.Cursor{Epoch: r.next.GetEpoch(), Index: r.next.GetIndex(), WithNotices: r.next.GetWithNotices()}}.Next()
			r.items, hashes = append(r.items, item), append(hashes, proof.FeedItemHash(r.network, item)...)
		}
		if page.Len() > size || !bytes.Equal(hashes, page.Hashes) {
			t.Fatalf("a page of %d items is longer than %d, or has the hashes of others", page.Len(), size)
		}
	}
}

func equalItems[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}

// playBusyEpoch gives orders in every phase, several at one stamp, and at the stamps of outcomes. One host cheats.
func playBusyEpoch(r record, random *rand.Rand) {
	orders := func() {
		for range random.IntN(3) {
			transfer := func() *pb.Transfer {
				return &pb.Transfer{Host: r.Hosts[random.IntN(len(r.Hosts))].Public(), Credit: random.Uint64N(9), Debit: 1 + random.Uint64N(9)}
			}
			get(0, r.Order(&pb.Order{Id: fmt.Sprint(random.Uint64()), Transfers: []*pb.Transfer{transfer(), transfer()}, SkipShort: true}).Err)
		}
	}
	orders()
	for i, h := range r.Hosts {
		get(0, h.Claim(score, score*uint64(min(i, 1))).Err)
	}
	r.Seal()
	for _, h := range r.Hosts {
		get(0, h.Open().Err)
		orders()
		r.Rule()
		orders()
	}
	number := r.Open().Number()
	r.RunWhile(func() bool {
		orders()
		return r.Open().Number() == number
	})
	r.RunWhile(func() bool { return r.Open().Phase() < pb.Phase_PHASE_WORK })
}

func TestItemsKeepTheirPlacesOnceTheirEpochIsStoredAndAddUpToTheBooks(t *testing.T) {
	testmode.Full(t)
	r := newRecord(t, 5)
	live, random := r.newReader(), rand.New(rand.NewPCG(1, 2))
	live.record = unarchived{r}
	r.OnEntry = func(*pb.Entry) {
		live.catchUp(t, 3)
		r.archive()
	}
	var facts []*pb.Fact
	statements := map[protocol.Key][]*pb.Line{}
	for range 3 {
		playBusyEpoch(r, random)
		facts = append(facts, r.Settled.Facts()...)
		for _, h := range r.Hosts {
			key := protocol.Key(h.Public())
			statements[key] = append(statements[key], r.Settled.(*ledger.View).Lines(key)...)
		}
	}
	live.catchUp(t, 3)
	late := r.newReader()
	late.catchUp(t, proof.MaxFeedItems)
	if !equalItems(live.items, late.items) {
		t.Fatalf("a reader that kept up got %d items, and a later one %d others", len(live.items), len(late.items))
	}

	totals, settled := new(protocol.Totals), 0
	for _, item := range late.items {
		line, key := item.GetLine(), protocol.Key{}
		copy(key[:], line.GetHost())
		switch {
		case settled == 3:
		case item.GetBooks() != nil:
			settled++
			if !proto.Equal(item.GetBooks().GetTotals(), totals.Message()) {
				t.Errorf("the lines come to %v, and the books are %v", totals, item)
			}
		case line != nil && proto.Equal(line, statements[key][0]):
			statements[key] = statements[key][1:]
			get(0, totals.Add(line))
		case proto.Equal(item.GetFact(), facts[0]):
			facts = facts[1:]
		default:
			t.Fatalf("%v is out of its turn", item)
		}
	}
	if len(facts) > 0 || settled != 3 || totals.Burnt.Low == 0 || totals.Rewarded.Low == 0 {
		t.Errorf("%d facts are left after %d epochs, with totals of %v", len(facts), settled, totals)
	}
}

func TestAnOrdersLinesAppearBeforeTheSettlement(t *testing.T) {
	r := newRecord(t, 1)
	get(0, r.Order(&pb.Order{Id: "deposit", Transfers: []*pb.Transfer{{Host: r.Hosts[0].Public(), Credit: 7}}}).Err)
	r.Tick()
	live := r.newReader()
	live.catchUp(t, 1)
	if len(live.items) != 2 || live.items[1].GetLine().GetOrder() != "deposit" {
		t.Errorf("the feed has %v", live.items)
	}
}

func TestASettledEpochThatDiffersFromWhatWasServedIsRefused(t *testing.T) {
	served, settled := newRecord(t, 1), newRecord(t, 1)
	for credit, r := range map[uint64]record{7: served, 8: settled} {
		get(0, r.Order(&pb.Order{Id: "deposit", Transfers: []*pb.Transfer{{Host: r.Hosts[0].Public(), Credit: credit}}}).Err)
		r.Tick()
	}
	live := served.newReader()
	live.catchUp(t, 1)
	settled.Settle()
	settled.archive()
	live.record = settled
	for _, epoch := range []uint64{1, 2, 1} {
		_, err := live.Read(t.Context(), Query{From: &pb.FeedPlace{Epoch: epoch}, Size: 1})
		if (err != nil) != (epoch == 1) {
			t.Errorf("epoch %d gives %v", epoch, err)
		}
	}
}

func TestPagesAreBoundedAndPlacesPastTheEndRefused(t *testing.T) {
	testmode.Full(t)
	r := newRecord(t, 1)
	for range proof.MaxFeedEpochs + 2 {
		r.Settle()
		r.archive()
	}
	f, open := r.newReader(), r.Open().Number()
	// An epoch with no claim has its settlement and its books.
	if page := get(f.Read(t.Context(), Query{From: &pb.FeedPlace{Epoch: 2}, Size: proof.MaxFeedItems})); page.Len() != 2*proof.MaxFeedEpochs || page.Loaded != page.Len() {
		t.Errorf("a page has %d items, of which %d were loaded", page.Len(), page.Loaded)
	}
	if page := get(f.Read(t.Context(), Query{From: &pb.FeedPlace{Epoch: 2}, Size: proof.MaxFeedItems})); page.Loaded != 0 {
		t.Errorf("%d items were loaded again", page.Loaded)
	}
	var loaded []uint64
	get(f.Read(t.Context(), Query{From: &pb.FeedPlace{Epoch: 1}, Size: 9, OnLoad: func(epoch uint64) { loaded = append(loaded, epoch) }}))
	if !slices.Equal(loaded, []uint64{1}) {
		t.Errorf("it told of loading epochs %v", loaded)
	}
	for _, place := range []*pb.FeedPlace{{Epoch: 2, Index: 2}, {Epoch: open, Index: 1}, {Epoch: open + 1}, {Epoch: 1 << 63, Index: 1 << 63}} {
		if _, err := f.Read(t.Context(), Query{From: place, Size: 1}); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
			t.Errorf("%v gives %v", place, err)
		}
	}
}

func TestTwoEpochsAreKeptHoweverLarge(t *testing.T) {
	f := get(New(nil, nil, memdisk.New()))
	large := &sequence{encoded: make([]byte, 0, keptBytes+1)}
	f.settled.Add(volume{epoch: 1}, new(sequence))
	f.settled.Add(volume{epoch: 2}, large)
	f.settled.Add(volume{epoch: 3}, large)
	f.evict()
	if kept := f.settled.Keys(); !slices.Equal(kept, []volume{{epoch: 2}, {epoch: 3}}) {
		t.Errorf("epochs %v are kept", kept)
	}
}

func TestLargeEpochsAreSortedInFilesAndLoadedOnce(t *testing.T) {
	r, random, data := newRecord(t, 5), rand.New(rand.NewPCG(1, 2)), memdisk.New()
	for range 3 {
		playBusyEpoch(r, random)
		r.archive()
	}
	small, large := r.newReader(), r.newReader()
	large.Feed = get(New(small.network, r, data))
	large.runLines = 7
	small.catchUp(t, proof.MaxFeedItems)
	large.catchUp(t, 5)
	folder := get(data.Sub(Folder))
	files := get(archive.List(folder))
	if !equalItems(small.items, large.items) || len(files) != 3 {
		t.Fatalf("it gives %d items from %d files, and %d others from memory", len(large.items), len(files), len(small.items))
	}
	first := Query{From: &pb.FeedPlace{Epoch: 1}, Size: proof.MaxFeedItems}
	if page := get(large.Read(t.Context(), first)); page.Loaded > 0 {
		t.Errorf("%d items were loaded again", page.Loaded)
	}

	get(0, disk.WriteFile(folder, files[0].Name(), []byte("rot")))
	_, err := large.Read(t.Context(), first)
	if _, halts := errors.AsType[*disk.CorruptError](err); halts || err == nil {
		t.Errorf("a damaged file gives %v", err)
	}
	if page := get(large.Read(t.Context(), first)); !equalItems(get(page.Decode()).GetItems(), small.items) {
		t.Error("the damaged file was not made again")
	}
	get(New(small.network, r, data))
	if left := get(archive.List(folder)); len(left) > 0 {
		t.Errorf("a start leaves %v", left)
	}
}
