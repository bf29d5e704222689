package promise

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// claimsInTime are the behaviours with which a host makes and opens a true claim, however it votes.
var claimsInTime = []scenario.Behaviour{scenario.Honest, scenario.Silent, scenario.Slow, scenario.Rogue}

// faultsCostNothing judges a run whose faults may cost no running honest host its place in the table or its pay.
// It leaves out only the epochs of a module that the rig has broken, and what a ban in the log takes.
func faultsCostNothing(r *run, result *Result) {
	if !slices.ContainsFunc(r.Faults, func(e *history.Event) bool { return e.GetFault().GetKeepsPlaces() }) {
		return
	}
	for rec := range r.settled(result) {
		kind := rec.summary.GetParams().GetPuzzle()
		if !slices.ContainsFunc(r.Faults, func(e *history.Event) bool { return e.GetFault().GetBrokenPuzzle() == kind }) {
			checkPlacesAndPay(r, rec, result)
		}
	}
}

func checkPlacesAndPay(r *run, rec *record, result *Result) {
	bans := rec.bans()
	for index := range uint32(len(r.Roles)) {
		role := r.Roles[index]
		behaviour, h := role.BehaviourIn(rec.Number), rec.hosts[string(role.GetKey())]
		if !slices.Contains(claimsInTime, behaviour) || r.endsWeights(rec.classes[h.GetClass()]) || h.GetClaim() == nil && bans.mayKeepOut(role.GetKey()) {
			continue
		}
		result.Checked++
		switch payout := h.GetPayout(); {
		case !history.Accepted(h.GetClaim()) || payout.GetNextWeight() == 0 && !bans.isBanned(role.GetKey()):
			result.broken(rec.Number, "honest %s lost its claim or its weight: %s", role.GetName(), describe(history.Closing(h.GetClaim())))
		case behaviour == scenario.Honest && payout.GetSlotsDone() != payout.GetSlotsOwed():
			result.broken(rec.Number, "honest %s was paid for %d of its %d slots", role.GetName(), payout.GetSlotsDone(), payout.GetSlotsOwed())
		}
	}
}
