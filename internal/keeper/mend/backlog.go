package mend

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/support/wake"
)

// A refill leaves a bucket that has failed alone for bucketPause, and for as long as the failure took.
const bucketPause = 250 * time.Millisecond

// While epochs wait for the bucket, a refill leaves a share of the volume free for the keeper's other files, up to mostSpare.
// It also leaves room for the epochs that its streams are copying, even if they are twice as large as any before.
const (
	spareShare  = 10
	mostSpare   = 4 << 30
	spareEpochs = 2 * fillStreams
)

// backlog has the old epochs that a refill has copied to the disk, and has still to move.
type backlog struct {
	mu      sync.Mutex
	epochs  []uint64
	retryAt time.Time
	// largest is the size of the largest epoch that was copied.
	largest uint64
	// cramped is set once the room is no longer ample.
	cramped atomic.Bool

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

// reserve returns how much of a volume must stay free, now that an epoch of this size has been copied.
func (b *backlog) reserve(volume, epoch uint64) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.largest = max(b.largest, epoch)
	return min(volume/spareShare, mostSpare) + spareEpochs*b.largest
}

// moveFilled keeps a refill from needing room for the whole archive. It waits for the bucket only while the disk is short.
// With ample room it does not even call it, since a store that hangs would hold up a keeper that the quorum may need.
// The mover takes the epochs that are left at the end.
func (m *Mender) moveFilled(ctx context.Context, from *donors, filled uint64) error {
	if m.Shelf == nil {
		return nil
	}
	size := m.sizeOf(filled)
	if short := m.isShort(from.toMove, size); filled < from.firstKept {
		from.toMove.add(filled, 0)
	} else if !short {
		return nil
	}
	for ctx.Err() == nil && !m.hasAmpleRoom(from.toMove) {
		number, waiting := from.toMove.take()
		switch {
		case number > 0:
			m.moveOrPutBack(from, number)
		case waiting == 0 || !m.isShort(from.toMove, size):
			return nil
		default:
			wake.Sleep(ctx, bucketPause, nil)
		}
	}
	return ctx.Err()
}

// hasAmpleRoom reports whether the backlog has never taken half of the room that it may. It is false for a volume that does not tell.
func (m *Mender) hasAmpleRoom(b *backlog) bool {
	space, err := m.Shelf.Space()
	if err != nil || space.Free <= b.reserve(space.Size, 0)+b.size() {
		b.cramped.Store(true)
	}
	return !b.cramped.Load()
}

// size returns the most that the epochs can take.
func (b *backlog) size() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return uint64(len(b.epochs)) * b.largest
}

// isShort is false for a volume that does not tell its size.
func (m *Mender) isShort(b *backlog, epoch uint64) bool {
	space, err := m.Shelf.Space()
	return err == nil && space.Size > 0 && space.Free < b.reserve(space.Size, epoch)
}

// sizeOf sums those of an epoch's files that can be read.
func (m *Mender) sizeOf(number uint64) (sum uint64) {
	for _, part := range filledParts {
		if file, err := m.Shelf.Open(archive.File{Epoch: number, Part: part}.Name()); err == nil {
			size, _ := file.Size()
			sum += uint64(size)
			_ = file.Close() // nothing was written
		}
	}
	return sum
}

func (m *Mender) moveOrPutBack(from *donors, number uint64) {
	start := time.Now()
	err := m.claimOnce(from.toMove)
	if err == nil {
		if err = m.move(number, archive.KeptFilesOf(number)); !errors.Is(err, bucket.ErrFailed) {
			m.moveFailure.Store(nil)
			return // the mover reports any other failure
		}
	}
	m.moveFailure.Store(&err)
	from.demote(ownBucket)
	from.toMove.add(number, bucketPause+time.Since(start))
	from.toMove.warnings.Do(func() {
		m.Logger.Warn("the refill cannot move old epochs to the bucket, and may have to wait for it", "reason", err)
	})
}

// MoveFailure says why a refill that is under way cannot move old epochs to the bucket, or returns nil.
func (m *Mender) MoveFailure() error {
	if failure := m.moveFailure.Load(); failure != nil {
		return fmt.Errorf("the refill may have to wait for the bucket: %w", *failure)
	}
	return nil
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
