package feed

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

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

// copyTo adds the items from one index, and before another, to a page.
func (s *sequence) copyTo(page *Page, from, to uint64) {
	page.encoded = append(page.encoded, s.encoded[s.start(from):s.start(to)])
	page.Hashes = append(page.Hashes, s.hashes[from*sha256.Size:to*sha256.Size]...)
}

// extend adds facts and lines in the feed's order, which docs/statements.md states. It must be given all of one stamp together.
func (s *sequence) extend(network []byte, facts []*pb.Fact, lines []*pb.Line) error {
	slices.SortFunc(lines, compareLines)
	for len(facts)+len(lines) > 0 {
		item := new(pb.FeedItem)
		if len(facts) == 0 || len(lines) > 0 && precedes(lines[0], facts[0]) {
			item.Kind, lines = &pb.FeedItem_Line{Line: lines[0]}, lines[1:]
		} else {
			item.Kind, facts = &pb.FeedItem_Fact{Fact: facts[0]}, facts[1:]
		}
		if err := s.add(network, item); err != nil {
			return err
		}
	}
	return nil
}

func (s *sequence) add(network []byte, item *pb.FeedItem) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(s.encoded, &pb.GetFeedResponse{Items: []*pb.FeedItem{item}})
	if err != nil {
		return err
	}
	s.encoded, s.ends = encoded, append(s.ends, len(encoded))
	s.hashes = append(s.hashes, proof.FeedItemHash(network, item)...)
	return nil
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
