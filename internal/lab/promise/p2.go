package promise

import (
	"bytes"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// onlyProperVotesCount checks the part of P2 that is about no vote: a published deadline moves only later, and only as the heartbeats say.
func onlyProperVotesCount(r *run, result *Result) {
	for rec := range r.settled(result) {
		checkDeadlinesStay(rec, result)
		checkTimes(rec, result)
	}
}

// checkBallots checks the part of P2 that is about no single claim: receipts have the right fates, and no vote counts on a committee that does not exist.
func checkBallots(r *run, rec *record, result *Result) {
	checkFates(r, rec, result)
	for _, b := range rec.Ballots {
		round := rec.round(b.GetRound())
		for i := range b.Len() {
			if round != nil && int(round.At(b.GetVotes(), i).Claim) < len(rec.claims) {
				continue
			}
			result.Checked++
			if b.Receipt.Fate(i) == pb.Fate_FATE_COUNTED {
				result.broken(rec.Number, "a vote of %s in round %d counted, and there is no such committee", r.Roles[b.Host].GetName(), b.GetRound())
			}
		}
	}
}

// checkTimes holds the record's midpoint and deadlines against the heartbeats in the log. No rig cuts a window short by an order.
func checkTimes(rec *record, result *Result) {
	if rec.log == nil || !rec.hasServiceClock() {
		return
	}
	var due [milestones]int64
	for which, m := range rec.log.clock.times {
		due[which] = m.published
	}
	got := [milestones]int64{rec.summary.GetMidpoint(), rec.summary.GetDeadline(), rec.summary.GetSecondDeadline()}
	result.expect(got == due, "epoch %d has the midpoint and deadlines %d, and its heartbeats give %d", rec.Number, got, due)
}

// checkFates holds each receipt against the recount. One that the log does not bear out at all is for P5 to report.
func checkFates(r *run, rec *record, result *Result) {
	for _, b := range rec.Ballots {
		if rec.log == nil || b.Receipt.GetIndex() == 0 {
			continue
		}
		result.Checked++
		if due := rec.log.receipts[b.GetHash()]; due != nil && !bytes.Equal(b.Receipt.GetFates(), due.GetFates()) {
			result.broken(rec.Number, "%s was told the fates %v, and the log gives %v", r.Roles[b.Host].GetName(), b.Receipt.GetFates(), due.GetFates())
		}
	}
}

// checkMarksLogged requires that each slot shows its holder's first timely vote in the log.
func checkMarksLogged(h *hearing, s *sitting, result *Result) {
	result.Checked += len(s.rows)
	for slot := range s.rows {
		due := byte(protocol.SlotSilent)
		if slot < len(s.logged) {
			due = s.logged[slot].mark
		}
		if s.mark(slot) != due {
			result.broken(h.Number, "%v: slot %d shows %d, and the log gives %d", s, slot, s.mark(slot), due)
		}
	}
}

func checkDeadlinesStay(rec *record, result *Result) {
	for _, o := range rec.Observers {
		for _, e := range o.EpochReads {
			seen := e.GetEpochRead().GetSummary()
			if seen.GetSeal() != nil && seen.GetDeadline() == 0 {
				result.broken(rec.Number, "keeper %d showed a seal with no deadline", e.GetKeeper())
			}
			checkDeadlineStays(rec, e, (*pb.Epoch).GetDeadline, pb.Phase_PHASE_VALIDATION, result)
			checkDeadlineStays(rec, e, (*pb.Epoch).GetSecondDeadline, pb.Phase_PHASE_ESCALATION, result)
		}
	}
}

// checkDeadlineStays holds one phase's deadline, as a read showed it, against the final one.
func checkDeadlineStays(rec *record, read *history.Event, deadline func(*pb.Epoch) int64, phase pb.Phase, result *Result) {
	seen := read.GetEpochRead().GetSummary()
	shown, final := deadline(seen), deadline(rec.summary)
	switch {
	case shown == 0 || shown == final:
	case rec.closedOut() && final == rec.summary.GetClosedOutAt():
	case final < shown || seen.GetPhase() > phase || !rec.hasServiceClock():
		result.broken(rec.Number, "keeper %d published the deadline %d, and it moved to %d", read.GetKeeper(), shown, final)
	case rec.log == nil:
		result.unproven("a deadline of epoch %d moved %d ms later, and its log was not read back", rec.Number, final-shown)
	}
}

// checkVotesProper checks P2 on one claim, from both ends. No receipt counts a vote that is late,
// repeated, forged or for another's slot. Every vote on the record is one that the slot's
// holder sent and was not told had failed, and it is valid only if its tag shows a check.
func checkVotesProper(r *run, h *hearing, result *Result) {
	byLog := r.Terms.GetPostsMissing()
	for _, s := range h.sittings {
		if len(s.marks) != 0 && len(s.marks) != len(s.rows) {
			result.broken(h.Number, "%v: the record holds %d votes for %d slots", s, len(s.marks), len(s.rows))
		}
		if h.log != nil {
			checkMarksLogged(h, s, result)
		}
		var first [committee.SecondSlots]*cast
		var sent, explained [committee.SecondSlots]bool
		result.Checked += len(s.votes)
		for i := range s.votes {
			v := &s.votes[i]
			if fault := improper(s, v, first[v.Slot]); fault != "" {
				result.broken(h.Number, "%v, %s: "+fault, s, r.voter(v))
			}
			if v.counted() && first[v.Slot] == nil {
				first[v.Slot] = v
			}
			if v.holder && v.proper() && (v.counted() || v.fate == pb.Fate_FATE_UNSPECIFIED) {
				sent[v.Slot] = true
				explained[v.Slot] = explained[v.Slot] || v.due == s.mark(int(v.Slot))
			}
		}
		for slot := range s.rows {
			if fault := h.unexplained(s, slot, sent[slot] || byLog, explained[slot] || byLog); fault != "" {
				result.broken(h.Number, "%v, %s: "+fault, s, r.label(h.holderOf(s, slot)))
			}
		}
	}
}

// improper says why a vote counted and should not have, if so. First is an earlier one that counted in its slot.
func improper(s *sitting, v, first *cast) string {
	switch {
	case !v.counted():
		return ""
	case !v.holder:
		return "its vote counted, but it has no slot there"
	case !v.proper():
		return "its vote counted from a ballot with " + v.flaw.String()
	case v.stamp > s.deadline:
		return "its vote counted after the deadline"
	case first != nil && (v.ballot.GetHash() != first.ballot.GetHash() || v.item != first.item):
		// The same ballot sent again gets the same receipt, and is one vote.
		return "two of its votes counted in one slot"
	}
	return ""
}

// unexplained says what is wrong with the record's vote in a slot, if anything.
func (h *hearing) unexplained(s *sitting, slot int, sent, explained bool) string {
	switch mark := s.mark(slot); {
	case mark == protocol.SlotSilent:
		return ""
	case !sent:
		return "the record holds a vote that it never sent, or that was turned down"
	case !explained && mark == protocol.SlotValid:
		return "an unchecked vote counts as valid: its tag does not follow from the opening"
	case !explained:
		return "its vote is not marked as the opening says"
	case mark == protocol.SlotValid && h.lazy[s.rows[slot]] && string(h.holderOf(s, slot)) != string(h.host):
		return "an unchecked vote counts as valid: its host is " + string(scenario.Lazy)
	}
	return ""
}
