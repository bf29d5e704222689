package main

import (
	"bytes"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// duty is what the judge's own count says of one key in a settlement.
type duty struct {
	owed, done, pace uint64
	offence          pb.Offence
}

// duties works out each key's slots, offence and pace.
func (e *epoch) duties() map[string]*duty {
	duties := map[string]*duty{}
	for key, h := range e.hosts {
		duties[key] = new(duty)
		if h.GetClaim().GetRuledFalse() {
			duties[key].offence = pb.Offence_OFFENCE_BAD_CLAIM
		}
	}
	for p, keys := range e.committees {
		c := e.claims[p.claim]
		owed := e.hasFirstCommittee(c)
		if p.round == 2 {
			owed = c.calledIn != 0 && c.GetCalledAt() <= e.GetDeadline()-e.GetParams().GetValidationMs()/4
		}
		for slot, key := range keys {
			d, checked, valid := duties[key], e.checks(place{p, slot}), e.votes[place{p, slot}].mark == slotValid
			switch {
			case !e.countsTags() || len(checked) == 0 || e.spoilt(c.ClaimRecord):
			case c.falseIn != 0:
				if valid && slices.Contains(checked, c.wrong) {
					d.offence = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM
				}
			case owed && valid:
				d.owed, d.done = d.owed+1, d.done+1
			case owed && !e.GetDutiesExcused() && (!e.backlogged || !e.delayed[place{p, slot}]):
				d.owed++
			}
		}
	}
	for key, d := range duties {
		if claim := e.hosts[key].GetClaim(); accepted(claim) && d.offence == pb.Offence_OFFENCE_UNSPECIFIED {
			d.pace = e.pace(claim)
		}
	}
	return duties
}

func (e *epoch) pace(claim *pb.ClaimRecord) uint64 {
	usualMs, workedUntil := e.GetParams().GetWorkMs(), e.GetSealAt()
	if e.GetVersion() >= 4 && !e.GetWideOpenings() && workedUntil > e.GetWorkAt()+usualMs {
		workedUntil = max(e.loggedAt(claim), e.GetWorkAt()+usualMs)
	}
	return max(claim.GetScore()*uint64(usualMs)/uint64(workedUntil-e.GetWorkAt()), 1)
}

// loggedAt returns the stamp of the first entry that has a sealed claim, under a key that was not replaced.
func (e *epoch) loggedAt(sealed *pb.ClaimRecord) int64 {
	for _, entry := range e.entries {
		for _, command := range entry.GetBatch().GetCommands() {
			if c := command.GetClaim(); bytes.Equal(c.GetRoot(), sealed.GetRoot()) && !e.takenBack[string(c.GetSignature())] {
				return entry.GetStamp()
			}
		}
	}
	return 0
}

// units returns the settings in which the table's weights were measured.
func (e *epoch) units() *pb.Params {
	if e.GetVersion() >= 4 && e.before.GetVersion() == 1 && e.before.GetTotals().GetRewarded() > 0 {
		return e.before.GetParams()
	}
	return e.before.GetTableOrigin().GetParams()
}

// capsPaces reports whether the settlement scales the weights by the keys that have weight alone.
func (e *epoch) capsPaces(duties map[string]*duty) bool {
	var staying, pace uint64
	for key, d := range duties {
		h := e.hosts[key]
		if w := h.GetSeat().GetWeight(); w > 0 && d.offence == pb.Offence_OFFENCE_UNSPECIFIED && !h.GetPayout().GetLeft() {
			staying, pace = staying+w, pace+d.pace
		}
	}
	return e.GetVersion() >= 4 && e.units().GetPuzzle() != e.GetParams().GetPuzzle() && e.GetCarriedEpochs() == 0 &&
		pace > 0 && 2*staying > e.GetSeal().GetTotalWeight()
}

// conversion returns what turns a weight of the table into the epoch's units, and the least next weight that a key
// with no pace keeps. A run changes no setting but the puzzle, and its sums are far from overflow.
func (e *epoch) conversion(duties map[string]*duty, capped bool) (convert func(uint64) uint64, floor uint64) {
	least := e.GetParams().GetMinScore()
	if e.units().GetPuzzle() == e.GetParams().GetPuzzle() {
		return func(w uint64) uint64 { return w }, max(least/16, 1)
	}
	var pace, scored, total, rows uint64
	for key, d := range duties {
		w := e.hosts[key].GetSeat().GetWeight()
		total, rows = total+w, rows+min(w, 1)
		if d.pace > 0 && (w > 0 || !capped) {
			pace, scored = pace+d.pace, scored+w
		}
	}
	var floorOver, floorUnder uint64
	over, under := pace, max(scored, total/128, 1)
	for key, d := range duties {
		if w := e.hosts[key].GetSeat().GetWeight(); capped && w > 0 && d.pace*under < over*w && 3*e.weightUpTo(duties, d.pace, w) > 2*scored {
			over, under = d.pace, w
		}
	}
	for key, d := range duties {
		w := e.hosts[key].GetSeat().GetWeight()
		if !capped || w == 0 || d.pace == 0 || scored < total/2+total/12 {
			continue
		}
		if e.weightUpTo(duties, d.pace, w) > min((total/2*2+scored)/3, scored-total/12) && (floorUnder == 0 || d.pace*floorUnder < floorOver*w) {
			floorOver, floorUnder = d.pace, w
		}
	}
	return func(w uint64) uint64 {
		return max(w*over/under, w*floorOver/max(floorUnder, 1)*4/5, w*least*rows/total, min(w, 1))
	}, 1
}

// weightUpTo returns the weight of the keys that scored, and at most at a pace for each weight.
func (e *epoch) weightUpTo(duties map[string]*duty, pace, weight uint64) (sum uint64) {
	for key, d := range duties {
		if w := e.hosts[key].GetSeat().GetWeight(); d.pace > 0 && d.pace*weight <= pace*w {
			sum += w
		}
	}
	return sum
}

// judgePay works out each fee, offence, reward and next weight by the formulas of rules 3.
func (j *judge) judgePay(e *epoch) {
	if e.GetRules() < 3 {
		return
	}
	duties, rate := e.duties(), e.GetParams().GetRewardPerUnit()
	capped := e.capsPaces(duties)
	convert, floor := e.conversion(duties, capped)
	table := map[string]uint64{}
	for _, a := range e.after.GetAccounts() {
		table[string(a.GetKey())] = a.GetWeight()
	}
	for key, d := range duties {
		h := e.hosts[key]
		got, weight := h.GetPayout(), convert(h.GetSeat().GetWeight())
		served := rate * min(weight, d.pace)
		if d.owed > 0 {
			served = served * d.done / d.owed
		}
		want := [...]uint64{d.owed, d.done, d.pace, (4*rate*d.pace + served) / 5, e.fee(h.GetClaim()), uint64(d.offence)}
		paid := [...]uint64{
			got.GetSlotsOwed(), got.GetSlotsDone(), got.GetPace(), got.GetReward(), got.GetFee(), uint64(got.GetOffence()),
		}
		j.expect("pay", paid == want, "epoch %d: %s has owed, done, pace, reward, fee and offence %v, not %v",
			e.GetNumber(), h.GetName(), paid, want)

		pace := d.pace
		if e.spoilt(h.GetClaim()) {
			pace = min(e.pace(h.GetClaim()), weight)
		}
		counted := pace
		if capped {
			counted = min(pace, 11*weight/10)
		}
		next := max((4*weight+counted)/5, min(pace, 1))
		if d.offence != pb.Offence_OFFENCE_UNSPECIFIED || got.GetLeft() || pace == 0 && next < floor {
			next = 0
		}
		// With no pace at all the table stands.
		if e.GetTotalPace() > 0 {
			j.expect("weight", got.GetNextWeight() == next && table[key] == next,
				"epoch %d: %s's next weight is %d, not %d", e.GetNumber(), h.GetName(), table[key], next)
		}
	}
}

func (e *epoch) fee(claim *pb.ClaimRecord) uint64 {
	params := e.GetParams()
	switch {
	case e.spoilt(claim):
		return 0
	case claim.GetOpenedAt() > e.GetMidpoint() && finalOutcome(claim) == pb.Outcome_OUTCOME_ABANDONED && e.failedSamples(claim) > 0:
	case claim.GetOpenedAt() != 0:
		return params.GetFee()
	case claim == nil || e.GetWideOpenings():
		return 0
	}
	return max(params.GetFee(), params.GetRewardPerUnit()*claim.GetScore()/10)
}
