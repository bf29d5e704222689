package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// storedLog is the entries that follow a backup's last epoch. Its pieces may overlap, since several keepers may write them.
type storedLog struct {
	store   store
	network []byte
	// ends has the end of each piece that reach has read and found to follow a mark.
	ends map[link]mark
}

// link is a piece, entered at a mark.
type link struct {
	span
	from mark
}

var (
	errBackupAhead = errors.New("the backup reaches further than this keeper's log")
	errLacksEpochs = fmt.Errorf("%w: it lacks an epoch that this keeper's log no longer has", ErrIncomplete)
)

func newStoredLog(s store, network []byte) *storedLog {
	return &storedLog{store: s, network: network, ends: map[link]mark{}}
}

// spansAfter lists the pieces that reach past an index, in the order of their starts.
func (l *storedLog) spansAfter(ctx context.Context, index uint64) (spans []span, _ error) {
	names, err := l.store.List(ctx)
	for _, name := range names {
		if s, ok := spanOf(name); ok && s.name() == name && s.last > index {
			spans = append(spans, s)
		}
	}
	return spans, err
}

func (l *storedLog) read(ctx context.Context, s span) (piece, error) {
	data, err := l.store.Get(ctx, s.name())
	if err != nil {
		return piece{}, err
	}
	return parsePiece(l.store.Path(s.name()), data, l.network, s)
}

func (l *storedLog) readFrom(ctx context.Context, at link) (piece, error) {
	whole, err := l.read(ctx, at.span)
	if err != nil {
		return piece{}, err
	}
	rest, follows := whole.from(at.from)
	if !follows {
		return piece{}, l.ofAnotherHistory(at.name())
	}
	return rest, nil
}

func (l *storedLog) ofAnotherHistory(name string) error {
	return epochs.ForeignError{CorruptError: &disk.CorruptError{Path: l.store.Path(name), Reason: "it belongs to another history of this network"}}
}

// isDamage reports whether another copy of the same entries would do.
func isDamage(err error) bool {
	_, corrupt := errors.AsType[*disk.CorruptError](err)
	return corrupt && !epochs.IsForeign(err)
}

// walk has follow go through the pieces from a mark on, and returns where it got to.
// It fails if that is short of the last piece's end, because one before is damaged or missing.
func (l *storedLog) walk(ctx context.Context, at mark, follow func(link) (mark, error)) (mark, error) {
	spans, err := l.spansAfter(ctx, at.index)
	if err != nil {
		return at, err
	}
	damage := map[span]error{}
	for _, s := range spans {
		if s.after > at.index || s.last <= at.index {
			continue
		}
		end, err := follow(link{s, at})
		switch err = cmp.Or(ctx.Err(), err); {
		case err == nil:
			at = end
		case isDamage(err):
			damage[s] = err
		default:
			return at, err
		}
	}
	unreached := slices.IndexFunc(spans, func(s span) bool { return s.last > at.index })
	if unreached < 0 {
		return at, nil
	}
	next := spans[unreached]
	gap := &disk.CorruptError{Path: l.store.Path(span{at.index, next.after}.name()), Reason: "it is missing"}
	return at, cmp.Or[error](damage[next], gap)
}

// reach returns how far the log leads from a mark. It reads no piece twice.
func (l *storedLog) reach(ctx context.Context, from mark) (mark, error) {
	return l.walk(ctx, from, func(at link) (mark, error) {
		if end, known := l.ends[at]; known {
			return end, nil
		}
		p, err := l.readFrom(ctx, at)
		if err != nil {
			return mark{}, err
		}
		l.ends[at] = p.end()
		return l.ends[at], nil
	})
}

// extend stores the entries of a keeper's log that do not yet lead on from a mark, and returns where they end.
// So it also covers a piece that is damaged or missing.
func (l *storedLog) extend(ctx context.Context, from mark, log backups.Log) (mark, error) {
	at, err := l.reach(ctx, from)
	if err != nil && !isDamage(err) {
		return at, err
	}
	if err := l.checkPassesThrough(log, at); err != nil {
		return at, err
	}
	for {
		next, err := nextPiece(log, at)
		if err != nil || len(next.entries) == 0 {
			return at, err
		}
		if err := l.store.Put(ctx, next.span().name(), next.encode(l.network)); err != nil {
			return at, err
		}
		at = next.end()
	}
}

// checkPassesThrough refuses a keeper's log that cannot continue the backup's from a mark.
func (l *storedLog) checkPassesThrough(log backups.Log, at mark) error {
	keepers := markAt(log.Start)
	switch {
	case at.index < keepers.index:
		return errLacksEpochs
	case at.index > log.End:
		return errBackupAhead
	case at.index > keepers.index:
		for entry, err := range log.Entries(at.index, at.index) {
			if err != nil {
				return err
			}
			keepers = markOf(entry)
		}
	}
	if !keepers.matches(at) {
		return l.ofAnotherHistory("")
	}
	return nil
}

func nextPiece(log backups.Log, after mark) (piece, error) {
	p, size := piece{after: after}, 0
	for entry, err := range log.Entries(after.index+1, log.End) {
		if err != nil {
			return piece{}, err
		}
		p.entries = append(p.entries, entry)
		size += entryHead + len(entry.Data)
		if size >= pieceBytes {
			break
		}
	}
	return p, nil
}

// lastBetween returns the last sound entry that it has after one index and up to another, and the name of its piece. The name is empty if there is none.
func (l *storedLog) lastBetween(ctx context.Context, after, upTo uint64) (last mark, name string, _ error) {
	spans, err := l.spansAfter(ctx, after)
	if err != nil {
		return last, "", err
	}
	last.index = after
	for _, s := range slices.Backward(spans) {
		if s.after >= upTo || min(s.last, upTo) <= last.index {
			continue
		}
		p, err := l.read(ctx, s)
		if err != nil && !isDamage(err) {
			return last, "", err
		}
		for _, entry := range p.entries {
			if entry.Index > last.index && entry.Index <= upTo {
				last, name = mark{index: entry.Index, stamp: entry.Stamp}, s.name()
			}
		}
	}
	return last, name, nil
}

// prune deletes the pieces that have nothing after an index.
func (l *storedLog) prune(ctx context.Context, through uint64) error {
	names, err := l.store.List(ctx)
	for _, name := range names {
		if s, ok := spanOf(name); ok && s.last <= through {
			err = errors.Join(err, l.store.Delete(ctx, name))
		}
	}
	return err
}
