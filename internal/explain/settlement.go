package explain

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
		t.reward(epoch, c, p)
	}
	t.say("Its weight in epoch %d is %d; in this one it was %d. It is left with %d free and %d in bond.",
		epoch.GetNumber()+1, p.GetNextWeight(), host.GetSeat().GetWeight(), p.GetBalance(), p.GetBond())
	if p.GetNextWeight() > 0 && (c == nil || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED) {
		t.say("No host earned a weight in this epoch, so the old weights stand.")
	}
	return t
}

func (t *text) reward(epoch *pb.Epoch, c *pb.ClaimRecord, p *pb.Payout) {
	if c == nil {
		t.say("It lost no bond. With no claim, it earned no reward.")
		return
	}
	full := c.GetScore() * epoch.GetParams().GetRewardPerUnit()
	if p.GetSlotsOwed() == 0 {
		t.say("It lost no bond. It owed no votes, and earned %d of a possible %d.", p.GetReward(), full)
	} else {
		t.say("It lost no bond. It voted %d of the %s that it owed, and so earned %d of a possible %d.", p.GetSlotsDone(), count(p.GetSlotsOwed(), "slot"), p.GetReward(), full)
	}
	if epoch.GetDutiesExcused() {
		t.say("An outage of the record excused the duties that it did not do.")
	}
}
