package history

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// NewBreach returns the event for a broken promise that only the rig could see.
func NewBreach(atUs int64, promise, what string) *Event {
	return &Event{AtUs: atUs, Kind: &Event_Breach{&Breach{Promise: promise, What: what}}}
}

// NewFault returns the event for something that the rig did to the network.
func NewFault(atUs int64, what string) *Event {
	return &Event{AtUs: atUs, Kind: &Event_Fault{&Fault{What: what}}}
}

// EndUs returns when the event ended.
func (x *Event) EndUs() int64 { return x.GetAtUs() + x.GetTookUs() }

// OK reports whether the call succeeded.
func (x *Event) OK() bool { return x.GetRefusal() == pb.Reason_REASON_UNSPECIFIED }

// Absent reports whether a keeper answered that what was asked for does not
// exist yet.
func (x *Event) Absent() bool {
	r := x.GetRefusal()
	return r == pb.Reason_REASON_NOT_SEALED || r == pb.Reason_REASON_TOO_EARLY || r == pb.Reason_REASON_NOT_FOUND
}

// Len returns how many votes the ballot has.
func (x *Sent) Len() int { return len(x.GetVotes()) / vote.Size }

// Fate returns what became of a ballot's i-th vote, or FATE_UNSPECIFIED if no receipt says.
func (x *Answer) Fate(i int) pb.Fate {
	if fates := x.GetFates(); i < len(fates) {
		return pb.Fate(fates[i])
	}
	return pb.Fate_FATE_UNSPECIFIED
}

// Behaviours that no scenario has. Both are honest.
const (
	// MayLeave says goodbye at a time that is not known.
	MayLeave scenario.Behaviour = "may_leave"
	// Machine belongs to an owner, who may replace its key in any phase.
	Machine scenario.Behaviour = "machine"
)

// BehaviourIn returns what the host does in an epoch.
func (x *Role) BehaviourIn(epoch uint64) scenario.Behaviour {
	if slices.Contains(x.GetEpochsWithoutClass(), epoch) {
		return scenario.Offline
	}
	var h scenario.Host
	if x.GetBehaviour() != "" {
		h.Group = &scenario.Group{Behaviour: scenario.Behaviour(x.GetBehaviour()), Epochs: x.GetEpochs()}
	}
	return h.Behaviour(epoch)
}

// Works reports whether the host really does the work that it claims in an epoch.
func (x *Role) Works(epoch uint64) bool {
	b := x.BehaviourIn(epoch)
	if slices.Contains(x.GetEpochsWithoutClass(), epoch) {
		b = scenario.Behaviour(x.GetBehaviour()) // a fake posts all the same
	}
	return b != scenario.Fake && b != scenario.Inflate
}

// Cheats reports whether the host does something in an epoch that may cost it a bond.
func (x *Role) Cheats(epoch uint64) bool {
	b := x.BehaviourIn(epoch)
	return !x.Works(epoch) || b == scenario.Lazy || b == scenario.Collude
}

// ShouldClaim reports whether the host sets out to make an honest claim in an epoch, and is let in.
func (x *Role) ShouldClaim(epoch uint64) bool {
	b := x.BehaviourIn(epoch)
	return x.Works(epoch) && b != scenario.Offline && b != scenario.CannotClaim
}

// ScoreIn returns the units that the host's machine does in an epoch's whole work phase.
func (x *Role) ScoreIn(epoch uint64) uint64 {
	var latest uint64
	for from := range x.GetScores() {
		if from <= epoch {
			latest = max(latest, from)
		}
	}
	return x.GetScores()[latest]
}

// MembersHash returns the value of [CommitteeRead.Members] for a committee.
func MembersHash(keys [][]byte) []byte {
	f := canon.New("history-members")
	for _, key := range keys {
		f = f.Bytes(key)
	}
	return f.Sum()
}

// ShortChallenge returns the value of [Claimed.Challenge] for a challenge.
func ShortChallenge(challenge []byte) []byte { return challenge[:min(8, len(challenge))] }

func refusalOf(err error) pb.Reason {
	reason := pb.ReasonOf(err)
	if err != nil && reason == pb.Reason_REASON_UNSPECIFIED {
		return pb.Reason_REASON_UNAVAILABLE
	}
	return reason
}
