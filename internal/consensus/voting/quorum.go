package voting

import (
	"cmp"
	"slices"
)

// CheckAll checks a list of votes that another keeper has passed on. One bad vote spoils it.
func (g Generation) CheckAll(votes []Vote, verify Verify) []Checked {
	if len(votes) > len(g.Roster) {
		return nil
	}
	all := make([]Checked, len(votes))
	for i, v := range votes {
		checked, ok := g.Check(v, verify)
		if !ok {
			return nil
		}
		all[i] = checked
	}
	return all
}

// distinct returns each keeper's first vote of those that are for this generation and fit.
func (g Generation) distinct(votes []Checked, fits func(Vote) bool) []Vote {
	var kept []Vote
	for _, c := range votes {
		again := slices.ContainsFunc(kept, func(v Vote) bool { return v.Keeper == c.vote.Keeper }) // guard: one-vote-each
		if !again && c.generation == g.Number && g.Has(c.vote.Keeper) && fits(c.vote) {
			kept = append(kept, c.vote)
		}
	}
	return kept
}

// quorum picks a majority of sure votes, or else a cold quorum whose unsure votes all name one list of runs.
// Those runs were all under way at one time, so the quorum is not pieced together from one old disk after another.
func (g Generation) quorum(votes []Checked, fits func(Vote) bool) []Vote {
	all := g.distinct(votes, fits)
	under := func(runs Digest) []Vote {
		return slices.DeleteFunc(slices.Clone(all), func(v Vote) bool {
			return !v.IsSure() && v.Runs != runs // guard: one-list-of-runs
		})
	}
	if sure := slices.DeleteFunc(slices.Clone(all), func(v Vote) bool { return !v.IsSure() }); len(sure) >= g.Majority() {
		return sure[:g.Majority()]
	}
	for _, v := range all {
		if cold := under(v.Runs); len(cold) >= g.ColdQuorum() {
			return cold[:g.ColdQuorum()]
		}
	}
	return nil
}

// Certificate is a quorum's votes for one statement, Stored or Locked. An empty one stands for the generation's root.
type Certificate []Vote

// HeadOf returns the head that a certificate claims. The root ranks below every other.
func (g Generation) HeadOf(c Certificate) Head {
	if len(c) == 0 {
		return Head{Point: g.Root}
	}
	return c[0].Head()
}

// Certified is a certificate that holds.
type Certified struct {
	votes      Certificate
	head       Head
	generation uint64
}

// Certificate returns the votes.
func (c Certified) Certificate() Certificate { return c.votes }

// Head returns the block that is certified, and the view in which it was.
func (c Certified) Head() Head { return c.head }

// Commits reports whether the votes are of the second round.
func (c Certified) Commits() bool {
	return len(c.votes) > 0 && c.votes[0].Kind == Locked // guard: two-rounds
}

// Gather looks for a quorum that has signed a statement.
func (g Generation) Gather(about Statement, votes []Checked) (Certified, bool) {
	quorum := g.quorum(votes, func(v Vote) bool {
		return v.Statement == about // guard: one-statement
	})
	if quorum == nil || about.Kind != Stored && about.Kind != Locked {
		return Certified{}, false
	}
	return Certified{quorum, about.Head(), g.Number}, true
}

// Certify checks a certificate that another keeper has passed on.
func (g Generation) Certify(c Certificate, verify Verify) (Certified, bool) {
	if len(c) == 0 {
		return Certified{nil, g.HeadOf(nil), g.Number}, true
	}
	return g.Gather(c[0].Statement, g.CheckAll(c, verify))
}

// Warranted is a view that a sound keeper wants to reach or pass.
type Warranted struct {
	complaints       []Vote
	view, generation uint64
}

// Warrant returns the latest view that enough keepers' complaints ask for.
func (g Generation) Warrant(votes []Checked) (Warranted, bool) {
	complaints := g.distinct(votes, func(v Vote) bool { return v.Kind == Complaint })
	if len(complaints) < g.Witnesses() {
		return Warranted{}, false
	}
	slices.SortStableFunc(complaints, func(a, b Vote) int { return cmp.Compare(b.View, a.View) })
	complaints = complaints[:g.Witnesses()]
	return Warranted{complaints, complaints[len(complaints)-1].View, g.Number}, true
}

// Justified is a base on which a view may begin: a quorum has left for that view with no higher lock.
type Justified struct {
	leaves []Vote
	base   Certified
	view   uint64
}

// Leaves returns the quorum's votes.
func (j Justified) Leaves() []Vote { return j.leaves }

// Base returns the certificate of the base.
func (j Justified) Base() Certified { return j.base }

// Justify looks for a quorum of leaves that allows a base. Every committed block is then in the base's chain:
// a quorum locked it before leaving its view, and a sound keeper that remembers is in both quorums.
func (g Generation) Justify(view uint64, base Certified, votes []Checked) (Justified, bool) {
	leaves := g.quorum(votes, func(v Vote) bool {
		if v.Kind != Leave || v.View != view { // guard: leaves-name-view
			return false
		}
		return !base.head.Below(v.Head()) // guard: base-is-highest-lock
	})
	if leaves == nil || base.generation != g.Number || base.head.View >= view {
		return Justified{}, false
	}
	return Justified{leaves, base, view}, true
}
