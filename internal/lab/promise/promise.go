// Package promise is the one judge of every rig. It checks a run's history against the promises
// of docs/faults.md, with one checker for each.
//
// The checkers read nothing but the history, and share no code with the ledger: they work out
// committees, tags, tallies, cover and pay for themselves. They go by what clients sent and got and, where
// an epoch's log was read back too, by a recount of that. A checker that was given too little to judge by
// says so, as a violation.
package promise

import (
	"fmt"
	"slices"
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

// checker looks at the whole run, which has no votes. It may also look at each epoch with its votes, and at each claim with its own.
type checker struct {
	promise, name string
	check         func(*run, *Result)
	checkEpoch    func(*run, *record, *Result)
	checkClaim    func(*run, *hearing, *Result)
	testedBy      scope
}

// scope says which runs must test a promise. In any other, it is listed only if something was checked.
type scope int

const (
	everyRun scope = iota
	marketRuns
	someRuns
)

var checkers = []checker{
	{"P1", "same committees", sameCommittees, nil, checkDuties, everyRun},
	{"P2", "only proper votes count", onlyProperVotesCount, checkBallots, checkVotesProper, everyRun},
	{"P3", "two-thirds rule", twoThirdsRule, nil, checkFactsEarned, everyRun},
	{"P4", "verdicts stay", verdictsStay, nil, nil, everyRun},
	{"P5", "acknowledged means durable", acknowledgedMeansDurable, checkPostsLogged, checkVotesKept, everyRun},
	{"P6", "no committee before the seal", noCommitteeBeforeSeal, nil, nil, everyRun},
	{"P7", "no divergence", noDivergence, checkOneLog, nil, everyRun},
	{"P8", "right outcomes", rightOutcomes, nil, checkAgainstWork, everyRun},
	{"P9", "nothing stays open", nothingStaysOpen, nil, nil, everyRun},
	{"P10", "honest bonds stay", honestBondsStay, nil, nil, everyRun},
	{"P11", "one faulty keeper does no harm", oneFaultyKeeperHarmsNobody, nil, nil, someRuns},
	{"funds", "accounts and lines add up", fundsAddUp, nil, nil, marketRuns},
	{"books", "the feed and books balance", booksBalance, nil, nil, marketRuns},
	{"weights", "the proven weights vote", provenWeightsVote, nil, nil, someRuns},
	{"orders", "once, whole or never", ordersHappenOnce, nil, nil, marketRuns},
	{"payouts", "paid once", payoutsHappenOnce, nil, nil, marketRuns},
	{"cash", "cash waits, and is paid once", cashWaits, nil, nil, someRuns},
	{"shadow", "no money until one list goes live", shadowEndsOnce, nil, nil, someRuns},
	{"keys", "replaced keys are refused", replacedKeysAreRefused, nil, nil, marketRuns},
	{"grants", "no key does more than it may", keysKeepToTheirGrants, nil, nil, someRuns},
	{"bans", "banned keys stay out", bansHold, nil, nil, someRuns},
	{"owners", "owners' orders hold", ownersOrdersHold, nil, nil, marketRuns},
	{"modules", "modules stay, and harm nobody", modulesStayAndHarmNobody, nil, nil, someRuns},
	{"fairness", "faults cost hosts nothing", faultsCostNothing, nil, nil, someRuns},
}

// Check runs every checker, and returns their results in order of promise.
func Check(h *history.History) []Result { return CheckAndVisit(h, func(*history.Epoch) {}) }

// CheckAndVisit is Check, and lends each whole epoch in turn to visit, which must not change it.
func CheckAndVisit(h *history.History, visit func(*history.Epoch)) []Result {
	r, heard := newRun(h), make([]Result, len(checkers))
	for _, e := range h.Epochs {
		r.records = append(r.records, r.hear(e, heard, visit))
	}
	results := make([]Result, len(checkers))
	var group sync.WaitGroup
	for i, c := range checkers {
		results[i] = Result{Promise: c.promise, Name: c.name}
		group.Go(func() {
			c.check(r, &results[i])
			results[i].absorb(heard[i])
		})
	}
	group.Wait()
	for i, c := range checkers {
		if c.testedBy != someRuns && h.Terms.GetMarket() && results[i].Checked == 0 {
			results[i].unproven("the run did not test it")
		}
	}
	results = addBreaches(results, r.Breaches)
	listed := results[:0]
	for i, result := range results {
		if result.Checked+result.Violations > 0 || checkers[i].testedBy == everyRun {
			listed = append(listed, result)
		}
	}
	return listed
}

// addBreaches files what the rig saw for itself under the promise that it names, such as P5 or "progress".
func addBreaches(results []Result, breaches []*history.Event) []Result {
	for _, e := range breaches {
		breach := e.GetBreach()
		i := slices.IndexFunc(results, func(r Result) bool { return r.Promise == breach.GetPromise() })
		if i < 0 {
			i, results = len(results), append(results, Result{Promise: breach.GetPromise(), Name: "as the rig saw it"})
		}
		results[i].expect(false, "%s", breach.GetWhat())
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

// expect judges one observation.
func (r *Result) expect(holds bool, format string, args ...any) {
	r.Checked++
	if !holds {
		r.add("", format, args)
	}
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
