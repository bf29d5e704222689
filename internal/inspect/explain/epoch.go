package explain

import (
	"iter"
	"math"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// EpochExplanation says what an epoch waited for, and who lost pay in it.
type EpochExplanation struct {
	Epoch  uint64   `json:"epoch"`
	Waits  []string `json:"waits"`
	Losses []string `json:"losses"`
}

// Epoch explains a whole epoch. It reads the hosts only if that is settled.
func Epoch(epoch *pb.Epoch, hosts iter.Seq2[*pb.HostRecord, error]) (x *EpochExplanation, err error) {
	x = &EpochExplanation{Epoch: epoch.GetNumber(), Waits: waits(epoch), Losses: []string{"It is not settled yet, so nothing has been paid."}}
	if epoch.GetPhase() == pb.Phase_PHASE_SETTLED {
		x.Losses, err = losses(epoch, hosts)
	}
	return x, err
}

func waits(e *pb.Epoch) (t text) {
	if protocol.MayBeginAnyMoment(e) {
		t.say("It begins when one of the keepers' draws wins, which may be at any moment.")
		return t
	}
	if e.GetWorkAt() == 0 {
		t.say("It waits for its challenge.")
		return t
	}
	ms := func(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
	if e.GetAttempt() > 0 {
		t.say("Its work phase began again %s, after a long outage, an order or an upgrade.", count(e.GetAttempt(), "time"))
	}
	if e.GetDrawAt() != 0 {
		t.say("It began by surprise, at draw %d. The challenge came %v after that was due.", e.GetDraw(), ms(protocol.ChallengeAt(e)-e.GetDrawAt()))
	}
	if e.GetToldAfterMs() > 0 {
		t.say("The challenge took %v to reach the keepers, and the work phase began that much later.", ms(int64(e.GetToldAfterMs())))
	}
	if e.GetOutageMs() > 0 {
		t.say("For %v, no majority of keepers served hosts. Its windows were made longer for that.", ms(e.GetOutageMs()))
	}
	if added := e.GetSealAt() - e.GetWorkAt() - e.GetParams().GetWorkMs(); added > 0 {
		t.say("Outages put the seal off by %v.", ms(added))
	}
	if e.GetSeal() == nil {
		t.say("It waits for its seal and seed.")
		return t
	}
	t.say("The snapshot was frozen %v after the seal was due, and the seed came %v later.",
		ms(max(e.GetSealedAt()-e.GetSealAt(), 0)), ms(e.GetSeedAt()-e.GetSealedAt()))
	counts := e.GetCounts()
	if unopened := counts.GetClaims() - counts.GetOpened(); unopened > 0 {
		t.say("It lacks the openings of %d of %s.", unopened, count(counts.GetClaims(), "claim"))
	}
	if counts.GetSlotsVoted() < counts.GetSlots() {
		t.say("It lacks timely votes for %d of %s.", counts.GetSlots()-counts.GetSlotsVoted(), count(counts.GetSlots(), "slot"))
	}
	if counts.GetAcceptedSmall() > 0 {
		t.say("Keepers ran every sample of %s in small classes.", count(counts.GetAcceptedSmall(), "accepted claim"))
	}
	if escalated := protocol.Escalated(e); escalated > 0 {
		t.say("First committees left %s undecided, and keepers ran %s in all.", count(escalated, "claim"), count(counts.GetKeeperSamples(), "sample"))
	}
	if e.GetSettledAt() != 0 {
		t.say("It settled %s. The second deadline was %s.", when(e, e.GetSettledAt()), when(e, e.GetSecondDeadline()))
	}
	return t
}

// loss adds up the hosts that lost pay for one cause.
type loss struct {
	cause      string
	hosts      int
	sum, worst uint64
	worstHost  string
}

// losses gives a sentence for each cause. A host counts under the first that fits it.
func losses(epoch *pb.Epoch, hosts iter.Seq2[*pb.HostRecord, error]) (t text, _ error) {
	var all []*loss
	byCause := map[string]*loss{}
	for host, err := range hosts {
		if err != nil {
			return nil, err
		}
		cause, lost := shortfall(epoch, host, math.MaxUint64)
		if cause == causeLowScore {
			cause = causeLowPace
		}
		if lost == 0 {
			continue
		}
		if byCause[cause] == nil {
			byCause[cause] = &loss{cause: cause}
			all = append(all, byCause[cause])
		}
		l := byCause[cause]
		l.hosts, l.sum = l.hosts+1, l.sum+lost
		if lost > l.worst {
			l.worst, l.worstHost = lost, who(host.GetName(), host.GetKey())
		}
	}
	if protocol.RulesOf(epoch) < protocol.Version3 {
		t.say("Its rules did not record what each host's weight would earn, so some losses do not show.")
	}
	t.pool(rateOf(epoch))
	t.say("A loss is measured against the full pay for a host's weight, or for its pace if that is more.")
	for _, l := range all {
		t.say("%s %s, and lost %d. The most was %d, by %s.", count(l.hosts, "host"), l.cause, l.sum, l.worst, l.worstHost)
	}
	if len(all) == 0 {
		t.say("No host shows one.")
	}
	return t, nil
}

// usualWeight returns the weight for which a host is paid in full. Excused weight is left out unless
// it is away: an import can give that, and says nothing of what the host scores.
func usualWeight(p *pb.Payout) uint64 {
	if p.GetExcused() && p.GetPace() == 0 {
		return protocol.PaidWeight(p)
	}
	return p.GetWeight()
}

// shortfall returns by how much a settled epoch paid a host less than in full, and why. Full pay is for its weight, up to the most that it is known to score.
func shortfall(epoch *pb.Epoch, host *pb.HostRecord, most uint64) (cause string, lost uint64) {
	p, epoch := host.GetPayout(), protocol.InClass(epoch, host.GetClass())
	full, usual := p.GetEarned(), min(usualWeight(p), most)
	// Weights that stand may be in another puzzle's units.
	if epoch.GetTableRule() != pb.TableRule_TABLE_RULE_STANDS {
		full = max(full, rateOf(epoch).Earned(usual))
	}
	cause = causeOfLoss(host, usual)
	if cause == "" || epoch.GetParams().GetTrial() || full <= p.GetReward() {
		return "", 0
	}
	return cause, full - p.GetReward()
}

// Why a host was paid less than in full. Each goes on a sentence that begins with the host.
const (
	causeOffence     = "committed an offence"
	causeBan         = "made no claim before or under a ban"
	causeExcused     = "made no claim under a lease or a pause, or since going live"
	causeNoClaim     = "had no claim in the snapshot"
	causeUnopened    = "left a claim unopened"
	causeUnchecked   = "had a claim that could not be checked"
	causeVotes       = "left votes undone"
	causeLowScore    = "claimed less than usual"
	causeLowPace     = "had less pace than weight" // one epoch does not show what is usual
	causeLightWeight = "had less weight than pace, as after joining or an absence"
	causeOther       = "got less for another cause"
)

// causeOfLoss says why a host may have been paid less than in full. It is empty only for one that chose to leave.
func causeOfLoss(host *pb.HostRecord, usual uint64) string {
	switch c, p := host.GetClaim(), host.GetPayout(); {
	case p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED:
		return causeOffence
	case c == nil && p.GetLeft():
		return ""
	case c == nil && p.GetBanned():
		return causeBan
	case c == nil && p.GetExcused():
		return causeExcused
	case c == nil:
		return causeNoClaim
	case c.GetOpenedAt() == 0:
		return causeUnopened
	case p.GetEarned() == 0:
		return causeUnchecked
	case p.GetSlotsDone() < p.GetSlotsOwed():
		return causeVotes
	case p.GetPace() < usual:
		return causeLowScore
	case protocol.PaidWeight(p) < p.GetPace():
		return causeLightWeight
	}
	return causeOther
}
