package feed

import (
	"crypto/sha256"
	"math"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// usualItemBytes is a little more than most encoded items take, so that few sequences are copied as they grow.
const usualItemBytes = 100

// contents is what a settled epoch has for the feed.
type contents struct {
	facts []*pb.Fact
	lines []*pb.Line
	books *pb.Books
}

// load makes a settled epoch's sequence. A large one takes a while to be archived, and is not waited for.
func (f *Feed) load(number uint64) (*sequence, error) {
	if view, inMemory := f.record.InMemory(number).(*ledger.View); inMemory {
		return contentsOf(view).sequence(f.network)
	}
	stored, err := f.readStored(number)
	if err != nil {
		return nil, err
	}
	return stored.sequence(f.network)
}

func contentsOf(settled *ledger.View) contents {
	keys := make(map[protocol.Key]bool, settled.Hosts())
	for position := range settled.Hosts() {
		keys[protocol.Key(settled.Key(position))] = true
	}
	for booked := range settled.Booked() {
		keys[protocol.Key(booked[0].GetHost())] = true
	}
	c := contents{facts: settled.Facts(), books: settled.Figures().GetBooks()}
	for key := range keys {
		c.lines = append(c.lines, settled.Lines(key)...)
	}
	return c
}

func (f *Feed) readStored(number uint64) (contents, error) {
	store := f.record.Store()
	epoch, err := store.Epoch(number)
	if err != nil {
		return contents{}, err
	}
	facts, err := epoch.Facts(epoch.Summary().GetFirstFact(), math.MaxInt)
	if err != nil {
		return contents{}, err
	}
	lines, err := store.AllLines(number)
	if err != nil {
		return contents{}, err
	}
	figures, err := store.Figures(number)
	return contents{facts, lines, figures.GetBooks()}, err
}

func (c contents) sequence(network []byte) (*sequence, error) {
	count := len(c.facts) + len(c.lines) + 1
	items := &sequence{encoded: make([]byte, 0, count*usualItemBytes), ends: make([]int, 0, count), hashes: make([]byte, 0, count*sha256.Size)}
	if err := items.extend(network, c.facts, c.lines); err != nil {
		return nil, err
	}
	return items, items.add(network, &pb.FeedItem{Kind: &pb.FeedItem_Books{Books: c.books}})
}
