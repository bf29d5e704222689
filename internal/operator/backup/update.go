package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ErrIncomplete means that the keeper lacks something that it may yet get. The backup holds all the rest.
var ErrIncomplete = errors.New("the backup is incomplete")

// IsUsable reports whether an update that ended so has copied all that the keeper has.
func IsUsable(err error) bool {
	return err == nil || errors.Is(err, ErrIncomplete) || errors.Is(err, backups.ErrGap)
}

// A keeper archives an epoch just after it has settled, and gathers its proofs after that.
const (
	defaultPatience = 20 * time.Second
	poll            = 100 * time.Millisecond
)

// Update copies the epochs and committed entries that the backup lacks from a data folder, which a keeper may be using. It checks each
// byte that it copies, and that it continues the backup's history. It keeps the openings of at least the last keepOpenings epochs.
//
// It returns nil only if the backup then holds every epoch that the keeper has archived, and at least AtLeast.
// After an error the backup has all epochs up to the first that could not be copied.
func (b *Backup) Update(ctx context.Context, data string, keepOpenings uint64) error {
	if err := b.raiseRetention(keepOpenings); err != nil {
		return err
	}
	u, err := b.newUpdate(data, keepOpenings)
	if err != nil {
		return err
	}
	for giveUp := time.Now().Add(b.patience); ; {
		err = u.run(ctx)
		if u.from.doubt == nil && IsUsable(err) {
			err = errors.Join(err, u.addLog(ctx))
		}
		if !errors.Is(err, ErrIncomplete) || time.Now().After(giveUp) {
			return err
		}
		if !wake.Sleep(ctx, poll, nil) {
			return ctx.Err()
		}
		if u.from, err = b.openSource(data); err != nil {
			return err
		}
		// The orders that the witness has seen may have moved from the log to the archive.
		u.last = max(u.last, min(u.from.last, b.Witness.GetEpoch().GetNumber()))
	}
}

// update is one try at bringing a backup up to an epoch.
type update struct {
	*Backup
	from                *source
	last, firstOpenings uint64
}

func (b *Backup) newUpdate(data string, keepOpenings uint64) (update, error) {
	from, err := b.openSource(data)
	if err != nil {
		return update{}, err
	}
	last := max(b.Epoch, b.AtLeast, from.last)
	return update{Backup: b, from: from, last: last, firstOpenings: last + 1 - min(last, keepOpenings)}, nil
}

func (u update) run(ctx context.Context) error {
	skipped, err := u.addEpochs(ctx)
	if err := errors.Join(skipped, err); err != nil {
		return err
	}
	if !u.unlocked {
		if err := u.pruneOpenings(); err != nil {
			return err
		}
	}
	return cmp.Or(errors.Join(u.from.doubt, u.checkOpenings()), u.gaps)
}

// addEpochs also deletes the pieces of the log that the epochs replace. It names the openings and proofs that it skipped.
func (u update) addEpochs(ctx context.Context) (skipped, _ error) {
	if u.from.settled != nil {
		if err := u.from.joined.CheckEnd(u.from.settled); epochs.IsForeign(err) {
			return nil, u.explain(err)
		}
	}
	end, skipped, err := u.copyAndMend(ctx)
	if err := errors.Join(u.explain(err), u.commit()); err != nil || u.unlocked {
		return skipped, err
	}
	return skipped, u.log.Prune(ctx, u.gapsEnd, end.GetIndex())
}

// addLog stores the entries on the keeper's disk that are known to be committed.
func (u update) addLog(ctx context.Context) error {
	last, err := u.Checkpoint()
	if err != nil {
		return err
	}
	log, peeked, err := u.openLog(func(p *consensus.Peeked) uint64 { return p.CommitKnowing(u.Witness.GetTerm(), u.Witness.GetCommit()) })
	if err != nil {
		return err
	}
	defer peeked.Close()
	reached, err := u.log.Append(ctx, last, log)
	// A keeper that runs may have archived another epoch since this update began.
	if err != nil && !errors.Is(err, errBackupAhead) && !errors.Is(err, errLacksEpochs) {
		return u.explain(err)
	}
	if wanted := u.Witness.GetBookedIndex(); reached.GetIndex() < wanted {
		return fmt.Errorf("%w: the network has an order in entry %d, which this keeper lacks; start it, or back up another", ErrIncomplete, wanted)
	}
	return nil
}

func (u update) explain(err error) error { return explainForeign(err, u.from.data, u.place.path("")) }

func explainForeign(err error, data, backup string) error {
	if epochs.IsForeign(err) {
		return fmt.Errorf("%s and %s do not hold one history, so keep this backup and start another: %w", data, backup, err)
	}
	return err
}

// copyEpochs checks each epoch where its files lie, and only then copies it. Bad openings or proofs are skipped.
func (u update) copyEpochs(ctx context.Context) (end *pb.Checkpoint, skipped, _ error) {
	held, err := listFiles(u.archive)
	if err != nil {
		return nil, nil, err
	}
	maps.DeleteFunc(held, func(f archive.File, _ bool) bool { return u.rotten[f] })
	first := u.firstLacking(held, 1)
	end, err = u.checkpointAfter(first - 1)
	if err != nil {
		return nil, nil, err
	}
	u.copying, u.gaps, u.gapsEnd = first, nil, 0
	for number := first; number <= u.last; number = end.GetEpoch() {
		if number > max(u.from.last, u.Epoch) {
			return nil, skipped, fmt.Errorf("%w: the network has settled epoch %d, which this keeper lacks; start it, or back up another", ErrIncomplete, u.last)
		}
		next, unusable, err := u.copyEpoch(ctx, end, held)
		skipped = errors.Join(skipped, unusable)
		if u.isLost(err) {
			u.gaps = errors.Join(u.gaps, fmt.Errorf("%w: %w", backups.ErrGap, err))
			if end, err = u.passGap(ctx, end, held, err); err == nil {
				u.copying, u.gapsEnd = end.GetEpoch(), end.GetIndex()
				continue
			}
		}
		if err != nil {
			return nil, skipped, err
		}
		end, u.Epoch, u.copying = next, max(u.Epoch, number), number+1
	}
	return end, skipped, nil
}

// checkAgainstLog refuses an epoch that would replace entries of another history, whose orders may have been paid.
func (u update) checkAgainstLog(ctx context.Context, before, after *pb.Checkpoint) error {
	held, err := u.log.lastWithin(ctx, span{before.GetIndex(), after.GetIndex()})
	if _, hasEnd := held.from(markAt(after)); err != nil || len(held.entries) == 0 || hasEnd {
		return err
	}
	// The piece may have more entries than the epoch, which leaves out those that the rules skipped.
	covered := held.span()
	err = u.from.joined.Export(u.Network, before.GetEpoch(), false, func(item *pb.ExportResponse) error {
		at := mark{index: item.GetEntry().GetIndex(), stamp: item.GetEntry().GetStamp()}
		if item.GetEntry() == nil || at.index < covered.after || at.index > covered.last {
			return nil
		}
		var passes bool
		held, passes = held.from(at)
		if !passes {
			return u.log.ofAnotherHistory(covered.name())
		}
		return nil
	})
	if err != nil || len(held.entries) == 0 {
		return err
	}
	return u.checkSkipped(ctx, before, held.after.index, covered)
}

// checkSkipped replays the backup's log from a checkpoint. It fails unless the rules skip all of a piece's entries after an index.
func (u update) checkSkipped(ctx context.Context, from *pb.Checkpoint, after uint64, in span) error {
	replayed, err := ledger.New(u.Network, from, ledger.CombineBLS)
	if err != nil {
		return err
	}
	err = u.log.Read(ctx, from, func(e consensus.Entry) error {
		applied, err := replay(replayed, e)
		switch {
		case err != nil:
			return err
		case e.Index > after && applied.Skipped == nil:
			return u.log.ofAnotherHistory(in.name())
		case e.Index >= in.last:
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// wants reports whether a file is to be copied.
func (u update) wants(f archive.File, held fileSet) bool {
	return !held[f] && (!f.Part.Prunable() || f.Epoch >= u.firstOpenings && u.from.files[f])
}

// firstLacking returns the first epoch from the given one of which a file is to be copied, or which is after the last.
func (u update) firstLacking(held fileSet, from uint64) uint64 {
	for number := from; number <= u.Epoch; number++ {
		for _, f := range archive.FilesOf(number) {
			if u.wants(f, held) {
				return number
			}
		}
	}
	return max(from, u.Epoch+1)
}

func (u update) copyEpoch(ctx context.Context, before *pb.Checkpoint, held fileSet) (after *pb.Checkpoint, skipped, _ error) {
	prunableChecks := map[archive.File][]archive.Check{}
	after, err := u.from.joined.Follow(before, func(f archive.File, check archive.Check) error {
		if f.Part.Prunable() {
			prunableChecks[f] = []archive.Check{check}
			return nil
		}
		return checkIn(u.from.both)(f, check)
	})
	if err == nil {
		err = u.checkAgainstLog(ctx, before, after)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, f := range archive.FilesOf(before.GetEpoch()) {
		if !u.wants(f, held) {
			continue
		}
		err := u.copyFile(ctx, f, prunableChecks[f]...)
		switch {
		case err == nil:
			held[f] = true
		case !f.Part.Prunable() || errors.Is(err, archive.ErrCannotStore):
			return nil, skipped, fmt.Errorf("copy %s: %w", u.from.archive.Path(f), err)
		case !errors.Is(err, fs.ErrNotExist): // the keeper has just pruned it
			skipped = errors.Join(skipped, fmt.Errorf("copy %s: %w", u.from.archive.Path(f), err))
		}
	}
	return after, skipped, ctx.Err()
}

func (u update) copyFile(ctx context.Context, f archive.File, checks ...archive.Check) error {
	err := u.archive.Copy(ctx, u.from.archive.Source(), f, checks...)
	if err == nil && u.rotten[f] {
		u.rotten[f] = false
	}
	return err
}

// checkOpenings names the epochs that cannot be exported with their openings, though the keeper has not pruned those.
func (u update) checkOpenings() error {
	store := u.storeOf(u.archive)
	var lacking []uint64
	for number := max(u.firstOpenings, u.from.firstOpenings()); number <= u.last; number++ {
		hasOpenings, err := u.archive.Exists(archive.File{Epoch: number, Part: archive.Openings})
		if err != nil {
			return err
		}
		lacksProofs, err := store.LacksProofs(number)
		if err != nil {
			return err
		}
		if number <= u.from.last && (!hasOpenings || lacksProofs) {
			lacking = append(lacking, number)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("%w: it holds %d epochs and can found a network, but this keeper lacks the openings' proofs of epochs %v; "+
		"run it again, back up another keeper, or lower --keep-openings", ErrIncomplete, u.Epoch, lacking)
}
