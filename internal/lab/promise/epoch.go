package promise

import (
	"runtime"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// An epoch's votes take most of the memory, so they are held only while that epoch is heard. journal/checking-epoch-by-epoch.md has the figures.

// hear runs all the checks that need an epoch's votes, and returns its record without them. visit gets the whole epoch meanwhile.
func (r *run) hear(e *history.Epoch, results []Result, visit func(*history.Epoch)) *record {
	whole, err := e.Whole()
	if err != nil {
		return &record{Epoch: r.believed(e), unusable: err}
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { visit(whole) })
	rec := r.newRecord(r.believed(whole))
	if rec.unusable == nil {
		for _, share := range r.checkWithVotes(rec) {
			for i := range results {
				results[i].absorb(share[i])
			}
		}
	}
	rec.dropVotes(r.believed(e))
	return rec
}

// checkWithVotes returns several sets of results, each with one for every checker.
func (r *run) checkWithVotes(rec *record) [][]Result {
	cores := runtime.GOMAXPROCS(0)
	shares, ofEpoch := make([][]Result, cores), make([]Result, len(checkers))
	var group sync.WaitGroup
	for i, c := range checkers {
		if c.checkEpoch != nil {
			group.Go(func() { c.checkEpoch(r, rec, &ofEpoch[i]) })
		}
	}
	for i := range shares {
		group.Go(func() { shares[i] = r.checkClaims(rec, i, cores) })
	}
	group.Wait()
	return slices.Insert(shares, 0, ofEpoch)
}

// checkClaims hears one share of an epoch's claims, and counts the duties done on them.
// A committee is drawn once for all the checkers, since that is most of the work.
func (r *run) checkClaims(rec *record, share, shares int) []Result {
	results := make([]Result, len(checkers))
	h, claims := &hearing{record: rec}, len(rec.claims)
	for index := claims * share / shares; index < claims*(share+1)/shares; index++ {
		h.turnTo(index)
		h.countDuties()
		for i, c := range checkers {
			if c.checkClaim != nil {
				c.checkClaim(r, h, &results[i])
			}
		}
	}
	return results
}

// dropVotes leaves what the checks of the whole run need. skimmed is the epoch as the history holds it.
func (rec *record) dropVotes(skimmed *history.Epoch) {
	rec.Epoch, rec.senders = skimmed, nil
	for _, class := range rec.classes {
		class.Epoch, class.senders = skimmed, nil
	}
	for _, r := range rec.rounds {
		if r != nil {
			r.refs, r.starts, r.keys = nil, nil, nil
		}
	}
	if l := rec.log; l != nil {
		l.claims, l.openings, l.receipts = nil, nil, nil
		l.Entries = withoutValidation(l.Entries)
	}
}

// withoutValidation returns copies of some entries, without the posts that only a recount reads.
func withoutValidation(entries []*pb.Entry) (kept []*pb.Entry) {
	isRecounted := func(c *pb.Command) bool {
		return c.GetClaim() != nil || c.GetNotes() != nil || c.GetOpening() != nil || c.GetBallot() != nil || c.GetRuling() != nil
	}
	for _, entry := range entries {
		if commands := slices.DeleteFunc(slices.Clone(entry.GetBatch().GetCommands()), isRecounted); len(commands) > 0 {
			entry = shallow.Copy(entry)
			entry.Batch = shallow.Copy(entry.GetBatch())
			entry.Batch.Commands = commands
			kept = append(kept, entry)
		}
	}
	return kept
}
