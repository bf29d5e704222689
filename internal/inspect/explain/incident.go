package explain

import (
	"bytes"
	"context"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// UsualEpochs is how many epochs before an incident show what is usual for a host.
const UsualEpochs = 5

// IncidentLoss is what an incident cost one host, net of fees, by cause. journal/month.md has the method.
type IncidentLoss struct {
	Key []byte
	// Unclaimed is for epochs with no claim, and Unchecked for claims that were not opened or could not be checked.
	Unclaimed, Unchecked, LowScore, Votes uint64
	// Weight is what its faded weight cost it during the incident, and LaterWeight what that costs until it is back.
	Weight, LaterWeight uint64
}

// Total adds up the causes.
func (l IncidentLoss) Total() uint64 {
	return l.Unclaimed + l.Unchecked + l.LowScore + l.Votes + l.Weight + l.LaterWeight
}

// twin is a host as it would have fared without the incident.
type twin struct {
	IncidentLoss
	class string
	// paces, done and owed are of its usual epochs.
	paces      []uint64
	done, owed uint64
	// missed counts those with no pace and no excuse.
	missed  int
	stopped bool
	// These are the twin's, in the units of params.
	pace, weight uint64
	params       *pb.Params
	// last is the real host's latest payout, or nil if it had no part in the epoch.
	last *pb.Payout
}

// Incident returns what settled epochs first to last cost each host that lost anything, in order of key, and how many hosts had stopped before.
// It reads no later epoch, so the answer never changes. It tells progress of each of those epochs.
func Incident(ctx context.Context, c *client.Client, first, last uint64, progress func(epochs uint64)) (_ []IncidentLoss, stopped int, _ error) {
	x := incident{first: first, twins: map[protocol.Key]*twin{}}
	for number := first - min(first-1, UsualEpochs); number <= last; number++ {
		found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
		if err != nil {
			return nil, 0, err
		}
		if number >= first {
			if x.barred, err = barredFrom(ctx, c, found.GetEpoch()); err != nil {
				return nil, 0, err
			}
		}
		hosts := map[protocol.Key]*pb.HostRecord{}
		for host, err := range c.Hosts(ctx, number) {
			if err != nil {
				return nil, 0, err
			}
			hosts[protocol.Key(host.GetKey())] = host
		}
		x.add(found.GetEpoch(), hosts)
		if number >= first {
			progress(1)
		}
	}
	for _, t := range x.twins {
		if t.stopped {
			stopped++
		}
	}
	return x.losses(), stopped, nil
}

type incident struct {
	first uint64
	twins map[protocol.Key]*twin
	// epoch is the last that was added.
	epoch *pb.Epoch
	// barred has the hosts that a ban kept out of the epoch to be added, though its payouts may not say so.
	barred map[protocol.Key]bool
}

func (x *incident) add(epoch *pb.Epoch, hosts map[protocol.Key]*pb.HostRecord) {
	x.epoch = epoch
	for key, host := range hosts {
		if x.twins[key] == nil {
			x.twins[key] = &twin{IncidentLoss: IncidentLoss{Key: host.GetKey()}}
		}
	}
	shown := x.showings(hosts)
	for key, t := range x.twins {
		host := hosts[key]
		if host != nil && (t.params == nil || host.GetClass() != t.class) {
			t.begin(host, epoch.GetNumber() == 1)
		}
		t.last = host.GetPayout()
		if protocol.ClassParams(epoch, t.class) == nil {
			t.end()
			continue
		}
		e := protocol.InClass(epoch, t.class)
		t.convert(e.GetParams(), host, shown[t.class])
		if epoch.GetNumber() < x.first {
			t.observe(host)
		} else {
			t.play(e, host, x.barred[key])
		}
		if p := t.last; p.GetLeft() || p.GetBanned() || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
			t.end()
		}
	}
}

// begin starts from the real host's weight. In a network's first epoch that is also all that tells of its pace.
func (t *twin) begin(host *pb.HostRecord, founded bool) {
	*t = twin{IncidentLoss: t.IncidentLoss, class: host.GetClass(), weight: protocol.PaidWeight(host.GetPayout())}
	if founded {
		t.pace = t.weight
	}
}

// end is for a host whose weight has ended for reasons of its own.
func (t *twin) end() { *t = twin{IncidentLoss: t.IncidentLoss, class: t.class} }

// observe takes an epoch before the incident. The usual pace is the median of those with a claim, so one bad epoch does not lower it.
// A host that was excused in all has its kept weight for a pace. One that has missed most, and the last too, had stopped, and has none.
func (t *twin) observe(host *pb.HostRecord) {
	p := host.GetPayout()
	t.weight = nextPaidWeight(p)
	switch {
	case p.GetPace() > 0:
		t.paces = append(t.paces, p.GetPace())
		t.done += p.GetSlotsDone()
		t.owed += p.GetSlotsOwed()
	case p.GetExcused():
		if len(t.paces)+t.missed == 0 {
			t.pace = t.weight
		}
		return
	default:
		t.missed++
	}
	if t.stopped = p.GetPace() == 0 && t.missed > len(t.paces); t.stopped {
		t.pace = 0
		return
	}
	t.pace = slices.Sorted(slices.Values(t.paces))[len(t.paces)/2]
}

// nextPaidWeight returns the weight by which the next epoch pays a host. An excuse keeps it whole.
func nextPaidWeight(p *pb.Payout) uint64 {
	if p.GetExcused() && p.GetPace() == 0 {
		return protocol.PaidWeight(p)
	}
	return p.GetNextWeight() + protocol.NextWeight(p.GetExcusedWeight(), 0)
}

// play takes an epoch of the incident. The host is nil if its weight has faded away.
func (t *twin) play(e *pb.Epoch, host *pb.HostRecord, isBarred bool) {
	p := host.GetPayout()
	if p.GetExcused() && p.GetPace() == 0 {
		return
	}
	pace, weight := max(t.pace, p.GetPace()), max(t.weight, protocol.PaidWeight(p))
	ownDoing := p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || host.GetClaim().GetRuledFalse() || host.GetClaim() == nil && (p.GetLeft() || p.GetBanned() || isBarred)
	if ownDoing {
		pace = p.GetPace()
	}
	t.weight = protocol.NextWeight(weight, pace)
	if ownDoing || pace == 0 || e.GetParams().GetTrial() {
		return
	}
	rate, paidWeight := rateOf(e), protocol.PaidWeight(p)
	done, owed := t.usualDuties(p)
	full := rate.Reward(pace, weight, done, owed)
	switch fee := e.GetParams().GetFee(); {
	case host.GetClaim() == nil:
		t.Unclaimed += beyond(full, fee)
	case p.GetPace() == 0:
		t.Unchecked += beyond(full+p.GetFee(), fee)
	default:
		withVotes, withPace := rate.Reward(p.GetPace(), paidWeight, done, owed), rate.Reward(pace, paidWeight, done, owed)
		t.Votes += beyond(withVotes, p.GetReward())
		t.LowScore += withPace - withVotes
		t.Weight += full - withPace
	}
}

// usualDuties returns the share of its slots that the twin does: its usual one, or the real host's if that is more or has wrong votes.
func (t *twin) usualDuties(p *pb.Payout) (done, owed uint64) {
	didMore := p.GetPace() > 0 && p.GetSlotsDone()*t.owed >= t.done*p.GetSlotsOwed() && (t.owed > 0 || p.GetSlotsOwed() == 0)
	if didMore || p.GetWrongVotes() > 0 {
		return p.GetSlotsDone(), p.GetSlotsOwed()
	}
	return t.done, t.owed
}

func beyond(a, b uint64) uint64 { return a - min(a, b) }

func (x *incident) losses() (all []IncidentLoss) {
	for _, t := range x.twins {
		if t.params != nil && !t.params.GetTrial() {
			t.playRecovery(protocol.InClass(x.epoch, t.class))
		}
		if t.Total() > 0 {
			all = append(all, t.IncidentLoss)
		}
	}
	slices.SortFunc(all, func(a, b IncidentLoss) int { return bytes.Compare(a.Key, b.Key) })
	return all
}

// playRecovery plays the epochs after the last, at its rate and the usual pace, until the real weight has stopped rising.
func (t *twin) playRecovery(last *pb.Epoch) {
	rate, pace, faded := rateOf(last), max(t.pace, t.last.GetPace()), nextPaidWeight(t.last)
	// A table that only stands, since it would be empty, carries nothing into the next.
	carries := last.GetTableRule() != pb.TableRule_TABLE_RULE_STANDS || last.GetTotalPace() > 0
	for faded < min(t.weight, pace) {
		t.LaterWeight += rate.Reward(pace, t.weight, t.done, t.owed) - rate.Reward(pace, faded, t.done, t.owed)
		next := protocol.NextWeight(faded, pace)
		if !carries {
			next, carries = protocol.NextWeight(0, pace), true
		}
		if next == faded {
			return
		}
		faded, t.weight = next, protocol.NextWeight(t.weight, pace)
	}
}
