package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// feedPause is the wait after a page that reached the end of the feed, or after a failure.
	feedPause = 500 * time.Millisecond
	// feedCheckPause is the time between two keepers that are asked whether the client's own holds items back.
	feedCheckPause = 2 * time.Second
	// feedLoadMs is how long a page may take before it is late, since a majority may first have to read its epoch.
	feedLoadMs = 5000
	// feedPagesAtOnce share a round trip within a large epoch. One of 100,000 hosts has 49 pages.
	feedPagesAtOnce = 8
	// A source is first asked for leastFeedItems, and then for what it can bring in feedRoundTime.
	// On a thin link, more would be given up before it had arrived, again and again.
	leastFeedItems = 1024
	feedRoundTime  = 4 * time.Second
)

// Feed yields every outcome, every line of every statement and each epoch's books, in one order and once each, a page at a time.
// A majority of keepers has signed each item at its place, and no one keeper or relay can hold it back.
// It starts after a cursor, and ends with the books of epoch last, or with 0 never. It has notices too if the cursor is of a feed that had them.
//
// It carries on through outages of any length, so its only errors are that of ctx, a cursor that is not of this feed, and keepers too old for notices.
// Options.Observe hears of the failures meanwhile.
func (c *Client) Feed(ctx context.Context, after proof.Cursor, last uint64) iter.Seq2[[]proof.Item, error] {
	// The cursor's own item comes first, to be compared with it.
	return c.follow(ctx, &pb.FeedPlace{Epoch: max(after.Epoch, 1), Index: after.Index, WithNotices: after.WithNotices}, after, last)
}

// FeedFrom is Feed with notices, from the start of an epoch. It reads no earlier one, and fails if this one is later than the open one.
func (c *Client) FeedFrom(ctx context.Context, epoch, last uint64) iter.Seq2[[]proof.Item, error] {
	return c.follow(ctx, &pb.FeedPlace{Epoch: max(epoch, 1), WithNotices: true}, proof.Cursor{}, last)
}

// FeedFromNow is FeedFrom for the open epoch, less the items from before the log's last entry. It fails if epoch last has settled.
func (c *Client) FeedFromNow(ctx context.Context, last uint64) iter.Seq2[[]proof.Item, error] {
	return func(yield func([]proof.Item, error) bool) {
		// This machine's clock may be wrong, so it can only make the feed start earlier than the record's.
		began := time.Now()
		open, err := c.awaitBooks(ctx, 0)
		now, first := min(open.GetStamp(), began.UnixMilli()), open.GetEpoch()
		// Epochs may have settled while no keeper answered.
		waitedSince := max(now, open.GetStamp()-time.Since(began).Milliseconds())
		for ; err == nil && first > 1; first-- {
			var before *pb.Books
			if before, err = c.awaitBooks(ctx, first-1); before.GetStamp() <= waitedSince {
				break
			}
		}
		if err == nil && last != 0 && last < first {
			err = pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled; the open epoch is %d", last, open.GetEpoch())
		}
		if err != nil {
			yield(nil, err)
			return
		}
		isPast := func(i proof.Item) bool { return proof.FeedItemStamp(i.FeedItem) < now }
		for page, err := range c.FeedFrom(ctx, first, last) {
			page = slices.DeleteFunc(page, isPast)
			if (len(page) > 0 || err != nil) && !yield(page, err) {
				return
			}
		}
	}
}

// awaitBooks is Books, through any outage.
func (c *Client) awaitBooks(ctx context.Context, epoch uint64) (*pb.Books, error) {
	for {
		books, err := c.Books(ctx, epoch)
		if !Retryable(err) {
			return books, err
		}
		sleep(ctx, feedPause)
	}
}

func (c *Client) follow(ctx context.Context, start *pb.FeedPlace, after proof.Cursor, last uint64) iter.Seq2[[]proof.Item, error] {
	last = cmp.Or(last, math.MaxUint64)
	return func(yield func([]proof.Item, error) bool) {
		var sources sync.WaitGroup
		defer sources.Wait()
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		f := &follower{client: c, after: after, pages: make(chan []proof.Item, 1), stop: stop}
		f.next.Store(start)
		c.keepUpBeside(ctx)
		sources.Go(func() { f.askOwnServer(ctx) })
		sources.Go(func() { f.askEachKeeper(ctx) })
		for {
			select {
			case page := <-f.pages:
				ended := page[len(page)-1].Next().GetEpoch() > last
				page = slices.DeleteFunc(page, func(i proof.Item) bool { return i.Cursor == after || i.Cursor.Epoch > last })
				if len(page) > 0 && !yield(page, nil) || ended {
					return
				}
			case <-ctx.Done():
				yield(nil, context.Cause(ctx))
				return
			}
		}
	}
}

// follower joins the pages of two sources. Signatures leave a server one lie: that there is nothing more.
// So while the client's own server is asked for speed, each keeper is asked in turn, and neither source waits for the other.
type follower struct {
	client *Client
	after  proof.Cursor
	pages  chan []proof.Item
	stop   context.CancelCauseFunc
	// next is the place of the first item that has not been taken. taking is held to move it.
	next   atomic.Pointer[pb.FeedPlace]
	taking sync.Mutex
}

func (f *follower) askOwnServer(ctx context.Context) {
	for ctx.Err() == nil {
		switch err := f.drain(ctx, f.client); {
		case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
			f.checkPlace(ctx)
		case err != nil && f.next.Load().GetWithNotices():
			f.checkNotices(ctx)
		}
		sleep(ctx, feedPause)
	}
}

func (f *follower) askEachKeeper(ctx context.Context) {
	for turn := 0; ctx.Err() == nil; turn++ {
		sleep(ctx, feedCheckPause)
		if f.client.isAlone() {
			continue
		}
		source, done := f.client.unobserved(), func() {}
		if source.route.current().relay { // or the home relay could hold both sources
			source, done = source.bySecondPath(nil)
		}
		keepers := source.Keepers()
		_ = f.drain(ctx, source.Via(keepers[turn%len(keepers)].GetId())) // the next keeper may do better
		done()
	}
}

// drain takes pages from one source for as long as they are full, and it is the first to bring them.
func (f *follower) drain(ctx context.Context, source *Client) error {
	for size, count := leastFeedItems, 1; ctx.Err() == nil; {
		start, items, goesOn := time.Now(), 0, false
		for page, err := range source.feedPages(ctx, f.next.Load(), size, count) {
			if err != nil || len(page) == 0 {
				return err
			}
			items, goesOn = items+len(page), isWithinEpoch(page, size)
			full := isFull(page, size)
			isNew := f.take(ctx, page)
			if !isNew || !full {
				return nil
			}
		}
		fit := items * int(feedRoundTime.Milliseconds()) / int(time.Since(start).Milliseconds()+1)
		size, count = min(max(fit, leastFeedItems), proof.MaxFeedItems), 1
		if goesOn {
			count = min(max(fit/size, 1), feedPagesAtOnce)
		}
	}
	return nil
}

// feedPages asks for several pages of one epoch at once, and yields them up to the one in which the epoch ends.
func (c *Client) feedPages(ctx context.Context, from *pb.FeedPlace, size, count int) iter.Seq2[[]proof.Item, error] {
	return func(yield func([]proof.Item, error) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, asked := make([][]proof.Item, count), make([]chan error, count)
		for i := range pages {
			source, place := c, &pb.FeedPlace{Epoch: from.GetEpoch(), Index: from.GetIndex() + uint64(i*size), WithNotices: from.GetWithNotices()}
			if i > 0 {
				source = c.unobserved() // the epoch may not be that long
			}
			asked[i] = make(chan error, 1)
			asking.Go(func() {
				var err error
				pages[i], err = source.GetFeed(ctx, &pb.GetFeedRequest{From: place, PageSize: uint32(size)})
				asked[i] <- err
			})
		}
		for i := range pages {
			err := <-asked[i]
			goesOn := isWithinEpoch(pages[i], size)
			if !yield(pages[i], err) || !goesOn {
				return
			}
		}
	}
}

// isWithinEpoch reports whether a page is full, and its first epoch has more.
func isWithinEpoch(page []proof.Item, size int) bool {
	return len(page) == size && page[len(page)-1].Next().GetEpoch() == page[0].Cursor.Epoch
}

func isFull(page []proof.Item, size int) bool {
	return len(page) >= size || page[len(page)-1].Next().GetEpoch()-page[0].Cursor.Epoch >= proof.MaxFeedEpochs
}

// take passes on the items of a page that are new, and reports whether it has any.
func (f *follower) take(ctx context.Context, page []proof.Item) bool {
	f.taking.Lock()
	defer f.taking.Unlock()
	next := f.next.Load()
	first := slices.IndexFunc(page, func(i proof.Item) bool { return i.Cursor.Epoch == next.GetEpoch() && i.Cursor.Index == next.GetIndex() })
	if first < 0 || ctx.Err() != nil {
		return false
	}
	if at := page[first].Cursor; at.Epoch == f.after.Epoch && at.Index == f.after.Index && at != f.after {
		f.stop(pb.Refuse(pb.Reason_REASON_CONFLICT, "the cursor %v is of another network or history: this feed has %v there", f.after, at))
		return false
	}
	f.next.Store(page[len(page)-1].Next())
	select {
	case f.pages <- page[first:]:
	case <-ctx.Done():
	}
	return true
}

// checkPlace ends the feed if two keepers deny its next place. Any other refusal may pass, such as that of an older release.
func (f *follower) checkPlace(ctx context.Context) {
	request := &pb.GetFeedRequest{From: f.next.Load(), PageSize: 1}
	denies := func(ctx context.Context, keeper *Client) (*wrapperspb.BoolValue, error) {
		_, err := keeper.GetFeed(ctx, request)
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			return wrapperspb.Bool(true), nil
		}
		return wrapperspb.Bool(false), err
	}
	denied, err := confirm(ctx, f.client, denies, need{})
	switch {
	case err != nil || !denied.Answer().GetValue():
	case f.after == proof.Cursor{} && request.GetFrom().GetIndex() == 0:
		f.stop(pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this network has not reached epoch %d", request.GetFrom().GetEpoch()))
	default:
		f.stop(pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the cursor is of another network or history: this feed has no item %d in epoch %d",
			request.GetFrom().GetIndex(), request.GetFrom().GetEpoch()))
	}
}

// checkNotices ends the feed if so many keepers leave its notices out that the rest are no majority, and cannot sign them.
// One such page shows nothing, since a faulty keeper can have the other feed signed.
func (f *follower) checkNotices(ctx context.Context) {
	request := &pb.GetFeedRequest{From: f.next.Load(), PageSize: 1}
	leavesOut := func(ctx context.Context, keeper *Client) (*wrapperspb.BoolValue, error) {
		return call(ctx, keeper, request, feedLoadMs, func(ctx context.Context, e *endpoint) (*wrapperspb.BoolValue, error) {
			answer, err := e.unary().GetFeed(ctx, request)
			return wrapperspb.Bool(keeper.isWithoutNotices(request.GetFrom(), answer)), err
		})
	}
	tooMany := func(roster int) int { return roster - protocol.Majority(roster) + 1 }
	if left, err := confirm(ctx, f.client.unobserved(), leavesOut, need{keepers: tooMany}); err == nil && left.Answer().GetValue() {
		f.stop(pb.Refuse(pb.Reason_REASON_OUTDATED, "the keepers run a release before version 7, whose feed has no notices: upgrade them, or follow it from its start"))
	}
}

// isWithoutNotices reports whether a page is signed for the same place in the feed that has none.
func (c *Client) isWithoutNotices(from *pb.FeedPlace, page *pb.GetFeedResponse) bool {
	items, _ := proof.VerifyFeed(c.Network(), &pb.FeedPlace{Epoch: from.GetEpoch(), Index: from.GetIndex()}, page) // one that is not valid has no items
	return len(items) > 0
}

// GetFeed returns one page of the feed, which it has verified. That no more follows is one keeper's word. [Client.Feed] follows the whole.
func (c *Client) GetFeed(ctx context.Context, r *pb.GetFeedRequest) ([]proof.Item, error) {
	type verified struct {
		*pb.GetFeedResponse
		items []proof.Item
	}
	page, err := call(ctx, c, r, feedLoadMs, func(ctx context.Context, e *endpoint) (verified, error) {
		answer, err := e.unary().GetFeed(ctx, r)
		if err != nil {
			return verified{}, err
		}
		items, err := proof.VerifyFeed(c.Network(), r.GetFrom(), answer)
		if err != nil && c.isWithoutNotices(r.GetFrom(), answer) {
			return verified{}, errors.New("its page of the feed has no notices, as from a release before version 7")
		}
		if err != nil {
			return verified{}, fmt.Errorf("its page of the feed is not valid: %w", err)
		}
		return verified{answer, items}, nil
	})
	return page.items, err
}
