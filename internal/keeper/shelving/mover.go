// Package shelving copies a keeper's settled epochs to its bucket, and drops the old ones from its disk.
// Nothing in the keeper waits for it.
package shelving

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// probeEvery is how often one moved file is probed. A year of production epochs then takes four days.
	probeEvery = 10 * time.Second
	firstPause = 100 * time.Millisecond
	warnEvery  = time.Minute
)

// Mover keeps one keeper's bucket up to date.
type Mover struct {
	Shelf *shelf.Shelf
	// Claim marks the bucket as this network's, and fails if it holds anything else.
	Claim     func() error
	Core      mend.Core
	Mender    *mend.Mender
	OnArchive *wake.Signal
	Logger    *slog.Logger

	// copied has the files that the bucket lists, or has taken since. It is nil until the bucket is claimed.
	copied map[archive.File]bool
	// listedAfter is how many bad copies had been found before the listing.
	listedAfter uint64
	// onDisk has, in order, the epochs up to seen that are not wholly moved.
	onDisk []uint64
	seen   uint64
	probes uint64
	// base is the first record that the checkpoints of epoch baseOf are made from.
	base, baseOf uint64

	failure atomic.Pointer[error]
	// copiedUpTo is the last epoch that the bucket has with all before it.
	copiedUpTo atomic.Uint64
	probeTook  atomic.Int64
}

// Status is how a keeper's bucket is doing.
type Status struct {
	// Trouble says why the last round failed, if it did.
	Trouble error
	// Lacks counts the archived epochs after the last that the bucket has with all before it, but for lost ones.
	Lacks uint64
	// BadCopies counts how often the bucket has turned out to have lost or changed a file.
	BadCopies uint64
	// ProbeTook is how long the last probe took.
	ProbeTook time.Duration
}

// Status does not wait for the bucket. A nil Mover has the zero Status.
func (m *Mover) Status() (s Status) {
	if m == nil {
		return s
	}
	if failure := m.failure.Load(); failure != nil {
		s.Trouble = *failure
	}
	s.Trouble = cmp.Or(m.Mender.MoveFailure(), s.Trouble)
	copied := m.copiedUpTo.Load()
	s.Lacks, s.BadCopies, s.ProbeTook = m.archived()-copied, m.Shelf.BadCopies(), time.Duration(m.probeTook.Load())
	return s
}

func (m *Mover) archived() uint64 { return m.Core.LastArchived().GetEpoch() - 1 }

// Run works until ctx ends. No failure of a bucket halts the keeper.
func (m *Mover) Run(ctx context.Context) {
	pauses, warnings := retry.Doubling(firstPause, probeEvery), rate.Sometimes{Interval: warnEvery}
	m.probes = uint64(rand.Uint32()) // so that restarts do not keep it to the first epochs
	for ctx.Err() == nil {
		grown := m.OnArchive.Wait()
		err := m.round(ctx)
		if ctx.Err() != nil {
			return
		}
		m.failure.Store(&err)
		pause := probeEvery
		if err == nil {
			pauses.Reset()
		} else {
			warnings.Do(func() { m.Logger.Warn("cannot keep the bucket up to date", "reason", err) })
			pause = pauses.NextBackOff()
		}
		wake.Sleep(ctx, pause, grown)
	}
}

func (m *Mover) round(ctx context.Context) error {
	if err := m.claim(); err != nil {
		return err
	}
	for last := m.archived(); m.seen < last; m.seen++ {
		m.onDisk = append(m.onDisk, m.seen+1)
	}
	for _, number := range m.Mender.TakeReplaced() {
		m.forget(number)
	}
	err := m.storeAll(ctx)
	if errors.Is(err, bucket.ErrFailed) {
		return err
	}
	return cmp.Or(err, m.probe())
}

// claim also lists the bucket. It does both again after each bad copy, since more may be lost.
func (m *Mover) claim() error {
	badCopies := m.Shelf.BadCopies()
	if m.copied != nil && badCopies == m.listedAfter {
		return nil
	}
	if err := m.Claim(); err != nil {
		return err
	}
	files, err := m.Shelf.Copies()
	if err != nil {
		return err
	}
	m.copied, m.listedAfter = map[archive.File]bool{}, badCopies
	for _, f := range files {
		m.copied[f] = true
	}
	return nil
}

// forget has an epoch stored again.
func (m *Mover) forget(number uint64) {
	for _, f := range archive.KeptFilesOf(number) {
		delete(m.copied, f)
	}
	if place, listed := slices.BinarySearch(m.onDisk, number); !listed && number <= m.seen {
		m.onDisk = slices.Insert(m.onDisk, place, number)
	}
}

// storeAll goes on past an epoch that fails, unless the bucket is the cause.
func (m *Mover) storeAll(ctx context.Context) (failure error) {
	firstKept := m.Mender.FirstKept(m.Core.LastArchived())
	if err := m.keepBase(ctx, firstKept); err != nil {
		return err
	}
	var left []uint64
	var skipped bool
	for i, number := range m.onDisk {
		if m.Mender.Untraced(number) {
			left, skipped = append(left, number), true // the refill moves what the disk has no room for
			continue
		}
		fault := m.store(number, firstKept)
		err := m.unlessLost(number, fault)
		if fault != nil && err == nil {
			err = m.copyRemains(number)
		}
		if errors.Is(err, bucket.ErrFailed) || ctx.Err() != nil {
			m.onDisk = slices.Concat(left, m.onDisk[i:])
			return err
		}
		m.Mender.Report(err)
		failure = cmp.Or(failure, err)
		if failure == nil && !skipped {
			m.copiedUpTo.Store(max(number, m.copiedUpTo.Load()))
		}
		if fault != nil || number >= m.base {
			left = append(left, number)
		}
	}
	m.onDisk = left
	return failure
}

// unlessLost drops the fault of an epoch that no keeper has. The Mender names that, and it must hide no failure of the bucket.
func (m *Mover) unlessLost(number uint64, fault error) error {
	if m.Mender.Lost(number) && !errors.Is(fault, bucket.ErrFailed) {
		return nil
	}
	return fault
}

// copyRemains copies the sound file of an epoch whose other file is lost. It also stays on the disk.
func (m *Mover) copyRemains(number uint64) error {
	for _, f := range archive.KeptFilesOf(number) {
		if m.copied[f] {
			continue
		}
		_, err := m.Core.Store().Epoch(number)
		if !epochs.IsForeign(err) {
			err = m.Shelf.Copy(f, m.Core.Store())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !m.Mender.Report(err) {
			return err
		}
		m.copied[f] = err == nil
	}
	return nil
}

// keepBase keeps on the disk, or brings back, the earlier records that exports of the kept epochs need.
func (m *Mover) keepBase(ctx context.Context, firstKept uint64) error {
	for number := firstKept; firstKept > 1 && number > m.baseOf; number-- {
		if m.Mender.Untraced(number) {
			return nil
		}
		err := m.Mender.KeepOnDisk(ctx, archive.File{Epoch: number, Part: archive.Record})
		if errors.Is(err, bucket.ErrFailed) {
			return err
		}
		whole, damage := m.Core.Store().StartsWhole(number)
		m.Mender.Report(damage)
		if whole || cmp.Or(err, damage) != nil {
			m.base = number
			break
		}
	}
	m.baseOf = firstKept
	return nil
}

func (m *Mover) store(number, firstKept uint64) error {
	files := archive.KeptFilesOf(number)
	if number < m.base {
		return m.Mender.MoveIfSound(number, files...)
	}
	if number < firstKept {
		if err := m.Mender.MoveIfSound(number, archive.File{Epoch: number, Part: archive.Index}); err != nil {
			return err
		}
		files = []archive.File{{Epoch: number, Part: archive.Record}}
	}
	for _, f := range files {
		if m.copied[f] {
			continue
		}
		// This refuses an epoch that does not lead to the log.
		if _, err := m.Core.Store().Epoch(number); err != nil {
			return err
		}
		if err := m.Shelf.Copy(f, m.Core.Store()); err != nil {
			return err
		}
		m.copied[f] = true
	}
	return nil
}

// probe looks at the next moved file, so that a loss is found while other keepers still have theirs.
func (m *Mover) probe() error {
	old := m.Mender.FirstKept(m.Core.LastArchived()) - 1
	if old == 0 {
		return nil
	}
	m.probes++
	number := m.probes%old + 1
	files := archive.KeptFilesOf(number)
	start := time.Now()
	err := m.Shelf.Probe(files[m.probes/old%uint64(len(files))])
	m.probeTook.Store(int64(time.Since(start)))
	m.Mender.Report(err)
	return m.unlessLost(number, err)
}
