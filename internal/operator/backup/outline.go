package backup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// parallelReads is how many pieces are read at once. One by one, a keeper that is far from the store reads them more slowly than others write them.
const parallelReads = 16

// outline is what is remembered of a sound piece: the mark before it, and those of its entries.
type outline struct {
	marks []mark
	bytes int
	read  time.Time
	stamp stamp
}

func (l *Log) readOutline(ctx context.Context, s span) (_ *outline, err error) {
	o := &outline{read: time.Now()}
	if l.stampOf != nil {
		if o.stamp, err = l.stampOf(s.name()); err != nil {
			return nil, err
		}
	}
	p, err := l.read(ctx, s)
	if err != nil {
		return nil, err
	}
	o.marks = []mark{p.after}
	for _, entry := range p.entries {
		o.marks = append(o.marks, markOf(entry))
		o.bytes += len(entry.Data)
	}
	return o, nil
}

// doubtChanged has the next reach read again each piece that has been written to since it was read.
func (l *Log) doubtChanged(at stampedPlace) (err error) {
	if l.stampOf, err = at.stamper(entriesFolder, ""); err != nil {
		return err
	}
	stamps := make(map[string]stamp, len(l.outlines))
	for s, o := range l.outlines {
		stamps[s.name()] = o.stamp
	}
	changed, err := l.stampOf.changed(stamps)
	for _, name := range changed {
		s, _ := spanOf(name)
		delete(l.outlines, s)
	}
	return err
}

// scrubEvery is the least time between a feeder's calls of doubtNext.
const scrubEvery = 5 * time.Second

// doubtNext has the next reach read again the pieces that were read longest ago: as many as one round of reads takes, and about one
// full piece's bytes. So one that rots is covered while keepers still have its entries.
func (l *Log) doubtNext() {
	oldest := slices.SortedFunc(maps.Keys(l.outlines), func(a, b span) int { return l.outlines[a].read.Compare(l.outlines[b].read) })
	for i, bytes := 0, 0; i < min(len(oldest), parallelReads) && bytes < pieceBytes; i++ {
		bytes += l.outlines[oldest[i]].bytes
		delete(l.outlines, oldest[i])
	}
}

// reach returns how far the log leads from a mark. It reads no piece whose outline it has.
func (l *Log) reach(ctx context.Context, from mark) (mark, error) {
	return l.reachChecking(ctx, from, func(span, []mark) error { return nil })
}

// reachChecking is reach, but has the marks of each piece that it takes checked, from the one at which it enters.
func (l *Log) reachChecking(ctx context.Context, from mark, check func(span, []mark) error) (mark, error) {
	spans, err := l.spansAfter(ctx, from.index)
	if err != nil {
		return from, err
	}
	if err := l.readAhead(ctx, spans, from.index); err != nil {
		return from, err
	}
	return l.walkThrough(ctx, spans, from, func(at link) (mark, error) {
		if l.outlines[at.span] == nil {
			o, err := l.readOutline(ctx, at.span)
			if err != nil {
				return mark{}, err
			}
			l.outlines[at.span] = o
		}
		o := l.outlines[at.span]
		entered := slices.IndexFunc(o.marks, at.from.matches)
		if entered < 0 {
			return mark{}, l.ofAnotherHistory(at.name())
		}
		return o.marks[len(o.marks)-1], check(at.span, o.marks[entered:])
	})
}

// readAhead outlines the pieces that a walk from an index takes if none is damaged. It leaves damage to the walk.
func (l *Log) readAhead(ctx context.Context, spans []span, index uint64) error {
	var unread []span
	for _, s := range spans {
		if !s.continues(index) {
			continue
		}
		index = s.last
		if l.outlines[s] == nil {
			unread = append(unread, s)
		}
	}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for _, s := range unread {
		reads.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			o, err := l.readOutline(ctx, s)
			if isDamage(err) {
				return nil
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			l.outlines[s] = o
			return nil
		})
	}
	return reads.Wait()
}
