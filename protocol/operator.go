package protocol

import (
	"cmp"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ProposalHash returns what the operator signs to have keepers reshare for a
// roster, which then has no commits, or prepare for it, when it has them.
func ProposalHash(network []byte, r *pb.Roster) []byte {
	return canon.New("proposal").Bytes(network).Bytes(RosterHash(r)).Sum()
}

// OrderedRosterHash returns what the operator signs to put a roster in force.
func OrderedRosterHash(network []byte, r *pb.Roster) []byte {
	return canon.New("ordered-roster").Bytes(network).Bytes(RosterHash(r)).Sum()
}

// CheckOrderedRoster refuses a roster that the network's operator has not signed. A key that is frozen or replaced can still sign one.
func CheckOrderedRoster(network *pb.Network, r *pb.Roster) error {
	if err := CheckKeepers(r.GetKeepers()); err != nil {
		return err
	}
	return CheckOperator(network, r.GetSuccessions(), OrderedRosterHash(NetworkID(network), r), r.GetSignature())
}

// VouchHash returns what the operator signs to vouch for a keeper's disk. It
// names one start of that keeper, so it cannot be replayed for another disk.
func VouchHash(network []byte, keeper uint64, startID []byte) []byte {
	return canon.New("vouch").Bytes(network).Uint(keeper).Bytes(startID).Sum()
}

// SnapshotVouchHash is VouchHash for a vouch that may also name the hash of a snapshot.
func SnapshotVouchHash(network []byte, keeper uint64, startID, snapshot []byte) []byte {
	plain := VouchHash(network, keeper, startID)
	if len(snapshot) == 0 {
		return plain
	}
	return canon.New("vouch-snapshot").Bytes(plain).Bytes(snapshot).Sum()
}

// LaterRoster reports whether a roster is signed by a later key of the operator's than another, or by the same and has later keepers.
func LaterRoster(r, than *pb.Roster) bool {
	return cmp.Or(cmp.Compare(len(r.GetSuccessions()), len(than.GetSuccessions())), cmp.Compare(r.GetGeneration(), than.GetGeneration())) > 0
}

// RenewalHash returns what the operator signs to replace a keeper's certificate.
func RenewalHash(network []byte, certificatePEM string) []byte {
	return canon.New("renewal").Bytes(network).Text(certificatePEM).Sum()
}
