package explain

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// twin is a host as it would have fared without the incident.
type twin struct {
	IncidentLoss
	// gain is what the real host got because the incident left it more of a pool.
	gain  uint64
	class string
	// paces, done and owed are of its usual epochs.
	paces      []uint64
	done, owed uint64
	// stopped says that it made no claim in the epoch before the incident or since, or has shown no pace.
	stopped bool
	// pace is its usual one. weight is the twin's in the next epoch, and realWeight the host's.
	pace, weight, realWeight uint64
	// least is the lowest pace that is ordinary for it, and dipped says that it has had such a one below its usual pace.
	least  uint64
	dipped bool
	// doubt says why the record allows another pace, if it does.
	doubt string
	// due is the epoch in which its excuse is over. missedReturn says that it then had no pace, and no usual one.
	due          uint64
	missedReturn bool
	// host is the real one in the latest epoch, or nil if it had no part there.
	host *pb.HostRecord
	// away says that an excuse or a ban covered that epoch.
	away bool
}

func (t *twin) clone() *twin {
	c := *t
	c.paces = slices.Clone(t.paces)
	return &c
}

// follow takes the real host's part in an epoch. One whose weight has faded has no record, and stays away if it was.
func (t *twin) follow(past *pastEpoch, key protocol.Key) {
	host := past.hosts[key]
	if host != nil && host.GetClass() != t.class {
		t.end()
		t.class = host.GetClass()
	}
	t.host = host
	if host == nil {
		t.away = t.away || past.sentAway[key]
	} else {
		t.away = host.GetPayout().GetExcused() || host.GetClaim() == nil && past.barred[key]
	}
}

// end is for a host whose weight has ended for reasons of its own.
func (t *twin) end() {
	*t = twin{IncidentLoss: t.IncidentLoss, gain: t.gain, class: t.class, doubt: t.doubt, missedReturn: t.missedReturn}
}

// observe takes an epoch before the incident. A host that was excused in all has its kept weight for a pace.
func (t *twin) observe(e *pb.Epoch) {
	p := t.host.GetPayout()
	if hasUnits(e) && (p != nil || !t.away) {
		t.weight, t.realWeight = nextPaidWeight(p), nextPaidWeight(p)
	}
	switch {
	case p.GetPace() > 0:
		t.stopped = false
		t.learn(p)
	case !t.away:
		t.stopped = t.host.GetClaim() == nil || len(t.paces) == 0
	case len(t.paces) == 0 && p != nil && hasUnits(e):
		t.pace = protocol.PaidWeight(p)
	}
}

// learn takes a usual epoch.
func (t *twin) learn(p *pb.Payout) {
	t.paces = append(t.paces, p.GetPace())
	t.setUsual(t.paces[max(len(t.paces)-recentEpochs, 0):])
	t.done += p.GetSlotsDone()
	t.owed += p.GetSlotsOwed()
}

// resume lets a host that had stopped, or has shown no pace, count from its first claim in the incident.
func (t *twin) resume() {
	if p := t.host.GetPayout(); p.GetPace() > 0 && len(t.paces) == 0 {
		t.learn(p)
	}
	if t.host.GetClaim() != nil && len(t.paces) > 0 {
		t.stopped = false
	}
}

// atFault reports whether the host spoilt its own claim, or chose to make none.
func (t *twin) atFault() bool {
	c, p := t.host.GetClaim(), t.host.GetPayout()
	return p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || c.GetRuledFalse() || c == nil && (p.GetLeft() || p.GetBanned())
}

// paceNow returns the twin's pace in the latest epoch.
func (t *twin) paceNow() uint64 {
	shown := t.host.GetPayout().GetPace()
	if t.stopped || t.away || t.atFault() || t.least > 0 && shown >= t.least {
		return shown
	}
	return max(t.pace, shown)
}

// play takes an epoch of the incident, which pays the twins at a rate.
func (t *twin) play(e *pb.Epoch, rate protocol.Rate) {
	p, pace := t.host.GetPayout(), t.paceNow()
	if e.GetParams().GetTrial() {
		t.weight, t.realWeight = 0, 0
		return
	}
	t.dipped = t.dipped || 0 < t.least && t.least <= pace && pace < t.pace
	t.missedReturn = t.missedReturn || e.GetNumber() == t.due && t.pace == 0 && p.GetPace() == 0 && !t.atFault()
	weight := t.weight
	if hasUnits(e) {
		weight = max(weight, protocol.PaidWeight(p))
	}
	if pace > 0 {
		t.price(e, rate, pace, weight)
	}
	switch {
	case p == nil && t.away:
	case pace > 0 && pace == p.GetPace() && weight == protocol.PaidWeight(p): // nothing has set the two apart
		t.weight, t.realWeight = nextPaidWeight(p), nextPaidWeight(p)
	case p.GetExcused() && pace < weight:
		t.weight, t.realWeight = weight, nextPaidWeight(p)
	default:
		t.weight, t.realWeight = nextOfParts(weight, p.GetExcusedWeight(), pace), nextPaidWeight(p)
	}
}

// nextOfParts is NextWeight for a weight of which a part is excused. The rules round each part by itself.
func nextOfParts(weight, excused, pace uint64) uint64 {
	return protocol.NextWeight(beyond(weight, excused), pace) + protocol.NextWeight(min(weight, excused), 0)
}

// nextPaidWeight returns the weight by which the next epoch pays a host. An excuse keeps it whole.
func nextPaidWeight(p *pb.Payout) uint64 {
	next := p.GetNextWeight() + protocol.NextWeight(p.GetExcusedWeight(), 0)
	if p.GetExcused() {
		return max(next, protocol.PaidWeight(p))
	}
	return next
}

// price adds what the twin earns beyond the real host in an epoch.
func (t *twin) price(e *pb.Epoch, rate protocol.Rate, pace, weight uint64) {
	p := t.host.GetPayout()
	done, owed := t.usualDuties(p)
	full := rate.Reward(pace, weight, done, owed)
	switch fee, paidWeight := e.GetParams().GetFee(), protocol.PaidWeight(p); {
	case t.host.GetClaim() == nil:
		t.Unclaimed += beyond(full, fee)
	case p.GetPace() == 0:
		t.Unchecked += beyond(full+p.GetFee(), fee)
	default:
		asItDid := rate.Reward(p.GetPace(), paidWeight, p.GetSlotsDone(), p.GetSlotsOwed())
		withVotes, withPace := rate.Reward(p.GetPace(), paidWeight, done, owed), rate.Reward(pace, paidWeight, done, owed)
		t.gain += beyond(p.GetReward(), asItDid)
		t.Votes += beyond(withVotes, asItDid)
		t.LowScore += withPace - withVotes
		t.Weight += beyond(full, withPace)
	}
}

// usualDuties returns the share of its slots that the twin does: its usual one, or the real host's if that is more, has wrong votes or is excused.
func (t *twin) usualDuties(p *pb.Payout) (done, owed uint64) {
	didMore := p.GetPace() > 0 && p.GetSlotsDone()*t.owed >= t.done*p.GetSlotsOwed() && (t.owed > 0 || p.GetSlotsOwed() == 0)
	if didMore || p.GetWrongVotes() > 0 || t.away {
		return p.GetSlotsDone(), p.GetSlotsOwed()
	}
	return t.done, t.owed
}

func beyond(a, b uint64) uint64 { return a - min(a, b) }

// playRecovery plays the epochs after the last at the usual pace, until the real weight has stopped rising.
// rates has the last epoch's and those that are known since.
func (t *twin) playRecovery(last *pb.Epoch, rates []protocol.Rate) {
	if t.stopped {
		return
	}
	p := t.host.GetPayout()
	pace, faded, excused := max(t.pace, p.GetPace()), t.realWeight, protocol.NextWeight(p.GetExcusedWeight(), 0)
	// A table that only stands, since it would be empty, carries nothing into the next.
	carries := hasUnits(last)
	for since := 1; faded < min(t.weight, pace); since++ {
		rate := rates[min(since, len(rates)-1)]
		t.LaterWeight += rate.Reward(pace, t.weight, t.done, t.owed) - rate.Reward(pace, faded, t.done, t.owed)
		next := nextOfParts(faded, excused, pace)
		if !carries {
			next, carries = protocol.NextWeight(0, pace), true
		}
		if next == faded && excused == 0 {
			return
		}
		faded, t.weight, excused = next, nextOfParts(t.weight, excused, pace), protocol.NextWeight(excused, 0)
	}
}

// net returns the loss less the gain, which comes off the causes in their order.
func (t *twin) net() IncidentLoss {
	loss, gain := t.IncidentLoss, t.gain
	for _, cause := range []*uint64{&loss.Unclaimed, &loss.Unchecked, &loss.LowScore, &loss.Votes, &loss.Weight, &loss.LaterWeight} {
		*cause, gain = beyond(*cause, gain), beyond(gain, *cause)
	}
	return loss
}
