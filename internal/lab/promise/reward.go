package promise

import (
	"math"
	"slices"
	"sync/atomic"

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
			if valid || !h.summary.GetDutiesExcused() && !s.Checks(uint16(slot), s.listed).Empty() {
				h.duties[row].owed.Add(1)
			}
		}
		if h.summary.GetBackloggedAt() != 0 && !h.summary.GetDutiesExcused() {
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
		}
	}
}

// checkOvertime holds the time that a claim is said not to have used against the work phase, and the log if that is at hand.
func checkOvertime(r *run, rec *record, result *Result) {
	sealAt, usualSeal := rec.summary.GetSealAt(), rec.summary.GetWorkAt()+rec.summary.GetParams().GetWorkMs()
	for _, h := range rec.claims {
		unused := h.GetClaim().GetUnusedOvertimeMs()
		follows := func(logged int64) bool { return unused == sealAt-max(logged, usualSeal) }
		if unused < 0 || unused > max(sealAt-usualSeal, 0) ||
			rec.ClaimStamps != nil && !slices.ContainsFunc(rec.ClaimStamps[string(h.GetClaim().GetRoot())], follows) {
			result.broken(rec.Number, "%s is said to have left %d ms of overtime unused", r.label(h.GetKey()), unused)
		}
	}
}

// checkRewards requires that each host with no offence is paid four fifths for its work, and a fifth for its checks.
func checkRewards(r *run, rec *record, result *Result) {
	rate := float64(rec.summary.GetParams().GetRewardPerUnit())
	for _, h := range rec.hosts {
		payout := h.GetPayout()
		if payout.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
			continue
		}
		var owed, done uint64
		if row, seated := rec.table.Find(h.GetKey()); seated {
			owed, done = uint64(rec.duties[row].owed.Load()), uint64(rec.duties[row].done.Load())
			// A host may lack the receipt that would say whether such a vote was logged.
			owed = min(max(payout.GetSlotsOwed(), owed-min(owed, uint64(rec.duties[row].delayed.Load()))), owed)
		}
		share, pace := 1.0, rec.pace(h)
		if owed > 0 {
			share = float64(done) / float64(owed)
		}
		due := rate * (4*float64(pace) + float64(min(payout.GetWeight(), pace))*share) / 5
		result.Checked++
		switch {
		case payout.GetSlotsOwed() != owed || payout.GetSlotsDone() != done:
			result.broken(rec.Number, "%s is said to have done %d of %d slots, and did %d of %d",
				r.label(h.GetKey()), payout.GetSlotsDone(), payout.GetSlotsOwed(), done, owed)
		case math.Abs(due-float64(payout.GetReward())) > 1:
			result.broken(rec.Number, "%s was paid %d, and was due %.0f", r.label(h.GetKey()), payout.GetReward(), due)
		}
	}
}
