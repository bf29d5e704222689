package vote_test

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vectors"
	"kestrelgrid.example/assay/vote"
)

// voteVectors is vectors/vote.json.
type voteVectors struct {
	Note               string
	SealID             vectors.Hex `json:"seal_id"`
	Validator, Outputs vectors.Hex
	Rounds             []roundVector
	Orders             []struct {
		Name   string
		Votes  vectors.Hex
		Sorted bool
	}
	Rewards []struct {
		Rate, Pace, Weight, Reward uint64 `json:",string"`
		SlotsDone                  uint64 `json:"slots_done,string"`
		SlotsOwed                  uint64 `json:"slots_owed,string"`
	}
	NextWeights []struct {
		Weight, Pace uint64 `json:",string"`
		NextWeight   uint64 `json:"next_weight,string"`
	} `json:"next_weights"`
	// Idle has the idle positions of a second committee only where they are few.
	Idle []struct {
		Present    uint64 `json:",string"`
		PeakWeight uint64 `json:"peak_weight,string"`
		IdleSlots  uint32 `json:"idle_slots"`
		Positions  []int
	}
}

type roundVector struct {
	Round     uint32
	Positions []int
	Windows   []struct {
		Slot    uint16
		Samples []int
	}
	Key   vectors.Hex
	Votes []struct {
		Name         string
		Claim        uint32
		Slot         uint16
		Listed, Vote vectors.Hex
		Checks       []int
		Valid        bool
	}
	Ballot struct {
		Host, Listed, Votes, Briefs vectors.Hex
		Score                       uint64
		BriefsHash                  vectors.Hex `json:"briefs_hash"`
	}
	Cover []struct {
		Name          string
		Listed, Slots vectors.Hex
		Covered       []int
	}
}

func loadVectors(t *testing.T) *voteVectors {
	t.Helper()
	v := new(voteVectors)
	if err := vectors.Load("vote.json", v); err != nil {
		t.Fatal(err)
	}
	return v
}

// eachRoundVector runs a test on both rounds.
func eachRoundVector(t *testing.T, test func(*voteVectors, roundVector, *vote.Round)) {
	t.Helper()
	v := loadVectors(t)
	e := &pb.Epoch{
		Rules: protocol.HostRules, Params: protocol.DefaultParams(),
		Seal: &pb.Seal{Id: v.SealID, Claims: 1, TotalWeight: 1},
	}
	if len(v.Rounds) != protocol.SecondRound {
		t.Fatalf("%d rounds have vectors", len(v.Rounds))
	}
	for _, want := range v.Rounds {
		test(v, want, vote.NewRound(e, want.Round))
	}
}

func holdsExactly(samples vote.Samples, want []int) bool {
	return slices.Equal(slices.Collect(samples.Each()), want)
}

func TestPositionsAndWindowsMatchVectors(t *testing.T) {
	eachRoundVector(t, func(_ *voteVectors, want roundVector, r *vote.Round) {
		positions := make([]int, r.Size())
		for slot := range positions {
			positions[slot] = r.Position(uint16(slot))
		}
		if !slices.Equal(positions, want.Positions) {
			t.Errorf("round %d has the positions %v", r.Number, positions)
		}
		for _, w := range want.Windows {
			if !holdsExactly(r.Checks(w.Slot, vote.All()), w.Samples) {
				t.Errorf("round %d: the window of slot %d is not %v", r.Number, w.Slot, w.Samples)
			}
		}
	})
}

func TestTagsMatchVectors(t *testing.T) {
	eachRoundVector(t, func(v *voteVectors, want roundVector, r *vote.Round) {
		key := r.Key(v.Validator)
		if !bytes.Equal(key[:], want.Key) {
			t.Errorf("round %d has the key %x", r.Number, key)
		}
		outputs := *vote.Opened(v.Outputs)
		var tagger vote.Tagger
		for _, c := range want.Votes {
			place, listed := committee.Place{Claim: c.Claim, Slot: c.Slot}, vote.ParseSamples(c.Listed)
			given := r.At(c.Vote, 0)
			if given.Place != place || !bytes.Equal(r.Append(nil, given), c.Vote) {
				t.Errorf("round %d, %s: read as %v", r.Number, c.Name, given)
			}
			if !holdsExactly(r.Checks(c.Slot, listed), c.Checks) {
				t.Errorf("round %d, %s: it does not check %v", r.Number, c.Name, c.Checks)
			}
			tagger.Add(r, &key, place, listed, &outputs)
			if tag := tagger.Tags()[0]; (tag == given.Tag) != c.Valid {
				t.Errorf("round %d, %s: the valid tag is %x", r.Number, c.Name, tag)
			}
		}
	})
}

func TestBriefsMatchVectors(t *testing.T) {
	eachRoundVector(t, func(_ *voteVectors, want roundVector, r *vote.Round) {
		b := want.Ballot
		briefOf := func(claim uint32) vote.Brief {
			return vote.Brief{Claim: claim, Host: protocol.Key(b.Host), Score: b.Score, Listed: vote.ParseSamples(b.Listed)}
		}
		briefs, err := vote.ParseBriefs(b.Briefs, r.Number)
		if err != nil {
			t.Fatal(err)
		}
		var encoded []byte
		for _, brief := range briefs {
			if brief != briefOf(brief.Claim) {
				t.Errorf("round %d: a brief is read as %v", r.Number, brief)
			}
			encoded = brief.Append(encoded, r.Number)
		}
		if hash := r.BriefsHash(b.Votes, briefOf); !bytes.Equal(encoded, b.Briefs) || !bytes.Equal(hash, b.BriefsHash) {
			t.Errorf("round %d has the briefs %x, with the hash %x", r.Number, encoded, hash)
		}
	})
}

func TestCoverMatchesVectors(t *testing.T) {
	eachRoundVector(t, func(_ *voteVectors, want roundVector, r *vote.Round) {
		for _, c := range want.Cover {
			if covered := r.CoveredBy(c.Slots, vote.ParseSamples(c.Listed), vote.Spot()); !holdsExactly(covered, c.Covered) {
				t.Errorf("round %d, %s: covered are %v", r.Number, c.Name, slices.Collect(covered.Each()))
			}
		}
	})
}

func TestTheOrderOfVotesMatchesVectors(t *testing.T) {
	for _, c := range loadVectors(t).Orders {
		if vote.Sorted(c.Votes) != c.Sorted {
			t.Errorf("%s: sorted is %t", c.Name, !c.Sorted)
		}
	}
}

func TestMoneyMatchesVectors(t *testing.T) {
	v := loadVectors(t)
	for _, c := range v.Rewards {
		if got := protocol.Reward(c.Rate, c.Pace, c.Weight, c.SlotsDone, c.SlotsOwed); got != c.Reward {
			t.Errorf("%+v: the reward is %d", c, got)
		}
	}
	for _, c := range v.NextWeights {
		if got := protocol.NextWeight(c.Weight, c.Pace); got != c.NextWeight {
			t.Errorf("%+v: the next weight is %d", c, got)
		}
	}
}

func TestIdleSlotsMatchVectors(t *testing.T) {
	for _, c := range loadVectors(t).Idle {
		idle := protocol.IdleSlots(c.Present, c.PeakWeight)
		covering := vote.CoveringWith(idle)
		var positions []int
		for position := range committee.SecondSlots {
			if covering.Word(position/64)>>(position%64)&1 == 0 {
				positions = append(positions, position)
			}
		}
		if idle != c.IdleSlots || len(positions) != 4*int(idle) || c.Positions != nil && !slices.Equal(positions, c.Positions) {
			t.Errorf("%d of a peak of %d idles %d slots, at %v", c.Present, c.PeakWeight, idle, positions)
		}
	}
}
