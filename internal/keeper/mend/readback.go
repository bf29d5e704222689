package mend

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/support/wake"
)

var errLags = errors.New("it does not keep up")

// checkFilled checks a file of a refill, which may have been moved. The fault matches bucket.ErrFailed only if the
// disk has room for another copy, or ctx has ended. Until then it waits for the bucket.
func (m *Mender) checkFilled(ctx context.Context, from *donors, f archive.File, check archive.Check) error {
	if !m.Shelf.InBucket(f) {
		return m.Archive.Check(f, check)
	}
	for {
		hasRoom := !m.isShort(from.toMove)
		fault := m.readBack(ctx, f, check, hasRoom)
		if !errors.Is(fault, bucket.ErrFailed) {
			m.moveFailure.Store(nil)
			return fault
		}
		m.noteBucketFailure(from, fault)
		if hasRoom || !wake.Sleep(ctx, bucketPause, nil) {
			return fault
		}
	}
}

// readBack checks a moved file. If it may give up, it leaves a bucket that stalls, and calls none that lags.
func (m *Mender) readBack(ctx context.Context, f archive.File, check archive.Check, mayGiveUp bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if mayGiveUp {
		if !m.bucketKeepsUp() {
			cancel(errLags)
		}
		watch := time.AfterFunc(stallAfter, func() {
			m.stalls.note(ownBucket)
			cancel(errLags)
		})
		defer watch.Stop()
	}
	return archive.View(m.Shelf.Until(ctx)).Check(f, check)
}
