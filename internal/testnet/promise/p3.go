package promise

import (
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// twoThirdsRule checks P3: each fact's tally is the one that the receipts give
// for its moment, and its outcome has the slots or the ruling that it needs.
func twoThirdsRule(r *run, result *Result) {
	for rec := range r.settled(result) {
		for _, h := range rec.claims {
			c := h.GetClaim()
			for i, fact := range []*pb.Fact{c.GetVerdict(), c.GetResolution()} {
				if fact == nil {
					continue
				}
				result.Checked++
				if fault := rec.unearned(c, uint32(i+1), fact); fault != "" {
					result.broken(rec.Number, "the claim of %s has %v on %v with %d slots valid and %d invalid, but %s",
						r.label(h.GetKey()), fact.GetOutcome(), fact.GetBasis(), fact.GetValidSlots(), fact.GetInvalidSlots(), fault)
				}
			}
		}
	}
}

// unearned says what a verdict (round 1) or resolution (round 2) lacks, if anything.
func (rec *record) unearned(c *pb.ClaimRecord, round uint32, fact *pb.Fact) string {
	s := &sitting{}
	if rec.draws[round-1] != nil {
		s = rec.sitting(round, c)
	}
	told := tally{valid: int(fact.GetValidSlots()), invalid: int(fact.GetInvalidSlots())}
	if least, most := s.tallyAt(fact.GetStamp()); !least.within(told) || !told.within(most) {
		return fmt.Sprintf("the receipts give %d to %d and %d to %d", least.valid, most.valid, least.invalid, most.invalid)
	}
	if protocol.IsVerdict(fact.GetOutcome()) != (round == protocol.FirstRound) {
		return "verdict and resolution are mixed up"
	}
	if needs, has := requirement(c, fact, told, s.slots); !has {
		return "it needs " + needs
	}
	return ""
}

// requirement returns what an outcome must rest on, and whether it does.
func requirement(c *pb.ClaimRecord, fact *pb.Fact, told tally, slots int) (needs string, has bool) {
	outcome := fact.GetOutcome()
	switch {
	case outcome == pb.Outcome_OUTCOME_UPHELD && fact.GetBasis() == pb.Basis_BASIS_RERUN:
		return "a clean re-run of every sample", slices.ContainsFunc(c.GetRulings(), func(r *pb.Ruling) bool {
			return r.GetScope() == pb.Scope_SCOPE_ALL && !r.GetWrong()
		})
	case protocol.Accepted(outcome):
		return "over two thirds valid", 3*told.valid > 2*slots
	case outcome == pb.Outcome_OUTCOME_FAILED:
		return "over two thirds invalid and a ruling that it is false", 3*told.invalid > 2*slots && c.GetRuledFalse()
	case outcome == pb.Outcome_OUTCOME_UNDECIDED:
		return "too few valid slots or a ruling that it is false", 3*told.valid <= 2*slots || c.GetRuledFalse()
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		return "a ruling that it is false", c.GetRuledFalse()
	case outcome == pb.Outcome_OUTCOME_ABANDONED:
		return "to be unopened", c.GetOpenedAt() == 0
	}
	return "", true
}

// tally counts slots.
type tally struct{ valid, invalid int }

func (t tally) within(limit tally) bool { return t.valid <= limit.valid && t.invalid <= limit.invalid }

func (t *tally) add(mark uint64, slots int) {
	switch mark {
	case protocol.SlotSilent:
	case protocol.SlotValid:
		t.valid += slots
	default:
		t.invalid += slots
	}
}

// tallyAt bounds the tally at a stamp. The bounds differ by votes with that
// very stamp, and by votes on the record whose receipt never arrived.
func (s *sitting) tallyAt(stamp int64) (least, most tally) {
	for _, m := range s.members {
		i := slices.IndexFunc(m.votes, vote.counted)
		if i < 0 {
			most.add(m.mark, m.slots)
			continue
		}
		v := m.votes[i]
		if v.ballot.Receipt.GetStamp() < stamp {
			least.add(v.mark(), m.slots)
		}
		if v.ballot.Receipt.GetStamp() <= stamp {
			most.add(v.mark(), m.slots)
		}
	}
	return least, most
}
