package mend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// The whole archive is read after each start, and again scanGap after each scan has begun.
	scanGap = 24 * time.Hour
	// A scan rests scanRest times as long as it has worked, or less if it would then take over scanGap. It works half of the time at most.
	scanRest = 19
)

// Report takes any error, and reports whether it is damage to a file of the archive. That file is then fetched again.
func (m *Mender) Report(err error) bool {
	number := m.epochAtFault(err)
	if number > 0 {
		m.noteBad(number, err)
	}
	return number > 0
}

// epochAtFault returns the epoch of the archive's file that an error calls damaged, or 0.
func (m *Mender) epochAtFault(err error) uint64 {
	damage, ok := errors.AsType[*disk.CorruptError](err)
	if !ok {
		return 0
	}
	f, ok := archive.ParseName(filepath.Base(damage.Path))
	if !ok || m.Archive.Path(f) != damage.Path {
		return 0
	}
	return f.Epoch
}

// refusal returns why look-ups refuse an epoch, if its own files are the cause. A later epoch that is the cause is reported.
func (m *Mender) refusal(number uint64) error {
	_, err := m.Core.Store().Epoch(number)
	if m.epochAtFault(err) == number {
		return err
	}
	m.Report(err)
	return nil
}

func (m *Mender) noteBad(number uint64, fault error) {
	if m.owed.has(number) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bad[number] == nil && !errors.Is(fault, bucket.ErrFailed) {
		m.Logger.Error("the archive is damaged", "epoch", number, "reason", fault)
		m.bad[number] = fault
		m.Core.Store().StartWhole()
		m.toRepair.Send()
	}
}

// damaged returns the epochs that wait for a repair, in order.
func (m *Mender) damaged() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.bad))
}

// Trouble says which file waits for a repair, or returns nil. The error matches ErrLost if all that wait are lost.
func (m *Mender) Trouble() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.bad) == 0 {
		return nil
	}
	numbers := slices.Sorted(maps.Keys(m.bad))
	for _, number := range slices.Backward(numbers) {
		if fault := m.mendable(number); fault != nil {
			return fmt.Errorf("this keeper's archive needs a good copy of a file, from another keeper or a backup: %w", fault)
		}
	}
	return fmt.Errorf("this keeper's archive needs a good copy of a file: %w; %w", m.bad[slices.Max(numbers)], ErrLost)
}

// repairBad repairs the epochs that were found bad, the newest first since each is checked against the next.
func (m *Mender) repairBad(ctx context.Context) error {
	pauses := retry.Doubling(firstRetry, lastRetry)
	for pause := time.Duration(0); wake.Sleep(ctx, pause, m.toRepair); {
		all, live := m.Others()
		from := &donors{ids: live, end: m.Core.LastArchived()}
		for _, number := range slices.Backward(m.damaged()) {
			if number >= from.end.GetEpoch() {
				continue // a refill has found it, and the log is yet to reach it
			}
			if err := m.repair(ctx, from, number); err != nil || ctx.Err() != nil {
				return err
			}
			m.noteAttempt(number, len(live) == len(all))
		}
		pause = pauses.NextBackOff()
		if m.Trouble() == nil {
			pause, pauses = scanGap, retry.Doubling(firstRetry, lastRetry)
		}
	}
	return nil
}

// repair tries once to repair an epoch. It fails only if the keeper must halt: because of its
// disk, or because a file of another history stays. Either it or the log may be the true one.
func (m *Mender) repair(ctx context.Context, from *donors, number uint64) error {
	var misleading error
	onFault := func(f archive.File, check archive.Check, fault error) error {
		if errors.Is(fault, bucket.ErrFailed) {
			return fault
		}
		err := m.replace(ctx, from, f, check, fault)
		if epochs.IsForeign(fault) && err != nil && m.Core.Store().OfAnotherNetwork(number) == nil {
			misleading = fault
		}
		return err
	}
	err := m.restoreAnchor(ctx, from, number)
	if err == nil {
		err = m.examine(number, (*archive.Table).Verify, onFault)
	}
	var ofIndex error
	if err != nil && misleading == nil && diskFailure(err) == nil {
		ofIndex = m.restoreIndex(ctx, from, number)
	}
	select {
	case <-ctx.Done():
		return nil // a fetch that a stop has cut short shows nothing
	default:
	}
	m.noteRepair(number, err, ofIndex)
	// Until now there was nothing to check the epoch before against.
	if err == nil && number > 1 {
		m.scanEpoch(number - 1)
		for _, f := range archive.KeptFilesOf(number - 1) {
			m.Report(m.Shelf.Probe(f))
		}
	}
	return cmp.Or(diskFailure(err), diskFailure(ofIndex), misleading)
}

// restoreAnchor replaces a bad record that comes just before a lost epoch.
func (m *Mender) restoreAnchor(ctx context.Context, from *donors, number uint64) error {
	if !m.Lost(number + 1) {
		return nil
	}
	return m.restoreUntraced(ctx, from, archive.File{Epoch: number, Part: archive.Record})
}

// restoreIndex replaces a bad index whose record stays bad. It serves the epoch's verdicts and lines by itself.
func (m *Mender) restoreIndex(ctx context.Context, from *donors, number uint64) error {
	if m.Archive.Verify(archive.File{Epoch: number, Part: archive.Record}) == nil {
		return nil
	}
	return m.restoreUntraced(ctx, from, archive.File{Epoch: number, Part: archive.Index})
}

// restoreUntraced replaces a file that no trace reaches, if it is bad. The copy rests on two keepers' word, as in a refill.
func (m *Mender) restoreUntraced(ctx context.Context, from *donors, f archive.File) error {
	fault := m.Archive.Verify(f)
	if fault == nil || errors.Is(fault, bucket.ErrFailed) {
		return fault
	}
	return m.replace(ctx, &donors{ids: from.list()}, f, func(*archive.Table) error { return nil }, fault)
}

func (m *Mender) noteRepair(number uint64, failure, ofIndex error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.indexes[number] = badIndex{failure: ofIndex, lost: m.indexes[number].lost}
	if ofIndex == nil {
		delete(m.indexes, number)
	}
	m.bad[number] = failure
	if failure == nil {
		delete(m.bad, number)
		if m.Shelf != nil {
			m.replaced[number] = true // it may have been by hand
		}
	}
}

// scan reads every file now and then, so that damage is found while other keepers still have a good copy.
func (m *Mender) scan(ctx context.Context) error {
	if !m.awaitUpToDate(ctx) {
		return nil
	}
	if err := m.noteMissing(); err != nil {
		return err
	}
	for m.awaitUpToDate(ctx) {
		last, began := m.Core.LastArchived().GetEpoch()-1, time.Now()
		for number := last; number > 0 && ctx.Err() == nil; number-- {
			start := time.Now()
			m.scanEpoch(number)
			wake.Sleep(ctx, restAfter(time.Since(start), last), nil)
		}
		wake.Sleep(ctx, max(scanGap-time.Since(began), firstRetry), nil)
	}
	return nil
}

// restAfter returns the pause after one of so many epochs of a scan.
func restAfter(worked time.Duration, epochs uint64) time.Duration {
	return min(scanRest*worked, max(scanGap/time.Duration(epochs)-worked, worked))
}

// scanEpoch notes any fault. An epoch in the bucket is left to probes, since reading them all would cost too much.
func (m *Mender) scanEpoch(number uint64) {
	if m.Shelf.Moved(number) || m.owed.has(number) {
		return
	}
	if fault := m.findFault(number); fault != nil {
		m.noteBad(number, fault)
	}
}

// findFault returns any but missing openings or proofs, which are fetched without being bad.
func (m *Mender) findFault(number uint64) error {
	return m.examine(number, (*archive.Table).VerifyChecksums, func(f archive.File, _ archive.Check, fault error) error {
		if isPruned(f, fault) {
			return nil
		}
		return fault
	})
}

// examine has each file of an archived epoch verified, and checks that it leads to the next. It gives each bad file to onFault.
func (m *Mender) examine(number uint64, verify archive.Check, onFault func(archive.File, archive.Check, error) error) error {
	end, err := m.anchor(number)
	if err != nil {
		return err
	}
	err = m.Core.Store().Trace(end, number, func(f archive.File, check archive.Check) error {
		if f.Epoch > number && f.Part.Prunable() {
			return nil
		}
		var fault error
		if f.Epoch == number {
			fault = m.Archive.Check(f, verify)
		}
		if fault == nil {
			fault = m.Archive.Check(f, check)
		}
		if fault == nil {
			return nil
		}
		return onFault(f, check, fault)
	})
	if err != nil {
		return err
	}
	return m.refusal(number)
}

// anchor returns the checkpoint to trace an epoch from: the end of the next one or, while that is bad, its own.
func (m *Mender) anchor(number uint64) (*pb.Checkpoint, error) {
	store, top := m.Core.Store(), m.Core.LastArchived()
	if number+1 >= top.GetEpoch() {
		return top, nil
	}
	end, err := store.End(number + 1)
	if err == nil {
		err = cmp.Or(store.CheckEnd(end), m.refusal(number+1))
	}
	if err != nil {
		m.noteBad(number+1, err)
	}
	if err != nil || m.isBad(number+1) {
		return store.End(number)
	}
	return end, nil
}

func (m *Mender) isBad(number uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bad[number] != nil
}
