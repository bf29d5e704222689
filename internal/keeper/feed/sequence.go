package feed

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// sequence is the first items of one epoch, or all. They are kept encoded, which takes half the room and
// gives the garbage collector nothing to follow. It is only added to, so a copy can be read meanwhile.
type sequence struct {
	// encoded is a GetFeedResponse with all the items. Item i ends at ends[i].
	encoded []byte
	ends    []int
	hashes  []byte
}

func (s *sequence) len() uint64 { return uint64(len(s.ends)) }

func (s *sequence) bytes() int { return cap(s.encoded) + cap(s.hashes) }

func (s *sequence) start(index uint64) int {
	if index == 0 {
		return 0
	}
	return s.ends[index-1]
}

// prefix stands for the first items of a sequence.
type prefix struct {
	items uint64
	hash  [sha256.Size]byte
}

func (s *sequence) prefix(items uint64) prefix {
	return prefix{items, sha256.Sum256(s.hashes[:items*sha256.Size])}
}

func (s *sequence) copyTo(page *Page, from, to uint64) error {
	// A part of the whole would keep all of it alive.
	page.encoded = append(page.encoded, slices.Clone(s.encoded[s.start(from):s.start(to)]))
	page.Hashes = append(page.Hashes, s.hashes[from*sha256.Size:to*sha256.Size]...)
	return nil
}

func (s *sequence) extend(items rows) error {
	for row, err := range items {
		if err != nil {
			return err
		}
		s.hashes, s.encoded = append(s.hashes, row.Value[:sha256.Size]...), append(s.encoded, row.Value[sha256.Size:]...)
		s.ends = append(s.ends, len(s.encoded))
	}
	return nil
}

// interleave yields facts and sorted lines in the feed's order, which docs/statements.md states, and then any books.
// It must be given all of one stamp together.
func interleave(facts []*pb.Fact, lines iter.Seq2[*pb.Line, error], books *pb.Books) iter.Seq2[*pb.FeedItem, error] {
	return func(yield func(*pb.FeedItem, error) bool) {
		factsBefore := func(line *pb.Line) bool {
			for ; len(facts) > 0 && (line == nil || !precedes(line, facts[0])); facts = facts[1:] {
				if !yield(&pb.FeedItem{Kind: &pb.FeedItem_Fact{Fact: facts[0]}}, nil) {
					return false
				}
			}
			return true
		}
		for line, err := range lines {
			if !factsBefore(line) || !yield(&pb.FeedItem{Kind: &pb.FeedItem_Line{Line: line}}, err) {
				return
			}
		}
		if factsBefore(nil) && books != nil {
			yield(&pb.FeedItem{Kind: &pb.FeedItem_Books{Books: books}}, nil)
		}
	}
}

// encode makes each item a row: its hash, and then a GetFeedResponse that has it alone.
func encode(network []byte, items iter.Seq2[*pb.FeedItem, error]) rows {
	return func(yield func(archive.Row, error) bool) {
		var index uint64
		for item, err := range items {
			row := archive.Row{Key: archive.PositionKey(index)}
			if err == nil {
				row.Value, err = proto.MarshalOptions{}.MarshalAppend(proof.FeedItemHash(network, item), &pb.GetFeedResponse{Items: []*pb.FeedItem{item}})
			}
			if index++; !yield(row, err) {
				return
			}
		}
	}
}

func compareLines(a, b *pb.Line) int {
	switch {
	case a.GetStamp() != b.GetStamp():
		return cmp.Compare(a.GetStamp(), b.GetStamp())
	case a.GetAtSettlement() && !b.GetAtSettlement():
		return 1
	case !a.GetAtSettlement() && b.GetAtSettlement():
		return -1
	}
	return cmp.Or(bytes.Compare(a.GetHost(), b.GetHost()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// precedes puts a line before the facts of its stamp, but pay after the outcomes that it follows from.
func precedes(line *pb.Line, fact *pb.Fact) bool {
	if line.GetAtSettlement() {
		return fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
	}
	return line.GetStamp() <= fact.GetStamp()
}
