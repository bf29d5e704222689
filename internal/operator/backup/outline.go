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
}

func outlineOf(p piece) *outline {
	o := &outline{marks: []mark{p.after}, read: time.Now()}
	for _, entry := range p.entries {
		o.marks = append(o.marks, markOf(entry))
		o.bytes += len(entry.Data)
	}
	return o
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
			p, err := l.read(ctx, at.span)
			if err != nil {
				return mark{}, err
			}
			l.outlines[at.span] = outlineOf(p)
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
			p, err := l.read(ctx, s)
			if isDamage(err) {
				return nil
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			l.outlines[s] = outlineOf(p)
			return nil
		})
	}
	return reads.Wait()
}
