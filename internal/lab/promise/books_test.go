package promise_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestTheFeedAndTheBooksAreJudged(t *testing.T) {
	testmode.Full(t)
	credit := func(index uint32, total uint64) *pb.FeedItem {
		line := &pb.Line{Epoch: 1, Index: index, Stamp: 10 * int64(index+1), Kind: pb.LineKind_LINE_KIND_CREDIT, Amount: 5, Total: total}
		return &pb.FeedItem{Kind: &pb.FeedItem_Line{Line: line}}
	}
	books := func(stamp int64, credited uint64) *pb.Books {
		return &pb.Books{Epoch: 1, Stamp: stamp, Totals: &pb.Totals{Credited: credited}}
	}
	first, second, end := credit(0, 5), credit(1, 10), &pb.FeedItem{Kind: &pb.FeedItem_Books{Books: books(30, 10)}}
	feeds := func(items ...*pb.FeedItem) func(patient) {
		return func(p patient) { p.Feeds = map[string][]*pb.FeedItem{"a": slices.Clone(items)} }
	}
	expectOf(t, newLoggedPatient, "books", []ailment{
		{"a repeated line", "does not follow", feeds(first, first)},
		{"swapped lines", "does not follow", feeds(second, first)},
		{"an account's last line dropped", "but its books are", feeds(first, end)},
		{"books that agree only with the feed", "unlike the record", feeds(first, second, end)},
		{"a forged fact", "in place of fact 0", feeds(&pb.FeedItem{Kind: &pb.FeedItem_Fact{Fact: &pb.Fact{Epoch: 1}}})},
		{"two feeds", "where another has", func(p patient) { p.Feeds = map[string][]*pb.FeedItem{"a": {first, second}, "b": {second}} }},
		{"a statement with another line", "than its statement", func(p patient) {
			feeds(first, second, end)(p)
			read := &history.StatementRead{Whole: true, Lines: []*pb.Line{first.GetLine()}}
			p.StatementReads = append(p.StatementReads, &history.Event{Kind: &history.Event_StatementRead{StatementRead: read}})
		}},
		{"an account left out", "all accounts held 9", func(p patient) { p.BooksReads = []*history.BooksRead{{Books: books(25, 10), Held: 9}} }},
		{"stale books", "when the lines came to", func(p patient) {
			feeds(first, second, end)(p)
			p.BooksReads = []*history.BooksRead{{Books: books(25, 5), Held: 5}}
		}},
	})
}
