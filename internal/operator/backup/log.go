package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Log is the entries that follow a backup's last epoch. Its pieces may overlap, since several keepers may write them.
type Log struct {
	store   store
	network []byte
	// outlines has each sound piece that reach has read.
	outlines map[span]*outline
	// stampOf is set for a feeder, which trusts an outline only while its piece keeps its stamp.
	stampOf stamper
	// own has the marks of the feeding keeper's log. They outlast its entries, which go once their epoch is archived.
	own []mark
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

// LogIn returns the log that a folder holds for the network of the given ID.
func LogIn(folder disk.FS, network []byte) *Log {
	return &Log{store: folderStore{folder}, network: network, outlines: map[span]*outline{}}
}

// Append stores what it lacks of a keeper's log after a checkpoint, and returns the index and stamp that it then reaches.
func (l *Log) Append(ctx context.Context, start *pb.Checkpoint, log backups.Log) (*pb.Backup, error) {
	end, err := l.extend(ctx, markAt(start), log)
	return &pb.Backup{Index: end.index, Stamp: end.stamp, Epoch: start.GetEpoch() - 1}, err
}

// appendOrConfirm is Append for a keeper that others may be ahead of. If they are, it returns the index and stamp of that keeper's last entry.
func (l *Log) appendOrConfirm(ctx context.Context, start *pb.Checkpoint, log backups.Log) (*pb.Backup, error) {
	word, err := l.Append(ctx, start, log)
	if !errors.Is(err, errBackupAhead) {
		return word, err
	}
	if log.End < start.GetIndex() {
		return nil, errBackupAhead
	}
	last := l.own[l.ownThrough(log.End)-1]
	word.Index, word.Stamp = last.index, last.stamp
	return word, nil
}

// Read passes on each entry after a checkpoint. It fails if one is damaged or missing.
func (l *Log) Read(ctx context.Context, start *pb.Checkpoint, take func(consensus.Entry) error) error {
	_, err := l.walk(ctx, markAt(start), func(at link) (mark, error) {
		p, err := l.readFrom(ctx, at)
		if err != nil {
			return mark{}, err
		}
		for _, entry := range p.entries {
			if err := take(entry); err != nil {
				return mark{}, err
			}
		}
		return p.end(), nil
	})
	return err
}

// spansAfter lists the pieces that reach past an index, in the order of their starts.
func (l *Log) spansAfter(ctx context.Context, index uint64) (spans []span, _ error) {
	names, err := l.store.List(ctx)
	for _, name := range names {
		if s, ok := spanOf(name); ok && s.name() == name && s.last > index {
			spans = append(spans, s)
		}
	}
	return spans, err
}

func (l *Log) read(ctx context.Context, s span) (piece, error) {
	data, err := l.store.Get(ctx, s.name())
	if errors.Is(err, fs.ErrNotExist) {
		return piece{}, errOvertaken // it was listed
	}
	if err != nil {
		return piece{}, err
	}
	return parsePiece(l.store.Path(s.name()), data, l.network, s)
}

func (l *Log) readFrom(ctx context.Context, at link) (piece, error) {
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

func (l *Log) ofAnotherHistory(name string) error {
	return epochs.ForeignError{CorruptError: &disk.CorruptError{Path: l.store.Path(name), Reason: "it belongs to another history of this network"}}
}

// isDamage reports whether another copy of the same entries would do.
func isDamage(err error) bool {
	_, corrupt := errors.AsType[*disk.CorruptError](err)
	return corrupt && !epochs.IsForeign(err)
}

// walk has follow go through the pieces from a mark on, and returns where it got to.
// It fails if that is short of the last piece's end, because one before is damaged or missing.
func (l *Log) walk(ctx context.Context, at mark, follow func(link) (mark, error)) (mark, error) {
	spans, err := l.spansAfter(ctx, at.index)
	if err != nil {
		return at, err
	}
	return l.walkThrough(ctx, spans, at, follow)
}

func (l *Log) walkThrough(ctx context.Context, spans []span, at mark, follow func(link) (mark, error)) (mark, error) {
	damage := map[span]error{}
	for _, s := range spans {
		if !s.continues(at.index) {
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

// extend stores the entries of a keeper's log that do not yet lead on from a mark, and returns where they end.
// So it also covers a piece that is damaged or missing.
func (l *Log) extend(ctx context.Context, from mark, log backups.Log) (mark, error) {
	at, err := l.reachAsOwn(ctx, from, log)
	if err != nil {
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
func (l *Log) checkPassesThrough(log backups.Log, at mark) error {
	switch {
	case at.index < log.Start.GetIndex():
		return errLacksEpochs
	case at.index > log.End:
		return errBackupAhead
	}
	keepers, err := markIn(log, at.index)
	if err == nil && !keepers.matches(at) {
		return l.ofAnotherHistory("")
	}
	return err
}

// markIn returns the mark of an entry in a keeper's log, or that of the log's start if it has no such entry.
func markIn(log backups.Log, index uint64) (mark, error) {
	if index > log.Start.GetIndex() {
		for entry, err := range log.Entries(index, index) {
			return markOf(entry), err
		}
	}
	return markAt(log.Start), nil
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

// lastWithin returns the sound piece that reaches furthest into a span. It has no entries if there is none.
func (l *Log) lastWithin(ctx context.Context, within span) (piece, error) {
	spans, err := l.spansAfter(ctx, within.after)
	if err != nil {
		return piece{}, err
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(b.last, a.last) })
	for _, s := range spans {
		if s.after >= within.last {
			continue
		}
		if p, err := l.read(ctx, s); !isDamage(err) {
			return p, err
		}
	}
	return piece{}, nil
}

// Prune deletes the pieces that lie wholly between two indexes, and what is left of the agreement on the ID.
func (l *Log) Prune(ctx context.Context, after, through uint64) error {
	names, err := l.store.List(ctx)
	for _, name := range names {
		if s, ok := spanOf(name); ok && s.after >= after && s.last <= through || isSpentProposal(name, names) {
			err = errors.Join(err, l.store.Delete(ctx, name))
		}
	}
	return err
}
