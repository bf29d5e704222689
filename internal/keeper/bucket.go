package keeper

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/shelving"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// DefaultKeepEpochs keeps a week of epochs on the disk at the production timing.
const DefaultKeepEpochs = 336

// BucketConfig is object storage for a keeper's settled epochs.
type BucketConfig struct {
	// Bucket may be the same for all keepers. Each uses its own setup.PlaceOf it.
	Bucket *bucket.Bucket
	// KeepEpochs is how many of the latest epochs also stay on the disk.
	KeepEpochs uint64
	// Claim makes a keeper's place a backup of the network, and fails if it holds anything else.
	Claim func(*bucket.Bucket, *pb.Network, *pb.Checkpoint) error
}

// openArchive sends nothing to the bucket, so a keeper starts while that is down.
func (k *Keeper) openArchive(folder disk.FS) (err error) {
	if k.config.Bucket.Bucket != nil {
		var calls context.Context
		calls, k.closeBucket = context.WithCancel(context.Background())
		k.bucket = setup.PlaceOf(k.config.Bucket.Bucket, k.ID()).Until(calls)
		k.shelf = shelf.New(folder, k.bucket.Within(setup.ArchiveFolder))
		folder = k.shelf
	} else if shelf.New(folder, nil).Moved(1) {
		return shelf.ErrNoBucket
	}
	k.archive, err = archive.Open(folder)
	return err
}

func (k *Keeper) openMover() {
	if k.shelf == nil {
		return
	}
	k.core.Store().Moved = k.shelf.Moved
	k.mover = &shelving.Mover{
		Shelf: k.shelf, Core: k.core, Mender: k.mender, OnArchive: &k.latest.OnArchive, Logger: k.log,
		Claim: k.claimBucket,
	}
}

// keepBucket also ends every call to the bucket once the keeper stops.
func (k *Keeper) keepBucket(ctx context.Context) error {
	if k.mover != nil {
		context.AfterFunc(ctx, k.closeBucket)
		k.mover.Run(ctx)
	}
	return nil
}

func (k *Keeper) claimBucket() error {
	return k.config.Bucket.Claim(k.bucket, k.config.Network, k.config.Genesis)
}
