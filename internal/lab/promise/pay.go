package promise

import (
	"slices"
	"strings"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// noticeDivisor is the part of the validation window that must be left at a call, for the second committee's slots to be owed.
const noticeDivisor = 4

// duties counts the slots that one validator owed, and those of them that it did.
type duties struct {
	owed, done atomic.Uint32
	// Without the log, it can be unknown whether a late vote is paid. Such a slot counts in one of these.
	maybeDone, maybeOwedAndDone atomic.Uint32
	// backed says that it voted valid over the wrong sample of a false claim, and that this was bonded.
	backed atomic.Bool
	// wrongVotes counts such votes over samples that are not bonded.
	wrongVotes atomic.Uint32
}

// certainty is how well the history shows something.
type certainty byte

const (
	no certainty = iota
	maybe
	yes
)

func (d *duties) add(owedIfUndone bool, done certainty) {
	if owedIfUndone || done == yes {
		d.owed.Add(1)
	}
	switch {
	case done == yes:
		d.done.Add(1)
	case done == maybe && owedIfUndone:
		d.maybeDone.Add(1)
	case done == maybe:
		d.maybeOwedAndDone.Add(1)
	}
}

// nearest returns the counts that the history allows, and that come closest to a payout's.
func (d *duties) nearest(p *pb.Payout) (owed, done uint64) {
	owed, done = uint64(d.owed.Load()), uint64(d.done.Load())
	both := min(max(p.GetSlotsOwed(), owed)-owed, uint64(d.maybeOwedAndDone.Load()))
	owed, done = owed+both, done+both
	if d.wrongVotes.Load() > 0 && !p.GetForgiven() {
		return max(owed, 1), 0
	}
	return owed, min(max(p.GetSlotsDone(), done), done+uint64(d.maybeDone.Load()))
}

// countDuties adds a claim's slots to their holders' duties.
func (h *hearing) countDuties() {
	for _, s := range h.sittings {
		if h.claim.GetRuledFalse() {
			h.noteBackers(s)
			continue
		}
		if !s.marked || h.givenUp() || spoilt(h.claim) {
			continue
		}
		if !h.hasServiceClock() {
			h.countDutiesOfRules4(s)
			continue
		}
		// A second committee is not needed once the claim is accepted.
		needed := s.Number == protocol.FirstRound || h.calledInTime() && protocol.FinalFact(h.claim).GetStamp() > s.deadline
		for slot, done := range h.slotsDone(s) {
			h.duties[s.rows[slot]].add(needed && h.checksAnything(s, slot), done)
		}
	}
}

func (h *hearing) calledInTime() bool {
	notice := h.summary.GetParams().GetValidationMs() / noticeDivisor
	return h.claim.GetCalledAt() != 0 && h.claim.GetCalledAt() <= h.summary.GetDeadline()-notice
}

// checksAnything reports whether a slot has samples, and is not excused from them.
func (h *hearing) checksAnything(s *sitting, slot int) bool {
	return !h.summary.GetDutiesExcused() && !s.Checks(uint16(slot), s.listed).Empty()
}

// slotsDone says which slots voted valid. A late vote is as good, unless its sender's lateness cost the claim its quorum.
func (h *hearing) slotsDone(s *sitting) []certainty {
	done := h.lateValid(s)
	late := len(done) - count(done, no)
	valid := tallyOf(s.marks).valid
	blocked := s.Number == protocol.FirstRound && !overTwoThirds(valid) && overTwoThirds(valid+late)
	for slot := range done {
		switch {
		case s.mark(slot) == protocol.SlotValid:
			done[slot] = yes
		case !blocked || done[slot] == no:
		case h.log == nil:
			done[slot] = maybe
		case !s.logged[slot].held:
			done[slot] = no
		}
	}
	return done
}

func count(all []certainty, of certainty) (n int) {
	for _, c := range all {
		if c == of {
			n++
		}
	}
	return n
}

// lateValid says in which slots a valid vote was logged too late.
func (h *hearing) lateValid(s *sitting) []certainty {
	late := make([]certainty, len(s.rows))
	for slot, v := range s.logged {
		if v.lateValid {
			late[slot] = yes
		}
	}
	for _, v := range s.votes {
		switch {
		case h.log != nil || !v.holder || v.due != protocol.SlotValid || s.mark(int(v.Slot)) != protocol.SlotSilent:
		case v.fate == pb.Fate_FATE_LATE && v.stamp != 0:
			late[v.Slot] = yes
		case v.fate == pb.Fate_FATE_UNSPECIFIED:
			late[v.Slot] = max(late[v.Slot], maybe)
		}
	}
	return late
}

// countDutiesOfRules4 is for the epochs before an upgrade, in which a backlog excused late votes. It needs their logs.
func (h *hearing) countDutiesOfRules4(s *sitting) {
	if s.Number == protocol.SecondRound && !h.calledInTime() {
		return
	}
	for slot, late := range h.lateValid(s) {
		done, excused := no, late == yes && h.summary.GetBackloggedAt() != 0
		if s.mark(slot) == protocol.SlotValid {
			done = yes
		}
		h.duties[s.rows[slot]].add(!excused && h.checksAnything(s, slot), done)
	}
}

func (h *hearing) noteBackers(s *sitting) {
	wrong := int(h.claim.GetFinding().GetSample())
	for slot, row := range s.rows {
		switch {
		case s.mark(slot) != protocol.SlotValid || !s.Checks(uint16(slot), s.listed).Has(wrong):
		case h.bonded(wrong):
			h.duties[row].backed.Store(true)
		default:
			h.duties[row].wrongVotes.Add(1)
		}
	}
}

// bonded reports whether a sample can burn a bond. From rules 5, only the first two of a module can, and none in a trial.
func (rec *record) bonded(sample int) bool {
	if rec.isTrial() {
		return false
	}
	return sample <= 1 || rec.summary.GetVersion() < protocol.Version5 || !strings.HasPrefix(rec.summary.GetParams().GetPuzzle(), "wasm:")
}

func (rec *record) openedBondedWrongly(claim int) bool {
	for sample := 0; sample < puzzle.Samples && rec.bonded(sample) && rec.openedWrongly(claim); sample++ {
		if !rec.sampleIsRight(claim, sample) {
			return true
		}
	}
	return false
}

// falseWithoutBond reports whether a claim, which may be nil, is false in a sample that is not bonded.
func (rec *record) falseWithoutBond(c *pb.ClaimRecord) bool {
	return c.GetRuledFalse() && !rec.bonded(int(c.GetFinding().GetSample()))
}

// checkOffences requires that a host is punished if, and only if, it backed a false claim or made one.
func checkOffences(r *run, rec *record, result *Result) {
	for _, h := range rec.hosts {
		due := pb.Offence_OFFENCE_UNSPECIFIED
		if row, seated := rec.table.Find(h.GetKey()); seated && rec.duties[row].backed.Load() {
			due = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM
		} else if h.GetClaim().GetRuledFalse() && !rec.falseWithoutBond(h.GetClaim()) {
			due = pb.Offence_OFFENCE_BAD_CLAIM
		}
		switch payout := h.GetPayout(); {
		case payout.GetOffence() != due:
			result.broken(rec.Number, "%s has %v, where %v is due", r.label(h.GetKey()), payout.GetOffence(), due)
		case due != pb.Offence_OFFENCE_UNSPECIFIED && (payout.GetReward() > 0 || payout.GetNextWeight() > 0 && !rec.stands()):
			result.broken(rec.Number, "%s has %v, and keeps a reward or a weight", r.label(h.GetKey()), due)
		case h.GetClaim() != nil && rec.openedBondedWrongly(int(h.GetClaim().GetIndex())) && payout.GetBurnt() < h.GetClaim().GetBond():
			result.broken(rec.Number, "%s opened a wrong output, and keeps its bond", r.label(h.GetKey()))
		}
	}
}

// checkOvertime holds the time that a claim is said not to have used against the work phase, and the log if that is at hand.
func checkOvertime(r *run, rec *record, result *Result) {
	sealAt, usualSeal := rec.summary.GetSealAt(), rec.summary.GetWorkAt()+rec.summary.GetParams().GetWorkMs()
	for _, h := range rec.claims {
		unused := h.GetClaim().GetUnusedOvertimeMs()
		follows := rec.log == nil || rec.summary.GetVersion() < protocol.Version4 ||
			slices.ContainsFunc(rec.log.sealedClaimAt(h), func(at claimTime) bool { return rec.mayCountAt(at, sealAt-unused) })
		if unused < sealAt-rec.summary.GetSealedAt() || unused > max(sealAt-usualSeal, 0) || !follows {
			result.broken(rec.Number, "%s is said to have left %d ms of overtime unused", r.label(h.GetKey()), unused)
		}
	}
}

// mayCountAt reports whether a claim may be paced by a time. From rules 5, up to five ticks or 2 s are
// taken off its stamp, but none before the seal_at of that moment. From rules 7 a note counts at
// its seal_at, and nothing is taken off a post's stamp once the freeze waits only for notes.
func (rec *record) mayCountAt(at claimTime, pacedAt int64) bool {
	if at.noteFor != 0 {
		return pacedAt == at.noteFor
	}
	p := rec.summary.GetParams()
	var passageMs int64
	if rec.hasServiceClock() {
		passageMs = min(5*max(min(p.GetWorkMs(), p.GetValidationMs(), p.GetEscalationMs())/40, 50), 2000)
	}
	countsAt := func(sealAt int64) int64 {
		return max(min(at.stamp, sealAt), at.stamp-passageMs, rec.summary.GetWorkAt()+p.GetWorkMs())
	}
	least, most := rec.log.clock.work.sealThen(at, rec.summary.GetSealAt())
	if at.unforgiven && at.stamp > least {
		return pacedAt == at.stamp || at.sealAt < most && countsAt(least) <= pacedAt && pacedAt <= at.stamp
	}
	return countsAt(least) <= pacedAt && pacedAt <= countsAt(most)
}

// forgives reports whether a host's wrong votes of an epoch are its first in 1,000. If some of those are not at hand, the payout's word stands.
func (r *run) forgives(rec *record, h *pb.HostRecord) bool {
	const epochs = 1000
	unknown := min(rec.Number-1, epochs)
	for _, earlier := range r.records {
		if earlier.unusable != nil || earlier.Number >= rec.Number || earlier.Number+epochs < rec.Number {
			continue
		}
		if earlier.summary.GetVersion() >= protocol.Version7 && earlier.hosts[string(h.GetKey())].GetPayout().GetWrongVotes() > 0 {
			return false
		}
		unknown--
	}
	return rec.summary.GetVersion() >= protocol.Version7 && (unknown == 0 || h.GetPayout().GetForgiven())
}

// checkRewards requires that each host pays its fee, and is paid four fifths for its work and a fifth for its checks.
func checkRewards(r *run, rec *record, result *Result) {
	for _, h := range rec.hosts {
		payout, pace := h.GetPayout(), rec.pace(h)
		var owed, done, wrongVotes uint64
		if row, seated := rec.table.Find(h.GetKey()); seated {
			owed, done = rec.duties[row].nearest(payout)
			wrongVotes = uint64(rec.duties[row].wrongVotes.Load())
		}
		forChecks := rec.worth(min(payout.GetWeight()+payout.GetExcusedWeight(), pace))
		if owed > 0 {
			forChecks = ratio{done, owed}.of(forChecks)
		}
		result.Checked++
		switch due, fee := (4*rec.worth(pace)+forChecks)/5, rec.fee(h.GetClaim()); { // guard: judged-fee
		case payout.GetWrongVotes() != wrongVotes:
			result.broken(rec.Number, "%s is said to have cast %d wrong votes, and cast %d", r.label(h.GetKey()), payout.GetWrongVotes(), wrongVotes)
		case payout.GetForgiven() != (wrongVotes > 0 && r.forgives(rec, h)):
			result.broken(rec.Number, "%s has %d wrong votes, and forgiven is %t", r.label(h.GetKey()), wrongVotes, payout.GetForgiven())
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
	if c == nil || spoilt(c) || rec.isTrial() || rec.closedOut() && !history.Accepted(c) && !c.GetRuledFalse() {
		return 0
	}
	params := rec.summary.GetParams()
	unchecked := !rec.openedInTime(c) && c.GetResolution().GetOutcome() == pb.Outcome_OUTCOME_ABANDONED
	if c.GetOpenedAt() == 0 || rec.falseWithoutBond(c) || unchecked && rec.openedAFailedUnit(c) {
		staked := c.GetScore()
		if rec.hasServiceClock() {
			staked = rec.paceOf(c)
		}
		return max(params.GetFee(), params.GetRewardPerUnit()*staked/unopenedDivisor)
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
