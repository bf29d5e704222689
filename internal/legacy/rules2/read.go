package rules2

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Number returns the epoch's number, from 1.
func (e *Epoch) Number() uint64 { return e.summary.GetNumber() }

// Phase returns where the epoch stands.
func (e *Epoch) Phase() pb.Phase { return e.summary.GetPhase() }

// Summary returns a copy of the epoch's phase, times and counts.
func (e *Epoch) Summary() *pb.Epoch { return proto.CloneOf(e.summary) }

// Before returns the checkpoint that the epoch started from.
func (e *Epoch) Before() *pb.Checkpoint { return e.before }

// After returns the checkpoint that the epoch ended in, or nil until it is settled.
func (e *Epoch) After() *pb.Checkpoint { return e.after }

// Facts returns the epoch's facts so far. Later calls return more, never others.
func (e *Epoch) Facts() []*pb.Fact { return slices.Clip(e.facts) }

// Table returns the weights that the epoch's committees are drawn from.
func (e *Epoch) Table() *committee.Table { return e.table }

// Hosts returns how many hosts take part in the epoch: none before the seal.
// Their positions count from 0, in order of key.
func (e *Epoch) Hosts() int { return len(e.members) }

// Find returns the position of a host given by name or by key in hex.
func (e *Epoch) Find(host string) (position int, ok bool) {
	m := e.byName[host]
	if key, isKey := protocol.ParseKey(host); isKey {
		m = e.byKey[key]
	}
	if m == nil {
		return 0, false
	}
	return m.position, true
}

// Seek returns the position of the first host whose key is not below key.
func (e *Epoch) Seek(key []byte) int {
	position, _ := slices.BinarySearchFunc(e.members, key, func(m *member, key []byte) int { return bytes.Compare(m.key[:], key) })
	return position
}

// Claimant returns the position of the host that made a claim.
func (e *Epoch) Claimant(claim uint32) (position int, ok bool) {
	if int(claim) >= len(e.sealed) {
		return 0, false
	}
	return e.byKey[e.sealed[claim].host].position, true
}

// Name returns the name of a host that takes part, or "".
func (e *Epoch) Name(key []byte) string {
	if checkKey(key) == nil {
		if m := e.byKey[protocol.Key(key)]; m != nil {
			return m.name
		}
	}
	return ""
}

// Key returns the key of the host at a position.
func (e *Epoch) Key(position int) []byte { return e.members[position].key[:] }

// Host returns the record of the host at a position.
func (e *Epoch) Host(position int) *pb.HostRecord {
	m := e.members[position]
	record := &pb.HostRecord{Epoch: e.Number(), Key: m.key[:], Name: m.name, Seat: e.seatOf(m), Payout: m.payout, RefusedVotes: slices.Clip(m.refused)}
	if c := m.claim; c != nil {
		record.Claim = &pb.ClaimRecord{
			Index: c.index, Score: c.score, Root: c.root[:], Bond: protocol.Bond(e.params(), c.score),
			OpenedAt: c.openedAt, CalledAt: c.calledAt,
			FirstVotes: e.votesOn(c, protocol.FirstRound), SecondVotes: e.votesOn(c, protocol.SecondRound),
			Rulings: slices.Clip(c.rulings), RuledFalse: c.ruledFalse, Verdict: c.verdict, Resolution: c.resolution,
		}
		if protocol.RulesOf(e.summary) < protocol.Version2 {
			record.Claim.Check = c.briefHash.Check()
		} else if c.opened() {
			record.Claim.BriefHash = c.briefHash[:]
		}
	}
	return record
}

func (e *Epoch) seatOf(m *member) *pb.Seat {
	if m == nil || m.row < 0 {
		return nil
	}
	seat := e.table.Seat(m.row)
	return &pb.Seat{Offset: seat.Offset, Weight: seat.Weight}
}
