package upgrade_test

import (
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// expectFeedAddsUp wants the feed to have every fact up to an epoch, and lines that lead to each epoch's books, as its orders do.
func (n *network) expectFeedAddsUp(last uint64) {
	n.t.Helper()
	totals, held := new(protocol.Totals), map[protocol.Key]uint64{}
	var facts, founded uint64
	for page, err := range n.client.Feed(n.ctx, proof.Cursor{}, last) {
		check(n.t, err)
		for _, item := range page {
			switch line := item.GetLine(); {
			case line != nil:
				key := protocol.Key(line.GetHost())
				held[key] = get(protocol.AddUp(held[key], []*pb.Line{line}))
				check(n.t, totals.Add(line))
				if line.GetKind() == pb.LineKind_LINE_KIND_OPENING {
					founded += line.GetTotal()
				}
			case item.GetFact() != nil && item.GetFact().GetSeq() == facts:
				facts++
			case item.GetBooks().GetStamp() == 0 || !proto.Equal(item.GetBooks().GetTotals(), totals.Message()):
				n.t.Errorf("after %d facts, and lines that come to %v, the feed has %v", facts, totals, item.FeedItem)
			}
		}
	}
	credited, debited := founded, uint64(0)
	for order, err := range n.client.Orders(n.ctx, 1, last) {
		check(n.t, err)
		credited, debited = credited+order.GetCredited(), debited+order.GetDebited()
	}
	if credited != totals.Credited.Low || debited != totals.Debited.Low {
		n.t.Errorf("the orders credit %d and debit %d, and the books are %v", credited, debited, totals)
	}
}
