package reads

import (
	"cmp"
	"context"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/feed"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A client is charged for the signature of a page of the feed, for each of its items, and for each item that is read from the archive.
const (
	signatureWork  = 5 * time.Millisecond
	servedItemWork = time.Microsecond
	loadedItemWork = 2 * time.Microsecond
)

// Feed is the feed as the prover reads it.
type Feed struct {
	service *Service
	items   *feed.Feed
}

// NewFeed returns the feed of the network with the given ID.
func (s *Service) NewFeed(network []byte, data disk.FS) (Feed, error) {
	items, err := feed.New(network, feedRecord{s.Core, s}, data)
	return Feed{s, items}, err
}

type feedRecord struct {
	*core.Core
	service *Service
}

func (r feedRecord) AwaitArchived(ctx context.Context, epoch uint64) error {
	return r.service.needArchived(ctx, epoch)
}

// Read returns a page, and halts the keeper if that is damaged. A quorum confirms that it has fewer items than least.
func (f Feed) Read(ctx context.Context, q feed.Query, least uint64) (*feed.Page, error) {
	page, err := f.readOwn(ctx, q)
	if err == nil && page.Len() >= least || err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return page, err
	}
	if err := f.service.Health.Barrier(ctx); err != nil {
		return nil, err
	}
	return f.readOwn(ctx, q)
}

func (f Feed) readOwn(ctx context.Context, q feed.Query) (*feed.Page, error) {
	page, err := f.items.Read(ctx, q)
	work := time.Duration(page.Loaded) * loadedItemWork
	if page.Len() > 0 {
		work += signatureWork + time.Duration(page.Len())*servedItemWork
	}
	return page, cmp.Or(f.service.Health.HaltIfCorrupt(err), serve.Spend(ctx, work))
}
