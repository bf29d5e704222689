package feed

import (
	"iter"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Programs of version 6 refuse an item of a new kind, and their cursors count items. So notices are only in a second feed, which has all of the first too.
// journal/notices.md has the other designs.

// withNotices puts each notice after the facts and lines of its stamp, and before the books.
func withNotices(items iter.Seq2[*pb.FeedItem, error], notices []*pb.Notice) iter.Seq2[*pb.FeedItem, error] {
	return func(yield func(*pb.FeedItem, error) bool) {
		noticesBefore := func(item *pb.FeedItem) bool {
			for ; len(notices) > 0 && (item == nil || item.GetBooks() != nil || notices[0].GetStamp() < proof.FeedItemStamp(item)); notices = notices[1:] {
				if !yield(&pb.FeedItem{Kind: &pb.FeedItem_Notice{Notice: notices[0]}}, nil) {
					return false
				}
			}
			return true
		}
		for item, err := range items {
			if !noticesBefore(item) || !yield(item, err) {
				return
			}
		}
		noticesBefore(nil)
	}
}

// andWeights ends a settled epoch's notices with the head of its weights, if it has one.
func andWeights(notices []*pb.Notice, settled *pb.Epoch) []*pb.Notice {
	if settled.GetWeights() == nil {
		return notices
	}
	return append(notices, &pb.Notice{Epoch: settled.GetNumber(), Stamp: settled.GetSettledAt(), Kind: &pb.Notice_Weights{Weights: settled.GetWeights()}})
}
