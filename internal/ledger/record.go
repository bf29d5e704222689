package ledger

import (
	"bytes"
	"iter"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Record reads one epoch, open or settled, under any rules. Results must not be modified.
type Record interface {
	// Number returns the epoch's number, from 1.
	Number() uint64
	// Phase returns where the epoch stands.
	Phase() pb.Phase
	// Summary returns the epoch's phase, times and counts.
	Summary() *pb.Epoch
	// Before returns the checkpoint that the epoch started from.
	Before() *pb.Checkpoint
	// After returns the checkpoint that the epoch ended in, or nil until it is settled.
	After() *pb.Checkpoint
	// Facts returns the epoch's facts so far.
	Facts() []*pb.Fact
	// Table returns the weights that the epoch's committees are drawn from.
	Table() *committee.Table

	// Hosts returns how many hosts take part: none before the seed. Their positions count from 0, in order of key.
	Hosts() int
	// Find returns the position of a host given by name or by key in hex.
	Find(host string) (position int, ok bool)
	// Seek returns the position of the first host whose key is not below key.
	Seek(key []byte) int
	// Claimant returns the position of the host that made a claim.
	Claimant(claim uint32) (position int, ok bool)
	// Key returns the key of the host at a position.
	Key(position int) []byte
	// Name returns the name of a host that takes part, or "".
	Name(key []byte) string
	// Host returns the record of the host at a position.
	Host(position int) *pb.HostRecord
}

// Details reads what an epoch has beside its Record, unless that is of rules 1 or 2.
type Details interface {
	Record
	// Account returns the account of a host given by name or by key in hex, or nil.
	Account(host string) *pb.Account
	// Lines returns an account's lines so far, oldest first.
	Lines(key protocol.Key) []*pb.Line
	// Booked yields a settled epoch's lines but those of its payouts, one account's at a time, in order of key.
	Booked() iter.Seq[[]*pb.Line]
	// Brief returns a sealed claim's brief in a round.
	Brief(claim, round uint32) vote.Brief
	// LoggedBallot returns what the epoch knows of the ballot with a hash, or nil if it has none.
	LoggedBallot(hash [32]byte) court.LoggedBallot
	// LoggedBallots yields a settled epoch's ballots in order of hash.
	LoggedBallots() iter.Seq2[[]byte, court.LoggedBallot]
	// Module returns the module with the given name, if it is this or the next epoch's puzzle.
	Module(kind string) []byte
}

// Number is part of Record.
func (v *View) Number() uint64 { return v.number() }

// Phase is part of Record.
func (v *View) Phase() pb.Phase { return v.phase() }

// Summary is part of Record.
func (v *View) Summary() *pb.Epoch { return v.summary }

// Before is part of Record.
func (v *View) Before() *pb.Checkpoint { return v.before }

// After is part of Record.
func (v *View) After() *pb.Checkpoint { return v.after }

// Facts is part of Record.
func (v *View) Facts() []*pb.Fact { return slices.Clip(v.facts) }

// Table is part of Record.
func (v *View) Table() *committee.Table { return v.table }

func (v *View) members() []member {
	if v.court == nil {
		return nil
	}
	return v.snapshot.members
}

// Hosts is part of Record.
func (v *View) Hosts() int { return len(v.members()) }

// Find is part of Record.
func (v *View) Find(host string) (position int, ok bool) {
	a := v.bank.Find(host)
	if a == nil || v.court == nil || a.Position == bank.Absent {
		return 0, false
	}
	_, isKey := protocol.ParseKey(host)
	return int(a.Position), isKey || v.snapshot.members[a.Position].name == host
}

// Seek is part of Record.
func (v *View) Seek(key []byte) int {
	position, _ := slices.BinarySearchFunc(v.members(), key, func(m member, key []byte) int { return bytes.Compare(m.Key[:], key) })
	return position
}

// Claimant is part of Record.
func (v *View) Claimant(claim uint32) (position int, ok bool) {
	if v.court == nil || int(claim) >= len(v.snapshot.claims) {
		return 0, false
	}
	return int(v.snapshot.claimants[claim]), true
}

// Key is part of Record.
func (v *View) Key(position int) []byte { return v.snapshot.members[position].Key[:] }

// Name is part of Record.
func (v *View) Name(key []byte) string {
	if bank.CheckKey(key) != nil || v.court == nil {
		return ""
	}
	if a := v.bank.Of(key); a != nil && a.Position != bank.Absent {
		return v.snapshot.members[a.Position].name
	}
	return ""
}

// Host is part of Record.
func (v *View) Host(position int) *pb.HostRecord {
	m := v.snapshot.members[position]
	record := &pb.HostRecord{Epoch: v.number(), Key: m.Key[:], Name: m.name, Earnings: m.earnings, Seat: v.seatOf(m.Account)}
	h := v.bank.HoldingOf(m.Account)
	record.Class = m.ClassWith(h)
	if v.payouts != nil {
		record.Payout = v.payouts[position]
	}
	if m.Row != bank.Absent {
		record.RefusedVotes = v.court.RefusedVotes(m.Row, v.pastCourt)
	}
	if m.Claim != bank.Absent {
		c := v.courtView().ClaimRecord(uint32(m.Claim), v.pastCourt)
		c.Root, c.Bond, c.UnusedOvertimeMs = h.Root[:], v.claimBond(h), v.unusedOvertime(h)
		record.Claim = c
	}
	return record
}

func (s *state) seatOf(a *bank.Account) *pb.Seat {
	if a == nil || a.Row == bank.Absent {
		return nil
	}
	seat := s.table.Seat(int(a.Row))
	return &pb.Seat{Offset: seat.Offset, Weight: seat.Weight}
}
