// Package feed puts all facts and lines into one order, which is the same on every keeper, and while an epoch is open
// as once it is stored. It stores nothing. journal/feed.md has the other designs.
package feed

import (
	"context"
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The settled epochs that were read last are kept, within these bounds. docs/limits.md states them.
const (
	keptEpochs = 256
	keptBytes  = 128 << 20
	// leastKept are kept however large, or a page across two epochs would load both at each try, and never be signed in time.
	leastKept = 2
)

// Record is a keeper's own copy of the record.
type Record interface {
	View() *ledger.View
	// InMemory returns a settled epoch that waits for the store, and otherwise nil.
	InMemory(epoch uint64) ledger.Record
	Store() *epochs.Store
	// AwaitArchived returns once a settled epoch is in the store.
	AwaitArchived(ctx context.Context, epoch uint64) error
}

// Feed is safe for concurrent use.
type Feed struct {
	network []byte
	record  Record
	open    openEpoch
	settled *lru.Cache[uint64, *sequence]
	// loading lets one epoch be read from the store at a time, which bounds the cores and memory that all clients can take.
	// Epochs in a bucket have their own turn, so that a slow one holds up no reader of the others.
	loading, fetching *admit.Gate
}

// New returns the feed of the network with the given ID.
func New(network []byte, record Record) *Feed {
	settled, _ := lru.New[uint64, *sequence](keptEpochs) // it refuses only a size below 1
	served, _ := lru.New[uint64, prefix](keptEpochs)
	return &Feed{network: network, record: record, open: openEpoch{served: served}, settled: settled, loading: admit.NewGate(1), fetching: admit.NewGate(1)}
}

// Page is a run of items.
type Page struct {
	// Hashes are those of the items, end to end.
	Hashes []byte
	// Loaded is how many items had to be read from the store for it.
	Loaded  uint64
	encoded [][]byte
	onLoad  func(epoch uint64)
}

// Len returns the number of items.
func (p *Page) Len() uint64 { return uint64(len(p.Hashes) / sha256.Size) }

// Decode returns the items, without a signature.
func (p *Page) Decode() (*pb.GetFeedResponse, error) {
	answer := new(pb.GetFeedResponse)
	for _, part := range p.encoded {
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(part, answer); err != nil {
			return nil, err
		}
	}
	return answer, nil
}

// Query asks for a page.
type Query struct {
	From *pb.FeedPlace
	Size uint64
	// OnLoad, if set, is told of each epoch that is about to be loaded for it.
	OnLoad func(epoch uint64)
}

// Read returns up to Size items from a place on. A place past the end of this keeper's feed is refused with REASON_NOT_FOUND.
func (f *Feed) Read(ctx context.Context, q Query) (*Page, error) {
	from, size := q.From, q.Size
	page, index := &Page{onLoad: q.OnLoad}, from.GetIndex()
	for number := from.GetEpoch(); page.Len() < size && number-from.GetEpoch() < proof.MaxFeedEpochs; number++ {
		items, open, err := f.epoch(ctx, number, page)
		if err != nil {
			return page, err
		}
		if index > items.len() || index == items.len() && !open {
			return page, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has %d items in the feed, so none has index %d", number, items.len(), index)
		}
		items.copyTo(page, index, min(index+size-page.Len(), items.len()))
		if open {
			break
		}
		index = 0
	}
	return page, nil
}

func (f *Feed) epoch(ctx context.Context, number uint64, page *Page) (_ *sequence, open bool, _ error) {
	view := f.record.View()
	if number > view.Number() {
		return nil, false, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has not begun; the open epoch is %d", number, view.Number())
	}
	if number == view.Number() {
		if items, open, err := f.open.read(f.network, view); open {
			return &items, true, err
		}
	}
	items, err := f.settledEpoch(ctx, number, page)
	return items, false, err
}

func (f *Feed) settledEpoch(ctx context.Context, number uint64, page *Page) (*sequence, error) {
	if items, kept := f.settled.Get(number); kept {
		return items, nil
	}
	// Only the store has all lines of an epoch of earlier rules.
	if _, inMemory := f.record.InMemory(number).(*ledger.View); !inMemory {
		if err := f.record.AwaitArchived(ctx, number); err != nil {
			return nil, err
		}
	}
	turn := f.loading
	if f.record.Store().Moved(number) {
		if err := serve.ReachBucket(ctx); err != nil {
			return nil, err
		}
		turn = f.fetching
	}
	if err := turn.Enter(ctx, serve.SourceOf(ctx)); err != nil {
		return nil, err
	}
	defer turn.Leave()
	if items, kept := f.settled.Get(number); kept {
		return items, nil
	}
	if page.onLoad != nil {
		page.onLoad(number)
	}
	items, err := f.load(number)
	if err != nil {
		return nil, err
	}
	page.Loaded += items.len()
	if err := f.open.checkSettled(number, items); err != nil {
		return nil, err
	}
	f.settled.Add(number, items)
	f.evict()
	return items, nil
}

func (f *Feed) evict() {
	held := 0
	for _, items := range f.settled.Values() {
		held += items.bytes()
	}
	for held > keptBytes && f.settled.Len() > leastKept {
		_, oldest, _ := f.settled.RemoveOldest()
		held -= oldest.bytes()
	}
}
