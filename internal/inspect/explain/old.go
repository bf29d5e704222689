package explain

import (
	"kestrelgrid.example/assay/internal/inspect/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// This file tells of what only rules 1 and 2 did.

// oldSpotSamples is how many samples a spot check ran.
const oldSpotSamples = 8

func (t *text) oldRuling(r *pb.Ruling, picks *puzzle.Picks) {
	switch keeper := r.GetKeeper(); {
	case r.GetWrong() && r.GetSample() < puzzle.Samples:
		t.say("Keeper %d found sample %d wrong: for unit %d the host opened %x, and the right output is %x.",
			keeper, r.GetSample(), picks[r.GetSample()], r.GetOpenedOutput(), r.GetRightOutput())
	case r.GetScope() == pb.Scope_SCOPE_SPOT:
		t.say("Keeper %d spot-checked the first %d samples and found them right.", keeper, oldSpotSamples)
	case r.GetScope() == pb.Scope_SCOPE_ALL:
		t.say("Keeper %d re-ran all %d samples and found them right.", keeper, puzzle.Samples)
	default:
		t.say("Keeper %d re-ran the disputed sample %d and found it right.", keeper, r.GetSample())
	}
}

func (t *text) oldReward(epoch *pb.Epoch, host *pb.HostRecord) {
	p := host.GetPayout()
	if host.GetClaim() == nil {
		t.say("It lost no bond. With no claim, it earned nothing new.")
	} else {
		t.say("It lost no bond. Its score earned %d.", results.Earned(epoch, host))
	}
	if owed := p.GetSlotsOwed(); owed == 0 {
		t.say("It owed no votes, and was paid %d.", p.GetReward())
	} else {
		t.say("It voted %d of the %s that it owed, and so was paid %d.", p.GetSlotsDone(), count(owed, "slot"), p.GetReward())
	}
	t.excuse(epoch)
	if p.GetUnpaid() > 0 {
		t.say("Another %d was left unpaid: under rules 2, a score was paid as the weight that it brought did its duties.", p.GetUnpaid())
	}
}

// oldNextWeight says why a host's next weight is not simply its score.
func (t *text) oldNextWeight(epoch *pb.Epoch, host *pb.HostRecord) {
	c, p := host.GetClaim(), host.GetPayout()
	switch rule := epoch.GetTableRule(); {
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
