package promise

import (
	"bytes"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// firstSlots is the size of a first committee. An epoch says how many of those are idle.
	firstSlots = 128
	// So many valid slots of a first committee cover a sample, and so many of a second.
	firstNeed, secondNeed = 7, 41
	// keepersToAgree is how many end a dispute, give a claim up or cover a sample that is not their own, if the roster has as many.
	keepersToAgree = 2
)

// uncoveredAt returns a sample that neither rulings nor the votes up to a stamp cover, if there is one.
func (h *hearing) uncoveredAt(stamp int64) (sample int, found bool) {
	var byVotes [puzzle.Samples]bool
	for i, s := range h.sittings {
		_, marks := h.marksAt(s, stamp)
		var valid [puzzle.Samples]int
		for slot, mark := range marks[:s.Size()] {
			if mark != protocol.SlotValid || h.isIdle(s.Position(uint16(slot))) {
				continue
			}
			for sample := range s.Checks(uint16(slot), s.listed).Each() {
				valid[sample]++
			}
		}
		need := [...]int{firstNeed, secondNeed}[i]
		for sample := range puzzle.Samples {
			byVotes[sample] = byVotes[sample] || valid[sample] >= need && !h.needsKeepers(sample)
		}
	}
	byKeepers, disputed := h.ruled(stamp)
	for sample := range puzzle.Samples {
		if !byKeepers[sample] && (!byVotes[sample] || disputed[sample]) {
			return sample, true
		}
	}
	return 0, false
}

// needsKeepers reports whether no vote can cover a sample.
func (h *hearing) needsKeepers(sample int) bool {
	if h.summary.GetVersion() >= protocol.Version7 && strings.HasPrefix(h.summary.GetParams().GetPuzzle(), "wasm:") {
		return sample == 64 || sample == 65
	}
	return sample <= 1
}

func (h *hearing) isIdle(position int) bool {
	idle := int(h.summary.GetIdleSlots())
	return (position+1)*idle/firstSlots > position*idle/firstSlots
}

// ruled returns the samples that keepers had covered by a stamp, and those that one had found wrong.
// One keeper's word covers a sample only if that is its own, and nobody has disputed it.
func (h *hearing) ruled(stamp int64) (covered, disputed [puzzle.Samples]bool) {
	var clean [puzzle.Samples]int
	var byOwner [puzzle.Samples]bool
	byKeeper := map[uint64]vote.Samples{}
	for _, ruling := range h.claim.GetRulings() {
		keeper, rosters, samples := ruling.GetKeeper(), h.rostersOf(ruling, stamp), vote.ParseSamples(ruling.GetClean())
		if rosters == nil {
			continue
		}
		for sample := range samples.Each() {
			owns := func(keepers []uint64) bool { return keeper == keepers[(int(h.claim.GetIndex())+sample)%len(keepers)] }
			byOwner[sample] = byOwner[sample] || slices.ContainsFunc(rosters, owns) || h.summary.GetVersion() <= protocol.Version4
		}
		for sample := range samples.Without(byKeeper[keeper]).Each() {
			clean[sample]++
		}
		byKeeper[keeper] = byKeeper[keeper].Union(samples)
		if ruling.GetWrong() {
			disputed[ruling.GetSample()%puzzle.Samples] = true
		}
	}
	for sample := range covered {
		covered[sample] = clean[sample] >= keepersToAgree || byOwner[sample] && !disputed[sample]
	}
	return covered, disputed
}

// rostersOf returns the keepers in force each time that a ruling on the record was logged, up to a stamp.
// Without the log, any ruling may have been.
func (h *hearing) rostersOf(r *pb.Ruling, stamp int64) (rosters [][]uint64) {
	if h.log == nil {
		return [][]uint64{h.founders}
	}
	for _, l := range h.log.claims[h.claim.GetIndex()].rulings {
		if l.stamp <= stamp && l.GetKeeper() == r.GetKeeper() && bytes.Equal(l.GetClean(), r.GetClean()) &&
			l.GetWrong() == r.GetWrong() && l.GetSample() == r.GetSample() && l.GetGivesUp() == r.GetGivesUp() {
			rosters = append(rosters, l.keepers)
		}
	}
	return rosters
}

// keepersGaveUp reports whether enough keepers have said that they cannot decide the claim.
func (h *hearing) keepersGaveUp() bool {
	gaveUp := map[uint64]bool{}
	for _, ruling := range h.claim.GetRulings() {
		if !ruling.GetGivesUp() {
			continue
		}
		gaveUp[ruling.GetKeeper()] = true
		alone := slices.ContainsFunc(h.rostersOf(ruling, h.summary.GetSettledAt()), func(keepers []uint64) bool { return len(keepers) == 1 })
		if len(gaveUp) >= keepersToAgree || alone || h.summary.GetVersion() <= protocol.Version4 {
			return true
		}
	}
	return false
}
