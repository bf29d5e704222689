package rules2

import (
	"crypto/sha256"
	"encoding/binary"

	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// BriefHash ties a vote to the brief that it was worked out from.
type BriefHash [sha256.Size]byte

// hashBrief hashes a claim's index, host and score, a digest of its outputs, and the first byte of each.
func hashBrief(claim uint32, host protocol.Key, score uint64, outputs []byte) BriefHash {
	digest := canon.New("outputs").SumAfter(outputs)
	brief := append(binary.BigEndian.AppendUint32(nil, claim), host[:]...)
	brief = append(binary.BigEndian.AppendUint64(brief, score), digest[:]...)
	for i := range puzzle.Samples {
		brief = append(brief, outputs[i*puzzle.OutputSize])
	}
	return canon.New("brief").SumAfter(brief)
}

// Check returns the part of the hash that a vote carried under rules 1.
func (h BriefHash) Check() uint32 { return binary.BigEndian.Uint32(h[:]) }

// briefsHash commits to the brief of each of a ballot's votes, in their order.
func briefsHash(votes int, briefOf func(vote int) BriefHash) []byte {
	joined := make([]byte, 0, votes*sha256.Size)
	for vote := range votes {
		hash := briefOf(vote)
		joined = append(joined, hash[:]...)
	}
	sum := canon.New("briefs").SumAfter(joined)
	return sum[:]
}
