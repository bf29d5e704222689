package court

import (
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/vote"
)

// outputs has each claim's. As a rule they lie side by side, where they take few pages and a vote finds them with no look at the claim.
type outputs struct {
	// first has those of the first opening that was read, and taken says if one was.
	first []vote.Outputs
	taken []atomic.Bool
	// A claim is in isFirst once that very opening has counted. The others have theirs in elsewhere, which are zeros until it is opened.
	isFirst   flags
	elsewhere []*vote.Outputs
}

func newOutputs(claims int) outputs {
	return outputs{
		first: make([]vote.Outputs, claims), taken: make([]atomic.Bool, claims),
		isFirst: newFlags(claims), elsewhere: slices.Repeat([]*vote.Outputs{new(vote.Outputs)}, claims),
	}
}

// keep takes the outputs of an opening that has been read, and returns where they are now. Any goroutine may call it.
func (o *outputs) keep(claim uint32, read *vote.Outputs) *vote.Outputs {
	if o.taken[claim].Swap(true) {
		return read
	}
	o.first[claim] = *read
	return &o.first[claim]
}

// set takes those of the opening that counts. It comes before the claim's openedAt, and of comes only after that.
func (o *outputs) set(claim uint32, opened *vote.Outputs) {
	if opened == &o.first[claim] {
		o.isFirst.add(claim)
		return
	}
	o.elsewhere[claim] = opened
}

func (o *outputs) of(claim uint32) *vote.Outputs {
	if o.isFirst.has(claim) {
		return &o.first[claim]
	}
	return o.elsewhere[claim]
}
