package statements

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// cursor stands at one term of a sorted list.
type cursor struct {
	// term is nil once the list has ended.
	term []byte
	part mask
	next func() (archive.Row, error, bool)
}

// pass moves on to the first term after the one given.
func (c *cursor) pass(term []byte) error {
	for {
		row, err, _ := c.next()
		c.term = row.Key
		if err != nil || c.term == nil || !bytes.Equal(c.term, term) {
			return err
		}
	}
}

// mergeTerms yields every term of a span's parts once, in order, with the mask of those that have it. An error ends it.
func mergeTerms(ctx context.Context, parts []terms) iter.Seq2[archive.Row, error] {
	return func(yield func(archive.Row, error) bool) {
		var cursors []*cursor
		for i, lists := range parts {
			for _, list := range lists {
				next, stop := iter.Pull2(list)
				defer stop()
				cursors = append(cursors, &cursor{part: 1 << i, next: next})
			}
		}
		// Every cursor starts at the empty term, which is not yielded.
		for least := []byte(nil); ; least = slices.MinFunc(cursors, compareCursors).term {
			found, err := passTerm(ctx, cursors, least)
			if err != nil {
				yield(archive.Row{}, err)
				return
			}
			if least != nil && !yield(archive.Row{Key: least, Value: binary.BigEndian.AppendUint16(nil, uint16(found))}, nil) {
				return
			}
			cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.term == nil })
			if len(cursors) == 0 {
				return
			}
		}
	}
}

func compareCursors(a, b *cursor) int { return bytes.Compare(a.term, b.term) }

// passTerm moves the cursors that stand at a term, and returns their parts.
func passTerm(ctx context.Context, cursors []*cursor, term []byte) (found mask, _ error) {
	for _, c := range cursors {
		if !bytes.Equal(c.term, term) {
			continue
		}
		found |= c.part
		if err := c.pass(term); err != nil {
			return 0, err
		}
	}
	return found, ctx.Err()
}
