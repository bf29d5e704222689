package mend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/protocol"
)

// No file enters the archive on one keeper's word. It takes a second keeper with the same bytes or, failing that, the same
// fingerprint, or else:
//
//	record    its entries must lead to the checkpoint that the next epoch starts from
//	index     the copy is dropped, and the index is made anew from the record
//	openings  each must lead to the root that its host signed
//
// Proofs need no second keeper, since the record has their hashes.

// errOneWord means that no two keepers are known to agree on a file.
var errOneWord = errors.New("no second keeper has the same copy")

// take stores a file by one donor's copy, if that is whole, passes the checks and can be believed.
func (m *Mender) take(ctx context.Context, from *donors, donor uint64, source archive.Source, f archive.File, checks []archive.Check) error {
	believe := func(table *archive.Table) error { return m.believe(ctx, from, donor, f, table) }
	err := m.Archive.CopyWithin(ctx, m.roomsFor(ctx, from, donor), source, f, func(sum archive.Sum, size int64) []archive.Check {
		if m.hasSameBytes(ctx, from, donor, f, sum, size) {
			return slices.Concat([]archive.Check{(*archive.Table).VerifyChecksums}, checks)
		}
		return slices.Concat([]archive.Check{(*archive.Table).Verify}, checks, []archive.Check{believe})
	})
	if f.Part != archive.Index || from.end == nil || !errors.Is(err, errOneWord) {
		return err
	}
	return m.rebuildIndex(ctx, donor, f, checks...)
}

// hasSameBytes reports whether a second keeper has a copy's very bytes. Only damage is then left to look for.
// A donor whose bytes two others do not share is asked last from then on, since its copies cost a fingerprint.
func (m *Mender) hasSameBytes(ctx context.Context, from *donors, donor uint64, f archive.File, sum archive.Sum, size int64) bool {
	if f.Part.Prunable() {
		return false
	}
	err := m.findSecond(ctx, from, donor, copyWord{ofSum, f, size, string(sum[:])})
	if errors.Is(err, archive.ErrBadCopy) {
		from.demote(donor)
	}
	return err == nil
}

// rebuildIndex makes an index anew from the stored record, which must have been traced.
func (m *Mender) rebuildIndex(ctx context.Context, donor uint64, f archive.File, checks ...archive.Check) error {
	err := m.replay(ctx, donor, f).WriteIndex(ctx)
	for i := 0; i < len(checks) && err == nil; i++ {
		err = m.Archive.Check(f, checks[i])
	}
	return err
}

// believe returns nil if a copy rests on more than its donor's word.
func (m *Mender) believe(ctx context.Context, from *donors, donor uint64, f archive.File, table *archive.Table) error {
	// The record says all about these, and they have been checked against it.
	if f.Part == archive.Proofs || f.Part == archive.Openings && table.Len() == 0 {
		return nil
	}
	store := m.Core.Store()
	fingerprint, err := store.Fingerprint(f, table)
	if err != nil {
		return err
	}
	err = m.findSecond(ctx, from, donor, copyWord{ofFingerprint, f, table.Size(), string(fingerprint)})
	switch {
	case !errors.Is(err, errOneWord):
		return err
	case f.Part == archive.Openings:
		return store.VerifyOpenings(m.Network, f.Epoch, table)
	case f.Part == archive.Index || from.end == nil:
		return err
	case f.Epoch+1 == from.end.GetEpoch():
		return m.replay(ctx, donor, f).CheckRecord(ctx, table, protocol.CheckpointHash(from.end))
	}
	next, err := store.End(f.Epoch + 1)
	if err != nil {
		return fmt.Errorf("%w, and %s", errOneWord, err.Error()) // the damage is not the donor's
	}
	return m.replay(ctx, donor, f).CheckRecord(ctx, table, next.GetPreviousHash())
}

// A copyWord is the answer to a question that one copy of a file gives.
type copyWord struct {
	question
	file   archive.File
	size   int64
	answer string
}

// findSecond asks all other keepers at once, and returns as soon as two agree: nil if they agree with the donor.
// That counts as one of the two, unless it is the bucket.
func (m *Mender) findSecond(ctx context.Context, from *donors, donor uint64, own copyWord) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type word struct {
		keeper uint64
		answer string
		err    error
	}
	all, live := m.Others()
	asked := slices.DeleteFunc(all, func(id uint64) bool {
		return id == donor || m.stalls.has(id) || from.hasFailed(id) && !slices.Contains(live, id)
	})
	words := make(chan word, len(asked))
	for _, id := range asked {
		go func() {
			theirs, err := m.ask(ctx, id, own.question, own.file, own.size)
			words <- word{id, theirs, err}
		}()
	}
	holders := map[string]uint64{own.answer: donor}
	for range asked {
		switch w := <-words; {
		case errors.Is(w.err, context.DeadlineExceeded):
			m.stalls.note(w.keeper)
		case w.err != nil:
			from.noteFailure(w.keeper)
		case holders[w.answer] == 0:
			holders[w.answer] = w.keeper
		case w.answer == own.answer:
			return nil
		default:
			return fmt.Errorf("%w: keepers %d and %d agree on another %s", archive.ErrBadCopy, holders[w.answer], w.keeper, own.file.Name())
		}
	}
	return errOneWord
}

func (m *Mender) replay(ctx context.Context, donor uint64, f archive.File) epochs.Replay {
	m.Logger.Info("replaying an epoch, since no two keepers agree on a file", "file", f.Name(), "peer", donor)
	return epochs.Replay{
		Store: m.Core.Store(), Epoch: f.Epoch, NewLedger: m.Core.NewLedger,
		Hints: func() (*epochs.Hints, error) { return m.askHints(ctx, donor, f.Epoch) },
	}
}
