package client

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestEarlyNewsAreNotSpentOnAnOlderBulletin(t *testing.T) {
	t.Parallel()
	s := &HostSession{news: new(subscription)}
	s.news.early.Store(&pb.News{Epoch: &pb.Epoch{Number: 2, Challenge: []byte("early")}})
	bringsChallenge := func(epoch uint64) bool {
		b := Bulletin{News: &pb.News{Epoch: &pb.Epoch{Number: epoch, Version: protocol.Version7}}}
		return len(s.withEarlyNews(b).GetEpoch().GetChallenge()) > 0
	}
	if bringsChallenge(1) || !bringsChallenge(2) || bringsChallenge(2) {
		t.Error("the early news did not come once, beside the bulletin that awaits them")
	}
}
