package main

import (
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
			case !e.countsTags() || len(checked) == 0:
			case c.falseIn != 0:
				if valid && slices.Contains(checked, c.wrong) {
					d.offence = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM
				}
			case owed && valid:
				d.owed, d.done = d.owed+1, d.done+1
			case owed && !e.GetDutiesExcused():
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
	return max(claim.GetScore()*uint64(e.GetParams().GetWorkMs())/uint64(e.GetSealAt()-e.GetWorkAt()), 1)
}

// conversion returns what turns a weight of the table into the epoch's units, and the least next weight that a key
// with no pace keeps. A run changes no setting but the puzzle, and its sums are far from overflow.
func (e *epoch) conversion(duties map[string]*duty) (convert func(uint64) uint64, floor uint64) {
	least := e.GetParams().GetMinScore()
	if e.before.GetTableOrigin().GetParams().GetPuzzle() == e.GetParams().GetPuzzle() {
		return func(w uint64) uint64 { return w }, max(least/16, 1)
	}
	var pace, scored, total, rows uint64
	for key, d := range duties {
		w := e.hosts[key].GetSeat().GetWeight()
		pace, total, rows = pace+d.pace, total+w, rows+min(w, 1)
		if d.pace > 0 {
			scored += w
		}
	}
	return func(w uint64) uint64 { return max(w*pace/max(scored, total/128, 1), w*least*rows/total, min(w, 1)) }, 1
}

// judgePay works out each fee, offence, reward and next weight by the formulas of rules 3.
func (j *judge) judgePay(e *epoch) {
	if e.GetRules() < 3 {
		return
	}
	duties, rate := e.duties(), e.GetParams().GetRewardPerUnit()
	convert, floor := e.conversion(duties)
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
		next := max((4*weight+pace)/5, min(pace, 1))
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
	case claim.GetOpenedAt() != 0:
		return params.GetFee()
	case claim == nil || e.GetWideOpenings():
		return 0
	}
	return max(params.GetFee(), params.GetRewardPerUnit()*claim.GetScore()/10)
}
