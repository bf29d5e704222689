package promise

import (
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// keepersOnly is how many samples, from the first, no vote can cover.
const keepersOnly = 2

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
		need := [...]int{vote.Need, vote.SecondNeed}[i]
		for sample := keepersOnly; sample < puzzle.Samples; sample++ {
			byVotes[sample] = byVotes[sample] || valid[sample] >= need
		}
	}
	clean, disputed := h.ruled()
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

// ruled returns how many keepers found each sample right, and which samples one found wrong.
func (h *hearing) ruled() (clean [puzzle.Samples]int, disputed [puzzle.Samples]bool) {
	byKeeper := map[uint64]vote.Samples{}
	for _, ruling := range h.claim.GetRulings() {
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
