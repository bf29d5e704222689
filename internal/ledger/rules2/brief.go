package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"kestrelgrid.example/assay/internal/canon"
	"kestrelgrid.example/assay/puzzle"
)

// Where each field of a brief starts.
const (
	briefHost   = 4
	briefScore  = briefHost + 32
	briefDigest = briefScore + 8
	briefHints  = briefDigest + 32
	// BriefSize is the length of a brief.
	BriefSize = briefHints + puzzle.Samples
)

// Brief is all that a validator needs to check one claim, in a tenth of the
// size of its outputs: the claim's index, host and score, a digest of the
// outputs, and the first byte of each as a hint.
type Brief [BriefSize]byte

// NewBrief condenses an opened claim.
func NewBrief(claim uint32, host Key, score uint64, outputs []byte) *Brief {
	b := new(Brief)
	binary.BigEndian.PutUint32(b[:], claim)
	copy(b[briefHost:], host[:])
	binary.BigEndian.PutUint64(b[briefScore:], score)
	digest := outputsDigest(outputs)
	copy(b[briefDigest:], digest[:])
	for i := range puzzle.Samples {
		b[briefHints+i] = outputs[i*puzzle.OutputSize]
	}
	return b
}

// Claim returns the claim's index in the sealed list.
func (b *Brief) Claim() uint32 { return binary.BigEndian.Uint32(b[:]) }

// Host returns the claimant's key.
func (b *Brief) Host() []byte { return b[briefHost:briefScore] }

// Score returns the claimed score.
func (b *Brief) Score() uint64 { return binary.BigEndian.Uint64(b[briefScore:]) }

// Hint returns the first byte of a sample's opened output.
func (b *Brief) Hint(sample int) byte { return b[briefHints+sample] }

// Matches reports whether outputs are the ones that were opened.
func (b *Brief) Matches(outputs []byte) bool {
	return [sha256.Size]byte(b[briefDigest:]) == outputsDigest(outputs)
}

// BriefHash ties a vote to the brief that it was worked out from.
type BriefHash [sha256.Size]byte

// Hash returns the brief's hash.
func (b *Brief) Hash() BriefHash { return canon.New("brief").SumAfter(b[:]) }

// Check returns the part of the hash that a vote carried under rules 1.
func (h BriefHash) Check() uint32 { return binary.BigEndian.Uint32(h[:]) }

// BriefsHash commits to the brief of each of a ballot's votes, in their order.
func BriefsHash(votes int, briefOf func(vote int) BriefHash) []byte {
	joined := make([]byte, 0, votes*sha256.Size)
	for vote := range votes {
		hash := briefOf(vote)
		joined = append(joined, hash[:]...)
	}
	sum := canon.New("briefs").SumAfter(joined)
	return sum[:]
}

func outputsDigest(outputs []byte) [sha256.Size]byte {
	return canon.New("outputs").SumAfter(outputs)
}
