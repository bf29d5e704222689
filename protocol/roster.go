package protocol

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// IsProposal reports whether a roster only names the keepers to whom shares may be dealt.
func IsProposal(r *pb.Roster) bool {
	return r != nil && len(r.GetCommits()) == 0 && len(r.GetSignature()) == 0
}

// IsWaiting reports whether the next roster waits for its new keeper. A cancelled one has only its generation left.
func IsWaiting(next *pb.Roster) bool { return len(next.GetKeepers()) > 0 }

// OrderedRoster returns the last roster that was ordered: the next if it waits, and otherwise the one in force.
func OrderedRoster(inForce, next *pb.Roster) *pb.Roster {
	if IsWaiting(next) {
		return next
	}
	return inForce
}

// NextGeneration returns the generation that a new roster must have. The next roster may be nil.
func NextGeneration(inForce, next *pb.Roster) uint64 {
	return max(inForce.GetGeneration(), next.GetGeneration()) + 1
}

// KeepersNotIn returns those keepers whose IDs the others lack.
func KeepersNotIn(keepers, others []*pb.Keeper) []*pb.Keeper {
	return slices.DeleteFunc(slices.Clone(keepers), func(k *pb.Keeper) bool { return FindKeeper(others, k.GetId()) != nil })
}

// CheckChange refuses a change of keepers that cannot be ordered, and for which no keeper deals its share.
// A newcomer then gets one share of two or more, however many changes are proposed.
func CheckChange(from, to []*pb.Keeper) error {
	if err := CheckKeepers(to); err != nil {
		return err
	}
	for _, k := range to {
		if was := FindKeeper(from, k.GetId()); was != nil && !proto.Equal(was, k) {
			return malformed("keeper %d stays, so its keys and addresses cannot change", k.GetId())
		}
	}
	joining, leaving := len(KeepersNotIn(to, from)), len(KeepersNotIn(from, to))
	switch {
	case joining > 1 || leaving > 1:
		return malformed("in one change at most one keeper joins and one leaves, not %d and %d", joining, leaving)
	case leaving > 0 && len(to)-joining < Majority(len(to)):
		return malformed("the keepers that stay would be no majority without the new one: add it first, then remove the old one")
	}
	return nil
}

// ErrNoDealing is why keepers cannot change under rules whose orders carry no deals.
var ErrNoDealing = pb.Refuse(pb.Reason_REASON_CONFLICT, "this release changes keepers only under rules %d: activate those first, "+
	"with `assay upgrade activate`. If too few keepers run for that, remove the others with the earlier release", Version7)
