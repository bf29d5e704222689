package host

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Status is where a host stands in the open epoch.
type Status struct {
	// Epoch is nil until the host has heard from a keeper. It must not be changed.
	Epoch   *pb.Epoch
	Account *pb.Account
	// Left is the time to the seal or the deadline, whichever is next.
	Left time.Duration
	// Silence is the time since a keeper last answered a Watch, to within seconds.
	Silence time.Duration
	// Units have been computed, and Score is claimed on the record.
	Units, Score uint64
	Opened       bool
	// Duties are the claims on whose first committee the host sits, and Voted
	// those that need no more from it.
	Duties, Voted int
	// Behind is set while the checks will not be finished by the deadline.
	Behind bool
	// Twin is set if another process has used the key in this epoch or the last.
	Twin bool
	// RestartCost says what downtime would cost now. It is empty when a restart is safe.
	RestartCost string
}

// Counters returns the counts of all epochs whose plan has none of its own.
func (h *Host) Counters() *Counters { return &h.counters }

// Status returns where the host stands. It is safe to call at any time.
func (h *Host) Status() Status {
	h.mu.Lock()
	v, t := h.view.Load(), h.term.Load()
	h.mu.Unlock()
	if t == nil {
		return Status{}
	}
	e, now, twin := v.epoch, v.clock.now(), h.twinEpoch.Load()
	s := Status{
		Epoch: e, Account: v.standing.GetAccount(), Left: millis(max(max(e.GetSealAt(), e.GetDeadline())-now, 0)),
		Silence: time.Since(v.clock.readAt),
		Units:   t.units.Load(), Score: t.score.Load(), Opened: t.opened.Load(), Twin: twin > 0 && twin+1 >= e.GetNumber(),
	}
	owesVotes := t.validator.Load().report(&s, now <= e.GetMidpoint())
	switch phase := e.GetPhase(); {
	case phase < pb.Phase_PHASE_WORK || phase == pb.Phase_PHASE_SETTLED:
	case phase <= pb.Phase_PHASE_SEALED:
		s.RestartCost = "work stops while the host is down, and it must be back to open its claim and vote after the seal"
	case v.standing.GetScore() > 0 && !s.Opened:
		s.RestartCost = "the claim is not opened yet, and an unopened claim loses its bond"
	case owesVotes:
		s.RestartCost = "votes are still owed, and those not sent by the deadline cost their share of the reward"
	}
	return s
}

// report fills in the duties, and says whether any is outstanding. Past the
// midpoint, claims that are still unopened are nobody's duty.
func (v *validator) report(s *Status, beforeMidpoint bool) (owesVotes bool) {
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	s.Duties, s.Voted, s.Behind = max(v.duties, 0), v.voted, v.behind
	owed := 0
	for _, l := range v.lanes {
		if owed += l.inHand; beforeMidpoint || l.round == protocol.SecondRound {
			owed += len(l.pending) + l.fetching
		}
	}
	for _, box := range v.boxes {
		owed += len(box.votes) + box.sending
	}
	return owed > 0 || v.duties < 0
}
