package mend

import (
	"context"
	"errors"
	"maps"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// HasOpenings reports whether the keeper has, since its start, got the openings
// of every epoch within its retention, apart from those that no keeper has.
func (m *Mender) HasOpenings() bool { return m.hasOpenings.Load() }

// silentPatience is how long openings are awaited from a keeper that may only be restarting.
const silentPatience = time.Minute

// doneWithOpenings is HasOpenings, but gives up on those that cannot be had. A dead keeper could otherwise never be replaced.
func (m *Mender) doneWithOpenings() bool {
	since := m.stuckSince.Load()
	return m.HasOpenings() || since != nil && time.Since(*since) > silentPatience
}

// ExpectOpenings refuses an archived epoch as unavailable, and has its openings fetched, if
// they are missing within this keeper's retention and another keeper may have them.
func (m *Mender) ExpectOpenings(number uint64) error {
	if number < m.firstOpenings() || m.lastAsked(number) > 0 {
		return nil
	}
	if has, err := m.Archive.Exists(archive.File{Epoch: number, Part: archive.Openings}); has || err != nil {
		return err
	}
	m.toFetch.Send()
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is asking the others for the openings of epoch %d; it can be exported without them", number)
}

// lastAsked returns the last archived epoch when no keeper had an epoch's openings, or 0.
func (m *Mender) lastAsked(number uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.nowhere[number]
}

func (m *Mender) noteAsked(number, last uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nowhere[number] = last
	maps.DeleteFunc(m.nowhere, func(number, asked uint64) bool { return asked == 0 || number < m.Core.FirstOpenings(last) })
}

// keepOpenings fetches the openings that are within this keeper's retention and not in its
// archive. The keeper that filled it may keep fewer epochs than others, or have lost a file.
func (m *Mender) keepOpenings(ctx context.Context) error {
	pauses := retry.Doubling(firstRetry, lastRetry)
	for m.awaitUpToDate(ctx) {
		archived := m.OnArchive.Wait()
		if m.Untraced(m.firstOpenings()) {
			wake.Sleep(ctx, time.Hour, archived) // they come with their epochs
			continue
		}
		err := m.fetchOpenings(ctx)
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
			m.stuckSince.CompareAndSwap(nil, new(time.Now()))
		}
		select {
		case <-archived:
		case <-m.toFetch:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return nil
}

// fetchOpenings asks only once an epoch for openings that no keeper had. One may have got them from a backup.
func (m *Mender) fetchOpenings(ctx context.Context) (failure error) {
	all, live := m.Others()
	from := &donors{ids: live}
	last := m.Core.LastArchived().GetEpoch() - 1
	first := m.Core.FirstOpenings(last)
	for number := first; number <= last && ctx.Err() == nil; number++ {
		asked := m.lastAsked(number)
		if asked == last {
			continue
		}
		switch err := m.fetchOpeningsOf(ctx, from, number); {
		case diskFailure(err) != nil:
			return err
		case errors.Is(err, errNowhere) && (len(live) == len(all) || asked > 0):
			if number < last || len(all) == 0 { // another keeper may be about to archive the last
				m.noteAsked(number, last)
			}
		case err != nil:
			failure = err
		case asked > 0:
			m.noteAsked(number, 0)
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
	// Copies are checked against the record, so without it there are none to be had.
	if _, err := store.End(number); err != nil {
		if m.Lost(number) {
			return nil
		}
		m.Report(err)
		return err
	}
	census := store.Census(number)
	hasProofs, err := m.Archive.Exists(proofs)
	if err == nil && !hasProofs {
		// If this fails, they are gathered one by one.
		err = diskFailure(m.fetch(ctx, from, proofs, census.CheckOf(archive.Proofs)))
	}
	if err != nil {
		return err
	}
	if err := m.fetch(ctx, from, openings, census.CheckOf(archive.Openings)); err != nil {
		m.Report(census.Fault())
		return err
	}
	m.stuckSince.Store(nil)
	m.Refetched()
	return nil
}
