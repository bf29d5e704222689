package mend

import (
	"context"
	"errors"
	"maps"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
)

// HasOpenings reports whether the keeper has, since its start, got the openings
// of every epoch within its retention, apart from those that no keeper has.
func (m *Mender) HasOpenings() bool { return m.hasOpenings.Load() }

// keepOpenings fetches the openings that are within this keeper's retention and not in its
// archive. The keeper that filled it may keep fewer epochs than others, or have lost a file.
func (m *Mender) keepOpenings(ctx context.Context) error {
	nowhere := map[uint64]bool{}
	pauses := retry.Doubling(firstRetry, lastRetry)
	for m.awaitUpToDate(ctx) {
		archived := m.OnArchive.Wait()
		err := m.fetchOpenings(ctx, nowhere)
		if err := diskFailure(err); err != nil {
			return err
		}
		pause := time.Hour
		if err == nil {
			m.hasOpenings.Store(true)
			pauses = retry.Doubling(firstRetry, lastRetry)
		} else {
			m.Logger.Info("cannot fetch older epochs' openings yet", "reason", err)
			pause = pauses.NextBackOff()
		}
		wake.Sleep(ctx, pause, archived)
	}
	return nil
}

// fetchOpenings notes in nowhere the epochs that it need not ask for again.
func (m *Mender) fetchOpenings(ctx context.Context, nowhere map[uint64]bool) (failure error) {
	all, live := m.Others()
	from := &donors{ids: live}
	last := m.Core.LastArchived().GetEpoch() - 1
	first := m.Core.FirstOpenings(last)
	maps.DeleteFunc(nowhere, func(number uint64, _ bool) bool { return number < first })
	for number := first; number <= last && ctx.Err() == nil; number++ {
		if nowhere[number] {
			continue
		}
		switch err := m.fetchOpeningsOf(ctx, from, number); {
		case diskFailure(err) != nil:
			return err
		case errors.Is(err, errNowhere) && len(live) == len(all):
			nowhere[number] = number < last // another keeper may be about to archive the last
		case err != nil:
			failure = err
		}
	}
	return failure
}

func (m *Mender) fetchOpeningsOf(ctx context.Context, from *donors, number uint64) error {
	store := m.Core.Store()
	openings, proofs := archive.File{Epoch: number, Part: archive.Openings}, archive.File{Epoch: number, Part: archive.Proofs}
	if has, err := m.Archive.Exists(openings); has || err != nil {
		return err
	}
	hasProofs, err := m.Archive.Exists(proofs)
	if err == nil && !hasProofs {
		// If this fails, they are gathered one by one.
		err = diskFailure(m.fetch(ctx, from, proofs, store.CheckOf(proofs)))
	}
	if err != nil {
		return err
	}
	if err := m.fetch(ctx, from, openings, store.CheckOf(openings)); err != nil {
		return err
	}
	m.Refetched()
	return nil
}
