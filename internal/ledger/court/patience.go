package court

import (
	"math"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// patience is a number of votes, such that fewer cannot change a claim's outcome.
// It spares most votes a review, and is no part of the rules.
type patience struct {
	// votes is never 0.
	votes uint8
	// from is the first sample at which the windows begin whose votes are counted, or anyPosition.
	from uint8
}

const anyPosition = committee.Slots

// mostPatience is for a claim that no vote can change.
var mostPatience = patienceOf(math.MaxUint8)

func patienceOf(votes int) patience { return patience{uint8(max(votes, 1)), anyPosition} }

// spend counts a vote whose window begins at a sample, and reports whether it was the last. It has no branch, since none could be predicted.
func (p *patience) spend(start uint16, window uint8) (spent bool) {
	distance := (uint8(start) - p.from) % committee.Slots
	const topBit = 7 // which anyPosition has, and so has a difference below 0
	p.votes -= (distance - window | p.from) >> topBit
	return p.votes == 0
}

// patience returns how many valid votes a claim can take before it needs another look.
func (o *outlook) patience(first panel, by *covering) patience {
	votes := o.votesToCover(by.spot)
	switch {
	case o.closed():
		return mostPatience
	case o.first.valid < blocking() && (o.ruledFalse || o.first.invalid >= blocking()):
		return patienceOf(min(votes, blocking()-o.first.valid))
	case o.accepted:
		return patienceOf(quorum - o.first.valid)
	case votes == math.MaxUint8 || o.second != nil || o.uncovered.Empty():
		return patienceOf(votes)
	}
	// It is not accepted before its worst sample is covered, and few positions can do that.
	from, lacking := vote.Thinnest(first.valid(&by.Covering), o.uncovered)
	return patience{uint8(max(lacking, 1)), uint8(from)}
}

// secondPatience returns the second votes without which some sample stays uncovered, while no first vote comes.
func (o *outlook) secondPatience(by *covering) patience {
	if o.second == nil || o.votesToCover(by.spot) == math.MaxUint8 {
		return mostPatience
	}
	valid := o.second.panel().validWords(by)
	from, lacking := vote.SecondThinnest(valid[:], o.uncovered)
	return patience{uint8(max(lacking, 1)), uint8(from)}
}

func (s *View) setPatience(claim uint32, o *outlook) {
	by := s.coveringOf(claim)
	s.patience[claim], s.secondPatience[claim] = o.patience(s.firstPanel(claim), by), o.secondPatience(by)
}

// votesToCover returns a number of first votes, such that fewer leave some sample uncovered.
func (o *outlook) votesToCover(spot vote.Samples) int {
	switch {
	case o.final(), !o.uncovered.Within(spot.Union(o.disputed)).Empty():
		return math.MaxUint8 // only keepers can change that
	case o.second != nil:
		return 1 // second votes, which have a patience of their own, may have covered the rest
	}
	return (o.uncovered.Len() + vote.Window - 1) / vote.Window
}
