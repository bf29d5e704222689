package protocol

import pb "kestrelgrid.example/assay/proto/assay/v1"

// Vote is a choice on a claim, and the brief that it was worked out from.
type Vote struct {
	Claim, Choice uint64
	Brief         BriefHash
}

// Vote returns a vote on the brief's claim.
func (b *Brief) Vote(choice uint64) Vote {
	return Vote{Claim: uint64(b.Claim()), Choice: choice, Brief: b.Hash()}
}

// SetVotes makes votes the content of an unsigned ballot, and returns it.
func SetVotes(b *pb.Ballot, votes ...Vote) *pb.Ballot {
	b.Claims, b.Choices = make([]uint64, len(votes)), make([]uint64, len(votes))
	for i, vote := range votes {
		b.Claims[i], b.Choices[i] = vote.Claim, vote.Choice
	}
	b.BriefsHash = BriefsHash(len(votes), func(i int) BriefHash { return votes[i].Brief })
	return b
}

// ChoiceValid is a ballot's choice for a claim whose samples are all right.
const ChoiceValid = 0

// Accuse returns a ballot's choice that votes invalid and names a wrong sample.
func Accuse(sample int) uint64 { return uint64(sample) + 1 }

// How the record keeps a slot's vote. Any other value is an accusation, as
// Accuse encodes it.
const (
	SlotSilent = 0
	SlotValid  = 255
)

// Bitmap is a set of claim indexes.
type Bitmap []byte

// NewBitmap returns an empty set with room for the given number of claims.
func NewBitmap(claims int) Bitmap { return make(Bitmap, (claims+7)/8) }

// Add puts a claim in the set.
func (b Bitmap) Add(claim uint32) { b[claim/8] |= 1 << (claim % 8) }

// Has reports whether a claim is in the set.
func (b Bitmap) Has(claim uint32) bool {
	return int(claim/8) < len(b) && b[claim/8]&(1<<(claim%8)) != 0
}
