package odds

import (
	"math"
	"math/bits"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// secondCheckers is how many slots of a second committee check each sample.
	secondCheckers = vote.SecondWindow * committee.SecondSlots / puzzle.Samples
	// histories counts the ways in which an attacker can hold the slots that
	// two neighbouring samples share.
	histories = 1 << (vote.Window - 1)
)

// Accepted returns the chance that a claim is accepted with no second
// committee, when only a share of its work was done. Every sample must fall on
// real work, except those that the attacker's own slots cover. It does not
// matter whether the other validators are silent or delayed.
func Accepted(done, attacker float64) float64 {
	return roundTheRing(attacker, done, done, vote.Spot(), vote.Samples{})
}

// AcceptedWithSecond bounds that chance if a second committee is called too.
//
// A sample that the first committee leaves open passes if it is real or the
// attacker covers it in the second. Each slot there bears on SecondWindow
// samples. So by Finner's inequality, the samples pass no more often than
// independent ones whose chance is the power mean of that degree.
func AcceptedWithSecond(done, attacker float64) float64 {
	return roundTheRing(attacker, done, passesSecond(done, attacker), vote.Spot(), vote.Samples{})
}

// passesSecond returns that power mean.
func passesSecond(done, attacker float64) float64 {
	covered := AtLeast(vote.SecondNeed, secondCheckers, attacker)
	mean := covered + (1-covered)*math.Pow(done, vote.SecondWindow)
	return math.Pow(mean, 1.0/vote.SecondWindow)
}

// AcceptedWithLiar returns what [Accepted] and [AcceptedWithSecond] do, if one of the keepers calls
// every sample of its stripe right. A claimant can choose its index, so it gets the best stripe.
// Only here does it matter where on the ring the spot samples lie, and a module's place is no worse.
func AcceptedWithLiar(done, attacker float64, keepers int) (first, withSecond float64) {
	for place := range keepers {
		stripe := vote.Stripe(0, place, keepers)
		first = max(first, roundTheRing(attacker, done, done, vote.Spot(), stripe))
		withSecond = max(withSecond, roundTheRing(attacker, done, passesSecond(done, attacker), vote.Spot(), stripe))
	}
	return first, withSecond
}

// roundTheRing returns the chance that every sample passes. A free one always does. One that
// only a keeper can cover passes with chance spot, and any other with chance open
// unless the attacker covers it.
//
// It walks round the ring of slots, and keeps the chance of each history: which
// of the last few slots are the attacker's. A walk must end as it began.
func roundTheRing(attacker, spot, open float64, spots, free vote.Samples) float64 {
	spots = spots.Without(free)
	if attacker == 0 {
		return math.Pow(spot, float64(spots.Len())) * math.Pow(open, float64(puzzle.Samples-free.Len()-spots.Len()))
	}
	freeStep, spotStep, otherStep := newStep(attacker, 1, 1), newStep(attacker, spot, spot), newStep(attacker, 1, open)
	total := 0.0
	for start := range histories {
		var chances [histories]float64
		chances[start] = 1
		for sample := range puzzle.Samples {
			switch {
			case free.Has(sample):
				chances = freeStep.from(&chances)
			case spots.Has(sample):
				chances = spotStep.from(&chances)
			default:
				chances = otherStep.from(&chances)
			}
		}
		total += chances[start]
	}
	return min(total, 1)
}

// A step adds one slot to a history, which completes one sample's slots. It is
// indexed by which of those are the attacker's, the new slot in the lowest bit.
// It holds the chance that the new slot falls that way and the sample passes.
type step [2 * histories]float64

func newStep(attacker, ifCovered, ifOpen float64) *step {
	var s step
	for held := range s {
		passes := ifOpen
		if bits.OnesCount(uint(held)) >= vote.Need {
			passes = ifCovered
		}
		s[held] = passes * [2]float64{1 - attacker, attacker}[held%2]
	}
	return &s
}

func (s *step) from(before *[histories]float64) (after [histories]float64) {
	for history := range after {
		// The oldest slot, which the new history forgets, was held or not.
		withOldest := history + histories
		after[history] = before[history/2]*s[history] + before[withOldest/2]*s[withOldest]
	}
	return after
}

// KeeperSamples returns how many samples of an honest claim keepers expect to
// run when a share of the weight is silent: with no second committee, and with one.
func KeeperSamples(silent float64) (alone, withSecond float64) {
	spot := float64(vote.Spot().Len())
	open := (puzzle.Samples - spot) * AtLeast(vote.Window-vote.Need+1, vote.Window, silent)
	return spot + open, spot + open*AtLeast(secondCheckers-vote.SecondNeed+1, secondCheckers, silent)
}
