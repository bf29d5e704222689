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

// FeedPeerPath is where the peer port must serve FeedPeerHandler.
const FeedPeerPath = "/cosign-feed/1"

// feedQuery names a page to another keeper.
const feedQuery = "epoch=%d&index=%d&items=%d"

// ReadFeed returns this keeper's copy of up to most items from a place on. A quorum confirms that there are fewer than least.
type ReadFeed func(ctx context.Context, from *pb.FeedPlace, least, most uint64) (*feed.Page, error)

// GetFeed has a majority of keepers sign a page of the feed.
func (p *Prover) GetFeed(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	from := r.GetFrom()
	if from.GetEpoch() == 0 {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give a place in the feed, which starts with epoch 1")
	}
	page, err := p.Feed(ctx, from, 1, uint64(min(cmp.Or(r.GetPageSize(), proof.MaxFeedItems), proof.MaxFeedItems)))
	if err != nil {
		return nil, err
	}
	if page.Len() == 0 {
		return new(pb.GetFeedResponse), nil
	}
	path := FeedPeerPath + "?" + fmt.Sprintf(feedQuery, from.GetEpoch(), from.GetIndex(), page.Len())
	signature, err := p.signWithPeers(ctx, proof.FeedMessage(p.network, from, page.Hashes), path)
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

// FeedPeerHandler signs this keeper's own copy of a page. It is told only where that starts and ends.
func (p *Prover) FeedPeerHandler(w http.ResponseWriter, r *http.Request) {
	from, items := new(pb.FeedPlace), uint64(0)
	_, err := fmt.Sscanf(r.URL.RawQuery, feedQuery, &from.Epoch, &from.Index, &items)
	if err != nil || from.GetEpoch() == 0 || items == 0 || items > proof.MaxFeedItems {
		http.Error(w, "give an epoch, an index and a number of items", http.StatusBadRequest)
		return
	}
	cosignature, err := p.cosignFeed(r.Context(), from, items)
	peer.Answer(w, cosignature, err)
}

func (p *Prover) cosignFeed(ctx context.Context, from *pb.FeedPlace, items uint64) (*pb.Cosignature, error) {
	page, err := p.Feed(ctx, from, items, items)
	if err != nil {
		return nil, err
	}
	if page.Len() < items {
		return nil, fmt.Errorf("its feed has only %d of the %d items", page.Len(), items)
	}
	return p.cosignMessage(proof.FeedMessage(p.network, from, page.Hashes))
}
