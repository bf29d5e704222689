package rules2

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Handover is the state of the open epoch, from which later rules go on.
type Handover struct {
	*Epoch
	Roster     *pb.Roster
	NextParams *pb.Params
	Orders     []*pb.PastOrder
	FactsHash  []byte
	Totals     *pb.Totals
	Accounts   []*pb.Account
	Claims     map[protocol.Key]Claim
	Leaving    map[protocol.Key]bool

	ValidationMs, EscalationMs, PeriodMs          int64
	LostMs, AbandonAt, GraceUntil                 int64
	PastMidpoint, PastSecondDeadline, PastAbandon bool
}

// Claim is what a host has posted in the open epoch.
type Claim struct {
	Score uint64
	Root  [32]byte
	// Outputs is nil while it is unopened.
	Outputs []byte
}

// HandOver ends this ledger at the stamp of the first entry of later rules.
func (l *Ledger) HandOver(stamp int64) Handover {
	if l.rules < protocol.Version2 {
		l.upgrade(stamp)
	}
	e := l.epoch
	h := Handover{
		Epoch: e, Roster: l.roster, NextParams: l.nextParams,
		Orders: l.orders, FactsHash: l.factsHash, Totals: l.bank.totals(), Leaving: e.leaving,
		Claims:       make(map[protocol.Key]Claim, len(e.claims)),
		ValidationMs: e.windows.validationMs, EscalationMs: e.windows.escalationMs, PeriodMs: e.windows.periodMs,
		LostMs: e.clock.lostMs, AbandonAt: e.clock.abandonAt, GraceUntil: e.graceUntil,
		PastMidpoint: e.clock.pastMidpoint, PastSecondDeadline: e.clock.pastSecondDeadline, PastAbandon: e.clock.pastAbandon,
	}
	for _, a := range l.bank.byKey {
		h.Accounts = append(h.Accounts, a.message())
	}
	slices.SortFunc(h.Accounts, compareAccounts)
	for key, c := range e.claims {
		h.Claims[key] = Claim{c.score, c.root, c.outputs}
	}
	return h
}
