package promise

import (
	"bytes"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// acknowledgedMeansDurable checks P5: whatever failed afterwards, every vote
// that a receipt counted is on the final record, and so is every claim,
// opening and goodbye that was acknowledged. A ballot that is sent again gets the same receipt.
func acknowledgedMeansDurable(r *run, result *Result) {
	for rec := range r.settled(result) {
		checkPostsKept(r, rec, result)
		checkGoodbyesKept(r, rec, result)
		if rec.log == nil && r.Terms.GetPostsMissing() {
			result.unproven("the log of epoch %d was not read back", rec.Number)
		}
	}
	if missing := r.Hosts - len(r.Roles); missing > 0 {
		result.unproven("%d of the %d hosts left no history", missing, r.Hosts)
	}
}

// checkPostsLogged is the part of P5 that needs an epoch's ballots, or the posts in its log.
func checkPostsLogged(r *run, rec *record, result *Result) {
	checkReceiptsWhole(r, rec, result)
	checkReceiptsStay(r, rec, result)
	if rec.log != nil {
		checkReceiptsLogged(r, rec, result)
		checkOpeningsLogged(r, rec, result)
		checkProofs(r, rec, result)
	}
}

func checkReceiptsWhole(r *run, rec *record, result *Result) {
	answered := 0
	for _, b := range rec.Ballots {
		if b.Receipt == nil {
			continue
		}
		answered++
		if b.Receipt.GetIndex() == 0 && slices.Contains(b.Receipt.GetFates(), byte(pb.Fate_FATE_COUNTED)) {
			result.broken(rec.Number, "a receipt counts a vote outside the log")
		}
		if len(b.Receipt.GetFates()) != b.Len() {
			result.broken(rec.Number, "a receipt gives %d fates for %d votes", len(b.Receipt.GetFates()), b.Len())
		}
	}
	if answered == 0 && rec.summary.GetCounts().GetSlotsVoted() > 0 && !r.Terms.GetPostsMissing() {
		result.unproven("epoch %d has votes on the record, but no host kept a receipt", rec.Number)
	}
}

func checkVotesKept(r *run, h *hearing, result *Result) {
	if h.claim.GetOpenedAt() != 0 && h.outputs == nil {
		result.unproven("epoch %d has an opening by %s, which left no history", h.Number, r.label(h.host))
	}
	for _, s := range h.sittings {
		for i := range s.votes {
			v := &s.votes[i]
			// A counted vote for another's slot is for P2 to report.
			if !v.counted() || !v.holder {
				continue
			}
			result.Checked++
			// So is a vote that has the wrong mark, unless that turns a valid one.
			if mark := s.mark(int(v.Slot)); mark == protocol.SlotSilent || v.due == protocol.SlotValid && mark != v.due {
				result.broken(h.Number, "%v: the vote of %s was acknowledged at log index %d, and is not on the record",
					s, r.voter(v), v.ballot.Receipt.GetIndex())
			}
		}
	}
}

// checkReceiptsStay also catches a ballot that was lost and then counted anew,
// which leaves the final record looking whole.
func checkReceiptsStay(r *run, rec *record, result *Result) {
	first := map[uint64]*history.Answer{}
	for _, b := range rec.Ballots {
		a, again := first[b.GetHash()], b.Receipt
		switch {
		case again.GetIndex() == 0: // it is not in the log
		case a == nil:
			first[b.GetHash()] = again
		case a.GetIndex() != again.GetIndex() || !bytes.Equal(a.GetFates(), again.GetFates()):
			result.broken(rec.Number, "one ballot of %s got different receipts, at log index %d and %d",
				r.Roles[b.Host].GetName(), a.GetIndex(), again.GetIndex())
		}
	}
}

func checkReceiptsLogged(r *run, rec *record, result *Result) {
	for _, b := range rec.Ballots {
		got, due := b.Receipt, rec.log.receipts[b.GetHash()]
		if got.GetIndex() != 0 && (got.GetIndex() != due.GetIndex() || got.GetStamp() != due.GetStamp()) {
			result.broken(rec.Number, "%s has a receipt for entry %d, and the log has its ballot in %d",
				r.Roles[b.Host].GetName(), got.GetIndex(), due.GetIndex())
		}
	}
}

func checkPostsKept(r *run, rec *record, result *Result) {
	challenge := history.ShortChallenge(rec.summary.GetChallenge())
	displaced := int(rec.summary.GetCounts().GetDisplaced())
	gone := map[uint32]bool{}
	for _, e := range rec.Claims {
		// A restart of the work phase drops the claims made under the old challenge.
		if !e.OK() || !bytes.Equal(e.GetClaimed().GetChallenge(), challenge) {
			continue
		}
		key := r.Roles[e.GetHost()].GetKey()
		if rec.log != nil && rec.log.takenBack[signedBy{string(key), string(e.GetClaimed().GetSigner())}] {
			continue
		}
		result.Checked++
		claim := rec.hosts[string(key)].GetClaim()
		if claim == nil {
			gone[e.GetHost()] = true
		}
		if claim.GetScore() < e.GetClaimed().GetScore() && (claim != nil || len(gone) > displaced) {
			result.broken(rec.Number, "the claim of %s for %d was acknowledged, and the record has %d",
				r.label(key), e.GetClaimed().GetScore(), claim.GetScore())
		}
	}
	for _, e := range rec.Openings {
		if !e.OK() {
			continue
		}
		key := r.Roles[e.GetHost()].GetKey()
		result.Checked++
		if rec.hosts[string(key)].GetClaim().GetOpenedAt() == 0 {
			result.broken(rec.Number, "the opening of %s was acknowledged, and is not on the record", r.label(key))
		}
	}
}

func checkGoodbyesKept(r *run, rec *record, result *Result) {
	for _, e := range rec.Goodbyes {
		key := r.Roles[e.GetHost()].GetKey()
		// A key that has no part in the epoch has nothing to leave.
		if h := rec.hosts[string(key)]; e.OK() && h != nil && !h.GetPayout().GetLeft() {
			result.broken(rec.Number, "the goodbye of %s was acknowledged, and is not on the record", r.label(key))
		}
	}
}
