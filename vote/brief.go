package vote

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
)

// Brief is all that a validator needs to check one claim. It holds no output.
type Brief struct {
	Claim uint32
	Host  protocol.Key
	Score uint64
	// Listed is the samples that the committee is asked for: All in the first round.
	Listed Samples
}

const firstBriefSize = 4 + len(protocol.Key{}) + 8

// BriefSize returns the length of an encoded brief in a round.
func BriefSize(round uint32) int {
	if round == protocol.FirstRound {
		return firstBriefSize
	}
	return firstBriefSize + SamplesSize
}

// Append adds the brief's encoding to a slice.
func (b *Brief) Append(to []byte, round uint32) []byte {
	to = AppendFirstBrief(to, b.Claim, &b.Host, b.Score)
	if round == protocol.FirstRound {
		return to
	}
	return b.Listed.Append(to)
}

// AppendFirstBrief is Brief.Append in the first round, for a caller that has only the parts.
func AppendFirstBrief(to []byte, claim uint32, host *protocol.Key, score uint64) []byte {
	to = slices.Grow(to, firstBriefSize)[:len(to)+firstBriefSize]
	brief, key := (*[firstBriefSize]byte)(to[len(to)-firstBriefSize:]), *host
	binary.BigEndian.PutUint32(brief[:], claim)
	*(*protocol.Key)(brief[4:]) = key
	binary.BigEndian.PutUint64(brief[4+len(key):], score)
	return to
}

// ParseBriefs reads briefs that lie end to end.
func ParseBriefs(encoded []byte, round uint32) ([]Brief, error) {
	size := BriefSize(round)
	if len(encoded)%size != 0 {
		return nil, fmt.Errorf("%d bytes are no whole number of briefs of %d bytes", len(encoded), size)
	}
	briefs := make([]Brief, len(encoded)/size)
	for i := range briefs {
		from := encoded[i*size:][:size]
		b := Brief{Claim: binary.BigEndian.Uint32(from), Host: protocol.Key(from[4:]), Listed: All()}
		b.Score = binary.BigEndian.Uint64(from[4+len(b.Host):])
		if round != protocol.FirstRound {
			b.Listed = ParseSamples(from[size-SamplesSize:])
		}
		briefs[i] = b
	}
	return briefs, nil
}

// joinedBriefs spares each ballot an allocation of nearly four times its size.
var joinedBriefs = sync.Pool{New: func() any { return new([]byte) }}

// BriefsHash commits to the briefs behind a ballot's votes: one for each run of votes on the same claim.
func (r *Round) BriefsHash(votes []byte, briefOf func(claim uint32) Brief) []byte {
	room := joinedBriefs.Get().(*[]byte)
	defer joinedBriefs.Put(room)
	joined := (*room)[:0]
	for i := range len(votes) / Size {
		if claim := r.PlaceAt(votes, i).Claim; i == 0 || claim != r.PlaceAt(votes, i-1).Claim {
			brief := briefOf(claim)
			joined = brief.Append(joined, r.Number)
		}
	}
	*room = joined
	return HashOfBriefs(joined)
}

// HashOfBriefs is BriefsHash for a caller that has laid the briefs end to end.
func HashOfBriefs(joined []byte) []byte {
	sum := canon.New("briefs").SumAfter(joined)
	return sum[:]
}
