package rules4

import (
	"bytes"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Record is ledger.Record, which describes its methods.
type Record interface {
	Number() uint64
	Phase() pb.Phase
	Summary() *pb.Epoch
	Before() *pb.Checkpoint
	After() *pb.Checkpoint
	Facts() []*pb.Fact
	Table() *committee.Table
	Hosts() int
	Find(host string) (position int, ok bool)
	Seek(key []byte) int
	Claimant(claim uint32) (position int, ok bool)
	Key(position int) []byte
	Name(key []byte) string
	Host(position int) *pb.HostRecord
}

// Number is part of Record.
func (s *Epoch) Number() uint64 { return s.summary.GetNumber() }

// Phase is part of Record.
func (s *Epoch) Phase() pb.Phase { return s.summary.GetPhase() }

// Summary is part of Record.
func (s *Epoch) Summary() *pb.Epoch { return s.summary }

// Before is part of Record.
func (s *Epoch) Before() *pb.Checkpoint { return s.before }

// After is part of Record.
func (s *Epoch) After() *pb.Checkpoint { return s.after }

// Facts is part of Record.
func (s *Epoch) Facts() []*pb.Fact { return slices.Clip(s.facts) }

// Table is part of Record.
func (s *Epoch) Table() *committee.Table { return s.table }

func (s *Epoch) members() []member {
	if s.voting == nil {
		return nil
	}
	return s.snapshot.members
}

// Hosts is part of Record.
func (s *Epoch) Hosts() int { return len(s.members()) }

// Find is part of Record.
func (s *Epoch) Find(host string) (position int, ok bool) {
	a := s.bank.find(host)
	if a == nil || s.voting == nil || a.position == absent {
		return 0, false
	}
	_, isKey := protocol.ParseKey(host)
	return int(a.position), isKey || s.snapshot.members[a.position].name == host
}

// Seek is part of Record.
func (s *Epoch) Seek(key []byte) int {
	position, _ := slices.BinarySearchFunc(s.members(), key, func(m member, key []byte) int { return bytes.Compare(m.key[:], key) })
	return position
}

// Claimant is part of Record.
func (s *Epoch) Claimant(claim uint32) (position int, ok bool) {
	if s.voting == nil || int(claim) >= len(s.snapshot.claims) {
		return 0, false
	}
	return int(s.snapshot.claims[claim].position), true
}

// Key is part of Record.
func (s *Epoch) Key(position int) []byte { return s.snapshot.members[position].key[:] }

// Name is part of Record.
func (s *Epoch) Name(key []byte) string {
	if checkKey(key) != nil || s.voting == nil {
		return ""
	}
	if a := s.bank.of(key); a != nil && a.position != absent {
		return s.snapshot.members[a.position].name
	}
	return ""
}

// Host is part of Record.
func (s *Epoch) Host(position int) *pb.HostRecord {
	m := s.snapshot.members[position]
	record := &pb.HostRecord{Epoch: s.Number(), Key: m.key[:], Name: m.name, Earnings: m.earnings, Seat: s.seatOf(m.account)}
	if s.payouts != nil {
		record.Payout = s.payouts[position]
	}
	if m.row != absent {
		record.RefusedVotes = s.voting.voters[m.row].refused
	}
	if m.claim != absent {
		record.Claim = s.claimRecord(uint32(m.claim), &m.holding)
	}
	return record
}

func (s *Epoch) claimRecord(index uint32, h *holding) *pb.ClaimRecord {
	known := s.voting.status(index)
	record := &pb.ClaimRecord{
		Index: index, Score: h.score, Root: h.root[:], Bond: bondFor(s.params(), h.score), UnusedOvertimeMs: s.unusedOvertime(h),
		OpenedAt: s.voting.claims[index].openedAt, Rulings: known.rulings, RuledFalse: known.ruledFalse,
		Acceptance: known.acceptance, Verdict: known.verdict, Resolution: known.resolution,
		Finding: s.finding(index, known),
	}
	if first, _ := s.voting.panel(index, protocol.FirstRound); s.hasCommittee(index) || first.count(unmarked) > 0 {
		record.FirstVotes = first.recorded(s.voting.rounds[0])
	}
	if old := known.inherited; old != nil {
		record.SecondVotes, record.CalledAt, record.BriefHash = old.GetSecondVotes(), old.GetCalledAt(), old.GetBriefHash()
		if len(old.GetFirstVotes()) > 0 {
			record.FirstVotes = old.GetFirstVotes() // these name the samples that were accused
		}
	}
	if second := known.second; second != nil {
		record.CalledAt, record.Listed = second.calledAt, second.listed.Append(nil)
		record.SecondVotes = panel(second.votes[:]).recorded(s.voting.rounds[1])
	}
	return record
}

// finding returns the wrong sample of a false claim, which is the only opened output that is public before settlement.
func (s *Epoch) finding(index uint32, known *status) *pb.Finding {
	if !known.ruledFalse || known.inherited != nil {
		return nil
	}
	return &pb.Finding{Claim: index, Sample: uint32(known.wrongSample), OpenedOutput: s.voting.claims[index].outputs.At(int(known.wrongSample))}
}

func (s *Epoch) seatOf(a *account) *pb.Seat {
	if a == nil || a.row == absent {
		return nil
	}
	seat := s.table.Seat(int(a.row))
	return &pb.Seat{Offset: seat.Offset, Weight: seat.Weight}
}
