package explain

import (
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Settlement tells what an epoch's end did to a host's bond, reward and weight.
func Settlement(epoch *pb.Epoch, host *pb.HostRecord) []string {
	var t text
	p, c := host.GetPayout(), host.GetClaim()
	if p == nil && c == nil && host.GetSeat() == nil {
		t.say("With neither weight nor a claim, it pays no fee and earns no reward.")
		return t
	}
	if p == nil {
		t.say("Epoch %d is not settled yet, so nothing has been paid or burnt.", epoch.GetNumber())
		return t
	}
	if epoch.GetParams().GetTrial() {
		t.say("Its class is a trial, which pays and burns nothing, and leaves no weight. Its pace was %d.", p.GetPace())
		return t
	}
	if epoch.GetParams().GetShadow() {
		t.inShadow(epoch, host)
		return t
	}
	reward, nextWeight := t.reward, t.nextWeight
	if protocol.RulesOf(epoch) < protocol.Version3 {
		reward, nextWeight = t.oldReward, t.oldNextWeight
	}
	t.fee(epoch, c, p)
	if p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		t.offence(epoch, c, p)
	} else {
		reward(epoch, host)
	}
	if p.GetBackPay() > 0 {
		t.say("The upgrade to rules 3 also paid it %d, which earlier epochs had left unpaid.", p.GetBackPay())
	}
	t.say("Its weight in epoch %d is %d; in this one it was %d. That left it with %d free and %d in bond, before any sweep to an owner.",
		epoch.GetNumber()+1, p.GetNextWeight(), host.GetSeat().GetWeight(), p.GetBalance(), p.GetBond())
	if p.GetExcused() {
		t.say("A lease, a pause or the wait for an imported host covered the epoch, so it stays known, and weight that it lost costs it no pay later.")
	}
	switch {
	case p.GetLeft():
		t.say("It said goodbye, so it keeps no bond locked.")
	case p.GetBanned():
		t.say("It is banned, so its weight ends and it keeps no bond locked.")
	default:
		nextWeight(epoch, host)
	}
	return t
}

func (t *text) inShadow(epoch *pb.Epoch, host *pb.HostRecord) {
	p := host.GetPayout()
	t.say("The network was in shadow, so nothing was paid, charged or burnt. Its weight in epoch %d is %d; in this one it was %d.",
		epoch.GetNumber()+1, p.GetNextWeight(), host.GetSeat().GetWeight())
	switch {
	case p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED:
		t.say("It made or backed a false claim, which costs all of its weight, and once the network is live a bond too.")
	case p.GetLeft() || p.GetBanned():
		t.say("It said goodbye or is banned, so its weight ends.")
	default:
		t.say("It did %d of the %s that it owed.", p.GetSlotsDone(), count(p.GetSlotsOwed(), "slot"))
		t.nextWeight(epoch, host)
	}
}

func (t *text) fee(epoch *pb.Epoch, c *pb.ClaimRecord, p *pb.Payout) {
	if c == nil {
		return
	}
	if protocol.Spoilt(c) {
		t.say("The module failed on a sample of its claim, so the claim earned nothing and cost no fee. That is no offence.")
		return
	}
	t.say("It paid the claim's fee of %d.", p.GetFee())
	if c.GetRuledFalse() && !vote.Bonded(epoch).Has(int(c.GetFinding().GetSample())) {
		t.say("Its claim was false in a sample that carries no bond, so it earned nothing and pays as an unopened one does. That is no offence.")
		return
	}
	if usual := epoch.GetParams().GetFee(); p.GetFee() < usual {
		t.say("The usual %d was waived, since an upgrade may have kept it from opening.", usual)
	} else if p.GetFee() > usual && c.GetOpenedAt() != 0 {
		t.say("That is %d more than the usual %d: a claim with a failed sample that is opened too late to be checked pays as an unopened one does.", p.GetFee()-usual, usual)
	} else if p.GetFee() > usual {
		t.say("That is %d more than the usual %d: an unopened claim costs a tenth of what its score would earn.", p.GetFee()-usual, usual)
	}
	if Outcome(c) == pb.Outcome_OUTCOME_ABANDONED && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED {
		why := "was never opened"
		if c.GetResolution().GetBasis() == pb.Basis_BASIS_RULING {
			why = "could not be checked"
		}
		t.say("Its claim %s, so the claim earned nothing. That is no offence.", why)
	}
}

func (t *text) offence(epoch *pb.Epoch, c *pb.ClaimRecord, p *pb.Payout) {
	const claimBond, allBonds = "so the claim's bond of %d was burnt and it earned nothing.", "So all its bonds, %d, were burnt and it earned nothing."
	switch offence := p.GetOffence(); {
	case offence == pb.Offence_OFFENCE_FORFEIT, offence == pb.Offence_OFFENCE_BAD_CLAIM && protocol.Accepted(Outcome(c)):
		t.say("Its claim was accepted and then ruled false, "+claimBond, p.GetBurnt())
	case offence == pb.Offence_OFFENCE_BAD_CLAIM && c.GetRuledFalse():
		t.say("Its claim was false, "+claimBond, p.GetBurnt())
	case offence == pb.Offence_OFFENCE_BAD_CLAIM:
		t.say("Its claim was not accepted, "+claimBond, p.GetBurnt())
	case offence == pb.Offence_OFFENCE_FALSE_ACCUSATION:
		t.say("It accused a sample of claim %d, which keepers ruled right. "+allBonds, p.GetOffenceClaim(), p.GetBurnt())
	case hasWindows(epoch):
		t.say("It voted valid over the wrong sample of claim %d, so it had that output from the claimant. "+allBonds, p.GetOffenceClaim(), p.GetBurnt())
	default:
		t.say("It voted valid on claim %d, which keepers ruled false. "+allBonds, p.GetOffenceClaim(), p.GetBurnt())
	}
}

// reward gives the arithmetic of the pay. The shortfalls that it names add up to what was earned and not paid.
func (t *text) reward(epoch *pb.Epoch, host *pb.HostRecord) {
	p, rate := host.GetPayout(), rateOf(epoch)
	pace, weight, done, owed := p.GetPace(), protocol.PaidWeight(p), p.GetSlotsDone(), p.GetSlotsOwed()
	if pace == 0 {
		t.say("It lost no bond. With no accepted claim it was paid nothing, for work or for votes.")
		// Weights that stand may be in another puzzle's units.
		if host.GetClaim() == nil && epoch.GetTableRule() != pb.TableRule_TABLE_RULE_STANDS {
			t.workShortfall(rate, pace, usualWeight(p))
		}
		return
	}
	if score := host.GetClaim().GetScore(); pace != score {
		t.say("An outage lengthened the work phase, so its score of %d counts as a pace of %d: what it would score in the usual time.", score, pace)
	}
	t.pool(rate)
	t.say("It lost no bond. At a rate of %s, its pace of %d earns %d in full: four fifths for work, and a fifth for checking.", exactly(rate), pace, p.GetEarned())
	if excused := p.GetExcusedWeight(); excused > 0 {
		t.say("It is paid as if it had the %d of weight that a lease, a pause or the move from an old system has cost it.", excused)
	}
	slots := fmt.Sprintf(" × %d / %d", done, owed)
	if p.GetForgiven() {
		t.say("It voted valid over a wrong sample, with %s. A bug in its runner or engine can cause that, so it costs nothing this time. "+
			"Within the next %d epochs it would cost a fifth of the epoch's pay.", count(p.GetWrongVotes(), "slot"), protocol.ForgivenAfter)
	}
	if owed == 0 {
		slots = ""
		t.say("It owed no slots, which counts as having done them all.")
	} else if wrong := p.GetWrongVotes(); wrong > 0 && !p.GetForgiven() {
		t.say("None of its slots counts as done, since %d voted valid over a wrong sample that carries no bond. A bug in its runner or engine can cause that.", wrong)
	} else {
		t.say("It did %d of the %s that it owed.", done, count(owed, "slot"))
	}
	isLate := func(r *pb.RefusedVote) bool { return r.GetFate() == pb.Fate_FATE_LATE }
	if paysLateVotes(epoch) && slices.ContainsFunc(host.GetRefusedVotes(), isLate) {
		t.say("Its late votes are among those done if they were valid, unless their lateness left a claim undecided.")
	}
	t.excuse(epoch)
	allDone, due := rate.Reward(pace, weight, owed, owed), rate.Reward(pace, weight, done, owed)
	t.say("Its pay is rate × (4 × pace + min(weight, pace) × share of slots done) / 5 = %s × (4 × %d + %d%s) / 5 = %d, rounded down.",
		exactly(rate), pace, min(weight, pace), slots, due)
	if allDone < p.GetEarned() {
		t.say("Its weight of %d is still catching up with its pace, which cost it %d.", weight, p.GetEarned()-allDone)
	}
	if due < allDone {
		t.say("The %s that it did not do cost it %d.", count(owed-done, "slot"), allDone-due)
		t.say("A slot with an invalid vote counts among those, as does one with none.")
	}
	if p.GetReward() < due {
		t.say("The network's funds are at their limit, so it was paid only %d.", p.GetReward())
	}
	t.workShortfall(rate, pace, usualWeight(p))
}

func (t *text) workShortfall(rate protocol.Rate, pace, weight uint64) {
	if pace < weight && rate.PerUnit > 0 {
		t.say("Work at the pace of its usual weight, %d, would have earned %d more.", weight, rate.Earned(weight-pace))
	}
}

func (t *text) excuse(epoch *pb.Epoch) {
	switch {
	case !epoch.GetDutiesExcused():
	case paysLateVotes(epoch):
		t.say("Any duties that it did not do were excused, since the operator cut a window short.")
	default:
		t.say("Any duties that it did not do were excused, since an outage, an overload, an upgrade or the operator cut into the window.")
	}
}

// nextWeight gives the arithmetic of a host's next weight.
func (t *text) nextWeight(epoch *pb.Epoch, host *pb.HostRecord) {
	p := host.GetPayout()
	if epoch.GetTableRule() == pb.TableRule_TABLE_RULE_STANDS && p.GetNextWeight() > 0 {
		t.say("No host earned a weight in this epoch, so the old weights stand.")
		return
	}
	if p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		return
	}
	if seated := host.GetSeat().GetWeight(); seated != p.GetWeight() {
		t.say("Measured against this epoch's scores, its weight of %d counts as %d.", seated, p.GetWeight())
	}
	carried := p.GetWeight()
	if epoch.GetCarriedEpochs() > 0 {
		carried = 0
		t.say("That weight stood only because the table would have been empty, so it carries nothing over.")
	}
	pace := p.GetPace()
	if protocol.Spoilt(host.GetClaim()) {
		pace = protocol.SpoiltPace(protocol.ClaimPace(epoch, host.GetClaim()), p.GetWeight())
		t.say("Its work was checked, so up to its weight it counts here as a pace of %d.", pace)
	}
	if pace == 0 && epoch.GetClosedOutAt() != 0 {
		pace = carried
		t.say("An upgrade closed the epoch early, so its weight stands in for a pace.")
	}
	if counted := protocol.CountedPace(epoch, pace, p.GetWeight()); counted != pace {
		pace = counted
		t.say("In the epoch that scales the weights, a pace counts for at most a tenth more than the weight: here for %d.", pace)
	}
	next := protocol.NextWeight(carried, pace)
	t.say("A weight moves a fifth of the way to the pace: (4 × %d + %d) / 5 = %d, rounded down.", carried, pace, next)
	switch {
	case next == p.GetNextWeight():
	case p.GetNextWeight() == 0 && host.GetClass() != protocol.MainClass && (pace > 0 || next >= protocol.LeastWeight(epoch.GetParams())):
		t.say("But its class is retired, or becomes a trial, so all weights in it end.")
	case p.GetNextWeight() == 0:
		t.say("With no accepted claim, so small a weight ends.")
	default:
		t.say("A key with a pace keeps a weight of at least 1.")
	}
}
