package statements

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/support/panics"
)

const (
	// readsAtOnce is how many files one search reads side by side. A disk answers them in about the time of one.
	readsAtOnce = 16
	// bucketReadsAtOnce is the same for a search that wants that many items of epochs in the bucket.
	bucketReadsAtOnce = 128
	// mostReads bounds the files read for one page. docs/limits.md states it.
	mostReads = 1000
)

// Search says where to look for a host's epochs.
type Search struct {
	// Host is a name, or a key in hex.
	Host string
	// First and Last bound the epochs. Last must have begun.
	First, Last uint64
	OldestFirst bool
	// Want is how many items are enough.
	Want int
	// Reach, if set, is called before each epoch is read. Its error ends the search.
	Reach func(epoch uint64) error
}

// Found is what a search has found.
type Found[T any] struct {
	// Items are those of whole epochs, so there may be more than were wanted.
	Items []T
	// Next is the first epoch that was not searched, or 0 if there is none.
	Next uint64
	// Reads counts the files that were looked for.
	Reads int
}

// step is a span that a search has still to pass.
type step[T any] struct {
	span
	// Once it is fetched, an epoch has its items, and a longer span the parts that may have any. It counts only once it is read.
	fetched, read bool
	items         []T
	parts         mask
}

// Find calls read, side by side, for the epochs that may name a host, and returns their items in the search's order.
// It stops early if that takes too many files. A bucket has it fetch further ahead, but it ends where any other keeper's would.
func Find[T any](x *Index, search Search, read func(epoch uint64) ([]T, error)) (found Found[T], _ error) {
	term := epochs.Term(search.Host)
	steps := stepsFor[T](search, widestSpans(search.First, search.Last))
	fetch := func(s *step[T]) (err error) {
		s.fetched = true
		if s.isEpoch() {
			s.items, err = reachAndRead(search.Reach, s.first, read)
		} else {
			s.parts, err = x.partsWith(s.span, term)
		}
		return err
	}
	for counted := 0; len(steps) > 0 && len(found.Items) < search.Want && counted < mostReads; {
		round := firstWhere(steps, readsAtOnce, isUnread)
		var fetching errgroup.Group
		if slices.ContainsFunc(round, isUnfetched) {
			for _, s := range firstWhere(steps, x.readsAtOnce(search, steps[0].span), isUnfetched) {
				found.Reads++
				fetching.Go(func() error { return panics.Catch(func() error { return fetch(s) }) })
			}
		}
		if err := fetching.Wait(); err != nil {
			return found, err
		}
		for _, s := range round {
			s.read = true
		}
		counted += len(round)
		steps = expand(search, steps)
		for len(steps) > 0 && steps[0].read && len(found.Items) < search.Want {
			found.Items, steps = append(found.Items, steps[0].items...), steps[1:]
		}
	}
	switch {
	case len(steps) == 0:
	case search.OldestFirst:
		found.Next = max(steps[0].first, search.First)
	default:
		found.Next = min(steps[0].last(), search.Last)
	}
	return found, nil
}

func (x *Index) readsAtOnce(search Search, next span) int {
	if next.isEpoch() && x.record.Store().Moved(next.first) {
		return min(max(search.Want, readsAtOnce), bucketReadsAtOnce)
	}
	return readsAtOnce
}

func reachAndRead[T any](reach func(epoch uint64) error, epoch uint64, read func(epoch uint64) ([]T, error)) ([]T, error) {
	if reach != nil {
		if err := reach(epoch); err != nil {
			return nil, err
		}
	}
	return read(epoch)
}

// stepsFor puts those of some spans, given oldest first, that the search covers into its order.
func stepsFor[T any](search Search, spans []span) (steps []*step[T]) {
	for _, s := range spans {
		if max(s.first, search.First) <= min(s.last(), search.Last) {
			steps = append(steps, &step[T]{span: s})
		}
	}
	if !search.OldestFirst {
		slices.Reverse(steps)
	}
	return steps
}

func isUnread[T any](s *step[T]) bool    { return !s.read }
func isUnfetched[T any](s *step[T]) bool { return !s.fetched }

// firstWhere returns the first steps that pass a test.
func firstWhere[T any](steps []*step[T], most int, passes func(*step[T]) bool) (first []*step[T]) {
	for _, s := range steps {
		if passes(s) && len(first) < most {
			first = append(first, s)
		}
	}
	return first
}

// expand replaces each longer span that has been read by the parts that may have the term.
func expand[T any](search Search, steps []*step[T]) (expanded []*step[T]) {
	for _, s := range steps {
		if !s.read || s.isEpoch() {
			expanded = append(expanded, s)
			continue
		}
		var parts []span
		for i := range fanOut {
			if s.parts&(1<<i) != 0 {
				parts = append(parts, s.part(i))
			}
		}
		expanded = append(expanded, stepsFor[T](search, parts)...)
	}
	return expanded
}
