package feed

import (
	"iter"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Programs of version 6 refuse an item of a new kind, and their cursors count items. So notices are only in a second feed, which has all of the first too.
// journal/notices.md has the other designs.

// notices are in order of time, and are read one by one, as an epoch can have very many. An error ends them.
type notices = iter.Seq2[*pb.Notice, error]

// withNotices puts each notice after the facts and lines of its stamp, and before the books.
func withNotices(items iter.Seq2[*pb.FeedItem, error], all notices) iter.Seq2[*pb.FeedItem, error] {
	return func(yield func(*pb.FeedItem, error) bool) {
		next, stop := iter.Pull2(all)
		defer stop()
		notice, failure, more := next()
		noticesBefore := func(item *pb.FeedItem) bool {
			for more && (failure != nil || item == nil || item.GetBooks() != nil || notice.GetStamp() < proof.FeedItemStamp(item)) {
				if !yield(&pb.FeedItem{Kind: &pb.FeedItem_Notice{Notice: notice}}, failure) {
					return false
				}
				notice, failure, more = next()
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

// noticesOf yields a View's from a place on, as far as they are older than a stamp. It moves the place past each.
func noticesOf(view *ledger.View, place *int, before int64) notices {
	return func(yield func(*pb.Notice, error) bool) {
		for notice := range view.Notices(*place) {
			if notice.GetStamp() >= before || !yield(notice, nil) {
				return
			}
			*place++
		}
	}
}

// andWeights ends a settled epoch's notices with the head of its weights, if it has one.
func andWeights(all notices, settled *pb.Epoch) notices {
	return func(yield func(*pb.Notice, error) bool) {
		for notice, err := range all {
			if !yield(notice, err) || err != nil {
				return
			}
		}
		if head := settled.GetWeights(); head != nil {
			yield(&pb.Notice{Epoch: settled.GetNumber(), Stamp: settled.GetSettledAt(), Kind: &pb.Notice_Weights{Weights: head}}, nil)
		}
	}
}
