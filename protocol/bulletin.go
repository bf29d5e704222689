package protocol

import (
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// After each entry of the log, every keeper signs the same bulletin. docs/bulletins.md states these hashes in words.

// KeepersForABulletin returns how many of a roster's keepers must sign a bulletin. Of two, one is enough:
// the second may have been ordered and not have started, and a faulty one of two could stop the record anyway.
func KeepersForABulletin(keepers int) int { return min((keepers+1)/2, 2) }

// BulletinHash returns what keepers sign of a bulletin. It is the same whichever keeper signs.
func BulletinHash(network []byte, b *pb.Bulletin) []byte {
	return canon.New("bulletin").Bytes(network).Uint(b.GetIndex()).Uint(uint64(b.GetStamp())).Uint(b.GetGeneration()).
		Bytes(b.GetNewsHash()).Bytes(b.GetPostsRoot()).Sum()
}

// AcceptedHash returns a post's leaf in the bulletin of the entry that accepted it, or nil for any other command.
// Only a ballot has a receipt. Refusals have no leaf: a keeper could bring one about by naming another signer, which a post's hash does not cover.
func AcceptedHash(network []byte, command *pb.Command, receipt *pb.Receipt) []byte {
	var post []byte
	switch kind := command.GetKind().(type) {
	case *pb.Command_Claim:
		post = ClaimHash(network, kind.Claim)
	case *pb.Command_Opening:
		post = OpeningHash(network, kind.Opening)
	case *pb.Command_Ballot:
		post = BallotHash(network, kind.Ballot)
	default:
		return nil
	}
	return acceptedLeaf(post, receipt)
}

// AcceptedBallotHash is AcceptedHash for the ballot that a receipt names. It is for a keeper's own receipts, and spares hashing the votes again.
func AcceptedBallotHash(receipt *pb.Receipt) []byte {
	return acceptedLeaf(receipt.GetBallotHash(), receipt)
}

func acceptedLeaf(post []byte, receipt *pb.Receipt) []byte {
	return list(canon.New("accepted").Bytes(post).Uint(receipt.GetIndex()).Uint(uint64(receipt.GetStamp())), receipt.GetFates()).Sum()
}

// NonceHash returns the leaf of a caller's random number, in a tree whose root keepers sign with the time.
func NonceHash(nonce []byte) []byte { return canon.New("nonce").Bytes(nonce).Sum() }

// ClockHash returns what a keeper signs of a reading of its clock.
func ClockHash(network, root []byte, r *pb.ClockReading) []byte {
	return canon.New("clock").Bytes(network).Bytes(root).Uint(r.GetKeeper()).Uint(uint64(r.GetNow())).Uint(r.GetRevision()).Uint(r.GetGeneration()).Sum()
}

// NextChange returns the record time by which an epoch is to have another revision, which is 0 if that is due at once.
// No time is set for the challenge of an epoch that is held, or that comes by surprise.
func NextChange(e *pb.Epoch) (at int64, isSet bool) {
	switch e.GetPhase() {
	case pb.Phase_PHASE_WAITING:
		return NotBefore(e), NotBefore(e) != 0 && !Held(e)
	case pb.Phase_PHASE_WORK:
		return e.GetSealAt(), true
	case pb.Phase_PHASE_VALIDATION:
		return e.GetDeadline(), true
	case pb.Phase_PHASE_ESCALATION:
		return e.GetSecondDeadline(), true
	default:
		return 0, e != nil
	}
}
