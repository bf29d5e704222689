package mend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
)

// A keeper votes once it has the last epoch, and copies the older ones beside its work, the newest first.
// journal/vote-first.md has the reasons.

// runEpochs is how many are copied before they are traced.
const runEpochs = 4 * fillStreams

// owed has, in order, the epochs that are yet to be copied and traced. They are no damage, and repairs leave them alone.
type owed struct {
	mu     sync.Mutex
	epochs []uint64
}

func (o *owed) add(first, last uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for number := first; number <= last; number++ {
		o.epochs = append(o.epochs, number)
	}
	slices.Sort(o.epochs)
	o.epochs = slices.Compact(o.epochs)
}

func (o *owed) remove(first, last uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.epochs = slices.DeleteFunc(o.epochs, func(number uint64) bool { return first <= number && number <= last })
}

func (o *owed) has(number uint64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, found := slices.BinarySearch(o.epochs, number)
	return found
}

// before returns how many come before an epoch, and the last run of those, or zeros.
func (o *owed) before(end uint64) (count int, first, last uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	count, _ = slices.BinarySearch(o.epochs, end)
	if count == 0 {
		return 0, 0, 0
	}
	first, last = o.epochs[count-1], o.epochs[count-1]
	for i := count - 2; i >= max(count-runEpochs, 0) && o.epochs[i] == first-1; i-- {
		first--
	}
	return count, first, last
}

// Resume finds the epochs that an earlier run had yet to copy: those without an index, before one that has it.
// Call it before the archive is read, so that they are not taken for damage.
func (m *Mender) Resume() error {
	files, err := m.Archive.Files()
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	var previous uint64
	for _, f := range files {
		if f.Part != archive.Index {
			continue
		}
		if f.Epoch > previous+1 && f.Epoch-previous <= mostEpochs {
			m.owed.add(previous+1, f.Epoch-1)
		}
		previous = f.Epoch
	}
	return nil
}

// mostEpochs keeps a stray file from filling the memory. It is centuries of epochs.
const mostEpochs = 1 << 24

// Owes returns how many settled epochs the keeper has yet to copy.
func (m *Mender) Owes() int {
	count, _, _ := m.owed.before(m.Core.LastArchived().GetEpoch())
	return count
}

// Untraced reports whether an epoch or a later one is yet to be copied. Files of it that are in place may then be another history's.
func (m *Mender) Untraced(number uint64) bool {
	_, _, last := m.owed.before(m.Core.LastArchived().GetEpoch())
	return number <= last
}

// copyOwed leaves each epoch that fails to the repairs, so that it holds up no older one.
func (m *Mender) copyOwed(ctx context.Context) error {
	pauses := retry.Doubling(firstRetry, lastRetry)
	var order []uint64
	for m.awaitUpToDate(ctx) {
		archived, end := m.OnArchive.Wait(), m.Core.LastArchived()
		count, first, last := m.owed.before(end.GetEpoch())
		if count == 0 {
			m.rivalTook.Store(0)
			wake.Sleep(ctx, time.Hour, archived)
			continue
		}
		from := &donors{ids: m.liveInOrder(order), snapshot: end, firstKept: m.FirstKept(end), toMove: newBacklog(), yields: true}
		reached, err := m.copyRun(ctx, from, first, last)
		if diskFailure(err) != nil || ctx.Err() != nil {
			return diskFailure(err)
		}
		order = from.list()
		m.Refetched()
		if err == nil {
			m.noteCopied(first, last)
			pauses.Reset()
			continue
		}
		m.leaveToRepairs(reached, err)
		m.noteCopied(reached+1, last)
		if !isUnobtainable(err) {
			wake.Sleep(ctx, pauses.NextBackOff(), nil)
		}
	}
	return nil
}

// liveInOrder keeps the donors' order from the run before. Others are drawn, so that keepers which are refilled together share no link.
func (m *Mender) liveInOrder(order []uint64) []uint64 {
	_, live := m.Others()
	rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	slices.SortStableFunc(live, func(a, b uint64) int { return cmp.Compare(uint(slices.Index(order, a)), uint(slices.Index(order, b))) })
	return live
}

// copyRun copies some epochs, and traces them from the next. If it fails, it returns the epoch at fault.
func (m *Mender) copyRun(ctx context.Context, from *donors, first, last uint64) (reached uint64, _ error) {
	defer m.moveFailure.Store(nil)
	// The trace asks again for whatever is missing, and so finds the epoch of any other failure.
	if err := diskFailure(m.copyChained(ctx, from, first, last)); err != nil {
		return last, err
	}
	from.end = from.snapshot
	end, err := m.anchor(last)
	if err != nil {
		return last, err
	}
	if from.chain.leadsTo(end) {
		return first, nil
	}
	return m.traceAll(ctx, from, end, first)
}

func (m *Mender) noteCopied(first, last uint64) {
	m.owed.remove(first, last)
	m.OnArchive.Fire()
	if m.Owes() == 0 {
		m.Logger.Info("copied the older epochs")
	}
}

// leaveToRepairs has the repairs go on asking for an epoch. The keeper is not ready until they have it, or know that it is lost.
func (m *Mender) leaveToRepairs(number uint64, fault error) {
	m.mu.Lock()
	m.awaited[number] = true
	m.mu.Unlock()
	m.owed.remove(number, number)
	m.noteBad(number, fault)
	m.toRepair.Send()
}

// isUnobtainable reports whether a fetch has failed because no live keeper has a copy that can be believed.
func isUnobtainable(err error) bool {
	return errors.Is(err, errNowhere) || errors.Is(err, errUncheckable)
}

// awaitCalm lets the open epoch have the keepers' links and cores while it needs them.
func (m *Mender) awaitCalm(ctx context.Context, from *donors) {
	for from.yields && m.Busy() && ctx.Err() == nil {
		wake.Sleep(ctx, firstRetry, nil)
	}
}
