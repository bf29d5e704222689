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
	"kestrelgrid.example/assay/internal/storage/shelf"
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
	// unmoved also counts those that are being moved. changed fires after each try, and for each new epoch.
	unmoved atomic.Int64
	changed wake.Signal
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

// take returns an epoch to move now, or else 0.
func (b *backlog) take() (number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.epochs) > 0 && b.cramped.Load() && !time.Now().Before(b.retryAt) {
		number, b.epochs = b.epochs[0], b.epochs[1:]
	}
	return number
}

func (b *backlog) noteSize(epoch uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.largest = max(b.largest, epoch)
}

// reserve returns how much of a volume must stay free.
func (b *backlog) reserve(volume uint64) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(volume/spareShare, mostSpare) + spareEpochs*b.largest
}

// moveFilled keeps a refill from needing room for the whole archive. The mover takes the epochs that are left at the end.
func (m *Mender) moveFilled(ctx context.Context, from *donors, filled uint64) error {
	if m.Shelf == nil {
		return nil
	}
	b := from.toMove
	b.noteSize(m.sizeOf(filled))
	if filled < from.firstKept {
		b.unmoved.Add(1)
		b.add(filled, 0)
	}
	if m.hasAmpleRoom(b) {
		return nil
	}
	b.changed.Fire()
	return m.awaitMoves(ctx, b, fillStreams)
}

// awaitMoves lets the bucket keep up, to within some epochs. It waits for one that fails or stalls only
// while the disk is short, since the quorum may need this keeper.
func (m *Mender) awaitMoves(ctx context.Context, b *backlog, within int64) error {
	for b.cramped.Load() {
		changed := b.changed.Wait()
		unmoved := b.unmoved.Load()
		waits := unmoved > within && m.bucketKeepsUp() || unmoved > 0 && m.isShort(b)
		if !waits || !wake.Sleep(ctx, bucketPause, changed) {
			break
		}
	}
	return ctx.Err()
}

func (m *Mender) bucketKeepsUp() bool { return !m.movesLag.Load() && !m.stalls.has(ownBucket) }

// startMoving moves the backlog beside the copying. No move outlasts stop, so none overlaps a repair or the mover's.
func (m *Mender) startMoving(ctx context.Context, from *donors) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	for range fillStreams {
		streams.Go(func() { m.moveBacklog(ctx, from) })
	}
	return func() {
		cancel()
		streams.Wait()
	}
}

func (m *Mender) moveBacklog(ctx context.Context, from *donors) {
	for ctx.Err() == nil {
		changed := from.toMove.changed.Wait()
		number := from.toMove.take()
		if number == 0 {
			wake.Sleep(ctx, bucketPause, changed)
			continue
		}
		m.moveOrPutBack(ctx, from, number)
		from.toMove.changed.Fire()
	}
}

// hasAmpleRoom reports whether the backlog has never taken half of the room that it may. It is false for a volume that does not tell.
func (m *Mender) hasAmpleRoom(b *backlog) bool {
	space, err := m.Shelf.Space()
	if err != nil || space.Free <= b.reserve(space.Size)+b.size() {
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
func (m *Mender) isShort(b *backlog) bool {
	space, err := m.Shelf.Space()
	return err == nil && space.Size > 0 && space.Free < b.reserve(space.Size)
}

// sizeOf sums those of an epoch's files that can be read.
func (m *Mender) sizeOf(number uint64) (sum uint64) {
	for _, part := range filledParts {
		sum += uint64(m.sizeOfFile(archive.File{Epoch: number, Part: part}))
	}
	return sum
}

// sizeOfFile is 0 for one that cannot be read.
func (m *Mender) sizeOfFile(f archive.File) (size int64) {
	_ = m.Archive.Check(f, func(table *archive.Table) error {
		size = table.Size()
		return nil
	})
	return size
}

// tryMove fails only if the bucket is the cause. The mover reports any other failure.
func (m *Mender) tryMove(ctx context.Context, b *backlog, number uint64) error {
	watch := time.AfterFunc(stallAfter, func() {
		m.movesLag.Store(true)
		b.changed.Fire()
	})
	defer watch.Stop()
	if err := m.claimOnce(ctx, b); err != nil {
		return err
	}
	moveFile := func(f archive.File, contents shelf.Contents) error { return m.Shelf.MoveUntil(ctx, f, contents) }
	if err := m.move(number, archive.KeptFilesOf(number), moveFile); errors.Is(err, bucket.ErrFailed) {
		return err
	}
	return nil
}

func (m *Mender) moveOrPutBack(ctx context.Context, from *donors, number uint64) {
	start := time.Now()
	err := m.tryMove(ctx, from.toMove, number)
	if ctx.Err() != nil {
		from.toMove.add(number, 0)
		return
	}
	m.movesLag.Store(err != nil)
	if err == nil {
		m.moveFailure.Store(nil)
		m.stalls.forget(ownBucket)
		from.toMove.unmoved.Add(-1)
		return
	}
	m.noteBucketFailure(from, err)
	from.toMove.add(number, bucketPause+time.Since(start))
}

func (m *Mender) noteBucketFailure(from *donors, err error) {
	m.moveFailure.Store(&err)
	from.demote(ownBucket)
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

// claimOnce must succeed before a refill writes to the bucket. A claim touches no file of the keeper's, so it may outlast ctx.
func (m *Mender) claimOnce(ctx context.Context, b *backlog) error {
	claim := b.claiming.DoChan("", func() (none any, err error) {
		if !b.claimed {
			err = m.Claim()
			b.claimed = err == nil
		}
		return none, err
	})
	select {
	case result := <-claim:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
