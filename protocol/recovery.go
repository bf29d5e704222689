package protocol

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// MinRecoveryDelayMs is the shortest delay of a recovery key.
	MinRecoveryDelayMs = 1000
	// MaxRecoveryDelayMs is the longest.
	MaxRecoveryDelayMs = 366 * hoursADay * hourMs
	// MaxRecoveries is how often a recovery key can take the operator's place.
	MaxRecoveries = 4
	// successionsARecovery is how many successions each recovery adds to MaxSuccessions, which a thief may have used up.
	successionsARecovery = 8
)

// AppointmentHash returns what the operator signs to show clients its recovery key.
func AppointmentHash(network, key []byte) []byte {
	return canon.New("appointment").Bytes(network).Bytes(key).Sum()
}

// CountersignatureHash returns what a recovery key signs to agree to an order.
func CountersignatureHash(orderHash []byte) []byte {
	return canon.New("countersignature").Bytes(orderHash).Sum()
}

// RecoveredHash returns what the group key signs once a recovery key may make the n-th succession.
func RecoveredHash(network []byte, n int, key []byte) []byte {
	return canon.New("recovered").Bytes(SuccessionHash(network, n, key)).Sum()
}

// PreparedHash returns what the group key signs, with a roster's own shares, to show that its dealing gives keepers those.
// Before rules 7 there is no dealing.
func PreparedHash(network []byte, r *pb.Roster, d *pb.Dealing) []byte {
	f := canon.New("prepared").Bytes(network).Bytes(RosterHash(r))
	if d != nil {
		f = f.Bytes(wholeHash((&pb.Dealing{OldCommits: d.GetOldCommits(), Deals: d.GetDeals()}).ProtoReflect()))
	}
	return f.Sum()
}

// NeedsPrepared reports whether the signed order of a new roster needs the keepers' word that they hold its shares. Without it a thief could
// ruin the group key before a recovery, and the members of a joint key cannot tell good commits from bad. A lone keeper cannot give it.
func NeedsPrepared(o *pb.Order, inForce *pb.Roster, recovery *pb.Recovery) bool {
	return (recovery != nil || IsJointSignature(o.GetSignature())) && !IsProposal(o.GetRoster()) && len(inForce.GetKeepers()) > 1
}

// CheckGroupSignature refuses a signature that is not the group key's.
func CheckGroupSignature(network *pb.Network, hash, signature []byte) error {
	if beacon.Verify(network.GetGroupKey(), hash, signature) != nil {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the keepers have not signed this with the group key")
	}
	return nil
}

// IsRecovery reports whether a succession is a recovery key's takeover, which the key before it does not sign.
func IsRecovery(s *pb.Succession) bool { return len(s.GetAppointer())+len(s.GetKeepersWord()) > 0 }

// Recoveries counts those among successions.
func Recoveries(chain []*pb.Succession) (count int) {
	for _, s := range chain {
		if IsRecovery(s) {
			count++
		}
	}
	return count
}

// TakeoverIsDue reports whether a takeover's delay has passed. Nothing stops it then.
func TakeoverIsDue(r *pb.Recovery, now int64) bool {
	return r.GetTakeoverAt() != 0 && now >= r.GetTakeoverAt() // guard: takeover-delay
}

// RefoundedRecovery returns an owner's recovery as a network founded at a time has it. Each delay begins again,
// since nobody could answer while no network ran.
func RefoundedRecovery(old *pb.Recovery, now int64) *pb.Recovery {
	if old.GetKey() == nil {
		return nil
	}
	r := proto.CloneOf(old)
	r.Key.Index = 0
	if r.GetNextAt() != 0 {
		r.NextAt = now + r.GetKey().GetDelayMs()
	}
	if r.GetTakeoverAt() != 0 {
		r.TakeoverAt = now + r.GetKey().GetDelayMs()
	}
	return r
}

// RepeatsAppointment reports whether a step asks for just what is in force or waits, so that it could only start a wait or be refused.
func RepeatsAppointment(r *pb.Recovery, step *pb.RecoveryStep) bool {
	stands, countersigner := r.GetKey(), step.GetCountersigner()
	if r.GetTakeoverAt() != 0 || len(countersigner) > 0 && (r.GetNext() != nil || bytes.Equal(countersigner, stands.GetKey())) {
		return false
	}
	if r.GetNext() != nil {
		stands = r.GetNext()
	}
	return bytes.Equal(stands.GetKey(), step.GetAppoint().GetKey()) && stands.GetDelayMs() == step.GetAppoint().GetDelayMs()
}
