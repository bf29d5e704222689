package payout

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// Old files may be removed on purpose, so the newest lists those that must not be.

// findNeeded looks for missing files that the last list has, or that are newer than it.
func (r *run) findNeeded(ctx context.Context) error {
	has := map[string]bool{}
	headings, err := r.folder.headings()
	if err != nil {
		return err
	}
	var lister heading
	for _, h := range headings {
		has[h.ID] = true
		if h.Needed != nil {
			lister = h
		}
	}
	needed := lister.Needed
	for number := lister.Number + 1; needed != nil && number < r.last; number++ {
		needed = append(needed, numberedID(number))
	}
	for _, id := range needed {
		if has[id] {
			continue
		}
		if err := r.findMissing(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) findMissing(ctx context.Context, id string) error {
	h := heading{ID: id}
	if digits, isNumbered := strings.CutPrefix(id, numberedPrefix); isNumbered {
		h.Number, _ = strconv.ParseUint(digits, 10, 64) // a script's payout has none
	}
	if r.Reconcile && h.Number > 0 {
		past, err := r.Payer.PastDebit(ctx, id)
		if err != nil {
			return err
		}
		if past != nil {
			return r.restore(ctx, h.Number, past)
		}
	}
	if r.answers.settled.hasPayout(h) {
		return nil
	}
	r.missing = append(r.missing, id)
	r.unfinished("%s is missing, and its payout was unfinished or watched: put back a copy, or run this once with --reconcile. "+
		"If that does not help, check its payments by hand, and give --settled %q", r.folder.pathOf(h), id)
	return nil
}

// listNeeded writes the list into the newest file.
func (r *run) listNeeded() error {
	headings, err := r.folder.headings()
	if err != nil || len(headings) == 0 {
		return err
	}
	needed := append([]string{}, r.missing...)
	for _, h := range headings {
		if r.needs(h) {
			needed = append(needed, h.ID)
		}
	}
	newest := headings[len(headings)-1]
	if newest.Needed != nil && slices.Equal(newest.Needed, needed) {
		return nil
	}
	p, err := r.folder.load(newest)
	if errors.Is(err, errDamage) {
		return nil // the run has named it, and an older list stands
	}
	if err != nil {
		return err
	}
	p.Needed = needed
	return r.folder.save(p)
}

// needs reports whether a run has work to do for a payout.
func (r *run) needs(h heading) bool { return !h.Finished || r.isWatched(h) }
