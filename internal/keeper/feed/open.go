package feed

import (
	"iter"
	"slices"
	"sort"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// openEpoch is the open epoch's sequence, as far as it has been asked for.
type openEpoch struct {
	withNotices bool
	mu          sync.Mutex
	progress
	// served has what earlier epochs gave while they were open.
	served *lru.Cache[uint64, prefix]
}

func newOpenEpoch(withNotices bool) *openEpoch {
	served, _ := lru.New[uint64, prefix](keptEpochs) // it refuses only a size below 1
	return &openEpoch{withNotices: withNotices, served: served}
}

type progress struct {
	number   uint64
	sequence sequence
	// facts, lines and notices count those of the ledger that the sequence has, and linesOf each account's.
	facts, lines, notices int
	linesOf               map[protocol.Key]uint32
}

// read returns the items of a view's epoch whose places are sure: a later entry may have the
// view's stamp, but none an earlier one. It reports false if that epoch is no longer the open one.
func (o *openEpoch) read(network []byte, view *ledger.View) (_ sequence, open bool, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if view.Number() < o.number {
		return sequence{}, false, nil
	}
	if view.Number() > o.number {
		o.served.Add(o.number, o.sequence.prefix(o.sequence.len()))
		o.progress = progress{number: view.Number(), linesOf: map[protocol.Key]uint32{}}
	}
	if view.Upgrading() {
		return o.sequence, true, nil // such a view has no lines
	}
	facts, booked := stampedBefore(view.Facts(), o.facts, view.Now()), stampedBefore(view.BookedSoFar(), o.lines, view.Now())
	o.facts, o.lines = o.facts+len(facts), o.lines+len(booked)
	items := interleave(facts, o.numbered(booked), nil)
	if o.withNotices {
		items = withNotices(items, noticesOf(view, &o.notices, view.Now()))
	}
	err := o.sequence.extend(encode(network, items))
	if err != nil {
		o.progress = progress{}
	}
	return o.sequence, true, err
}

// numbered yields the next booked lines with their indexes, in the feed's order. It copies those of one stamp at a time.
func (o *openEpoch) numbered(booked []*pb.Line) iter.Seq2[*pb.Line, error] {
	return func(yield func(*pb.Line, error) bool) {
		for len(booked) > 0 {
			lines := slices.Clone(stampedBefore(booked, 0, booked[0].GetStamp()+1))
			for i, line := range lines {
				key := protocol.Key(line.GetHost())
				lines[i] = proto.CloneOf(line)
				lines[i].Index = o.linesOf[key]
				o.linesOf[key]++
			}
			slices.SortFunc(lines, compareLines)
			for _, line := range lines {
				if !yield(line, nil) {
					return
				}
			}
			booked = booked[len(lines):]
		}
	}
}

// servedOf returns what a settled epoch gave while it was open.
func (o *openEpoch) servedOf(number uint64) prefix {
	o.mu.Lock()
	defer o.mu.Unlock()
	if number == o.number {
		return o.sequence.prefix(o.sequence.len())
	}
	served, _ := o.served.Get(number)
	return served
}

// stampedBefore returns the items from an index on that are older than a stamp. The list is in order of time.
func stampedBefore[T interface{ GetStamp() int64 }](list []T, from int, stamp int64) []T {
	end := sort.Search(len(list), func(i int) bool { return list[i].GetStamp() >= stamp })
	return list[min(from, end):end]
}
