package client

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// outcome returns one keeper's opinion, which enough of some others share. It is firm unless its moving numbers lag behind all of theirs.
func (t *tally[T]) outcome(keepers []*pb.Keeper) (agreed opinion[T], found, firm bool) {
	for _, a := range t.aligned {
		if protocol.FindKeeper(keepers, a.earlier) != nil && protocol.FindKeeper(keepers, a.later) != nil {
			return a.opinion, true, true
		}
	}
	var least float64
	for _, k := range keepers {
		for _, o := range t.heard[k.GetId()] {
			switch lag, shared := t.weigh(o, keepers); {
			case shared && lag == 0:
				return o, true, true
			case shared && (!found || lag < least):
				agreed, found, least = o, true, lag
			}
		}
	}
	return agreed, found, false
}

// weigh reports whether enough keepers share an opinion, and how far its moving numbers lag behind all of theirs.
func (t *tally[T]) weigh(o opinion[T], keepers []*pb.Keeper) (lag float64, shared bool) {
	var theirs [][]uint64
	sharers := 1
	for _, k := range keepers {
		before := len(theirs)
		for _, other := range t.heard[k.GetId()] {
			if other.keeper != o.keeper && o.isLike(other) && (o.hasNumbersOf(other) || !canAlign(o, other)) {
				theirs = append(theirs, other.moving)
			}
		}
		if len(theirs) > before {
			sharers++
		}
	}
	switch {
	case !o.counts() || sharers < t.needed(len(keepers), o.err):
		return 0, false
	case len(theirs) == 0:
		return 0, true
	}
	return lagBehind(o.moving, theirs)
}

func (t *tally[T]) needed(keepers int, refusal error) int {
	if t.keepers == nil || refusal != nil {
		return min(secondOpinion, keepers)
	}
	return min(t.keepers(keepers), keepers)
}

// hasNoThird reports whether all of some keepers have been heard, and no more than two have spoken.
func (t *tally[T]) hasNoThird(keepers []*pb.Keeper) bool {
	isUnheard := func(k *pb.Keeper) bool { return len(t.heard[k.GetId()]) == 0 }
	return !slices.ContainsFunc(keepers, isUnheard) && len(t.speakers()) <= secondOpinion
}

func (o opinion[T]) isLike(other opinion[T]) bool {
	if !o.counts() || !other.counts() || (o.err == nil) != (other.err == nil) {
		return false
	}
	return o.gist == other.gist || o.err == nil && isStartOf(o.answer, other.answer)
}

func (o opinion[T]) hasNumbersOf(other opinion[T]) bool { return slices.Equal(o.moving, other.moving) }
