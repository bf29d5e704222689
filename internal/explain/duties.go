package explain

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// duty is a validator's place on one committee that sat.
type duty struct {
	committee.Duty
	round    uint32
	claimant *pb.HostRecord
	vote     byte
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
	duties, err := findDuties(epoch, seat, claimants)
	if err != nil {
		return nil, err
	}
	total, done := epoch.GetSeal().GetTotalWeight(), 0
	for _, d := range duties {
		if d.vote != protocol.SlotSilent {
			done++
		}
	}
	t.say("Its weight is %d of %d (%.3g%%). It sat on %s, and its vote counted on %d.",
		seat.GetWeight(), total, 100*float64(seat.GetWeight())/float64(total), count(len(duties), "committee"), done)
	for _, d := range duties {
		t.say("Claim %d, by %s, %s committee, %s: it %s. %s", d.Claim, who(d.claimant.GetName(), d.claimant.GetKey()),
			roundName(d.round), count(d.Slots, "slot"), voteName(d.vote), d.sequel())
	}
	for _, refused := range validator.GetRefusedVotes() {
		t.say("A %s-committee vote on claim %d did not count: %s.", roundName(refused.GetRound()), refused.GetClaim(), fates[refused.GetFate()])
	}
	return t, nil
}

var fates = map[pb.Fate]string{
	pb.Fate_FATE_DUPLICATE:        "it had already voted there, and the first vote stands",
	pb.Fate_FATE_NOT_IN_COMMITTEE: "it holds no slot on that committee",
	pb.Fate_FATE_LATE:             "it reached the record after the deadline",
	pb.Fate_FATE_NO_SUCH_CLAIM:    "the epoch has no such claim",
	pb.Fate_FATE_NO_SUCH_SAMPLE:   "it named a sample that does not exist",
	pb.Fate_FATE_NOT_CALLED:       "that committee was not sitting",
	pb.Fate_FATE_DAMAGED_BRIEF:    "it was worked out from a brief that differs from the record's, which carries no penalty",
}

// sequel says how the claim ended, and whether that went against the vote.
func (d duty) sequel() string {
	c := d.claimant.GetClaim()
	ending := "The claim is still open"
	if outcome := finalOutcome(c); outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		ending = "Outcome: " + pb.Word(outcome)
	}
	switch {
	case d.vote == protocol.SlotValid && c.GetRuledFalse():
		return ending + ". Keepers ruled the claim false, so this vote is an offence."
	case d.vote == protocol.SlotSilent && d.round == protocol.SecondRound:
		return ending + ". Silence on a second committee costs nothing."
	}
	return ending + "."
}

// findDuties returns a seat's duties in order of round and claim.
func findDuties(epoch *pb.Epoch, seat *pb.Seat, claimants Claimants) ([]duty, error) {
	table, row, err := tableAround(epoch, seat)
	if err != nil {
		return nil, err
	}
	var draws [2]*committee.Draw
	var drawn [2][]committee.Duty
	var claims []uint32
	for i := range draws {
		draws[i] = protocol.NewDraw(epoch.GetSeal(), epoch.GetParams(), protocol.FirstRound+uint32(i))
		if draws[i] == nil || i > 0 && epoch.GetCounts().GetCalled() == 0 {
			continue
		}
		drawn[i] = draws[i].Duties(table.Seat(row))
		for _, d := range drawn[i] {
			claims = append(claims, d.Claim)
		}
	}
	slices.Sort(claims)
	var duties []duty
	for host, err := range claimants(slices.Compact(claims)) {
		if err != nil {
			return nil, err
		}
		c := host.GetClaim()
		for i, votes := range [][]byte{c.GetFirstVotes(), c.GetSecondVotes()} {
			at, found := slices.BinarySearchFunc(drawn[i], c.GetIndex(), func(d committee.Duty, claim uint32) int { return cmp.Compare(d.Claim, claim) })
			if !found || len(votes) == 0 {
				continue
			}
			rows := draws[i].Committee(table, int(c.GetIndex()))
			if len(rows) != len(votes) {
				return nil, fmt.Errorf("the keeper gives claim %d a committee of %d slots, not %d", c.GetIndex(), len(votes), len(rows))
			}
			duties = append(duties, duty{drawn[i][at], protocol.FirstRound + uint32(i), host, votes[slices.Index(rows, uint32(row))]})
		}
	}
	slices.SortFunc(duties, func(a, b duty) int { return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.Claim, b.Claim)) })
	return duties, nil
}

// tableAround returns a table in which a row has the given seat, and so the
// same slots as in the real one. It checks all that the draw relies on.
func tableAround(epoch *pb.Epoch, seat *pb.Seat) (table *committee.Table, row int, err error) {
	total, offset, weight := epoch.GetSeal().GetTotalWeight(), seat.GetOffset(), seat.GetWeight()
	if weight == 0 || weight > total || offset > total-weight || epoch.GetSeal().GetClaims() > protocol.MaxClaims {
		return nil, 0, errors.New("the keeper gives a seat or a seal that is out of range")
	}
	if err := protocol.CheckParams(epoch.GetParams()); err != nil {
		return nil, 0, err
	}
	rows := []committee.Row{{ID: []byte{0}, Weight: offset}, {ID: []byte{1}, Weight: weight}, {ID: []byte{2}, Weight: total - offset - weight}}
	if table, err = committee.NewTable(slices.DeleteFunc(rows, func(r committee.Row) bool { return r.Weight == 0 })); err == nil {
		row, _ = table.Find([]byte{1})
	}
	return table, row, err
}
