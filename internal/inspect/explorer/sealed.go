package explorer

import (
	"context"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// sealed is all that is known of an epoch's claims and hosts at one moment. It never changes,
// so what pages work out from it is worked out once.
type sealed struct {
	facts  []fact
	claims []standing
	// census is nil while the first is being taken.
	census *census

	results func() results
	// lists has the rows that each filter keeps. It needs a census.
	lists func() [][]row
}

// moment names a sealed. An epoch's facts are only added to, so their number tells which they are.
type moment struct {
	epoch  uint64
	facts  int
	census *census
	held   bool
}

// study calls use with an epoch. That may take time and memory in proportion to
// its hosts, so only a few pages do it at once.
func (r *record) study(ctx context.Context, e *pb.Epoch, use func(*sealed)) error {
	hosts, facts, err := r.hostsAndFacts(ctx, e)
	if err != nil {
		return err
	}
	if r.studying.Acquire(ctx, 1) != nil {
		return errBusy
	}
	defer r.studying.Release(1)
	now := moment{e.GetNumber(), len(facts), hosts, r.held}
	s, kept := r.studied.Get(now)
	if !kept {
		s = &sealed{facts: facts, claims: standings(e, facts), census: hosts}
		if hosts == nil && r.held && !isSettled(e) {
			s.census = r.censusOfFacts(e)
		}
		s.results = sync.OnceValue(func() results { return resultsOf(e, s) })
		s.lists = sync.OnceValue(func() [][]row { return s.listsMatching("") })
		r.studied.Add(now, s)
	}
	use(s)
	return nil
}

func (r *record) hostsAndFacts(ctx context.Context, e *pb.Epoch) (*census, []fact, error) {
	if r.held && !isSettled(e) {
		return r.details.of(e).census.held(), r.heldFacts(ctx, e), nil
	}
	hosts, err := r.census(e)
	if err != nil {
		return nil, nil, err
	}
	facts, err := r.facts(ctx, e)
	return hosts, facts, err
}
