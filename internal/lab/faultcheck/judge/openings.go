package main

import (
	"bytes"
	"crypto/sha256"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// claim is what the log and the judge's own work say of a sealed claim.
type claim struct {
	*pb.ClaimRecord
	// opening is nil if there is none.
	opening       *pb.Opening
	opened, right outputs
	// falseIn and calledIn are the indexes of the entries that made it false and called it, or 0.
	falseIn, calledIn uint64
	// wrong is its wrong sample, and accusers the keepers that found each sample wrong.
	wrong    int
	accusers map[uint32]map[uint64]bool
	// ranAt is the stamp at which a keeper first found each sample right, or 0.
	ranAt [samples]int64
}

// untrue reports whether the claim opened a wrong output.
func (c *claim) untrue() bool { return c.opening != nil && c.opened != c.right }

func has(set []byte, i int) bool { return i/8 < len(set) && set[i/8]>>(i%8)&1 == 1 }

// judgeOpenings reads the log's openings, rulings and calls, and checks each against the work.
func (j *judge) judgeOpenings(e *epoch) {
	for i := range uint64(len(e.claimants)) {
		h := e.claimants[i]
		e.claims = append(e.claims,
			&claim{ClaimRecord: h.GetClaim(), right: e.rightOutputs(h), accusers: map[uint32]map[uint64]bool{}})
	}
	for _, entry := range e.entries {
		for _, command := range entry.GetBatch().GetCommands() {
			switch {
			case command.GetOpening().GetEpoch() == e.GetNumber():
				j.judgeOpening(e, entry, command.GetOpening())
			case command.GetRuling().GetEpoch() == e.GetNumber() && entry.GetBatch().GetVersion() >= 3:
				j.judgeRuling(e, entry, command.GetRuling())
			case command.GetCall().GetEpoch() == e.GetNumber():
				for _, index := range command.GetCall().GetClaims() {
					if c := e.claims[index]; c.calledIn == 0 && c.GetCalledAt() == entry.GetStamp() {
						c.calledIn = entry.GetIndex()
					}
				}
			}
		}
	}
	for i, c := range e.claims {
		j.expect("P5", (c.opening != nil) == (c.GetOpenedAt() != 0), "epoch %d: claim %d's opening is not in the log",
			e.GetNumber(), i)
		if e.countsTags() {
			j.expect("P8", c.GetRuledFalse() == (c.falseIn != 0) && int(c.GetFinding().GetSample()) == c.wrong,
				"epoch %d: claim %d has the finding %v, against its rulings", e.GetNumber(), i, c.GetFinding())
		}
	}
}

func (j *judge) judgeOpening(e *epoch, entry *pb.Entry, o *pb.Opening) {
	h := e.hosts[string(o.GetHost())]
	c := e.claims[h.GetClaim().GetIndex()]
	if c.opening != nil || entry.GetStamp() != c.GetOpenedAt() {
		return
	}
	c.opening = o
	size := len(o.GetOutputs()) / samples
	for s := range c.opened {
		copy(c.opened[s][:], o.GetOutputs()[s*size:])
	}
	digest := sha256.Sum256(o.GetProof())
	sound := entry.GetBatch().GetVersion() < 3 || bytes.Equal(digest[:], o.GetProofDigest())
	if size == shortSize {
		sound = sound && bytes.Equal(e.compactRoot(h, &c.opened, o.GetProof()), c.GetRoot())
	}
	j.expect("proof", sound, "epoch %d: the export lacks the proof of %s", e.GetNumber(), h.GetName())
}

func (j *judge) judgeRuling(e *epoch, entry *pb.Entry, r *pb.Ruling) {
	c, sample := e.claims[r.GetClaim()], r.GetSample()
	truthful := !r.GetWrong() || c.opened[sample] != c.right[sample]
	for s := range samples {
		if has(r.GetClean(), s) {
			truthful = truthful && c.opened[s] == c.right[s]
			if c.ranAt[s] == 0 {
				c.ranAt[s] = entry.GetStamp()
			}
		}
	}
	j.expect("P8", truthful, "epoch %d: keeper %d ruled wrongly on claim %d", e.GetNumber(), r.GetKeeper(), r.GetClaim())
	if !r.GetWrong() || c.falseIn != 0 || accepted(c.ClaimRecord) {
		return
	}
	if c.accusers[sample] == nil {
		c.accusers[sample] = map[uint64]bool{}
	}
	c.accusers[sample][r.GetKeeper()] = true
	if len(c.accusers[sample]) == 2 {
		c.falseIn, c.wrong = entry.GetIndex(), int(sample)
	}
}

// uncovered returns the samples that neither a keeper nor a committee had covered by a stamp.
func (e *epoch) uncovered(c *claim, stamp int64) []int {
	var covered [samples]bool
	for round, need := range map[uint32]int{1: firstNeed, 2: secondNeed} {
		var backers [samples]int
		p := panel{round, uint64(c.GetIndex())}
		for slot := range e.committees[p] {
			if v := e.votes[place{p, slot}]; e.countsTags() && v.mark == slotValid && v.stamp <= stamp {
				for _, s := range e.checks(place{p, slot}) {
					backers[s]++
					covered[s] = covered[s] || backers[s] >= need && s >= keepersOwn
				}
			}
		}
	}
	var bare []int
	for s, at := range c.ranAt {
		if !covered[s] && (at == 0 || at > stamp) {
			bare = append(bare, s)
		}
	}
	return bare
}
