package promise

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// onlyProperVotesCount checks P2 from both ends. No receipt counts a vote that
// is late, repeated, forged or from outside the committee, and every vote on
// the record is one that the slot's holder sent and was not told had failed.
// The deadlines that decide what is late never move once they are published.
func onlyProperVotesCount(r *run, result *Result) {
	for rec := range r.settled(result) {
		checkDeadlinesStay(rec, result)
		for _, v := range rec.astray {
			if result.Checked++; v.counted() {
				result.broken(rec.Number, "a vote on claim %d in round %d counted, and there is no such committee",
					v.ballot.GetClaims()[v.item], v.ballot.GetRound())
			}
		}
		for s := range rec.sittings() {
			if len(s.marks) != 0 && len(s.marks) != s.slots {
				result.broken(rec.Number, "%v: the record holds %d votes for %d slots", s, len(s.marks), s.slots)
			}
			for _, m := range s.members {
				result.Checked += len(m.votes)
				if fault := improper(s, m); fault != "" {
					result.broken(rec.Number, "%v, %s: %s", s, r.voter(rec, m), fault)
				}
			}
		}
	}
}

func checkDeadlinesStay(rec *record, result *Result) {
	for _, o := range rec.Observers {
		for _, e := range o.EpochReads {
			seen := e.GetEpochRead().GetSummary()
			for _, d := range []struct{ shown, final int64 }{
				{seen.GetDeadline(), rec.summary.GetDeadline()},
				{seen.GetSecondDeadline(), rec.summary.GetSecondDeadline()},
			} {
				if d.shown != 0 && d.shown != d.final {
					result.broken(rec.Number, "keeper %d published the deadline %d, and it moved to %d", e.GetKeeper(), d.shown, d.final)
				}
			}
		}
	}
}

// improper says what counted for a member and should not have, if anything.
func improper(s *sitting, m member) string {
	var first vote
	for _, v := range m.votes {
		switch {
		case !v.counted():
		case m.slots == 0:
			return "its vote counted, but it has no slot"
		case !v.proper():
			return "its vote counted from a ballot with " + v.ballot.GetFlaw().String()
		case v.ballot.Receipt.GetStamp() > s.deadline:
			return "its vote counted after the deadline"
		case first.ballot == nil:
			first = v
		case v.ballot.GetHash() != first.ballot.GetHash() || v.item != first.item:
			// The same ballot sent again gets the same receipt, and is one vote.
			return "two of its votes counted"
		}
	}
	explains := func(v vote) bool {
		return v.proper() && v.mark() == m.mark && (v.counted() || v.fate() == pb.Fate_FATE_UNSPECIFIED)
	}
	switch {
	case m.split:
		return "its slots hold different votes"
	case m.mark != protocol.SlotSilent && !slices.ContainsFunc(m.votes, explains):
		return "the record holds a vote that it never sent, or that was turned down"
	}
	return ""
}
