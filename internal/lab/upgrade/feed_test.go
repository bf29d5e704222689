package upgrade_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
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

// followFeed reads the feed as it grows. Once an epoch has settled, the result wants the very same items again.
func (n *network) followFeed(last uint64) (expectUnchanged func()) {
	ctx, cancel := context.WithTimeout(n.ctx, 10*time.Minute) // a reader waits for ever for a feed that keepers refuse
	n.t.Cleanup(cancel)
	read := func() (items []proof.Item) {
		for page, err := range n.client.Feed(ctx, proof.Cursor{}, last) {
			if err != nil {
				return nil
			}
			items = append(items, page...)
		}
		return items
	}
	// This page is sure to be served before any further epoch settles.
	var first []proof.Item
	for page, err := range n.client.Feed(ctx, proof.Cursor{}, last) {
		first = get(page, err)
		break
	}
	live := make(chan []proof.Item, 1)
	go func() { live <- read() }()
	return func() {
		n.t.Helper()
		same := func(a, b proof.Item) bool { return a.Cursor == b.Cursor && proto.Equal(a.FeedItem, b.FeedItem) }
		settled := read()
		if len(settled) < len(first) || !slices.EqualFunc(first, settled[:len(first)], same) || !slices.EqualFunc(<-live, settled, same) {
			n.t.Error("the settled feed differs from what was served before")
		}
	}
}

func TestAnUpgradeInEpoch1ChangesNoItemOfTheFeed(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s := unpackPhase(t, format, "waiting")
		// The fixture's keepers have changed their shares since, so its genesis gets new ones.
		genesis := openReleasedBackup(t, format).Genesis
		n := startKeepers(t, deal(t, func(roster *pb.Roster) (*pb.Checkpoint, error) {
			genesis.Roster = roster
			return genesis, nil
		}).Layout, s.atMs)
		n.awaitUpgrade()
		n.await("a later entry lets the feed serve the opening lines", func(status *pb.GetStatusResponse) bool {
			n.step(status)
			return status.GetAppliedAt() > s.atMs
		})
		expectFeedUnchanged := n.followFeed(1)
		n.startHosts(s.layout.Hosts())
		n.release()
		n.settle(1)
		expectFeedUnchanged()
		n.expectFeedAddsUp(1)
	})
}
