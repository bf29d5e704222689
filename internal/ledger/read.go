package ledger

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

// Revision returns the log index of the last change that a host must act on.
func (e *Epoch) Revision() uint64 { return e.summary.GetRevision() }

// Called returns how many claims have been called to their second committee.
func (e *Epoch) Called() uint32 { return e.counts().GetCalled() }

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

// KnownOpened reports whether the epoch is sealed, and every known host has opened its claim.
func (e *Epoch) KnownOpened() bool {
	return e.snapshot != nil && e.knownOpened == e.snapshot.GetKnownClaims()
}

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
func (e *Epoch) Host(position int) *pb.HostRecord { return e.host(e.members[position], [2][]*duty{}) }

// Sitting reports which committees sit on the claim of the host at a position.
func (e *Epoch) Sitting(position int) (sitting [2]bool) {
	if c := e.members[position].claim; c != nil {
		sitting = [2]bool{c.panels[0].sits(), c.panels[1].sits()}
	}
	return sitting
}

// Locate is Host in two steps, given an earlier answer of Sitting. The first
// finds the committees' slots, which is nearly all the work, and unlike every
// other read it may run beside Apply. The function that it returns does the rest.
func (e *Epoch) Locate(position int, sitting [2]bool) func() *pb.HostRecord {
	m := e.members[position]
	var slots [2][]*duty
	for i := range slots {
		if sitting[i] {
			slots[i] = e.locate(m.claim, protocol.FirstRound+uint32(i))
		}
	}
	return func() *pb.HostRecord { return e.host(m, slots) }
}

func (e *Epoch) host(m *member, slots [2][]*duty) *pb.HostRecord {
	record := &pb.HostRecord{Epoch: e.Number(), Key: m.key[:], Name: m.name, Seat: e.seatOf(m), Payout: m.payout, RefusedVotes: slices.Clip(m.refused)}
	if c := m.claim; c != nil {
		record.Claim = &pb.ClaimRecord{
			Index: c.index, Score: c.score, Root: c.root[:], Bond: protocol.Bond(e.params(), c.score),
			OpenedAt: c.openedAt, CalledAt: c.calledAt,
			FirstVotes: e.votesOn(c, protocol.FirstRound, slots[0]), SecondVotes: e.votesOn(c, protocol.SecondRound, slots[1]),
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

// Standing returns a host's place in the open epoch.
func (l *Ledger) Standing(key []byte) *pb.Standing {
	if checkKey(key) != nil {
		return nil
	}
	e, host := l.epoch, protocol.Key(key)
	s := &pb.Standing{Account: l.bank.byKey[host].message(), Leaving: e.leaving[host]}
	if c := e.claims[host]; c != nil {
		s.Score, s.Root, s.ClaimIndex, s.Opened = c.score, bytes.Clone(c.root[:]), c.index, c.opened()
	}
	if e.needSeed() == nil {
		s.Seat = e.seatOf(e.byKey[host])
	}
	return s
}

// Briefs returns the briefs of those claims on which a validator has a vote to
// cast, the claims that need nothing from it, and how many may yet need a vote.
func (e *Epoch) Briefs(round uint32, validator []byte, claims []uint32) (briefs []byte, done []uint32, missing int, err error) {
	if err := e.needSeed(); err != nil {
		return nil, nil, 0, err
	}
	if err := checkRound(round); err != nil {
		return nil, nil, 0, err
	}
	voter, err := e.validator(validator)
	if err != nil {
		return nil, nil, 0, err
	}
	briefs = make([]byte, 0, len(claims)*protocol.BriefSize)
	cursor := dutyCursor{epoch: e, voter: voter, round: round}
	for _, index := range claims {
		switch _, fate := cursor.find(uint64(index)); {
		case fate == pb.Fate_FATE_NO_SUCH_CLAIM:
			return nil, nil, 0, malformed("epoch %d has %d claims, so none has index %d", e.Number(), len(e.sealed), index)
		case fate == pb.Fate_FATE_NOT_CALLED && e.maySit(e.sealed[index], round):
			missing++
		case fate == pb.Fate_FATE_NOT_CALLED || fate == pb.Fate_FATE_DUPLICATE:
			done = append(done, index)
		default:
			// A validator with a drifted seat gets briefs too, and learns of the drift from its ballot.
			briefs = append(briefs, e.sealed[index].brief[:]...)
		}
	}
	return briefs, done, missing, nil
}

// maySit reports whether a committee that has not been drawn still can be.
func (e *Epoch) maySit(c *claim, round uint32) bool {
	if round == protocol.FirstRound {
		return !e.clock.pastMidpoint
	}
	return c.rerunAt == 0 && !c.closed()
}

// Outputs returns the opened outputs of a claim.
func (e *Epoch) Outputs(claim uint32) ([]byte, error) {
	if err := e.needSeed(); err != nil {
		return nil, err
	}
	if int(claim) >= len(e.sealed) || !e.sealed[claim].opened() {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no opened claim with index %d", e.Number(), claim)
	}
	return e.sealed[claim].outputs, nil
}

// Progress says which claims still need votes.
func (e *Epoch) Progress() *pb.GetProgressResponse {
	decided, called := protocol.NewBitmap(len(e.sealed)), protocol.NewBitmap(len(e.sealed))
	for _, c := range e.sealed {
		if c.verdict != nil {
			decided.Add(c.index)
		}
		if t := e.tally(c, protocol.SecondRound); !c.closed() && !c.ruledFalse && t.maySayValid() && !t.saysValid() {
			called.Add(c.index)
		}
	}
	return &pb.GetProgressResponse{Decided: decided, Called: called}
}
