package ledger

import (
	"fmt"

	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A lease or a pause excuses a host from claiming: it stays known, and comes back at full pay.
// Neither forbids anything, or keeps any voting weight. journal/leases.md has the reasons.

// A pace is usual if it falls short of the weight by at most this part.
const usualPaceDivisor = 10

func checkLeases(leases []*pb.Lease) error {
	if len(leases) > protocol.MaxLeases {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an order holds at most %d leases, not %d; split it", protocol.MaxLeases, len(leases))
	}
	for _, lease := range leases {
		if lease.GetEpochs() > protocol.MaxLeaseEpochs {
			return malformed("a lease is for at most %d epochs, not %d", protocol.MaxLeaseEpochs, lease.GetEpochs())
		}
		if err := checkKey(lease.GetHost()); err != nil {
			return err
		}
	}
	return nil
}

// leaseSubjects returns the cutoffs by which an old order cannot undo a host's later lease.
func leaseSubjects(o *pb.Order) (subjects []string) {
	for _, lease := range o.GetLeases() {
		subjects = append(subjects, fmt.Sprintf("lease %x", lease.GetHost()))
	}
	return subjects
}

func (s *state) needLeasedAccounts(o *pb.Order) error {
	for _, lease := range o.GetLeases() {
		if s.bank.of(lease.GetHost()) == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account, so it cannot be leased", lease.GetHost())
		}
	}
	return nil
}

func (l *Ledger) lease(o *pb.Order) {
	notify := l.leaseNotifier(o.GetId())
	for _, lease := range o.GetLeases() {
		until := protocol.FirstNotBegun(l.summary) + lease.GetEpochs() - 1
		host := l.bank.of(lease.GetHost())
		l.remember(host)
		host.changeAbsence(func(a *pb.Absence) {
			if lease.GetEpochs() > 0 || until < a.GetLeasedUntil() {
				a.LeasedUntil = until
				notify(host, until)
			}
		})
	}
}

func (a *account) changeAbsence(edit func(*pb.Absence)) {
	a.change(func(h *holding) { h.absence = protocol.EditAbsence(h.absence, edit) })
}

func checkPause(g *pb.Goodbye) error {
	if until := g.GetPauseUntil(); until != 0 && (until < g.GetEpoch() || until-g.GetEpoch() >= protocol.MaxPauseEpochs) {
		return malformed("a pause covers 1 to %d epochs, the open one included", protocol.MaxPauseEpochs)
	}
	return nil
}

// planPause takes a goodbye that is only for some epochs, once its epoch and signer are checked.
func (s *state) planPause(a *account, until uint64) (change, error) {
	switch was := a.read().absence; {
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
		a.changeAbsence(func(to *pb.Absence) { to.PausedUntil, to.NextPause = until, next })
	}, nil
}

// settleAbsence takes an account's absence into the next epoch, once it has been paid.
func (s *state) settleAbsence(of *account, next *pb.Account, class *classSettlement) {
	if next.GetAbsence() == nil {
		return
	}
	// A key with neither weight nor claim has no payout.
	now, p := s.number(), &pb.Payout{Left: of.read().leaving, Banned: s.bannedNext(of)}
	class.excuse(p, of)
	if of.position != absent {
		p = s.payouts[of.position]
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
func (s *classSettlement) excuse(p *pb.Payout, a *account) {
	h := a.holding.Load()
	p.Excused = stays(p) && protocol.Excused(h.absence, s.epoch.number())
	switch {
	case h.absence.GetAwaitedUntil() > 0 && a.classWith(h) != a.class && !s.params().GetTrial():
		p.ExcusedWeight = p.GetPace() // the list that went live did not say which class it would join
	case h.absence.GetExcusedWeight() == 0:
	case a.classWith(h) != a.class: // it is worth nothing in another class
	case p.GetPace() > 0 && (s.unscaled || h.absence.GetUnscaled()):
		p.ExcusedWeight = p.GetPace()
	default:
		p.ExcusedWeight = s.convert(h.absence.GetExcusedWeight())
	}
}
