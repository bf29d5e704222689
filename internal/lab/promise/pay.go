package promise

import (
	"sync/atomic"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noticeDivisor is the part of the validation window that must be left at a call, for the second committee's slots to be owed.
const noticeDivisor = 4

// duties counts the slots that one validator owed, and those of them that voted valid.
type duties struct {
	owed, done atomic.Uint32
	// delayed counts those that it did not do, but for which it sent a valid vote that may have been late in a backlog.
	delayed atomic.Uint32
	// backed says that it voted valid over the wrong sample of a false claim.
	backed atomic.Bool
}

// countDuties adds a claim's slots to their holders' duties.
func (h *hearing) countDuties() {
	notice := h.summary.GetParams().GetValidationMs() / noticeDivisor
	for _, s := range h.sittings {
		calledLate := h.claim.GetCalledAt() == 0 || h.claim.GetCalledAt() > h.summary.GetDeadline()-notice
		if h.claim.GetRuledFalse() {
			h.noteBackers(s)
			continue
		}
		if !s.marked || h.givenUp() || spoilt(h.claim) || s.Number == protocol.SecondRound && calledLate {
			continue
		}
		for slot, row := range s.rows {
			valid := s.mark(slot) == protocol.SlotValid
			if valid {
				h.duties[row].done.Add(1)
			}
			delayed := h.summary.GetBackloggedAt() != 0 && slot < len(s.logged) && s.logged[slot].lateValid
			if valid || !delayed && !h.summary.GetDutiesExcused() && !s.Checks(uint16(slot), s.listed).Empty() {
				h.duties[row].owed.Add(1)
			}
		}
		if h.log == nil && h.summary.GetBackloggedAt() != 0 && !h.summary.GetDutiesExcused() {
			h.countDelayed(s)
		}
	}
}

func (h *hearing) countDelayed(s *sitting) {
	delayed := map[uint16]bool{}
	for _, v := range s.votes {
		late := v.fate == pb.Fate_FATE_LATE || v.fate == pb.Fate_FATE_UNSPECIFIED
		if late && v.holder && v.due == protocol.SlotValid && s.mark(int(v.Slot)) == protocol.SlotSilent && !delayed[v.Slot] {
			delayed[v.Slot] = true
			h.duties[s.rows[v.Slot]].delayed.Add(1)
		}
	}
}

func (h *hearing) noteBackers(s *sitting) {
	wrong := int(h.claim.GetFinding().GetSample())
	for slot, row := range s.rows {
		if s.mark(slot) == protocol.SlotValid && s.Checks(uint16(slot), s.listed).Has(wrong) {
			h.duties[row].backed.Store(true)
		}
	}
}

// checkOffences requires that a host is punished if, and only if, it backed a false claim or made one.
func checkOffences(r *run, rec *record, result *Result) {
	for _, h := range rec.hosts {
		due := pb.Offence_OFFENCE_UNSPECIFIED
		if row, seated := rec.table.Find(h.GetKey()); seated && rec.duties[row].backed.Load() {
			due = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM
		} else if h.GetClaim().GetRuledFalse() {
			due = pb.Offence_OFFENCE_BAD_CLAIM
		}
		switch payout := h.GetPayout(); {
		case payout.GetOffence() != due:
			result.broken(rec.Number, "%s has %v, where %v is due", r.label(h.GetKey()), payout.GetOffence(), due)
		case due != pb.Offence_OFFENCE_UNSPECIFIED && (payout.GetReward() > 0 || payout.GetNextWeight() > 0 && !rec.stands()):
			result.broken(rec.Number, "%s has %v, and keeps a reward or a weight", r.label(h.GetKey()), due)
		case h.GetClaim() != nil && rec.openedWrongly(int(h.GetClaim().GetIndex())) && payout.GetBurnt() < h.GetClaim().GetBond():
			result.broken(rec.Number, "%s opened a wrong output, and keeps its bond", r.label(h.GetKey()))
		}
	}
}

// checkOvertime holds the time that a claim is said not to have used against the work phase, and the log if that is at hand.
func checkOvertime(r *run, rec *record, result *Result) {
	sealAt, usualSeal := rec.summary.GetSealAt(), rec.summary.GetWorkAt()+rec.summary.GetParams().GetWorkMs()
	for _, h := range rec.claims {
		unused := h.GetClaim().GetUnusedOvertimeMs()
		follows := rec.log == nil || rec.summary.GetVersion() < protocol.Version4 || sealAt <= usualSeal ||
			unused == sealAt-max(rec.log.sealedClaimAt(h), usualSeal)
		if unused < 0 || unused > max(sealAt-usualSeal, 0) || !follows {
			result.broken(rec.Number, "%s is said to have left %d ms of overtime unused", r.label(h.GetKey()), unused)
		}
	}
}

// checkRewards requires that each host pays its fee, and is paid four fifths for its work and a fifth for its checks.
func checkRewards(r *run, rec *record, result *Result) {
	rate := rec.summary.GetParams().GetRewardPerUnit()
	for _, h := range rec.hosts {
		payout, pace := h.GetPayout(), rec.pace(h)
		var owed, done uint64
		if row, seated := rec.table.Find(h.GetKey()); seated {
			owed, done = uint64(rec.duties[row].owed.Load()), uint64(rec.duties[row].done.Load())
			// A host may lack the receipt that would say whether such a vote was logged.
			owed = min(max(payout.GetSlotsOwed(), owed-min(owed, uint64(rec.duties[row].delayed.Load()))), owed)
		}
		forChecks := rate * min(payout.GetWeight(), pace)
		if owed > 0 {
			forChecks = ratio{done, owed}.of(forChecks)
		}
		result.Checked++
		switch due, fee := (4*rate*pace+forChecks)/5, rec.fee(h.GetClaim()); {
		case payout.GetSlotsOwed() != owed || payout.GetSlotsDone() != done:
			result.broken(rec.Number, "%s is said to have done %d of %d slots, and did %d of %d",
				r.label(h.GetKey()), payout.GetSlotsDone(), payout.GetSlotsOwed(), done, owed)
		case payout.GetReward() != due || payout.GetPace() != pace:
			result.broken(rec.Number, "%s was paid %d for a pace of %d, and was due %d for %d",
				r.label(h.GetKey()), payout.GetReward(), payout.GetPace(), due, pace)
		case payout.GetFee() != fee:
			result.broken(rec.Number, "%s was charged a fee of %d, and owed %d", r.label(h.GetKey()), payout.GetFee(), fee)
		}
	}
}

// fee returns what a claim costs its host. The claim may be nil.
func (rec *record) fee(c *pb.ClaimRecord) uint64 {
	const unopenedDivisor = 10
	if c == nil || spoilt(c) || rec.closedOut() && !history.Accepted(c) && !c.GetRuledFalse() {
		return 0
	}
	params := rec.summary.GetParams()
	unchecked := !rec.hasFirstCommittee(c) && c.GetResolution().GetOutcome() == pb.Outcome_OUTCOME_ABANDONED
	if c.GetOpenedAt() == 0 || unchecked && rec.openedAFailedUnit(c) {
		return max(params.GetFee(), params.GetRewardPerUnit()*c.GetScore()/unopenedDivisor)
	}
	return params.GetFee()
}

// pace returns a blameless host's accepted score, scaled down if outages lengthened the work phase.
func (rec *record) pace(h *pb.HostRecord) uint64 {
	if !history.Accepted(h.GetClaim()) || h.GetPayout().GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		return 0
	}
	return rec.paceOf(h.GetClaim())
}

func (rec *record) paceOf(c *pb.ClaimRecord) uint64 {
	usualMs := rec.summary.GetParams().GetWorkMs()
	workedMs := max(rec.summary.GetSealAt()-rec.summary.GetWorkAt()-c.GetUnusedOvertimeMs(), usualMs)
	return max(ratio{uint64(usualMs), uint64(workedMs)}.of(c.GetScore()), 1)
}

func spoilt(c *pb.ClaimRecord) bool {
	return c.GetResolution().GetBasis() == pb.Basis_BASIS_FAILED_UNIT
}
