package explain

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Settlement tells what an epoch's end did to a host's bond, reward and weight.
func Settlement(epoch *pb.Epoch, host *pb.HostRecord) []string {
	var t text
	p, c := host.GetPayout(), host.GetClaim()
	if p == nil {
		t.say("Epoch %d is not settled yet, so nothing has been paid or burnt.", epoch.GetNumber())
		return t
	}
	if c != nil {
		t.say("It paid the claim's fee of %d.", p.GetFee())
	}
	switch p.GetOffence() {
	case pb.Offence_OFFENCE_BAD_CLAIM:
		t.say("Its claim was not accepted, so the claim's bond of %d was burnt and it earned nothing.", p.GetBurnt())
	case pb.Offence_OFFENCE_FORFEIT:
		t.say("Its claim was accepted and then ruled false, so the claim's bond of %d was burnt and it earned nothing.", p.GetBurnt())
	case pb.Offence_OFFENCE_BACKED_FALSE_CLAIM:
		t.say("It voted valid on claim %d, which keepers ruled false. So all its bonds, %d, were burnt and it earned nothing.", p.GetOffenceClaim(), p.GetBurnt())
	case pb.Offence_OFFENCE_FALSE_ACCUSATION:
		t.say("It accused a sample of claim %d, which keepers ruled right. So all its bonds, %d, were burnt and it earned nothing.", p.GetOffenceClaim(), p.GetBurnt())
	default:
		if c.GetResolution().GetOutcome() == pb.Outcome_OUTCOME_ABANDONED {
			t.say("Its claim was never opened, so the claim earned nothing. That is no offence.")
		}
		t.reward(epoch, c, p)
	}
	t.say("Its weight in epoch %d is %d; in this one it was %d. It is left with %d free and %d in bond.",
		epoch.GetNumber()+1, p.GetNextWeight(), host.GetSeat().GetWeight(), p.GetBalance(), p.GetBond())
	t.nextWeight(epoch, c, p)
	return t
}

func (t *text) reward(epoch *pb.Epoch, c *pb.ClaimRecord, p *pb.Payout) {
	earned := p.GetEarned()
	if protocol.RulesOf(epoch) == protocol.Version1 {
		earned = c.GetScore() * epoch.GetParams().GetRewardPerUnit()
	}
	if c == nil {
		t.say("It lost no bond. With no claim, it earned nothing new.")
	} else {
		t.say("It lost no bond. Its score earned %d.", earned)
	}
	if owed := p.GetSlotsOwed(); owed == 0 {
		t.say("It owed no votes, and was paid %d.", p.GetReward())
	} else {
		t.say("It voted %d of the %s that it owed, and so was paid %d.", p.GetSlotsDone(), count(owed, "slot"), p.GetReward())
	}
	if epoch.GetDutiesExcused() {
		t.say("The duties that it did not do were excused, since an outage or the operator cut into the window.")
	}
	if p.GetUnpaid() > 0 {
		t.say("Another %d is unpaid so far: a score is paid as the weight that it brings does its duties.", p.GetUnpaid())
	}
}

// nextWeight says why a host's next weight is not simply its score.
func (t *text) nextWeight(epoch *pb.Epoch, c *pb.ClaimRecord, p *pb.Payout) {
	rule := epoch.GetTableRule()
	switch {
	case p.GetLeft():
		t.say("It said goodbye, so its bonds are free.")
	case p.GetNextWeight() == 0:
	case rule == pb.TableRule_TABLE_RULE_BLEND || rule == pb.TableRule_TABLE_RULE_BLEND_SHARES:
		t.say("Accepted claims backed only %d of a weight of %d, so the table moved just a fifth of the way to the scores.",
			epoch.GetBackedWeight(), epoch.GetStayingWeight())
	case rule == pb.TableRule_TABLE_RULE_STANDS || c == nil || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED:
		t.say("No host earned a weight in this epoch, so the old weights stand.")
	case p.GetNextWeight() < c.GetScore():
		t.say("An outage lengthened the work phase, so that weight is what it would have scored in the usual time.")
	}
}
