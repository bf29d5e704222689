package promise

import (
	"bytes"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// keepersOnly is how many samples, from the first, no vote can cover.
	keepersOnly = 2
	// So many valid slots of a first committee cover a sample, and so many of a second.
	firstNeed, secondNeed = 7, 41
	// keepersToAgree is how many end a dispute, if the roster has as many.
	keepersToAgree = 2
)

// uncoveredAt returns a sample that neither rulings nor the votes up to a stamp cover, if there is one.
func (h *hearing) uncoveredAt(stamp int64) (sample int, found bool) {
	var byVotes [puzzle.Samples]bool
	for i, s := range h.sittings {
		_, marks := h.marksAt(s, stamp)
		var valid [puzzle.Samples]int
		for slot, mark := range marks[:s.Size()] {
			if mark != protocol.SlotValid {
				continue
			}
			for sample := range s.Checks(uint16(slot), s.listed).Each() {
				valid[sample]++
			}
		}
		need := [...]int{firstNeed, secondNeed}[i]
		for sample := keepersOnly; sample < puzzle.Samples; sample++ {
			byVotes[sample] = byVotes[sample] || valid[sample] >= need
		}
	}
	clean, disputed := h.ruled(stamp)
	for sample := range puzzle.Samples {
		covered := byVotes[sample] || clean[sample] > 0
		if disputed[sample] {
			covered = clean[sample] > 1
		}
		if !covered {
			return sample, true
		}
	}
	return 0, false
}

// ruled returns how many keepers found each sample right by a stamp, and which samples one found wrong.
func (h *hearing) ruled(stamp int64) (clean [puzzle.Samples]int, disputed [puzzle.Samples]bool) {
	byKeeper := map[uint64]vote.Samples{}
	for _, ruling := range h.claim.GetRulings() {
		if !h.loggedBy(ruling, stamp) {
			continue
		}
		byKeeper[ruling.GetKeeper()] = byKeeper[ruling.GetKeeper()].Union(vote.ParseSamples(ruling.GetClean()))
		if ruling.GetWrong() {
			disputed[ruling.GetSample()%puzzle.Samples] = true
		}
	}
	for _, samples := range byKeeper {
		for sample := range samples.Each() {
			clean[sample]++
		}
	}
	return clean, disputed
}

// loggedBy reports whether a ruling on the record had been logged by a stamp. Without the log, any may have been.
func (h *hearing) loggedBy(r *pb.Ruling, stamp int64) bool {
	return h.log == nil || slices.ContainsFunc(h.log.claims[h.claim.GetIndex()].rulings, func(l loggedRuling) bool {
		return l.stamp <= stamp && l.GetKeeper() == r.GetKeeper() && bytes.Equal(l.GetClean(), r.GetClean()) &&
			l.GetWrong() == r.GetWrong() && l.GetSample() == r.GetSample()
	})
}
