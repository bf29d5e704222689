package mend

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/support/wake"
)

// A refill leaves a bucket that has failed alone for bucketPause, and for as long as the failure took.
const bucketPause = 250 * time.Millisecond

// backlog has the old epochs that a refill has copied to the disk, and has still to move.
type backlog struct {
	mu      sync.Mutex
	epochs  []uint64
	retryAt time.Time

	claiming singleflight.Group
	// claimed belongs to the one call in claiming.
	claimed  bool
	warnings rate.Sometimes
}

func newBacklog() *backlog { return &backlog{warnings: rate.Sometimes{Interval: time.Minute}} }

func (b *backlog) add(number uint64, pause time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.epochs = append(b.epochs, number); pause > 0 {
		b.retryAt = time.Now().Add(pause)
	}
}

// take returns an epoch to move now, or else 0 and how many wait.
func (b *backlog) take() (number uint64, waiting int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.epochs) > 0 && !time.Now().Before(b.retryAt) {
		number, b.epochs = b.epochs[0], b.epochs[1:]
	}
	return number, len(b.epochs)
}

// moveFilled keeps a refill from needing room for the whole archive. It waits while too many epochs wait for the bucket.
// The mover takes those that are left at the end.
func (m *Mender) moveFilled(ctx context.Context, from *donors, filled uint64) error {
	if filled >= from.firstKept {
		return nil
	}
	from.toMove.add(filled, 0)
	for ctx.Err() == nil {
		number, waiting := from.toMove.take()
		switch {
		case number > 0:
			m.moveOrPutBack(from, number)
		case uint64(waiting) < max(mostReturned, m.KeepEpochs):
			return nil
		default:
			wake.Sleep(ctx, bucketPause, nil)
		}
	}
	return ctx.Err()
}

func (m *Mender) moveOrPutBack(from *donors, number uint64) {
	start := time.Now()
	err := m.claimOnce(from.toMove)
	if err == nil {
		if err = m.move(number, archive.KeptFilesOf(number)); !errors.Is(err, bucket.ErrFailed) {
			return // the mover reports any other failure
		}
	}
	from.demote(ownBucket)
	from.toMove.add(number, bucketPause+time.Since(start))
	from.toMove.warnings.Do(func() {
		m.Logger.Warn("the refill cannot move old epochs to the bucket, and may have to wait for it", "reason", err)
	})
}

// claimOnce must succeed before a refill writes to the bucket.
func (m *Mender) claimOnce(b *backlog) error {
	_, err, _ := b.claiming.Do("", func() (none any, err error) {
		if !b.claimed {
			err = m.Claim()
			b.claimed = err == nil
		}
		return none, err
	})
	return err
}
