package feed

import (
	"crypto/sha256"
	"fmt"
	"math"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// contents is what a settled epoch has for the feed, beside its lines.
type contents struct {
	facts   []*pb.Fact
	books   *pb.Books
	notices notices
}

// load puts a settled epoch in order: in memory, or in a file if it is large.
func (f *Feed) load(v volume) (epochItems, error) {
	lines := &sorter{files: f.files, runLines: f.runLines}
	defer lines.close()
	c, err := f.read(v.epoch, lines.add)
	if err != nil {
		return nil, err
	}
	items := interleave(c.facts, lines.sorted, c.books)
	if v.withNotices {
		items = withNotices(items, c.notices)
	}
	all := beginningWith(f.open[v.withNotices].servedOf(v.epoch), v.epoch, encode(f.network, items))
	if len(lines.written) > 0 {
		return f.files.write(all)
	}
	small := new(sequence)
	return small, small.extend(all)
}

// read does not wait for an epoch to be archived, since a large one takes a while.
func (f *Feed) read(number uint64, take func(*pb.Line)) (contents, error) {
	settled, inMemory := f.record.InMemory(number).(*ledger.View)
	if !inMemory {
		return f.readStored(number, take)
	}
	keys := make(map[protocol.Key]bool, settled.Hosts())
	for position := range settled.Hosts() {
		keys[protocol.Key(settled.Key(position))] = true
	}
	for booked := range settled.Booked() {
		keys[protocol.Key(booked[0].GetHost())] = true
	}
	for key := range keys {
		settled.EachLine(key, take)
	}
	return contents{settled.Facts(), settled.Figures().GetBooks(), andWeights(noticesOf(settled, new(int), math.MaxInt64), settled.Summary())}, nil
}

func (f *Feed) readStored(number uint64, take func(*pb.Line)) (contents, error) {
	store := f.record.Store()
	epoch, err := store.Epoch(number)
	if err != nil {
		return contents{}, err
	}
	facts, err := epoch.Facts(epoch.Summary().GetFirstFact(), math.MaxInt)
	if err != nil {
		return contents{}, err
	}
	if err := store.EachLine(number, take); err != nil {
		return contents{}, err
	}
	figures, err := store.Figures(number)
	return contents{facts, figures.GetBooks(), andWeights(store.Notices(number), epoch.Summary())}, err
}

// beginningWith ends a settled epoch's items with an error unless they begin with all that it gave while it was open.
func beginningWith(served prefix, number uint64, all rows) rows {
	return func(yield func(archive.Row, error) bool) {
		seen, hash := uint64(0), sha256.New()
		for row, err := range all {
			if !yield(row, err) || err != nil {
				return
			}
			if seen < served.items {
				seen++
				hash.Write(row.Value[:sha256.Size])
			}
		}
		if served.items > 0 && served != (prefix{seen, [sha256.Size]byte(hash.Sum(nil))}) {
			yield(archive.Row{}, fmt.Errorf("epoch %d has settled with other items than the %d that this keeper gave of it", number, served.items))
		}
	}
}
