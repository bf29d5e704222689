package voting

import (
	"maps"
	"slices"
)

// maxOpenVotes bounds the votes of one keeper that wait for a quorum. A sound one has two for each uncommitted block.
const maxOpenVotes = 1024

// slot is a place for which a sound keeper signs one block.
type slot struct {
	kind        Kind
	view, index uint64
}

// Tally gathers one generation's votes of both rounds. The zero value is empty.
type Tally struct {
	votes map[slot][]Checked
	open  map[uint64]int // by keeper
}

// Has reports whether the tally holds just this vote, which then needs no second check.
func (t *Tally) Has(v Vote) bool {
	return slices.ContainsFunc(t.For(v.Statement), func(c Checked) bool { return c.vote == v })
}

// For returns the votes that may be for a statement.
func (t *Tally) For(s Statement) []Checked { return t.votes[slot{s.Kind, s.View, s.Block.Index}] }

// Add takes a vote, in place of any that its keeper gave for the same place. It returns that earlier one.
func (t *Tally) Add(c Checked) (earlier Checked) {
	if t.votes == nil {
		t.votes, t.open = map[slot][]Checked{}, map[uint64]int{}
	}
	v := c.vote
	place := slot{v.Kind, v.View, v.Block.Index}
	votes := t.votes[place]
	if i := slices.IndexFunc(votes, func(held Checked) bool { return held.vote.Keeper == v.Keeper }); i >= 0 {
		earlier, votes[i] = votes[i], c
	} else if t.open[v.Keeper] < maxOpenVotes {
		t.open[v.Keeper]++
		t.votes[place] = append(votes, c)
	}
	return earlier
}

// Prune drops the votes that a state has no more use for.
func (t *Tally) Prune(s *State) {
	maps.DeleteFunc(t.votes, func(_ slot, votes []Checked) bool {
		if s.Needs(votes[0].vote.Statement) {
			return false
		}
		for _, c := range votes {
			t.open[c.vote.Keeper]--
		}
		return true
	})
}

// Needs reports whether a quorum for a statement could move the state.
func (s *State) Needs(about Statement) bool {
	switch {
	case about.View < s.View:
		return false
	case about.Kind == Stored:
		return s.LockHead().Below(about.Head())
	}
	return about.Kind == Locked && s.CommitHead().Below(about.Head())
}
