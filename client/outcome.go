package client

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// outcome returns one keeper's opinion, which enough others of any one roster bear out. It is firm if they leave no doubt of it.
// Opinions with the same gist come first, since a liar could make up a state between two true ones.
func (t *tally[T]) outcome(rosters ...[]*pb.Keeper) (agreed opinion[T], found, firm bool) {
	var least float64
	for _, weigh := range []func(opinion[T], []*pb.Keeper) (float64, bool){t.byLikeOpinions, t.byChangingOpinions} {
		for _, keepers := range rosters {
			for _, k := range keepers {
				for _, o := range t.heard[k.GetId()] {
					switch doubt, borneOut := weigh(o, keepers); {
					case borneOut && doubt == 0:
						return o, true, true
					case borneOut && (!found || doubt < least):
						agreed, found, least = o, true, doubt
					}
				}
			}
		}
	}
	return agreed, found, false
}

// byLikeOpinions weighs an opinion against those with the same gist.
func (t *tally[T]) byLikeOpinions(o opinion[T], keepers []*pb.Keeper) (doubt float64, borneOut bool) {
	alike := t.othersSay(o, keepers, o.isLike)
	switch {
	case !o.counts() || 1+len(alike) < t.needed(len(keepers), o.err):
		return 0, false
	case o.err != nil || t.moving == nil || len(alike) == 0:
		return 0, true
	}
	return t.weigh(o, alike)
}

// byChangingOpinions weighs an answer to a look-up against all others, once some keeper has had the time to read before and after it.
func (t *tally[T]) byChangingOpinions(o opinion[T], keepers []*pb.Keeper) (doubt float64, borneOut bool) {
	answers, rounds := t.othersSay(o, keepers, func(other opinion[T]) bool { return other.err == nil }), 0
	for _, ofOne := range answers {
		rounds = max(rounds, len(ofOne))
	}
	if o.err != nil || rounds < 2 {
		return 0, false
	}
	doubt, borneOut = t.weigh(o, answers)
	return doubt, borneOut && (doubt == 0 || rounds == keptOpinions)
}

// othersSay returns the answers of a kind from each keeper, but an opinion's own, that has given any.
func (t *tally[T]) othersSay(o opinion[T], keepers []*pb.Keeper, ofKind func(opinion[T]) bool) (byKeeper [][]T) {
	for _, k := range keepers {
		var answers []T
		for _, other := range t.heard[k.GetId()] {
			if other.keeper != o.keeper && ofKind(other) {
				answers = append(answers, other.answer)
			}
		}
		if answers != nil {
			byKeeper = append(byKeeper, answers)
		}
	}
	return byKeeper
}

func (t *tally[T]) weigh(o opinion[T], byKeeper [][]T) (doubt float64, borneOut bool) {
	var others []proto.Message
	for _, answer := range slices.Concat(byKeeper...) {
		others = append(others, any(answer).(proto.Message))
	}
	return bearOut(any(o.answer).(proto.Message), others, t.moving)
}

// hasNoThird reports whether all keepers have been heard, and no more than two have spoken.
func (t *tally[T]) hasNoThird() bool {
	speakers := 0
	for _, opinions := range t.heard {
		if len(opinions) == 0 {
			return false
		}
		if slices.ContainsFunc(opinions, opinion[T].counts) {
			speakers++
		}
	}
	return speakers <= secondOpinion
}
