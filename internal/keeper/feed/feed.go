// Package feed puts all facts, lines and notices into one order, which is the same on every keeper, and while an epoch is open
// as once it is stored. Its files are only a cache. journal/feed.md has the other designs.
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
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The settled epochs that were read last are kept, within these bounds. docs/limits.md states them.
const (
	keptEpochs = 256
	keptBytes  = 128 << 20
	// keptInFiles counts the items of large epochs.
	keptInFiles = 4 << 20
	// leastKept are kept however large, or a page across two epochs would load both at each try, and never be signed in time.
	leastKept = 2
)

// Folder is where in a keeper's data folder large epochs are kept in the feed's order. It is emptied at each start.
const Folder = "feed"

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
	// open is by whether the feed has notices.
	open    map[bool]*openEpoch
	settled *lru.Cache[volume, epochItems]
	files   *files
	// runLines is how many lines are sorted in memory. An epoch with more is large.
	runLines int
	// loading lets one epoch be read from the store at a time, which bounds the cores and memory that all clients can take.
	// Epochs in a bucket have their own turn, so that a slow one holds up no reader of the others.
	loading, fetching *admit.Gate
}

// volume names one epoch of one of the two feeds.
type volume struct {
	epoch       uint64
	withNotices bool
}

// epochItems are those of one epoch, in memory or in a file.
type epochItems interface {
	len() uint64
	// copyTo adds the items from one index, and before another, to a page.
	copyTo(page *Page, from, to uint64) error
}

// New returns the feed of the network with the given ID. It takes over its Folder in a data folder.
func New(network []byte, record Record, data disk.FS) (*Feed, error) {
	const runLines = 1 << 15
	settled, _ := lru.New[volume, epochItems](keptEpochs + 1) // it refuses only a size below 1
	open := map[bool]*openEpoch{false: newOpenEpoch(false), true: newOpenEpoch(true)}
	files, err := openFiles(data)
	return &Feed{
		network: network, record: record, open: open, settled: settled, files: files, runLines: runLines,
		loading: admit.NewGate(1), fetching: admit.NewGate(1),
	}, err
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

// heldItemBytes is the room that a page takes for an encoded item and its hash.
const heldItemBytes = 200

// Read returns up to Size items from a place on. A place past the end of this keeper's feed is refused with REASON_NOT_FOUND.
// The page has room among its client's calls until ctx ends.
func (f *Feed) Read(ctx context.Context, q Query) (*Page, error) {
	from, size := q.From, q.Size
	page, index := &Page{onLoad: q.OnLoad}, from.GetIndex()
	for number := from.GetEpoch(); page.Len() < size && number-from.GetEpoch() < proof.MaxFeedEpochs; number++ {
		v := volume{number, from.GetWithNotices()}
		items, open, err := f.epoch(ctx, v, page)
		if err != nil {
			return page, err
		}
		if index > items.len() || index == items.len() && !open {
			return page, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has %d items in the feed, so none has index %d", number, items.len(), index)
		}
		count := min(size-page.Len(), items.len()-index)
		if err := serve.HoldWhile(ctx, int64(count)*heldItemBytes); err != nil {
			return page, err
		}
		if err := items.copyTo(page, index, index+count); err != nil {
			f.drop(v)
			return page, err
		}
		if open {
			break
		}
		index = 0
	}
	return page, nil
}

func (f *Feed) epoch(ctx context.Context, v volume, page *Page) (_ epochItems, open bool, _ error) {
	number, view := v.epoch, f.record.View()
	if number > view.Number() {
		return nil, false, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has not begun; the open epoch is %d", number, view.Number())
	}
	if number == view.Number() {
		if items, open, err := f.open[v.withNotices].read(f.network, view); open {
			return &items, true, err
		}
	}
	items, err := f.settledEpoch(ctx, v, page)
	return items, false, err
}

func (f *Feed) settledEpoch(ctx context.Context, v volume, page *Page) (epochItems, error) {
	number := v.epoch
	if items, kept := f.settled.Get(v); kept {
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
	if err := serve.EnterWithinShare(ctx, turn); err != nil {
		return nil, err
	}
	defer turn.Leave()
	if items, kept := f.settled.Get(v); kept {
		return items, nil
	}
	if page.onLoad != nil {
		page.onLoad(number)
	}
	items, err := f.load(v)
	if err != nil {
		return nil, err
	}
	page.Loaded += items.len()
	f.settled.Add(v, items)
	f.evict()
	return items, nil
}

func (f *Feed) evict() {
	for f.settled.Len() > leastKept && f.keepsTooMuch() {
		oldest, _, _ := f.settled.GetOldest()
		f.drop(oldest)
	}
}

func (f *Feed) keepsTooMuch() bool {
	bytes, inFiles := 0, uint64(0)
	for _, items := range f.settled.Values() {
		if inMemory, ok := items.(*sequence); ok {
			bytes += inMemory.bytes()
		} else {
			inFiles += items.len()
		}
	}
	return f.settled.Len() > keptEpochs || bytes > keptBytes || inFiles > keptInFiles
}

// drop has an epoch loaded again by its next reader.
func (f *Feed) drop(v volume) {
	items, _ := f.settled.Peek(v)
	if large, inFile := items.(*file); f.settled.Remove(v) && inFile {
		large.remove()
	}
}
