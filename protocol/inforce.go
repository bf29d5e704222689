package protocol

import (
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The operator's signature shows that a roster was ordered, and not that the log carried the order out. So keepers certify
// the roster in force with the group key, and clients follow no other. journal/certified-rosters.md has the reasons.

// InForceHash returns what keepers sign together of the roster in force. The next generation is the last that was ordered since, or 0.
func InForceHash(network []byte, r *pb.Roster, nextGeneration uint64) []byte {
	return successorKeys(canon.New("in-force").Bytes(network).Bytes(RosterHash(r)), r.GetSuccessions()).Uint(nextGeneration).Sum()
}

// CheckRoster refuses a roster unless the operator has ordered it, and the keepers have certified that it came into force.
func CheckRoster(network *pb.Network, r *pb.Roster) error {
	word := r.GetInForce()
	if err := CheckGroupSignature(network, InForceHash(NetworkID(network), r, word.GetNextGeneration()), word.GetSignature()); err != nil {
		return err
	}
	if isFirst := r.GetGeneration() == 1 && len(r.GetSuccessions()) == 0; isFirst {
		return CheckKeepers(r.GetKeepers()) // nobody ordered it
	}
	return CheckOrderedRoster(network, r)
}

// ListedRoster returns the roster that a network file lists. It may have been written while that still waited for its new keeper.
func ListedRoster(network *pb.Network) *pb.Roster {
	return &pb.Roster{Generation: max(network.GetGeneration(), 1), Keepers: network.GetKeepers(), Successions: network.GetSuccessions()}
}

// Supersedes reports whether a roster takes the place of the one that a program holds, provided that it passes [CheckRoster].
// A later one does. One that the program holds with no certificate also yields to its own, and to the roster that it waits to follow.
func Supersedes(shown, held *pb.Roster) bool {
	word, generation := shown.GetInForce(), held.GetGeneration()
	switch {
	case word == nil || !Extends(shown.GetSuccessions(), held.GetSuccessions()):
		return false
	case LaterRoster(shown, held):
		return true
	case shown.GetGeneration() == generation:
		return MayBeWaiting(held) || word.GetNextGeneration() > held.GetInForce().GetNextGeneration()
	}
	return MayBeWaiting(held) && generation <= word.GetNextGeneration()
}

// MayBeWaiting reports whether nothing shows that a roster has come into force.
func MayBeWaiting(r *pb.Roster) bool { return r.GetInForce() == nil && r.GetGeneration() > 1 }
