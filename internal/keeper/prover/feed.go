package prover

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/feed"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The peer port must serve FeedPeerHandler at both paths. At the first, a keeper of version 6 would sign the wrong feed for one with notices.
const (
	FeedPeerPath        = "/cosign-feed/1"
	FeedNoticesPeerPath = "/cosign-feed-with-notices/1"
)

// feedQuery names a page to another keeper.
const feedQuery = "epoch=%d&index=%d&items=%d"

// ReadFeed returns this keeper's copy of a page. A quorum confirms that it has fewer items than least.
type ReadFeed func(ctx context.Context, q feed.Query, least uint64) (*feed.Page, error)

// GetFeed has a majority of keepers sign a page of the feed.
func (p *Prover) GetFeed(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	from := r.GetFrom()
	if from.GetEpoch() == 0 {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give a place in the feed, which starts with epoch 1")
	}
	size := uint64(min(cmp.Or(r.GetPageSize(), proof.MaxFeedItems), proof.MaxFeedItems))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	onLoad := func(epoch uint64) {
		p.havePeersLoad(ctx, &pb.FeedPlace{Epoch: epoch, WithNotices: from.GetWithNotices()})
	}
	page, err := p.Feed(ctx, feed.Query{From: from, Size: size, OnLoad: onLoad}, 1)
	if err != nil {
		return nil, err
	}
	if page.Len() == 0 {
		return new(pb.GetFeedResponse), nil
	}
	signature, err := p.signWithPeers(ctx, proof.FeedMessage(p.network, from, page.Hashes), feedPath(from, page.Len()))
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority of keepers signed the page: %v", err)
	}
	answer, err := page.Decode()
	if err != nil {
		return nil, err
	}
	answer.Signature = signature
	return answer, nil
}

// havePeersLoad lets the others load an epoch while this keeper does, and not only once they are asked to sign.
func (p *Prover) havePeersLoad(ctx context.Context, start *pb.FeedPlace) {
	for _, k := range p.Record.Roster().GetKeepers() {
		if k.GetId() != p.ID {
			// A failure shows when the page is signed.
			go func() {
				_ = peer.Get(ctx, p.Peers, k.GetId(), feedPath(start, 0), new(pb.Cosignature))
			}()
		}
	}
}

func feedPath(from *pb.FeedPlace, items uint64) string {
	path := FeedPeerPath
	if from.GetWithNotices() {
		path = FeedNoticesPeerPath
	}
	return path + "?" + fmt.Sprintf(feedQuery, from.GetEpoch(), from.GetIndex(), items)
}

// FeedPeerHandler signs this keeper's own copy of a page. It is told only where that starts and ends.
// A page of no items only has its epoch loaded.
func (p *Prover) FeedPeerHandler(w http.ResponseWriter, r *http.Request) {
	from, items := &pb.FeedPlace{WithNotices: r.URL.Path == FeedNoticesPeerPath}, uint64(0)
	_, err := fmt.Sscanf(r.URL.RawQuery, feedQuery, &from.Epoch, &from.Index, &items)
	if err != nil || from.GetEpoch() == 0 || items > proof.MaxFeedItems {
		http.Error(w, "give an epoch, an index and a number of items", http.StatusBadRequest)
		return
	}
	cosignature, err := p.cosignFeed(r.Context(), from, items)
	peer.Answer(w, cosignature, err)
}

func (p *Prover) cosignFeed(ctx context.Context, from *pb.FeedPlace, items uint64) (*pb.Cosignature, error) {
	page, err := p.Feed(ctx, feed.Query{From: from, Size: max(items, 1)}, max(items, 1))
	if err != nil || items == 0 {
		return new(pb.Cosignature), err
	}
	if page.Len() < items {
		return nil, fmt.Errorf("its feed has only %d of the %d items", page.Len(), items)
	}
	return p.cosignMessage(proof.FeedMessage(p.network, from, page.Hashes))
}
