package vote_test

import (
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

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
