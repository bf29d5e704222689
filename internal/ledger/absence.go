package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A goodbye ends a host's weight at the settlement.
// A lease or a pause excuses a host from claiming: it stays known, and comes back at full pay.
// Neither forbids anything, or keeps any voting weight. journal/leases.md has the reasons.

// A pace is usual if it falls short of the weight by at most this part.
const usualPaceDivisor = 10

func checkPause(g *pb.Goodbye) error {
	if until := g.GetPauseUntil(); until != 0 && (until < g.GetEpoch() || until-g.GetEpoch() >= protocol.MaxPauseEpochs) {
		return malformed("a pause covers 1 to %d epochs, the open one included", protocol.MaxPauseEpochs)
	}
	return nil
}

// planPause takes a goodbye that is only for some epochs, once its epoch and signer are checked.
func (s *state) planPause(a *bank.Account, until uint64) (change, error) {
	switch was := a.Read().Absence; {
	case until == was.GetPausedUntil():
		return nil, nil
	case a == nil || !s.known(a):
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has had no claim accepted lately, so a pause would keep nothing")
	case s.number() < was.GetNextPause():
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "a host may pause for one epoch in %d; this one's next pause can begin in epoch %d",
			protocol.PauseSpacing, was.GetNextPause())
	}
	next := protocol.NextPause(s.number(), until)
	return func(*Ledger) {
		a.ChangeAbsence(func(to *pb.Absence) { to.PausedUntil, to.NextPause = until, next })
	}, nil
}

// settleAbsence takes an account's absence into the next epoch, once it has been paid.
func (s *state) settleAbsence(of *bank.Account, next *pb.Account, class *classSettlement) {
	if next.GetAbsence() == nil {
		return
	}
	// A key with neither weight nor claim has no payout.
	now, p := s.number(), &pb.Payout{Left: of.Read().Leaving, Banned: s.bankView().BannedNext(of)}
	class.excuse(p, of)
	if of.Position != bank.Absent {
		p = s.payouts[of.Position]
	}
	if p.GetExcused() && next.GetWeightedEpoch() <= now && protocol.Known(next.GetWeightedEpoch(), now) {
		next.WeightedEpoch++
	}
	next.Absence = protocol.EditAbsence(next.GetAbsence(), func(a *pb.Absence) {
		a.ExcusedWeight = 0
		if stays(p) && protocol.Known(next.GetWeightedEpoch(), now+1) {
			a.ExcusedWeight = nextExcusedWeight(p, s.endOf(of))
		}
		a.Unscaled = (a.GetUnscaled() || class.unscaled) && a.GetExcusedWeight() > 0 && p.GetPace() == 0
		if !stays(p) || a.GetLeasedUntil() <= now {
			a.LeasedUntil = 0
		}
		if !stays(p) || a.GetPausedUntil() <= now {
			a.PausedUntil = 0
		}
		if !stays(p) || a.GetAwaitedUntil() <= now || p.GetPace() > 0 {
			a.AwaitedUntil = 0
		}
		if a.GetNextPause() <= now+1 {
			a.NextPause = 0
		}
	})
}

// nextExcusedWeight takes up all the weight that an excused epoch costs, and gives it back as fast as the weight returns.
// A pace near the usual one needs no excuse, or a lease would pay a host by its best epochs.
func nextExcusedWeight(p *pb.Payout, end court.End) uint64 {
	excused, paid := p.GetExcusedWeight(), protocol.PaidWeight(p)
	if end == court.Spoilt {
		return excused // no weight returns by such a claim
	}
	// Less than the usual weight returns where paces are capped, or the table has only stood.
	usual := protocol.NextWeight(p.GetWeight(), min(p.GetPace(), paid))
	heldBack := usual - min(usual, p.GetNextWeight())
	fading := min(excused, protocol.NextWeight(excused, 0)+heldBack)
	if !p.GetExcused() || p.GetPace() >= paid-paid/usualPaceDivisor {
		return fading
	}
	return max(fading, paid-min(paid, p.GetNextWeight()))
}

// excuse notes an account's absence in its payout, which has its pace.
func (s *classSettlement) excuse(p *pb.Payout, a *bank.Account) {
	h := a.Held()
	p.Excused = stays(p) && protocol.Excused(h.Absence, s.epoch.number())
	switch {
	case h.Absence.GetAwaitedUntil() > 0 && a.ClassWith(h) != a.Class && !s.params().GetTrial():
		p.ExcusedWeight = p.GetPace() // the list that went live did not say which class it would join
	case h.Absence.GetExcusedWeight() == 0:
	case a.ClassWith(h) != a.Class: // it is worth nothing in another class
	case p.GetPace() > 0 && (s.unscaled || h.Absence.GetUnscaled()):
		p.ExcusedWeight = p.GetPace()
	default:
		p.ExcusedWeight = s.convert(h.Absence.GetExcusedWeight())
	}
}

// planGoodbye notes that a key leaves at settlement. A key with no weight, claim
// or allowance has nothing to leave, and so cannot use goodbyes to fill the log.
func (s *state) planGoodbye(g *pb.Goodbye) (change, error) {
	if err := s.needEpoch(g.GetEpoch()); err != nil {
		return nil, err
	}
	a := s.bank.Of(g.GetHost())
	if err := a.CheckSigner(g.GetSigner()); err != nil {
		return nil, err
	}
	if g.GetPauseUntil() != 0 {
		return s.planPause(a, g.GetPauseUntil())
	}
	h := a.Read()
	if g.GetMoves() {
		if err := s.checkDestination(g.GetTo()); err != nil || a == nil || a.ClassWith(&h) == g.GetTo() {
			return nil, err
		}
	}
	endsAllowance := (h.Moving || h.FundedIn > 0 && g.GetFundedIn() == h.FundedIn) && !g.GetMoves() && s.hasRules6()
	if a == nil || a.Weight == 0 && h.Score == 0 && a.Allowance() == 0 || h.Leaving && !endsAllowance {
		return nil, nil
	}
	return func(*Ledger) {
		a.Change(func(h *bank.Holding) { h.Leaving, h.Moving, h.FundedIn = true, g.GetMoves(), 0 })
	}, nil
}
