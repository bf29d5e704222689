package mend

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// fillStreams is how many files are copied at once, to hide round trips.
const fillStreams = 8

// filledParts is in the order of copying: proofs and openings are checked against the record, and the index completes an epoch.
var filledParts = []archive.Part{archive.Record, archive.Proofs, archive.Openings, archive.Index}

// Fill makes the archive hold the epochs that lead to another keeper's snapshot, and no others in their place.
// It must not run beside the keeper's own archiving. After a failure, the next call resumes where this one stopped.
//
// The error is an epochs.ForeignError if an epoch that this keeper has served does not lead there, and that
// epoch then stays. It is one too if the snapshot's own epoch is not of the network of this keeper's network file.
func (m *Mender) Fill(ctx context.Context, sender uint64, snapshot *pb.Checkpoint) error {
	defer m.moveFailure.Store(nil)
	_, live := m.Others()
	others := slices.DeleteFunc(live, func(id uint64) bool { return id == sender })
	from := &donors{ids: slices.Concat([]uint64{sender}, others), snapshot: snapshot, firstKept: m.FirstKept(snapshot), toMove: newBacklog()}
	served, last := m.Core.LastArchived().GetEpoch()-1, snapshot.GetEpoch()-1
	if served > 0 {
		from.demote(ownBucket) // nobody has put the epochs there that this keeper missed
	}
	if err := m.copyMissing(ctx, from, served+1, last); err != nil {
		return err
	}
	from.end = snapshot
	if err := m.traceAll(ctx, from, served); err != nil {
		return err
	}
	// An epoch that took a replay still lacks its openings and proofs.
	return m.copyMissing(ctx, from, max(served+1, m.Core.FirstOpenings(last)), last)
}

// isLost reports whether a fetch has failed because no live keeper has a copy that can be believed, and those are most of the others.
// The rest may never answer, as a replaced one does not. The repairs go on asking, and get the file if one returns with it.
func (m *Mender) isLost(from *donors, err error) bool {
	all, _ := m.Others()
	return (errors.Is(err, errNowhere) || errors.Is(err, errUncheckable)) && len(from.list()) >= protocol.Majority(len(all))
}

// traceAll traces from the snapshot. It leaves each older epoch that is lost to the repairs, and goes on from the end of the one before, as two keepers gave it.
func (m *Mender) traceAll(ctx context.Context, from *donors, served uint64) error {
	// Only the epochs that the trace has left may move meanwhile, since it may replace any other.
	copied := from.toMove
	from.toMove = newBacklog()
	defer func() { from.toMove = copied }()
	from.toMove.noteSize(copied.largest)
	stopMoving := m.startMoving(ctx, from)
	defer stopMoving()
	reached, err := m.trace(ctx, from, from.end, served)
	for m.isLost(from, err) && reached+1 < from.end.GetEpoch() {
		m.noteBad(reached, err)
		if reached--; reached < max(served, 1) {
			return nil
		}
		end, fault := m.Core.Store().End(reached)
		if fault == nil {
			reached, err = m.trace(ctx, from, end, served)
		} else {
			err = cmp.Or(m.fetch(ctx, from, archive.File{Epoch: reached, Part: archive.Record}), fault)
		}
	}
	return err
}

// trace goes back from a checkpoint to the last epoch that this keeper has served, and replaces each file that is bad or missing.
func (m *Mender) trace(ctx context.Context, from *donors, end *pb.Checkpoint, served uint64) (reached uint64, _ error) {
	last := from.end.GetEpoch() - 1
	// An epoch on which no two keepers agreed is fetched only here. It can move once the trace has left it.
	var fetched uint64
	err := m.Core.Store().Trace(end, served, func(f archive.File, check archive.Check) error {
		if fetched > f.Epoch {
			if err := m.moveFilled(ctx, from, fetched); err != nil {
				return err
			}
			fetched = 0
		}
		reached = f.Epoch
		fault := m.checkFilled(ctx, from, f, check)
		switch {
		case fault == nil, ctx.Err() != nil:
			return ctx.Err()
		case f.Part.Prunable():
			return diskFailure(m.replace(ctx, from, f, check, fault))
		case f.Epoch == served && epochs.IsForeign(fault):
			return fault
		}
		fetched = f.Epoch
		err := m.replace(ctx, from, f, check, fault)
		if foreign, _ := errors.AsType[epochs.ForeignError](fault); err != nil && f.Epoch == last && foreign.OtherNetwork {
			return fault
		}
		if errors.Is(err, errNowhere) && epochs.IsForeign(fault) {
			return errors.New(err.Error()) // a file of another history is no gap
		}
		return err
	})
	return reached, err
}

func (m *Mender) copyMissing(ctx context.Context, from *donors, first, last uint64) error {
	firstOpenings := m.Core.FirstOpenings(last)
	stopMoving := m.startMoving(ctx, from)
	defer stopMoving()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(fillStreams)
	for number := first; number <= last && groupCtx.Err() == nil; number++ {
		group.Go(func() error { return m.copyEpoch(groupCtx, from, number, number >= firstOpenings) })
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return m.awaitMoves(ctx, from.toMove, 0)
}

// copyEpoch asks only one keeper for openings and proofs. The log need not wait for those, and keepOpenings asks the rest.
// It stops at a file on which no two keepers agree, since a replay needs the later epochs.
func (m *Mender) copyEpoch(ctx context.Context, from *donors, number uint64, withOpenings bool) error {
	for _, part := range filledParts {
		f := archive.File{Epoch: number, Part: part}
		has, err := m.Archive.Exists(f)
		switch {
		case has || err != nil:
		case !part.Prunable():
			err = m.fetch(ctx, from, f)
		case withOpenings:
			err = diskFailure(m.fetch(ctx, &donors{ids: from.list()[:1]}, f, m.Core.Store().CheckOf(f)))
		}
		if errors.Is(err, errOneWord) {
			return nil
		}
		if err != nil && !m.isLost(from, err) {
			return err
		}
		withOpenings = withOpenings && err == nil // they are checked against the record
	}
	return m.moveFilled(ctx, from, number)
}
