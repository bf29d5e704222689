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
	"kestrelgrid.example/assay/vote"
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
	bond := fmt.Sprintf(", and locked a bond of %d", c.GetBond())
	if epoch.GetParams().GetShadow() {
		bond = ""
	}
	t.say("Host %s claimed a score of %d in epoch %d, as claim %d%s.", name, c.GetScore(), epoch.GetNumber(), c.GetIndex(), bond)
	if len(epoch.GetClasses()) > 0 {
		t.say("It claimed in class %s.", protocol.ClassName(host.GetClass()))
	}
	if at := epoch.GetClosedOutAt(); at != 0 {
		t.say("An upgrade ended this epoch's openings and votes %s, and left the rest to keepers.", when(epoch, at))
	}
	t.opening(epoch, c)
	t.committee(epoch, c, protocol.FirstRound, first)
	t.rulings(epoch, host)
	t.secondCommittee(epoch, c, second)
	t.cover(epoch, c)
	t.fact(epoch, "Acceptance", c.GetAcceptance())
	t.fact(epoch, "Verdict", c.GetVerdict())
	t.fact(epoch, "Resolution", c.GetResolution())
	switch {
	case c.GetVerdict() == nil && epoch.GetInheritedVotes():
		t.say("It has no verdict yet. An upgrade has closed the voting, so keepers decide it.")
	case c.GetVerdict() == nil:
		t.say("It has no verdict yet. First-committee votes count until %s.", when(epoch, epoch.GetDeadline()))
	case c.GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_UNDECIDED && c.GetResolution() == nil:
		t.say("It has no resolution yet.")
	case c.GetRuledFalse() && protocol.Accepted(Outcome(c)):
		t.say("Keepers ruled it false only after it was accepted, which rules 1 and 2 allowed. That outcome stays on the record, but the claim is forfeit.")
	}
	return t
}

// Outcome returns a claim's latest outcome, which is unspecified until it has a fact.
func Outcome(c *pb.ClaimRecord) pb.Outcome {
	return cmp.Or(c.GetResolution(), c.GetVerdict(), c.GetAcceptance()).GetOutcome()
}

func (t *text) fact(epoch *pb.Epoch, heading string, f *pb.Fact) {
	if f != nil {
		t.say("%s, %s: %s", heading, when(epoch, f.GetStamp()), Fact(f))
	}
}

// Sat reports whether a claim has a first committee. Votes that came before the opening do not make one.
func Sat(c *pb.ClaimRecord) bool {
	return len(c.GetFirstVotes()) > 0 && bytes.IndexByte(c.GetFirstVotes(), protocol.SlotEarly) < 0
}

// Rounds lists the rounds in which a claim has had a committee.
func Rounds(c *pb.ClaimRecord) (rounds []uint32) {
	if Sat(c) {
		rounds = append(rounds, protocol.FirstRound)
	}
	if len(c.GetSecondVotes()) > 0 {
		rounds = append(rounds, protocol.SecondRound)
	}
	return rounds
}

func (t *text) opening(epoch *pb.Epoch, c *pb.ClaimRecord) {
	small := protocol.PartWith(epoch.GetSeal(), c.GetIndex()).Small
	switch midpoint := when(epoch, epoch.GetMidpoint()); {
	case small && c.GetOpenedAt() != 0:
		t.say("It opened its %d samples %s. Its class is too small for committees, so keepers run them all.", puzzle.Samples, when(epoch, c.GetOpenedAt()))
	case small && c.GetResolution() == nil:
		t.say("It has not opened its samples yet. It can do so until it is abandoned.")
	case c.GetOpenedAt() == 0 && c.GetVerdict() == nil:
		t.say("It has not opened its samples yet. To get a first committee it must do so by %s.", midpoint)
	case c.GetOpenedAt() == 0 && c.GetResolution() == nil:
		t.say("It did not open its samples by the midpoint, %s, so it gets no first committee. It can open them until it is abandoned.", midpoint)
	case c.GetOpenedAt() == 0:
		t.say("It did not open its samples, so nobody could check them.")
	case !Sat(c):
		t.say("It opened its samples %s. That is past the midpoint, %s, so it got no first committee.", when(epoch, c.GetOpenedAt()), midpoint)
	default:
		t.say("It opened its %d samples %s.", puzzle.Samples, when(epoch, c.GetOpenedAt()))
	}
}

// committee gives a round's votes. Slots only say who holds each: they were read later than the record.
func (t *text) committee(epoch *pb.Epoch, c *pb.ClaimRecord, round uint32, slots []*pb.Slot) {
	votes := Votes(c, round)
	if len(votes) == 0 {
		return
	}
	valid, invalid := protocol.CountSlots(votes)
	switch {
	case round == protocol.FirstRound && !Sat(c):
		early := bytes.Count(votes, []byte{protocol.SlotEarly})
		t.say("%s voted before any opening. Such votes count only if the claim is opened by the midpoint.", count(early, "slot"))
		return
	case round == protocol.SecondRound && hasWindows(epoch):
		t.say("Its second committee has %d slots, and %d valid ones cover a sample. In all, %d voted valid and %d voted invalid.",
			len(votes), vote.SecondNeed, valid, invalid)
	default:
		t.say("Its %s committee has %d slots, of which %d must agree. In all, %d voted valid, %d voted invalid and %d did not vote.",
			roundName(round), len(votes), committee.Quorum(len(votes)), valid, invalid, len(votes)-valid-invalid)
	}
	if len(slots) == len(votes) && len(votes) == protocol.CommitteeSize(epoch, round) && checkSeal(epoch) == nil {
		t.voters(epoch, c, vote.RecordedRound(epoch, round), slots)
	}
	if invalid > 0 && hasWindows(epoch) {
		t.say("An invalid vote is one that does not match the opening. It covers nothing, and is no offence.")
	}
}

func (t *text) voters(epoch *pb.Epoch, c *pb.ClaimRecord, round *vote.Round, slots []*pb.Slot) {
	voters := map[byte]map[string]int{}
	for i, v := range Votes(c, round.Number) {
		if !Asked(epoch, round, c, uint16(i)) {
			continue
		}
		if voters[v] == nil {
			voters[v] = map[string]int{}
		}
		voters[v][who(slots[i].GetName(), slots[i].GetKey())]++
	}
	for _, v := range slices.Backward(slices.Sorted(maps.Keys(voters))) {
		t.say("%s %s: %s.", count(len(voters[v]), "validator"), voteName(v), roll(voters[v]))
	}
}

func voteName(v byte) string {
	switch v {
	case protocol.SlotSilent:
		return "did not vote"
	case protocol.SlotEarly:
		return "voted before any opening"
	case protocol.SlotInvalid:
		return "voted invalid"
	case protocol.SlotValid:
		return "voted valid"
	}
	return fmt.Sprintf("voted invalid, naming sample %d", v-1)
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
	small := protocol.PartOf(epoch.GetSeal(), host.GetClass()).Small
	for _, r := range c.GetRulings() {
		if r.GetScope() != pb.Scope_SCOPE_UNSPECIFIED {
			t.oldRuling(r, &picks)
			continue
		}
		if clean := vote.ParseSamples(r.GetClean()); !clean.Empty() && !small {
			t.say("Keeper %d ran %s, and found no fault there.", r.GetKeeper(), sampleList(clean))
		}
		if r.GetWrong() {
			t.say("Keeper %d found sample %d wrong.", r.GetKeeper(), r.GetSample())
		}
		if r.GetGivesUp() {
			t.say("Keeper %d could not decide the claim, and gave it up.", r.GetKeeper())
		}
	}
	if f := c.GetFinding(); f != nil && f.GetSample() < puzzle.Samples {
		t.say("So the claim is false: for sample %d, which is unit %d, the host opened %x.", f.GetSample(), picks[f.GetSample()], f.GetOpenedOutput())
	} else if c.GetRuledFalse() {
		t.say("So the claim is false.")
	}
}

func (t *text) secondCommittee(epoch *pb.Epoch, c *pb.ClaimRecord, slots []*pb.Slot) {
	switch listed := vote.ParseSamples(c.GetListed()); {
	case !listed.Empty():
		t.say("It was called before its second committee %s, for %s.", when(epoch, c.GetCalledAt()), sampleList(listed))
	case c.GetCalledAt() != 0:
		t.say("It was called before its second committee %s.", when(epoch, c.GetCalledAt()))
	case protocol.RulesOf(epoch) >= protocol.Version3 || c.GetResolution().GetBasis() != pb.Basis_BASIS_RERUN:
	case epoch.GetParams().GetEscalationSlots() == 0:
		t.say("This network had no second committee, so it went to the keepers.")
	default:
		t.say("No second committee sat, as too many duties were undone or too little time was left. It went to the keepers.")
	}
	t.committee(epoch, c, protocol.SecondRound, slots)
}
