package vote_test

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestASecondCommitteesThinnestSampleIsThatOfAPlainCount(t *testing.T) {
	eachRound(t, func(t *testing.T, rng *rand.Rand, _ *vote.Round) {
		for range 50 {
			var valid vote.Positions
			var votes [puzzle.Samples]int
			turnout := 1.1 * rng.Float64()
			for position := range committee.SecondSlots {
				if rng.Float64() < turnout {
					valid.Add(position)
					for n := range vote.SecondWindow {
						votes[(int(vote.SecondStart(uint16(position)))+n)%puzzle.Samples]++
					}
				}
			}
			among, list := someSamples(rng)
			var wantFrom, wantLacking int
			for _, sample := range list {
				if lacks := vote.SecondNeed - votes[sample]; lacks > wantLacking {
					wantFrom, wantLacking = (sample+puzzle.Samples-vote.SecondWindow+1)%puzzle.Samples, lacks
				}
			}
			if from, lacking := vote.SecondThinnest(valid[:], among); from != wantFrom || lacking != wantLacking {
				t.Fatalf("the windows from %d lack %d, and not those from %d %d", wantFrom, wantLacking, from, lacking)
			}
			wantSamples(t, "covered", vote.Covered(valid[:], among, vote.Samples{}), func(s int) bool { return among.Has(s) && votes[s] >= vote.SecondNeed })
		}
	})
}

func TestTheThinnestSampleIsCoveredByExactlyTheVotesThatItLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const gap = 0b111 << 20 // so that some sample is uncovered
		valid := [2]uint64{rapid.Uint64().Draw(t, "low") &^ gap, rapid.Uint64().Draw(t, "high")}
		uncovered := func() vote.Samples {
			return vote.Covered(valid[:], vote.All(), vote.Spot()).Union(vote.Spot()).Complement()
		}
		from, lacking := vote.Thinnest(valid, uncovered())
		for position := from; uncovered().Has((from + vote.Window - 1) % committee.Slots); position = (position + 1) % committee.Slots {
			if bit := uint64(1) << (position % 64); valid[position/64]&bit == 0 {
				valid[position/64] |= bit
				lacking--
			}
		}
		if lacking != 0 {
			t.Fatalf("the count is off by %d", lacking)
		}
	})
}
