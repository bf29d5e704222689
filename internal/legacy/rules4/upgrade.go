package rules4

import (
	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// AssumeBriefs lets an audit recount entries of rules 1 and 2 whose openings are pruned.
// Their votes are then held against these hashes, by claim, whatever outputs are opened.
func (l *Ledger) AssumeBriefs(hashes map[uint32]rules2.BriefHash) {
	if l.old != nil {
		l.old.AssumeBriefs(hashes)
	}
}

// replay applies an entry under rules 1 or 2.
func (l *Ledger) replay(entry *pb.Entry) (Applied, error) {
	old, err := l.old.Apply(entry)
	l.now = entry.GetStamp()
	applied := Applied{Results: old.Results}
	if old.Settled != nil {
		applied.Settled = old.Settled
	}
	applied.oldOrders = l.noteOldOrders(entry, applied)
	return applied, err
}

// upgradeTo takes the steps that lead to rules 3 or 4, unless they have been taken.
func (l *Ledger) upgradeTo(version uint32, stamp int64) error {
	if l.old != nil {
		if err := l.upgradeToRules3(stamp); err != nil {
			return err
		}
	}
	if l.rules() < version {
		l.upgradeToRules4(stamp)
	}
	return nil
}

// upgradeToRules3 moves the open epoch to rules 3, in whatever phase it is. The log itself
// says when, so every keeper and every audit does so at the same entry.
func (l *Ledger) upgradeToRules3(stamp int64) error {
	h := l.old.HandOver(stamp)
	l.old = nil
	if err := l.load(h.Before(), h.Accounts, h.Totals, h.Orders); err != nil {
		return err
	}
	l.roster, l.nextParams, l.facts, l.factsHash = h.Roster, h.NextParams, h.Facts(), h.FactsHash
	l.windows = windows{h.ValidationMs, h.EscalationMs, h.PeriodMs}
	l.clock = clock{
		lostMs: h.LostMs, graceUntil: h.GraceUntil, abandonAt: h.AbandonAt,
		pastMidpoint: h.PastMidpoint, pastSecondDeadline: h.PastSecondDeadline, pastAbandon: h.PastAbandon,
	}
	e := h.Summary()
	l.summary, l.clock.announced = e, e.GetCounts().GetCalled()
	e.Rules, e.UpgradedAt, e.CarriedEpochs = protocol.Version3, stamp, 0
	e.WideOpenings, e.InheritedVotes = e.GetPhase() >= pb.Phase_PHASE_WORK, e.GetPhase() >= pb.Phase_PHASE_VALIDATION
	// Hosts cannot vote until they too are upgraded.
	e.DutiesExcused = e.GetDutiesExcused() || e.GetPhase() >= pb.Phase_PHASE_WORK
	l.inheritLines()
	l.inheritAccounts(h, stamp)
	if e.GetPhase() >= pb.Phase_PHASE_SEALED {
		l.freeze()
		for i := range l.snapshot.members {
			l.snapshot.members[i].name = h.Name(l.snapshot.members[i].key[:])
		}
	}
	if e.GetInheritedVotes() {
		l.inheritVoting(h)
	}
	l.revise()
	return nil
}

// upgradeToRules4 changes nothing that a host acts on, so the epoch goes on as it is.
func (l *Ledger) upgradeToRules4(stamp int64) {
	l.summary.Version, l.summary.UpgradedAt = protocol.Version4, stamp
	// Earlier rules kept no trace of the orders that they refused.
	l.cutOff(allOrders)
}

// inheritAccounts takes over claims and goodbyes, and pays what rules 2 had left unpaid.
func (l *Ledger) inheritAccounts(h rules2.Handover, stamp int64) {
	for i, a := range l.bank.all {
		a.backPay = l.totals.reward(h.Accounts[i].GetUnpaid())
		l.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_BACK_PAY, Amount: int64(a.backPay), Stamp: stamp})
		a.change(func(to *holding) {
			to.score, to.root, to.leaving = h.Claims[a.key].Score, h.Claims[a.key].Root, h.Leaving[a.key]
		})
	}
}

// inheritVoting takes over openings, tallies and facts. Old votes proved no check,
// so they cover nothing. Keepers run every sample of each claim that is not final.
func (l *Ledger) inheritVoting(h rules2.Handover) {
	l.beginVoting()
	for position, m := range l.snapshot.members {
		record := h.Host(position)
		if m.row != absent {
			l.voting.voters[m.row].refused = record.GetRefusedVotes()
		}
		old := record.GetClaim()
		if old == nil {
			continue
		}
		index := old.GetIndex()
		if outputs := h.Claims[m.key].Outputs; outputs != nil {
			l.voting.open(index, outputs, old.GetOpenedAt())
		}
		first, _ := l.voting.panel(index, protocol.FirstRound)
		for slot, recorded := range old.GetFirstVotes() {
			switch position := l.voting.rounds[0].Position(uint16(slot)); recorded {
			case protocol.SlotSilent:
			case protocol.SlotValid:
				first.set(position, valid)
			default:
				first.set(position, invalid)
			}
		}
		known := status{
			verdict: old.GetVerdict(), resolution: old.GetResolution(), inherited: old,
			accepted: protocol.ClaimAccepted(old),
			evidence: evidence{rulings: old.GetRulings(), ruledFalse: old.GetRuledFalse()},
		}
		if known.accepted {
			l.counts().Accepted++
		}
		l.voting.claims[index].status = known
		l.touch(index)
	}
}
