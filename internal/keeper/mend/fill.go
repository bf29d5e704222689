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

// FillLatest is Fill, but leaves all epochs before the snapshot's own to Run, so that its time does not grow with the history.
// open is the epoch that this keeper's ledger is in, or 0 if that has no entry. Unless two keepers' epochs go on from its own, it is Fill.
func (m *Mender) FillLatest(ctx context.Context, sender uint64, snapshot *pb.Checkpoint, open uint64) error {
	served, last := m.Core.LastArchived().GetEpoch()-1, snapshot.GetEpoch()-1
	if last <= open+1 || open > 0 && !m.othersGoOn(ctx, m.refillFrom(sender, snapshot), open) {
		return m.Fill(ctx, sender, snapshot)
	}
	if err := m.fill(ctx, m.refillFrom(sender, snapshot), last); err != nil {
		return err
	}
	m.owed.add(served+1, last-1)
	return nil
}

// othersGoOn copies the epochs from the archive's end to the open one, and reports whether two keepers have them so, as the sequel to this keeper's.
func (m *Mender) othersGoOn(ctx context.Context, from *donors, open uint64) bool {
	own := m.Core.LastArchived()
	err := m.copyMissing(ctx, from, own.GetEpoch(), open)
	for number := own.GetEpoch(); number <= open && err == nil; number++ {
		err = m.secondRecord(ctx, number)
	}
	if err == nil {
		_, err = m.Core.Store().Follow(own, func(f archive.File, check archive.Check) error {
			if f.Part.Prunable() {
				return nil
			}
			return m.Archive.CheckUntil(ctx, f, check)
		})
	}
	return err == nil
}

// Fill makes the archive hold the epochs that lead to another keeper's snapshot, and no others in their place.
// It must not run beside the keeper's own archiving. After a failure, the next call resumes where this one stopped.
//
// The error is an epochs.ForeignError if an epoch that this keeper has served does not lead there, and that
// epoch then stays. It is one too if the snapshot's own epoch is not of the network of this keeper's network file.
func (m *Mender) Fill(ctx context.Context, sender uint64, snapshot *pb.Checkpoint) error {
	return m.fill(ctx, m.refillFrom(sender, snapshot), m.Core.LastArchived().GetEpoch()-1)
}

func (m *Mender) refillFrom(sender uint64, snapshot *pb.Checkpoint) *donors {
	_, live := m.Others()
	others := slices.DeleteFunc(live, func(id uint64) bool { return id == sender })
	from := &donors{
		ids: slices.Concat([]uint64{sender}, others), snapshot: snapshot, served: m.Core.LastArchived().GetEpoch() - 1,
		firstKept: m.FirstKept(snapshot), toMove: newBacklog(),
	}
	if from.served > 0 {
		from.demote(ownBucket) // nobody has put the epochs there that this keeper missed
	}
	return from
}

// fill brings the epochs from one on, and traces them from the snapshot.
func (m *Mender) fill(ctx context.Context, from *donors, first uint64) error {
	defer m.moveFailure.Store(nil)
	firstMissed, last := max(first, from.served+1), from.snapshot.GetEpoch()-1
	if err := m.copyMissing(ctx, from, firstMissed, last); err != nil {
		return err
	}
	from.end = from.snapshot
	if _, err := m.traceAll(ctx, from, from.end, first); err != nil {
		return err
	}
	// An epoch that took a replay still lacks its openings and proofs.
	return m.copyMissing(ctx, from, max(firstMissed, m.Core.FirstOpenings(last)), last)
}

// isLost reports whether a fetch has failed because no live keeper has a copy that can be believed, and those are most of the others.
// The rest may never answer, as a replaced one does not. The repairs go on asking, and get the file if one returns with it.
func (m *Mender) isLost(from *donors, err error) bool {
	all, _ := m.Others()
	return isUnobtainable(err) && len(from.list()) >= protocol.Majority(len(all))
}

// traceAll traces from a trusted checkpoint. It leaves each epoch but the snapshot's own that is lost to the repairs,
// and goes on from the end of the one before, as two keepers gave it.
func (m *Mender) traceAll(ctx context.Context, from *donors, end *pb.Checkpoint, first uint64) (reached uint64, _ error) {
	// Only the epochs that the trace has left may move meanwhile, since it may replace any other.
	copied := from.toMove
	from.toMove = newBacklog()
	defer func() { from.toMove = copied }()
	from.toMove.noteSize(copied.largest)
	stopMoving := m.startMoving(ctx, from)
	defer stopMoving()
	reached, err := m.trace(ctx, from, end, first)
	for m.isLost(from, err) && reached+1 < from.end.GetEpoch() {
		m.leaveToRepairs(reached, err)
		reached--
		if reached < max(first, 1) {
			return reached, nil
		}
		end, fault := m.Core.Store().End(reached)
		if fault == nil {
			reached, err = m.trace(ctx, from, end, first)
		} else {
			err = cmp.Or(m.fetch(ctx, from, archive.File{Epoch: reached, Part: archive.Record}), fault)
		}
	}
	return reached, err
}

// trace goes back from a checkpoint to epoch first, and replaces each file that is bad or missing.
func (m *Mender) trace(ctx context.Context, from *donors, end *pb.Checkpoint, first uint64) (reached uint64, _ error) {
	last := from.end.GetEpoch() - 1
	// An epoch on which no two keepers agreed is fetched only here. It can move once the trace has left it.
	var fetched uint64
	err := m.Core.Store().Trace(end, first, func(f archive.File, check archive.Check) error {
		if fetched > f.Epoch {
			if err := m.moveFilled(ctx, from, fetched); err != nil {
				return err
			}
			fetched = 0
		}
		reached = f.Epoch
		if _, checked := from.checked.Load(f); checked && fetched != f.Epoch {
			return nil
		}
		m.awaitCalm(ctx, from)
		fault := m.checkFilled(ctx, from, f, check)
		switch {
		case fault == nil, ctx.Err() != nil:
			return ctx.Err()
		case f.Part.Prunable():
			return diskFailure(m.replace(ctx, from, f, check, fault))
		case f.Epoch == from.served && epochs.IsForeign(fault):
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
	firstOpenings := m.Core.FirstOpenings(from.snapshot.GetEpoch() - 1)
	stopMoving := m.startMoving(ctx, from)
	defer stopMoving()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(fillStreams)
	for number := first; number <= last && groupCtx.Err() == nil; number++ {
		group.Go(func() error {
			defer from.chain.settle(number)
			return m.copyEpoch(groupCtx, from, number, number >= firstOpenings)
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return m.awaitMoves(ctx, from.toMove, 0)
}

// copyEpoch asks only one keeper for openings and proofs. The log need not wait for those, and keepOpenings asks the rest.
// It stops at a file on which no two keepers agree, since a replay needs the later epochs.
func (m *Mender) copyEpoch(ctx context.Context, from *donors, number uint64, withOpenings bool) error {
	m.awaitCalm(ctx, from)
	census := m.Core.Store().Census(number)
	for _, part := range filledParts {
		f := archive.File{Epoch: number, Part: part}
		has, err := m.Archive.Exists(f)
		switch {
		case has || err != nil:
		case !part.Prunable():
			err = m.fetch(ctx, from, f)
		case withOpenings:
			err = m.copyPrunable(ctx, from, f, census.CheckOf(part))
		}
		if errors.Is(err, errOneWord) {
			return nil
		}
		if err != nil && !m.isLost(from, err) {
			return err
		}
		withOpenings = withOpenings && err == nil // they are checked against the record
	}
	m.addLink(ctx, from, number, true)
	return m.moveFilled(ctx, from, number)
}

// copyPrunable fails only if the disk does.
func (m *Mender) copyPrunable(ctx context.Context, from *donors, f archive.File, check archive.Check) error {
	ids := from.list()
	err := m.fetch(ctx, &donors{ids: ids[:min(len(ids), 1)]}, f, check)
	if err == nil {
		from.checked.Store(f, true)
	}
	return diskFailure(err)
}
