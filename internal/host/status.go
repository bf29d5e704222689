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
	// OwnerChanging is set while its owner's key or recovery key is about to be replaced.
	OwnerChanging bool
	// Left is the time until the epoch is due, is sealed or has its deadline, whichever is next.
	Left time.Duration
	// NextWork is the least time until another work phase begins.
	NextWork time.Duration
	// Silence is the time since a keeper last answered a Watch, to within seconds, or since the start if none has.
	Silence time.Duration
	// Units have been computed, and Score is claimed on the record.
	Units, Score uint64
	Opened       bool
	// Duties are the claims on whose first committee the host sits, and Voted
	// those that need no more from it.
	Duties, Voted int
	// Behind is set while the checks will not be finished by the deadline.
	Behind bool
	// ShortOfFunds is set if the funds limited the last sealed score, or cover no claim that the host would make now.
	ShortOfFunds bool
	// Twin is set if another process has used the key in this epoch or the last.
	Twin bool
	// Leaving is set while the owner wants the key to stay out, and Gone once it has no weight, claim or bond.
	Leaving, Gone bool
	// Outdated is set while the network follows other rules than this program.
	Outdated bool
	// JobStuck is set while a customer's job cannot be resumed.
	JobStuck bool
	// RestartCost says what downtime would cost now. It is empty when a restart is safe.
	RestartCost string
}

// Counters returns the counts of all epochs whose plan has none of its own.
func (h *Host) Counters() *Counters { return &h.counters }

// Status returns where the host stands. It is safe to call at any time.
func (h *Host) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	v, t := h.view.Load(), h.epochRun.Load()
	s := Status{Leaving: v.leaving, Outdated: v.rulesDiffer, Silence: time.Since(h.started)}
	s.JobStuck = h.config.Job != nil && h.config.Job.Failing()
	if t == nil {
		return s
	}
	e, now, twin := v.epoch, v.clock.now(), h.twinEpoch.Load()
	s.Epoch, s.Account, s.Silence = e, v.standing.GetAccount(), time.Since(v.clock.readAt)
	s.Left = millis(max(protocol.NotBefore(e), e.GetSealAt(), e.GetDeadline(), now) - now)
	s.NextWork = s.Left
	if e.GetPhase() >= pb.Phase_PHASE_WORK {
		s.NextWork = millis(nextWorkAt(e, now) - now)
	}
	s.Units, s.Score, s.Opened = t.units.Load(), t.score.Load(), t.opened.Load()
	s.ShortOfFunds = t.shortOfFunds(v)
	s.Twin = twin > 0 && twin+1 >= e.GetNumber()
	s.OwnerChanging = v.standing.GetOwnerChanging()
	s.Gone = v.leaving && !t.hasClaim(v) && holdsNothing(s.Account)
	owesVotes := t.validator.report(&s)
	switch phase := e.GetPhase(); {
	case phase < pb.Phase_PHASE_WORK || phase == pb.Phase_PHASE_SETTLED || s.Gone || s.Outdated:
	case phase <= pb.Phase_PHASE_SEALED && t.staysOut(v):
		s.RestartCost = "the host must be back to vote after the seal"
	case phase <= pb.Phase_PHASE_SEALED:
		s.RestartCost = "work stops while the host is down, and it must be back to open and vote after the seal"
	case v.standing.GetScore() > 0 && !s.Opened && !t.givenUp.Load():
		s.RestartCost = "the claim is not opened yet, and an unopened claim loses its fee and earns nothing"
	case owesVotes:
		s.RestartCost = "votes are still owed, and those that are not sent cost their share of the pay"
	}
	return s
}

// report fills in the duties, and says whether any is outstanding.
func (v *validator) report(s *Status) (owesVotes bool) {
	if v == nil {
		return false
	}
	if r := v.first; r != nil {
		r.mu.Lock()
		s.Duties, s.Voted, s.Behind = r.duties, r.finished, r.backlog.behind && r.ctx.Err() == nil
		r.mu.Unlock()
	}
	return v.first.owesVotes() || v.second.owesVotes()
}

// owesVotes reports whether a round has duties in hand, or any that the record has yet to brief or call done.
func (r *round) owesVotes() bool {
	if r == nil || r.ctx.Err() != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.drawn || r.unchecked+len(r.box.tasks)+r.box.sending+r.sweepsOutOfTurn > 0 || r.fetching
}

// nextWorkAt returns the earliest time of the work phase that follows an epoch's.
func nextWorkAt(e *pb.Epoch, now int64) int64 {
	if e.GetParams().GetSurprise() {
		return expectedDeadline(e, now)
	}
	due := e.GetDueAt()
	if due == 0 {
		due = now
	}
	return max(due+protocol.PeriodMs(e.GetParams()), expectedDeadline(e, now))
}
