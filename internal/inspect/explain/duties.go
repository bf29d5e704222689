package explain

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// duty is a validator's place on one committee, which may not have sat.
type duty struct {
	round    uint32
	claimant *pb.HostRecord
	// slots is how many it holds, and votes counts them by vote.
	slots int
	votes map[byte]int
}

// Claimants yields the hosts that made some claims of an epoch.
type Claimants func(claims []uint32) iter.Seq2[*pb.HostRecord, error]

// Duties tells how a validator voted on each committee that it sat on, and why
// any vote did not count.
func Duties(epoch *pb.Epoch, validator *pb.HostRecord, claimants Claimants) ([]string, error) {
	var t text
	seat := validator.GetSeat()
	if seat == nil {
		t.say("It has no weight in epoch %d, so it sits on no committee.", epoch.GetNumber())
		return t, nil
	}
	part := protocol.PartOf(epoch.GetSeal(), validator.GetClass())
	if part.Small {
		t.say("Its class is too small for committees, so it has no duties.")
		return t, nil
	}
	duties, err := findDuties(epoch, seat, claimants)
	if err != nil {
		return nil, err
	}
	total, sat, done := part.Stretch.Weight, 0, 0
	for _, d := range duties {
		if !d.sat() {
			continue
		}
		sat++
		if d.votes[protocol.SlotSilent] < d.slots {
			done++
		}
	}
	t.say("Its weight is %d of %d (%.3g%%). It sat on %s, and its vote counted on %d.",
		seat.GetWeight(), total, 100*float64(seat.GetWeight())/float64(total), count(sat, "committee"), done)
	for _, d := range duties {
		t.duty(epoch, d)
	}
	t.refusedVotes(epoch, validator.GetRefusedVotes())
	return t, nil
}

func (d duty) sat() bool { return d.round != protocol.FirstRound || Sat(d.claimant.GetClaim()) }

func (t *text) duty(epoch *pb.Epoch, d duty) {
	c, early := d.claimant.GetClaim(), d.votes[protocol.SlotEarly]
	claim := fmt.Sprintf("Claim %d, by %s", c.GetIndex(), who(d.claimant.GetName(), d.claimant.GetKey()))
	switch {
	case d.sat():
		t.say("%s, %s committee, %s: %s. %s", claim, roundName(d.round), count(d.slots, "slot"), d.conduct(), d.sequel(epoch))
	case early == 0:
	case c.GetVerdict() == nil:
		t.say("%s, is not opened yet. It has voted there with %s, which will count only if that happens by the midpoint.", claim, count(early, "slot"))
	default:
		t.say("%s, was not opened by the midpoint, so no first committee sat. Its vote there, with %s, is void and was not owed.", claim, count(early, "slot"))
	}
}

// refusedVotes tells each refusal once, however many slots it was for.
func (t *text) refusedVotes(epoch *pb.Epoch, refused []*pb.RefusedVote) {
	for _, r := range refused {
		line := fmt.Sprintf("A %s-committee vote on claim %d did not count: %s.", roundName(r.GetRound()), r.GetClaim(), fate(epoch, r.GetFate()))
		if !slices.Contains(*t, line) {
			*t = append(*t, line)
		}
	}
}

var fates = map[pb.Fate]string{
	pb.Fate_FATE_DUPLICATE:        "it had already voted there, and the first vote stands",
	pb.Fate_FATE_NOT_IN_COMMITTEE: "it holds no such slot on that committee",
	pb.Fate_FATE_LATE:             "it reached the record after the deadline",
	pb.Fate_FATE_NO_SUCH_CLAIM:    "the epoch has no such claim",
	pb.Fate_FATE_NO_SUCH_SAMPLE:   "it named a sample that does not exist",
	pb.Fate_FATE_NOT_CALLED:       "that committee was not sitting",
	pb.Fate_FATE_DAMAGED_BRIEF:    "it was worked out from a brief that differs from the record's, which carries no penalty",
}

func fate(epoch *pb.Epoch, f pb.Fate) string {
	if f == pb.Fate_FATE_DAMAGED_BRIEF && hasWindows(epoch) {
		return "it called the claim false, and keepers had not found it so, which carries no penalty"
	}
	if f == pb.Fate_FATE_LATE && paysLateVotes(epoch) {
		return fates[f] + ". If valid it is paid all the same, unless late votes cost the claim its quorum and no keeper had held this one up"
	}
	return fates[f]
}

func paysLateVotes(epoch *pb.Epoch) bool { return protocol.RulesOf(epoch) > protocol.Version4 }

// conduct says how the validator's slots voted.
func (d duty) conduct() string {
	var parts []string
	for _, v := range slices.Backward(slices.Sorted(maps.Keys(d.votes))) {
		if d.votes[v] == d.slots {
			return "it " + voteName(v)
		}
		parts = append(parts, fmt.Sprint(d.votes[v], " ", voteName(v)))
	}
	return strings.Join(parts, ", ")
}

// sequel says how the claim ended, and what that means for the validator.
func (d duty) sequel(epoch *pb.Epoch) string {
	c := d.claimant.GetClaim()
	ending := "The claim is still open."
	if outcome := Outcome(c); outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		ending = "Outcome: " + pb.Word(outcome) + "."
	}
	switch windows := hasWindows(epoch); {
	case windows && c.GetRuledFalse():
		return ending + " Slots on a false claim are neither owed nor paid."
	case windows && Outcome(c) == pb.Outcome_OUTCOME_ABANDONED:
		return ending + " Slots on an abandoned claim are neither owed nor paid."
	case paysLateVotes(epoch) && d.wasNotNeeded(epoch):
		return ending + " The claim was accepted in time or called late, so slots that were not done cost nothing."
	case windows && !paysLateVotes(epoch) && d.round == protocol.SecondRound && c.GetCalledAt() > protocol.LastOwedCall(epoch):
		return ending + " That committee was called too late for its slots to be owed or paid."
	case windows && d.votes[protocol.SlotInvalid] > 0 && epoch.GetDutiesExcused():
		return ending + " An invalid vote does not match the opening. It is no offence, and its slot is excused."
	case windows && d.votes[protocol.SlotInvalid] > 0:
		return ending + " An invalid vote does not match the opening. It is no offence, but its slot is not paid."
	case windows:
	case epoch.GetInheritedVotes():
		return ending + " The rules were upgraded during the voting, so no slot is owed and no vote is an offence."
	case d.votes[protocol.SlotValid] > 0 && c.GetRuledFalse():
		return ending + " Keepers ruled the claim false, so this vote is an offence."
	case d.votes[protocol.SlotSilent] > 0 && d.round == protocol.SecondRound:
		return ending + " Silence on a second committee costs nothing."
	}
	return ending
}

// wasNotNeeded reports whether the duty is on a second committee, of which only the slots that were done are owed.
func (d duty) wasNotNeeded(epoch *pb.Epoch) bool {
	c := d.claimant.GetClaim()
	accepting := cmp.Or(c.GetAcceptance(), c.GetResolution(), c.GetVerdict())
	return d.round == protocol.SecondRound && protocol.Accepted(Outcome(c)) && !protocol.OwesSecondRound(epoch, c.GetCalledAt(), accepting)
}

// findDuties returns a seat's duties in order of round and claim.
func findDuties(epoch *pb.Epoch, seat *pb.Seat, claimants Claimants) ([]duty, error) {
	total, offset, weight := protocol.SealedWeight(epoch.GetSeal()), seat.GetOffset(), seat.GetWeight()
	if weight == 0 || weight > total || offset > total-weight {
		return nil, errors.New("the keeper gives a seat that is out of range")
	}
	if err := checkSeal(epoch); err != nil {
		return nil, err
	}
	rounds := []*vote.Round{vote.NewRound(epoch, protocol.FirstRound)}
	if second := vote.RecordedRound(epoch, protocol.SecondRound); second != nil && epoch.GetCounts().GetCalled() > 0 {
		rounds = append(rounds, second)
	}
	// slots has, for each claim, the seat's slots in either round.
	slots := map[uint32][2][]uint16{}
	for i, round := range rounds {
		for _, place := range round.Places(committee.Seat{Offset: offset, Weight: weight}, nil) {
			held := slots[place.Claim]
			held[i] = append(held[i], place.Slot)
			slots[place.Claim] = held
		}
	}
	var duties []duty
	for host, err := range claimants(slices.Sorted(maps.Keys(slots))) {
		if err != nil {
			return nil, err
		}
		for i, round := range rounds {
			d, err := dutyOn(epoch, round, host, slots[host.GetClaim().GetIndex()][i])
			if err != nil {
				return nil, err
			}
			if d.slots > 0 {
				duties = append(duties, d)
			}
		}
	}
	slices.SortStableFunc(duties, func(a, b duty) int { return cmp.Compare(a.round, b.round) })
	return duties, nil
}

// dutyOn counts the votes of some slots of one committee. A slot with no sample to check is no duty.
func dutyOn(epoch *pb.Epoch, round *vote.Round, claimant *pb.HostRecord, slots []uint16) (duty, error) {
	c := claimant.GetClaim()
	d := duty{round: round.Number, claimant: claimant, votes: map[byte]int{}}
	votes := Votes(c, round.Number)
	if len(votes) == 0 {
		return d, nil
	}
	if len(votes) != round.Size() {
		return d, fmt.Errorf("the keeper gives claim %d a committee of %d slots, not %d", c.GetIndex(), len(votes), round.Size())
	}
	for _, slot := range slots {
		if Asked(epoch, round, c, slot) {
			d.slots++
			d.votes[votes[slot]]++
		}
	}
	return d, nil
}

// Votes returns how each slot of a claim's committee voted in a round.
func Votes(c *pb.ClaimRecord, round uint32) []byte {
	if round == protocol.FirstRound {
		return c.GetFirstVotes()
	}
	return c.GetSecondVotes()
}

// Asked reports whether a slot has anything to check. In a second committee, it needs a listed sample in its window.
func Asked(epoch *pb.Epoch, round *vote.Round, c *pb.ClaimRecord, slot uint16) bool {
	return round.Number == protocol.FirstRound || !hasWindows(epoch) || !round.Checks(slot, vote.ParseSamples(c.GetListed())).Empty()
}

// checkSeal checks all that the draw relies on.
func checkSeal(epoch *pb.Epoch) error {
	seal := epoch.GetSeal()
	if total := protocol.SealedWeight(seal); total == 0 || total > committee.MaxTotal || protocol.SealedClaims(seal) > protocol.MaxClaims {
		return errors.New("the keeper gives a seal that is out of range")
	}
	return protocol.CheckParams(epoch.GetParams())
}
