package ledger

import (
	"bytes"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// From rules 7 on, a roster's order carries its deals, and the state keeps them. So every keeper gets its share from the same
// deals, which the operator has checked and signed, however late it comes. The rules do not read them. journal/logged-deals.md has the reasons.

// These are more than a deal and an escrow take among protocol.MaxKeepers.
const maxDealBytes, maxEscrowBytes = 4 << 10, 16 << 10

// DealingOf returns what gives the keepers of the roster in force, or of the next, their shares. It is nil if the record has none.
func (v *View) DealingOf(r *pb.Roster) *pb.Dealing { return v.dealingOf(r.GetGeneration()) }

func (s *state) dealingOf(generation uint64) *pb.Dealing {
	switch generation {
	case s.roster.GetGeneration():
		return s.dealing
	case s.nextRoster.GetGeneration():
		return s.nextDealing
	}
	return nil
}

// checkDealing refuses a change of keepers without its deals, and deals with anything else. That depends on the state, so it is no malformed order.
func (s *state) checkDealing(o *pb.Order) error {
	r, d := o.GetRoster(), o.GetDealing()
	changesKeepers := r != nil && !protocol.IsProposal(r) && r.GetGeneration() != s.roster.GetGeneration()
	switch {
	case !s.hasRules7() || !changesKeepers && d == nil:
		return nil
	case !changesKeepers:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "only a change of keepers has a dealing")
	case d == nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "a change of keepers needs its dealing: give it with a program that knows rules %d", protocol.Version7)
	case !slices.EqualFunc(d.GetOldCommits(), s.roster.GetCommits(), bytes.Equal) || len(d.GetDeals()) != len(d.GetOldCommits()):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "a dealing has the commits of the roster in force, and as many deals")
	case slices.ContainsFunc(d.GetDeals(), func(deal []byte) bool { return len(deal) > maxDealBytes }):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "a deal has at most %d bytes", maxDealBytes)
	}
	return checkEscrows(d, r)
}

func checkEscrows(d *pb.Dealing, r *pb.Roster) error {
	byKeeper := map[uint64]int{}
	for _, e := range d.GetEscrows() {
		byKeeper[e.GetKeeper()]++
		if protocol.FindKeeper(r.GetKeepers(), e.GetKeeper()) == nil || byKeeper[e.GetKeeper()] > len(d.GetDeals()) || len(e.GetPiece()) > maxEscrowBytes {
			return pb.Refuse(pb.Reason_REASON_CONFLICT, "each keeper of the roster has at most one escrow a deal, of at most %d bytes", maxEscrowBytes)
		}
	}
	return nil
}

// planConfirmation drops a keeper's escrows, which would otherwise be in every checkpoint.
func (s *state) planConfirmation(c *pb.Confirmation) change {
	was := s.dealingOf(c.GetGeneration())
	isOwn := func(e *pb.Escrow) bool { return e.GetKeeper() == c.GetKeeper() }
	if !slices.ContainsFunc(was.GetEscrows(), isOwn) {
		return nil
	}
	now := &pb.Dealing{OldCommits: was.GetOldCommits(), Deals: was.GetDeals(), Escrows: slices.DeleteFunc(slices.Clone(was.GetEscrows()), isOwn)}
	return func(l *Ledger) {
		if c.GetGeneration() == l.roster.GetGeneration() {
			l.dealing = now
		} else {
			l.nextDealing = now
		}
	}
}
