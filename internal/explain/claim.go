package explain

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Claim tells what happened to a host's claim. Given the slots of its
// committees it also says who voted what; either may be nil.
func Claim(epoch *pb.Epoch, host *pb.HostRecord, first, second []*pb.Slot) []string {
	var t text
	c, name := host.GetClaim(), who(host.GetName(), host.GetKey())
	if c == nil {
		t.say("Host %s has no claim in the snapshot of epoch %d.", name, epoch.GetNumber())
		return t
	}
	t.say("Host %s claimed a score of %d in epoch %d, as claim %d, and locked a bond of %d.", name, c.GetScore(), epoch.GetNumber(), c.GetIndex(), c.GetBond())
	t.opening(epoch, c)
	t.committee(protocol.FirstRound, c.GetFirstVotes(), first)
	t.rulings(epoch, host)
	if c.GetVerdict() == nil {
		t.say("It has no verdict yet. First-committee votes count until %s.", when(epoch, epoch.GetDeadline()))
	} else {
		t.say("Verdict, %s: %s", when(epoch, c.GetVerdict().GetStamp()), Fact(c.GetVerdict()))
	}
	t.escalation(epoch, c, second)
	if c.GetRuledFalse() && protocol.Accepted(finalOutcome(c)) {
		t.say("Keepers ruled it false only after it was accepted. That outcome stays on the record, but the claim is forfeit.")
	}
	return t
}

func finalOutcome(c *pb.ClaimRecord) pb.Outcome {
	return cmp.Or(c.GetResolution().GetOutcome(), c.GetVerdict().GetOutcome())
}

func (t *text) opening(epoch *pb.Epoch, c *pb.ClaimRecord) {
	switch midpoint := when(epoch, epoch.GetMidpoint()); {
	case c.GetOpenedAt() == 0 && c.GetVerdict() == nil:
		t.say("It has not opened its samples yet. To get a first committee it must do so by %s.", midpoint)
	case c.GetOpenedAt() == 0:
		t.say("It did not open its samples, so nobody could check them.")
	case len(c.GetFirstVotes()) == 0:
		t.say("It opened its samples %s. That is past the midpoint, %s, so it got no first committee.", when(epoch, c.GetOpenedAt()), midpoint)
	default:
		t.say("It opened its %d samples %s.", puzzle.Samples, when(epoch, c.GetOpenedAt()))
	}
}

// committee gives a round's votes. Slots were read later than the record, so theirs are used if there are any.
func (t *text) committee(round uint32, votes []byte, slots []*pb.Slot) {
	if len(votes) == 0 {
		return
	}
	voters := map[byte]map[string]int{}
	if len(slots) > 0 {
		votes = make([]byte, len(slots))
	}
	for i, slot := range slots {
		votes[i] = byte(slot.GetVote())
		if voters[votes[i]] == nil {
			voters[votes[i]] = map[string]int{}
		}
		voters[votes[i]][who(slot.GetName(), slot.GetKey())]++
	}
	valid, silent := bytes.Count(votes, []byte{protocol.SlotValid}), bytes.Count(votes, []byte{protocol.SlotSilent})
	t.say("Its %s committee has %d slots, of which %d must agree. In all, %d voted valid, %d voted invalid and %d did not vote.",
		roundName(round), len(votes), committee.Quorum(len(votes)), valid, len(votes)-valid-silent, silent)
	for _, vote := range slices.Backward(slices.Sorted(maps.Keys(voters))) {
		t.say("%s %s: %s.", count(len(voters[vote]), "validator"), voteName(vote), roll(voters[vote]))
	}
}

func voteName(vote byte) string {
	switch vote {
	case protocol.SlotSilent:
		return "did not vote"
	case protocol.SlotValid:
		return "voted valid"
	}
	return fmt.Sprintf("voted invalid, naming sample %d", vote-1)
}

// roll lists validators, those with the most slots first.
func roll(slots map[string]int) string {
	names := slices.SortedFunc(maps.Keys(slots), func(a, b string) int { return cmp.Or(cmp.Compare(slots[b], slots[a]), cmp.Compare(a, b)) })
	for i, name := range names {
		if slots[name] > 1 {
			names[i] = fmt.Sprintf("%s (%d slots)", name, slots[name])
		}
	}
	return strings.Join(names, ", ")
}

func (t *text) rulings(epoch *pb.Epoch, host *pb.HostRecord) {
	c := host.GetClaim()
	picks := puzzle.Pick(epoch.GetSeal().GetId(), host.GetKey(), c.GetScore())
	for _, r := range c.GetRulings() {
		switch keeper := r.GetKeeper(); {
		case r.GetWrong() && r.GetSample() < puzzle.Samples:
			t.say("Keeper %d found sample %d wrong: for unit %d the host opened %x, and the right output is %x.",
				keeper, r.GetSample(), picks[r.GetSample()], r.GetOpenedOutput(), r.GetRightOutput())
		case r.GetScope() == pb.Scope_SCOPE_SPOT:
			t.say("Keeper %d spot-checked the first %d samples and found them right.", keeper, puzzle.SpotSamples)
		case r.GetScope() == pb.Scope_SCOPE_ALL:
			t.say("Keeper %d re-ran all %d samples and found them right.", keeper, puzzle.Samples)
		default:
			t.say("Keeper %d re-ran the disputed sample %d and found it right.", keeper, r.GetSample())
		}
	}
	if c.GetRuledFalse() {
		t.say("So the claim is false.")
	}
}

func (t *text) escalation(epoch *pb.Epoch, c *pb.ClaimRecord, second []*pb.Slot) {
	undecided := c.GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_UNDECIDED
	switch {
	case c.GetCalledAt() != 0:
		t.say("It was called before its second committee %s.", when(epoch, c.GetCalledAt()))
		t.committee(protocol.SecondRound, c.GetSecondVotes(), second)
	case c.GetResolution().GetBasis() != pb.Basis_BASIS_RERUN:
	case epoch.GetParams().GetEscalationSlots() == 0:
		t.say("This network has no second committee, so it went to the keepers.")
	default:
		t.say("No second committee sat, as too many duties were undone or too little time was left. It went to the keepers.")
	}
	if resolution := c.GetResolution(); resolution != nil {
		t.say("Resolution, %s: %s", when(epoch, resolution.GetStamp()), Fact(resolution))
	} else if undecided {
		t.say("It has no resolution yet.")
	}
}

// Fact gives a fact's outcome and the reason for it.
func Fact(f *pb.Fact) string {
	outcome := pb.Word(f.GetOutcome())
	tally := fmt.Sprintf("%s had voted valid and %d invalid", count(f.GetValidSlots(), "slot"), f.GetInvalidSlots())
	quorum := committee.Quorum(committee.Slots)
	switch basis := f.GetBasis(); {
	case f.GetOutcome() == pb.Outcome_OUTCOME_PASSED:
		return fmt.Sprintf("passed. %s, and keepers had no objection.", tally)
	case f.GetOutcome() == pb.Outcome_OUTCOME_FAILED:
		return fmt.Sprintf("failed. %s, and keepers confirmed a wrong sample.", tally)
	case f.GetOutcome() == pb.Outcome_OUTCOME_ABANDONED:
		return "abandoned. It was still unopened when the time for escalation ran out."
	case basis == pb.Basis_BASIS_UNOPENED:
		return outcome + ". It was not opened by the midpoint."
	case basis == pb.Basis_BASIS_DEADLOCK || basis == pb.Basis_BASIS_DEADLINE:
		reason := fmt.Sprintf("so neither side could reach %d that keepers would bear out", quorum)
		if int(f.GetValidSlots()) >= quorum {
			reason = "but keepers ruled it false, and so it could not pass"
		} else if basis == pb.Basis_BASIS_DEADLINE {
			reason = "and the deadline passed without a decision"
		}
		return fmt.Sprintf("%s. %s, %s.", outcome, tally, reason)
	case basis == pb.Basis_BASIS_RULING:
		return outcome + ". Keepers confirmed a wrong sample."
	case basis == pb.Basis_BASIS_SECOND_COMMITTEE:
		return fmt.Sprintf("%s by the second committee. %s.", outcome, tally)
	case basis == pb.Basis_BASIS_RERUN:
		return outcome + ". A keeper re-ran every sample and found none wrong."
	}
	return outcome + "."
}
