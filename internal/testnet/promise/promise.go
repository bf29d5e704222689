// Package promise checks a run's history against the promises P1 to P10.
//
// The checkers read nothing but the history, and share no code with the
// ledger: they work out committees and tallies for themselves. A checker that
// was given too little to judge by says so, as a violation.
package promise

import (
	"fmt"
	"sync"

	"kestrelgrid.example/assay/internal/testnet/history"
)

// maxDetails bounds how many violations of one promise are spelt out.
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
	// Details describes the first few violations.
	Details []string `json:"-"`
}

var checkers = []struct {
	promise, name string
	check         func(*run, *Result)
}{
	{"P1", "same committees", sameCommittees},
	{"P2", "only proper votes count", onlyProperVotesCount},
	{"P3", "two-thirds rule", twoThirdsRule},
	{"P4", "verdicts stay", verdictsStay},
	{"P5", "acknowledged means durable", acknowledgedMeansDurable},
	{"P6", "no committee before the seal", noCommitteeBeforeSeal},
	{"P7", "no divergence", noDivergence},
	{"P8", "right outcomes", rightOutcomes},
	{"P9", "nothing stays open", nothingStaysOpen},
	{"P10", "honest bonds stay", honestBondsStay},
}

// Check runs every checker, and returns their results in order of promise.
func Check(h *history.History) []Result {
	r := newRun(h)
	results := make([]Result, len(checkers))
	var group sync.WaitGroup
	for i, c := range checkers {
		results[i] = Result{Promise: c.promise, Name: c.name}
		group.Go(func() { c.check(r, &results[i]) })
	}
	group.Wait()
	return results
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
	if r.Violations++; r.Violations <= maxDetails {
		r.Details = append(r.Details, prefix+fmt.Sprintf(format, args...))
	}
}
