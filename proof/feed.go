package proof

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A page of the feed has at most MaxFeedItems, of at most MaxFeedEpochs.
const (
	MaxFeedItems  = 8192
	MaxFeedEpochs = 64
)

// FeedItemHash returns the hash of an item in the feed of the network with the given ID, or nil if it is of no known kind.
func FeedItemHash(network []byte, item *pb.FeedItem) []byte {
	switch kind := item.GetKind().(type) {
	case *pb.FeedItem_Fact:
		return protocol.FactHash(network, kind.Fact)
	case *pb.FeedItem_Line:
		return protocol.LinesHash(network, []*pb.Line{kind.Line})
	case *pb.FeedItem_Books:
		return protocol.MessageHash("books", network, kind.Books)
	case *pb.FeedItem_Notice:
		return protocol.MessageHash("notice", network, kind.Notice)
	}
	return nil
}

// FeedItemStamp returns an item's record time. It never falls along the feed.
func FeedItemStamp(item *pb.FeedItem) int64 {
	return cmp.Or(item.GetFact().GetStamp(), item.GetLine().GetStamp(), item.GetNotice().GetStamp(), item.GetBooks().GetStamp())
}

// FeedMessage returns what keepers sign together for a page of the feed, given its items' hashes end to end.
func FeedMessage(network []byte, from *pb.FeedPlace, hashes []byte) []byte {
	tag := "feed"
	if from.GetWithNotices() {
		tag = "feed-with-notices"
	}
	sum := canon.New(tag).Bytes(network).Uint(from.GetEpoch()).Uint(from.GetIndex()).SumAfter(hashes)
	return sum[:]
}

// VerifyFeed checks that a majority of the network's keepers, past or present, signed that just these items stand from a place on.
// It returns them with their cursors. An empty page proves nothing.
func VerifyFeed(network *pb.Network, from *pb.FeedPlace, page *pb.GetFeedResponse) ([]Item, error) {
	if len(page.GetItems()) == 0 {
		return nil, nil
	}
	id, items := protocol.NetworkID(network), make([]Item, len(page.GetItems()))
	hashes, place := make([]byte, 0, len(items)*sha256.Size), from
	for i, item := range page.GetItems() {
		hash := FeedItemHash(id, item)
		if hash == nil {
			return nil, errors.New("an item is of a kind that this program does not know")
		}
		items[i] = Item{item, Cursor{Epoch: place.GetEpoch(), Index: place.GetIndex(), Check: [checkSize]byte(hash), WithNotices: from.GetWithNotices()}}
		hashes, place = append(hashes, hash...), items[i].Next()
	}
	if err := beacon.Verify(network.GetGroupKey(), FeedMessage(id, from, hashes), page.GetSignature()); err != nil {
		return nil, fmt.Errorf("this network's keepers did not sign these items at this place: %w", err)
	}
	return items, nil
}

// Item is an item of the feed that has been verified.
type Item struct {
	*pb.FeedItem
	Cursor Cursor
}

// Next returns the place of the item that follows.
func (i Item) Next() *pb.FeedPlace {
	if i.GetBooks() != nil {
		return &pb.FeedPlace{Epoch: i.Cursor.Epoch + 1, WithNotices: i.Cursor.WithNotices}
	}
	return &pb.FeedPlace{Epoch: i.Cursor.Epoch, Index: i.Cursor.Index + 1, WithNotices: i.Cursor.WithNotices}
}

const checkSize = 4

// noticesMark ends the cursors of the feed with notices.
const noticesMark = "-n"

// Cursor names one item of the feed. The zero Cursor stands before the first.
type Cursor struct {
	Epoch, Index uint64
	// Check is the start of the item's hash, so that a cursor of another network or history is noticed.
	Check [checkSize]byte
	// WithNotices says which of the two feeds it is of.
	WithNotices bool
}

// String returns a text that sorts in the feed's order.
func (c Cursor) String() string {
	text := fmt.Sprintf("%010d-%010d-%x", c.Epoch, c.Index, c.Check[:])
	if c.WithNotices {
		text += noticesMark
	}
	return text
}

// ParseCursor reads what String returns. An empty text is the zero Cursor.
func ParseCursor(text string) (c Cursor, _ error) {
	if text == "" {
		return c, nil
	}
	var check []byte
	_, err := fmt.Sscanf(text, "%d-%d-%x", &c.Epoch, &c.Index, &check)
	copy(c.Check[:], check)
	c.WithNotices = strings.HasSuffix(text, noticesMark)
	if err != nil || c.Epoch == 0 || c.String() != text {
		return Cursor{}, fmt.Errorf("%.80q is not the cursor of an item of the feed", text)
	}
	return c, nil
}
