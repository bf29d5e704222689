// Package promise checks a run's history against the promises P1 to P10.
//
// The checkers read nothing but the history, and share no code with the
// ledger: they work out committees, tags, tallies, cover and pay for themselves. A checker that
// was given too little to judge by says so, as a violation.
package promise

import (
	"fmt"
	"runtime"
	"sync"

	"kestrelgrid.example/assay/internal/lab/history"
)

// maxDetails bounds how many violations of one kind are spelt out. A common kind must not hide a rare one.
const maxDetails = 10

// Result is what one checker found.
type Result struct {
	Promise string `json:"promise"`
	Name    string `json:"name"`
	// Checked counts the observations that it judged.
	Checked    int `json:"checked"`
	Violations int `json:"violations"`
	// Unproven counts those of the violations that say too little was observed.
	Unproven int `json:"unproven"`
	// Details describes the first few violations of each kind.
	Details []string `json:"-"`
	// kinds has the format of each detail, and described how many details each format has.
	kinds     []string
	described map[string]int
}

// A checker looks at the whole run, and some also at each claim with its votes.
var checkers = []struct {
	promise, name string
	check         func(*run, *Result)
	checkClaim    func(*run, *hearing, *Result)
}{
	{"P1", "same committees", sameCommittees, checkDuties},
	{"P2", "only proper votes count", onlyProperVotesCount, checkVotesProper},
	{"P3", "two-thirds rule", twoThirdsRule, checkFactsEarned},
	{"P4", "verdicts stay", verdictsStay, nil},
	{"P5", "acknowledged means durable", acknowledgedMeansDurable, checkVotesKept},
	{"P6", "no committee before the seal", noCommitteeBeforeSeal, nil},
	{"P7", "no divergence", noDivergence, nil},
	{"P8", "right outcomes", rightOutcomes, nil},
	{"P9", "nothing stays open", nothingStaysOpen, nil},
	{"P10", "honest bonds stay", honestBondsStay, nil},
}

// Check runs every checker, and returns their results in order of promise.
func Check(h *history.History) []Result {
	r := newRun(h)
	shares := make([][]Result, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for i := range shares {
		group.Go(func() { shares[i] = checkClaims(r, i, len(shares)) })
	}
	group.Wait()
	results := make([]Result, len(checkers))
	for i, c := range checkers {
		results[i] = Result{Promise: c.promise, Name: c.name}
		group.Go(func() {
			c.check(r, &results[i])
			for _, share := range shares {
				results[i].absorb(share[i])
			}
		})
	}
	group.Wait()
	return results
}

// checkClaims hears one share of each epoch's claims, and counts the duties done on them.
// A committee is drawn once for all the checkers, since that is most of the work.
func checkClaims(r *run, share, shares int) []Result {
	results := make([]Result, len(checkers))
	for rec := range r.settled(new(Result)) {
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
	}
	return results
}

func (r *Result) absorb(other Result) {
	r.Checked, r.Violations, r.Unproven = r.Checked+other.Checked, r.Violations+other.Violations, r.Unproven+other.Unproven
	for i, kind := range other.kinds {
		if r.described[kind] < maxDetails {
			r.describe(kind, other.Details[i])
		}
	}
}

func (r *Result) describe(kind, detail string) {
	if r.described == nil {
		r.described = map[string]int{}
	}
	r.described[kind]++
	r.kinds, r.Details = append(r.kinds, kind), append(r.Details, detail)
}

// broken records a violation in an epoch.
func (r *Result) broken(epoch uint64, format string, args ...any) {
	r.add(fmt.Sprintf("epoch %d: ", epoch), format, args)
}

// unproven records that the history cannot show the promise was kept.
func (r *Result) unproven(format string, args ...any) {
	r.Unproven++
	r.add("too little was observed: ", format, args)
}

func (r *Result) add(prefix, format string, args []any) {
	r.Violations++
	if r.described[format] < maxDetails {
		r.describe(format, prefix+fmt.Sprintf(format, args...))
	}
}
