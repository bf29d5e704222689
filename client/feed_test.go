package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

type serveFeed func(context.Context, *pb.GetFeedRequest) (*pb.GetFeedResponse, error)

func (m *mock) GetFeed(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	return m.feed(ctx, r)
}

// Each epoch of a mockFeed has this many items, of which the last is its books.
const itemsAnEpoch, feedEpochs = 3, 2*proof.MaxFeedEpochs + 5

// mockFeed signs its pages as a majority would.
type mockFeed struct {
	network []byte
	share   beacon.Share
	items   []*pb.FeedItem
	// signatures spares the time that a page takes to sign again.
	signatures sync.Map
}

// startFeed returns a client of five keepers that serve one feed. Its own keeper comes first.
func startFeed(t *testing.T) (*Client, []*mock, *mockFeed) {
	network, mocks := startMocks(t, 5)
	group, shares, err := beacon.Deal([]uint64{1}, rand.Reader)
	must[beacon.Group](t)(group, err)
	network.GroupKey = group.Key()
	f := &mockFeed{network: protocol.NetworkID(network), share: shares[0]}
	for epoch := uint64(1); epoch <= feedEpochs; epoch++ {
		f.items = append(f.items,
			&pb.FeedItem{Kind: &pb.FeedItem_Line{Line: &pb.Line{Epoch: epoch, Amount: 5}}},
			&pb.FeedItem{Kind: &pb.FeedItem_Fact{Fact: &pb.Fact{Epoch: epoch}}},
			&pb.FeedItem{Kind: &pb.FeedItem_Books{Books: &pb.Books{Epoch: epoch}}})
	}
	for _, m := range mocks {
		m.feed = f.serve
	}
	c, mocks := newClient(t, network, mocks, Options{})
	return c, mocks, f
}

func (f *mockFeed) serve(_ context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	if r.GetFrom().GetEpoch() > feedEpochs+1 {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
	}
	return f.page(r.GetFrom(), itemsAnEpoch*proof.MaxFeedEpochs), nil
}

func (f *mockFeed) page(from *pb.FeedPlace, size int) *pb.GetFeedResponse {
	rest := f.items[min((from.GetEpoch()-1)*itemsAnEpoch+from.GetIndex(), uint64(len(f.items))):]
	return f.sign(from, rest[:min(size, len(rest))])
}

func (f *mockFeed) sign(from *pb.FeedPlace, items []*pb.FeedItem) *pb.GetFeedResponse {
	page := &pb.GetFeedResponse{Items: items}
	var hashes []byte
	for _, item := range page.GetItems() {
		hashes = append(hashes, proof.FeedItemHash(f.network, item)...)
	}
	message := proof.FeedMessage(f.network, from, hashes)
	signature, signed := f.signatures.Load(string(message))
	if !signed {
		signature = f.share.Sign(message)
		f.signatures.Store(string(message), signature)
	}
	page.Signature = signature.([]byte)
	return proto.CloneOf(page)
}

// followAll gives a feed a minute.
func followAll(t *testing.T, c *Client, after proof.Cursor, last uint64) (items []proof.Item, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for page, err := range c.Feed(ctx, after, last) {
		if err != nil {
			return items, err
		}
		items = append(items, page...)
	}
	return items, nil
}

func sameItems(got []proof.Item, want []*pb.FeedItem) bool {
	return slices.EqualFunc(got, want, func(g proof.Item, w *pb.FeedItem) bool { return proto.Equal(g.FeedItem, w) })
}

// startLargeFeed returns a client of a feed whose first epoch has so many items, and the items of two epochs. carry takes the time that a page needs.
func startLargeFeed(t *testing.T, items int, carry func(_ context.Context, items int)) (*Client, []*pb.FeedItem) {
	c, mocks, f := startFeed(t)
	var all []*pb.FeedItem
	for i := range items - itemsAnEpoch {
		all = append(all, &pb.FeedItem{Kind: &pb.FeedItem_Line{Line: &pb.Line{Epoch: 1, Amount: int64(i)}}})
	}
	all = append(all, f.items[:2*itemsAnEpoch]...)
	serve := func(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
		from := r.GetFrom()
		if from.GetEpoch() > 1 {
			return f.serve(ctx, r)
		}
		if from.GetIndex() >= uint64(items) {
			return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
		}
		rest := all[from.GetIndex():]
		return f.sign(from, rest[:min(cmp.Or(int(r.GetPageSize()), proof.MaxFeedItems), len(rest))]), nil
	}
	for _, m := range mocks {
		m.feed = func(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
			page, err := serve(ctx, r)
			carry(ctx, len(page.GetItems()))
			return page, err
		}
	}
	return c, all
}

func TestAThinLinkCarriesTheFeedWithLittleWaste(t *testing.T) {
	testmode.Full(t)
	// All calls share a link of about 256 kbit/s.
	const items, itemsAPacket, packetTime = 20_000, 20, 50 * time.Millisecond
	follow := func(t *testing.T) {
		link := time.Tick(packetTime)
		c, all := startLargeFeed(t, items, func(ctx context.Context, left int) {
			for ; left > 0 && ctx.Err() == nil; left -= itemsAPacket {
				select {
				case <-link:
				case <-ctx.Done():
				}
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*packetTime/2*items/itemsAPacket)
		defer cancel()
		var got []proof.Item
		for page, err := range c.Feed(ctx, proof.Cursor{}, 2) {
			if err != nil {
				t.Error(err)
			}
			got = append(got, page...)
		}
		if !sameItems(got, all) {
			t.Errorf("it has %d of %d items", len(got), len(all))
		}
	}
	t.Run(onlyConnect, func(t *testing.T) { synctest.Test(t, follow) })
}

func TestThePagesOfALargeEpochShareRoundTrips(t *testing.T) {
	testmode.Full(t)
	const pages, roundTrip = 5, 300 * time.Millisecond
	for _, lastPage := range []int{1, proof.MaxFeedItems} {
		follow := func(t *testing.T) {
			c, all := startLargeFeed(t, (pages-1)*proof.MaxFeedItems+lastPage, func(ctx context.Context, _ int) { sleep(ctx, roundTrip) })
			began := time.Now()
			items, err := followAll(t, c, proof.Cursor{}, 2)
			if took := time.Since(began); err != nil || !sameItems(items, all) || took >= (pages-1)*roundTrip {
				t.Errorf("it has %d of %d items after %v (%v)", len(items), len(all), took, err)
			}
		}
		t.Run(fmt.Sprint(lastPage, " ", onlyConnect), func(t *testing.T) { synctest.Test(t, follow) })
	}
}

func TestOneKeeperCanNeitherChangeTheFeedNorHoldItBack(t *testing.T) {
	testmode.Full(t)
	type lie func(context.Context, *mockFeed, *pb.FeedPlace) (*pb.GetFeedResponse, error)
	edits := func(edit func([]*pb.FeedItem) []*pb.FeedItem) lie {
		return func(_ context.Context, f *mockFeed, from *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			page := f.page(from, itemsAnEpoch)
			if len(page.Items) == itemsAnEpoch {
				page.Items = edit(page.Items)
			}
			return page, nil
		}
	}
	forged := &pb.FeedItem{Kind: &pb.FeedItem_Line{Line: &pb.Line{Epoch: 1, Amount: 6}}}
	for name, lie := range map[string]lie{
		"forges":         edits(func(i []*pb.FeedItem) []*pb.FeedItem { return []*pb.FeedItem{forged, i[1], i[2]} }),
		"drops":          edits(func(i []*pb.FeedItem) []*pb.FeedItem { return i[1:] }),
		"repeats":        edits(func(i []*pb.FeedItem) []*pb.FeedItem { return append(i, i[0]) }),
		"reorders":       edits(func(i []*pb.FeedItem) []*pb.FeedItem { return []*pb.FeedItem{i[1], i[0], i[2]} }),
		"adds a mystery": edits(func(i []*pb.FeedItem) []*pb.FeedItem { return append(i, new(pb.FeedItem)) }),
		"gives a later page": func(_ context.Context, f *mockFeed, from *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			return f.page(&pb.FeedPlace{Epoch: from.GetEpoch() + 1}, itemsAnEpoch), nil
		},
		"has nothing": func(context.Context, *mockFeed, *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			return new(pb.GetFeedResponse), nil
		},
		"trickles": func(_ context.Context, f *mockFeed, from *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			return f.page(from, 1), nil
		},
		"denies the place": func(context.Context, *mockFeed, *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
		},
		"hangs": func(ctx context.Context, _ *mockFeed, _ *pb.FeedPlace) (*pb.GetFeedResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name+" "+onlyConnect, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, mocks, f := startFeed(t)
				mocks[0].feed = func(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
					return lie(ctx, f, r.GetFrom())
				}
				items, err := followAll(t, c, proof.Cursor{}, feedEpochs)
				if err != nil || !sameItems(items, f.items) {
					t.Errorf("got %d items for %d, or others: %v", len(items), len(f.items), err)
				}
			})
		})
	}
}

func TestAFeedResumesAfterItsOwnCursorsAndNoOthers(t *testing.T) {
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, _, f := startFeed(t)
			first := must[[]proof.Item](t)(followAll(t, c, proof.Cursor{}, 2))
			for i, item := range first {
				if rest, err := followAll(t, c, item.Cursor, 2); err != nil || !sameItems(rest, f.items[i+1:2*itemsAnEpoch]) {
					t.Errorf("after %v come %v: %v", item.Cursor, rest, err)
				}
			}
			for _, foreign := range []proof.Cursor{{Epoch: 1}, {Epoch: feedEpochs + 2}} {
				if items, err := followAll(t, c, foreign, 0); len(items) > 0 || !isKeepersRefusal(err) || pb.ReasonOf(err) == pb.Reason_REASON_TOO_EARLY {
					t.Error(foreign, "gives", len(items), "items, and", err)
				}
			}
		})
	})
}

func TestAFeedWaitsForKeepersToBeUpgraded(t *testing.T) {
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, mocks, f := startFeed(t)
			upgradeAt := time.Now().Add(30 * time.Second)
			for _, m := range mocks {
				m.feed = func(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
					if time.Now().Before(upgradeAt) {
						return m.UnimplementedProofServiceHandler.GetFeed(ctx, r)
					}
					return f.serve(ctx, r)
				}
			}
			if items, err := followAll(t, c, proof.Cursor{}, 1); err != nil || !sameItems(items, f.items[:itemsAnEpoch]) {
				t.Errorf("got %v: %v", items, err)
			}
		})
	})
}

// An older release ignores the request for all accounts, and lists those with weight.
func TestOnlyAListThatAddsUpPassesForAllAccounts(t *testing.T) {
	accounts := []*pb.Account{{Balance: 3, Bond: 2}}
	for books, want := range map[*pb.Books]bool{nil: false, {Totals: &pb.Totals{Credited: 6}}: false, {Totals: &pb.Totals{Credited: 6, Fees: 1}}: true} {
		if addsUp(&pb.ListAccountsResponse{Accounts: accounts, Books: books}) != want {
			t.Errorf("with the books %v it is not %v", books, want)
		}
	}
}

func TestOneKeepersFalseStampMakesAFeedFromNowSkipNoEpoch(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, mocks, feed := startFeed(t)
		// Epoch 2 settles while the first answer is on its way.
		began := time.Now().UnixMilli()
		stamps := map[uint64]int64{1: began - 1, 2: began + 1}
		settled := feed.items[2*itemsAnEpoch-1].GetBooks()
		settled.Stamp = stamps[2]
		for i, m := range mocks {
			m.delay.Store(int64(i+1) * int64(10*time.Millisecond))
			m.figures = func(epoch uint64) *pb.Books {
				switch {
				case epoch != 0:
					return &pb.Books{Epoch: epoch, Settled: true, Stamp: stamps[epoch]}
				case i == 0:
					return &pb.Books{Epoch: 3, Stamp: began + time.Hour.Milliseconds()}
				}
				return &pb.Books{Epoch: 3, Stamp: stamps[2]}
			}
		}
		var items []proof.Item
		for page, err := range c.FeedFromNow(t.Context(), 2) {
			items = append(items, must[[]proof.Item](t)(page, err)...)
		}
		if len(items) != 1 || !proto.Equal(items[0].GetBooks(), settled) {
			t.Errorf("the feed has %v, and not just the books of epoch 2", items)
		}
	})
}
