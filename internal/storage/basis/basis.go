// Package basis takes out of a settled epoch's log entries all that follows from its seal and its openings, and puts it back.
//
// A vote's place follows from the draw, and a valid tag from the opened outputs. So do a ballot's seat and the hash of
// its briefs, and the hashes that a witness names. What differs from the expected stays as it is.
//
// Stored records depend on this package, and on the draw, tags and hashes that it uses. If later rules change one of those,
// the old one must stay for these records.
package basis

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Epoch is what a record holds once, in place of all that follows from it.
type Epoch struct {
	Network []byte
	Summary *pb.Epoch
	// Seats has one for each of the file's keys, which is empty if the host has no weight.
	Seats []committee.Seat
	// Claims is the sealed list.
	Claims []Claim
}

// Claim is one sealed claim.
type Claim struct {
	// Host is a place among the file's keys.
	Host  int
	Score uint64
	Root  []byte
	// Listed is empty unless the claim was called, and Outputs unless it was opened.
	Listed, Outputs []byte
}

// Encode returns what Parse reads.
func (e Epoch) Encode() ([]byte, error) {
	const claimBytes = len(vote.Outputs{}) + 64
	summary, err := proto.Marshal(e.Summary)
	out := make([]byte, 0, len(e.Claims)*claimBytes)
	out = protowire.AppendBytes(protowire.AppendBytes(out, e.Network), summary)
	var end uint64
	for _, seat := range e.Seats {
		out = binary.AppendUvarint(out, seat.Weight)
		if seat.Weight > 0 {
			out = binary.AppendVarint(out, int64(seat.Offset-end))
			end = seat.Offset + seat.Weight
		}
	}
	for _, c := range e.Claims {
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(c.Host)), c.Score)
		for _, field := range [][]byte{c.Root, c.Listed, c.Outputs} {
			out = protowire.AppendBytes(out, field)
		}
	}
	return out, err
}

// Basis is an Epoch that is ready for use. It is safe for concurrent use.
type Basis struct {
	Epoch
	keys columns.Keys
	// claimOf has each key's claim, or nil.
	claimOf []*Claim
	rounds  map[uint32]*vote.Round
	// places keeps each key's slots in first committees, once a ballot has needed them.
	places []atomic.Pointer[[]uint32]
}

// ErrMalformed means that this package did not write what it was given to read.
var ErrMalformed = errors.New("its basis, or what follows from that, is malformed")

// Parse reads an encoded Epoch, and shares its memory.
func Parse(keys columns.Keys, encoded []byte) (*Basis, error) {
	b := &Basis{keys: keys, claimOf: make([]*Claim, keys.Len()), places: make([]atomic.Pointer[[]uint32], keys.Len())}
	in := &reader{rest: encoded}
	b.Network, b.Summary = in.bytes(), new(pb.Epoch)
	in.require(bounded.Answer.Unmarshal(in.bytes(), b.Summary) == nil && protocol.RulesOf(b.Summary) >= protocol.Version5)
	b.readSeats(in)
	b.readClaims(in)
	// The draw panics at sizes that no seal has.
	if in.failed || panics.Catch(b.drawRounds) != nil {
		return nil, ErrMalformed
	}
	for i := range b.Claims {
		b.claimOf[b.Claims[i].Host] = &b.Claims[i]
	}
	return b, nil
}

func (b *Basis) readSeats(in *reader) {
	b.Seats = make([]committee.Seat, b.keys.Len())
	var end uint64
	for i := range b.Seats {
		if weight := in.number(); weight > 0 {
			b.Seats[i] = committee.Seat{Offset: end + uint64(protowire.DecodeZigZag(in.number())), Weight: weight}
			end = b.Seats[i].Offset + weight
		}
	}
}

func (b *Basis) readClaims(in *reader) {
	emptyOr := func(field []byte, size int) bool { return len(field) == 0 || len(field) == size }
	for len(in.rest) > 0 && !in.failed {
		host := in.number()
		c := Claim{Host: int(host), Score: in.number(), Root: in.bytes(), Listed: in.bytes(), Outputs: in.bytes()}
		in.require(host < uint64(b.keys.Len()) && len(b.Claims) < min(b.keys.Len(), protocol.MaxClaims))
		in.require(emptyOr(c.Root, hashSize) && emptyOr(c.Listed, vote.SamplesSize) && emptyOr(c.Outputs, len(vote.Outputs{})))
		b.Claims = append(b.Claims, c)
	}
}

func (b *Basis) drawRounds() error {
	b.rounds = map[uint32]*vote.Round{
		protocol.FirstRound:  vote.RecordedRound(b.Summary, protocol.FirstRound),
		protocol.SecondRound: vote.RecordedRound(b.Summary, protocol.SecondRound),
	}
	return nil
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

// require fails the reader unless a condition holds, and reports whether all is well so far.
func (r *reader) require(condition bool) bool {
	r.failed = r.failed || !condition
	return !r.failed
}

func (r *reader) number() uint64 {
	n, size := protowire.ConsumeVarint(r.rest)
	if !r.require(size > 0) {
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) take(length uint64) []byte {
	if !r.require(length <= uint64(len(r.rest))) {
		return nil
	}
	data := r.rest[:length:length]
	r.rest = r.rest[length:]
	return data
}

func (r *reader) bytes() []byte { return r.take(r.number()) }
