package promise

import (
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// honestBondsStay checks P10. A host is honest in an epoch unless it cheats
// there, however silent, absent, shut out or dead it is. No settlement may burn
// an honest host's bond or keep it locked once the host is gone. A bond could also
// vanish unannounced, so each host's funds are followed from its first balance,
// through every payout, to the account that it has at the end.
func honestBondsStay(r *run, result *Result) {
	statementsAddUp(r, result)
	due := map[string]uint64{}
	for key, role := range r.roles {
		if role.Funds != nil {
			due[key] = role.GetFunds()
		}
	}
	var epochs uint64
	for rec := range r.settled(result) {
		epochs++
		if rec.Number != epochs {
			clear(due) // after an epoch that was not seen, nobody's funds are known
		}
		for _, key := range slices.Sorted(maps.Keys(rec.hosts)) {
			role, h := r.roles[key], rec.hosts[key]
			if role != nil && !risksBond(role, rec.Number) {
				checkPayout(rec, role, h, due[key], result)
			}
			if _, followed := due[key]; followed {
				due[key] = h.GetPayout().GetBalance() + h.GetPayout().GetBond()
			}
		}
	}
	if epochs == uint64(len(r.records)) {
		checkAccounts(r, due, result)
	}
}

// risksBond is false for a lazy host: a guessed tag is never valid, and so backs no false claim.
func risksBond(role *history.Role, epoch uint64) bool {
	return role.Cheats(epoch) && role.BehaviourIn(epoch) != scenario.Lazy
}

// checkPayout judges the settlement of an honest host that held at least before.
func checkPayout(rec *record, role *history.Role, h *pb.HostRecord, before uint64, result *Result) {
	result.Checked++
	p, name := h.GetPayout(), role.GetName()
	fee := rec.classes[h.GetClass()].fee(h.GetClaim())
	switch after := p.GetBalance() + p.GetBond(); {
	case p.GetBurnt() > 0 || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED:
		result.broken(rec.Number, "honest %s had %d burnt for %v (its claim: %v)",
			name, p.GetBurnt(), p.GetOffence(), history.Closing(h.GetClaim()).GetOutcome())
	case before > 0 && after+fee < before+p.GetReward():
		result.broken(rec.Number, "honest %s held %d, owed a fee of %d and was paid %d, but is left with %d",
			name, before, fee, p.GetReward(), after)
	case (p.GetLeft() || p.GetNextWeight() == 0) && p.GetBond() > 0:
		result.broken(rec.Number, "honest %s is out of the table, and its bond of %d is still locked", name, p.GetBond())
	}
}

// checkAccounts compares the accounts after the last epoch with what the payouts left each host.
func checkAccounts(r *run, due map[string]uint64, result *Result) {
	last := r.records[len(r.records)-1]
	unread := maps.Clone(due)
	for _, o := range last.Observers {
		for _, a := range o.Accounts {
			key := string(a.GetKey())
			delete(unread, key)
			if _, followed := due[key]; !followed || risksBond(r.roles[key], last.Number) {
				continue
			}
			result.Checked++
			switch held := a.GetBalance() + a.GetBond(); {
			case held < due[key]:
				result.broken(last.Number, "the account of honest %s holds %d, and its payouts leave it %d",
					r.label(a.GetKey()), held, due[key])
			case a.GetWeight() == 0 && a.GetBond() > 0:
				result.broken(last.Number, "the account of honest %s has no weight, and a bond of %d still locked",
					r.label(a.GetKey()), a.GetBond())
			}
		}
	}
	if len(unread) > 0 {
		result.unproven("the accounts of %d hosts were not read after the last epoch", len(unread))
	}
}
