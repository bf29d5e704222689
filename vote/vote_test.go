package vote_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func sealedEpoch(seed byte) *pb.Epoch {
	params := protocol.DefaultParams()
	params.Cost = 1
	return &pb.Epoch{Params: params, Rules: protocol.HostRules, Seal: &pb.Seal{Epoch: 1, Id: []byte{seed}, Challenge: []byte{seed}, Claims: 1000, TotalWeight: 1000}}
}

// someSamples returns a set of any density, and the same as a sorted list.
func someSamples(rng *rand.Rand) (set vote.Samples, list []int) {
	density := []float64{0, 1, 0.02, rng.Float64(), rng.Float64()}[rng.IntN(5)]
	for sample := range puzzle.Samples {
		if rng.Float64() < density {
			set, list = set.Union(vote.Only(sample)), append(list, sample)
		}
	}
	return set, list
}

func someOutputs(rng *rand.Rand) *vote.Outputs {
	outputs := new(vote.Outputs)
	for i := range outputs {
		outputs[i] = byte(rng.Uint32())
	}
	return outputs
}

func samplesWhere(holds func(sample int) bool) (list []int) {
	for sample := range puzzle.Samples {
		if holds(sample) {
			list = append(list, sample)
		}
	}
	return list
}

func wantSamples(t *testing.T, what string, got vote.Samples, holds func(sample int) bool) {
	t.Helper()
	want := samplesWhere(holds)
	if !slices.Equal(slices.Collect(got.Each()), want) || !slices.Equal(samplesWhere(got.Has), want) || got.Len() != len(want) || got.Empty() != (len(want) == 0) {
		t.Fatalf("%s: got %v, want %v", what, slices.Collect(got.Each()), want)
	}
}

// inWindow is the protocol page's table of windows.
func inWindow(round uint32, position, sample int) bool {
	if round == protocol.FirstRound {
		return (sample-position+128)%128 < 9
	}
	return (sample-position/4+128)%128 < 16
}

func eachRound(t *testing.T, test func(t *testing.T, rng *rand.Rand, r *vote.Round)) {
	for _, number := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		t.Run(fmt.Sprint("round ", number), func(t *testing.T) {
			test(t, rand.New(rand.NewPCG(1, uint64(number))), vote.NewRound(sealedEpoch(1), number))
		})
	}
}

func TestSamplesActAsSets(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		a, listA := someSamples(rng)
		b, listB := someSamples(rng)
		inA, inB := func(s int) bool { return slices.Contains(listA, s) }, func(s int) bool { return slices.Contains(listB, s) }
		wantSamples(t, "union", a.Union(b), func(s int) bool { return inA(s) || inB(s) })
		wantSamples(t, "within", a.Within(b), func(s int) bool { return inA(s) && inB(s) })
		wantSamples(t, "without", a.Without(b), func(s int) bool { return inA(s) && !inB(s) })
		wantSamples(t, "complement", a.Complement(), func(s int) bool { return !inA(s) })
		encoded := a.Append(nil)
		wantSamples(t, "encoding", vote.ParseSamples(encoded), func(s int) bool { return encoded[s/8]>>(s%8)&1 == 1 })
		wantSamples(t, "round trip", vote.ParseSamples(encoded), inA)
		wantSamples(t, "a short encoding", vote.ParseSamples(encoded[1:]), func(int) bool { return false })
	}
	wantSamples(t, "spot", vote.Spot(), func(s int) bool { return s < 2 })
}

func TestEachPositionHasOneSlotAndItsWindow(t *testing.T) {
	eachRound(t, func(t *testing.T, rng *rand.Rand, r *vote.Round) {
		other, taken, moved := vote.NewRound(sealedEpoch(2), r.Number), map[int]bool{}, 0
		for slot := range uint16(r.Size()) {
			position := r.Position(slot)
			listed, _ := someSamples(rng)
			wantSamples(t, "checks", r.Checks(slot, listed), func(s int) bool { return listed.Has(s) && inWindow(r.Number, position, s) })
			taken[position%r.Size()] = true
			if other.Position(slot) != position {
				moved++
			}
		}
		if len(taken) != r.Size() || moved < r.Size()*9/10 {
			t.Errorf("%d slots have %d positions, and another seal moves %d", r.Size(), len(taken), moved)
		}
	})
}

func TestThePositionsThatCheckSomeSamples(t *testing.T) {
	eachRound(t, func(t *testing.T, rng *rand.Rand, r *vote.Round) {
		for sample := range puzzle.Samples {
			samples := vote.Only(sample).Union(vote.Only(rng.IntN(puzzle.Samples)))
			var want vote.Positions
			for slot := range uint16(r.Size()) {
				if position := r.Position(slot); !r.Checks(slot, samples).Empty() {
					want[position/64] |= 1 << (position % 64)
				}
			}
			if got := r.Checking(samples); got != want {
				t.Fatalf("samples %x are checked by %x, not %x", samples.Append(nil), want, got)
			}
		}
	})
}

func TestSomeEpochsHaveNoSecondRound(t *testing.T) {
	without, inherited := sealedEpoch(1), sealedEpoch(1)
	without.Params.EscalationSlots, inherited.InheritedVotes = 0, true
	if vote.NewRound(without, protocol.SecondRound) != nil || vote.NewRound(inherited, protocol.SecondRound) != nil {
		t.Error("it has one")
	}
}

func TestCoverIsACountOfValidSlots(t *testing.T) {
	eachRound(t, func(t *testing.T, rng *rand.Rand, r *vote.Round) {
		need, checkers := 7, 9
		if r.Number == protocol.SecondRound {
			need, checkers = 41, 64
		}
		for range 300 {
			// Turnouts near the need leave about half the samples covered.
			turnout := float64(need)/float64(checkers) + rng.NormFloat64()/10
			votes, support := make([]byte, r.Size()), [puzzle.Samples]int{}
			for slot := range votes {
				votes[slot] = []byte{protocol.SlotSilent, protocol.SlotEarly, protocol.SlotInvalid}[rng.IntN(3)]
				if rng.Float64() >= turnout {
					continue
				}
				votes[slot] = protocol.SlotValid
				for _, s := range samplesWhere(func(s int) bool { return inWindow(r.Number, r.Position(uint16(slot)), s) }) {
					support[s]++
				}
			}
			listed, _ := someSamples(rng)
			wantSamples(t, "covered", r.CoveredBy(votes, listed, vote.Spot()), func(s int) bool { return s >= 2 && listed.Has(s) && support[s] >= need })
			wantSamples(t, "covered on a module", r.CoveredBy(votes, listed, vote.UnbondedSpot()), func(s int) bool { return s/2 != 32 && listed.Has(s) && support[s] >= need })
		}
	})
}

// One Tagger makes batches of every size, in which both rounds are mixed.
func TestTagsAreThoseOfOneHashAtATime(t *testing.T) {
	rng, tagger := rand.New(rand.NewPCG(1, 1)), new(vote.Tagger)
	rounds := []*vote.Round{vote.NewRound(sealedEpoch(1), protocol.FirstRound), vote.NewRound(sealedEpoch(1), protocol.SecondRound)}
	for _, size := range rng.Perm(100) {
		var want []vote.Tag
		for range size {
			r, listed, outputs := rounds[rng.IntN(2)], vote.All(), someOutputs(rng)
			if r.Number == protocol.SecondRound {
				listed, _ = someSamples(rng)
			}
			key := r.Key([]byte{byte(rng.Uint32())})
			p := committee.Place{Claim: rng.Uint32N(protocol.MaxClaims), Slot: uint16(rng.IntN(r.Size()))}
			tagger.Add(r, &key, p, listed, outputs)

			message := binary.BigEndian.AppendUint32(key[:], p.Claim*uint32(r.Size())+uint32(p.Slot))
			for _, s := range samplesWhere(func(s int) bool { return listed.Has(s) && inWindow(r.Number, r.Position(p.Slot), s) }) {
				message = append(message, outputs[4*s:4*s+4]...)
			}
			sum := sha256.Sum256(message)
			sum[7] |= 1
			want = append(want, vote.Tag(sum[:]))
		}
		if got := tagger.Tags(); !slices.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	}
}

func TestAKeyIsForOneValidatorRoundAndSeal(t *testing.T) {
	keys := map[vote.Key]bool{}
	for i := range byte(8) {
		keys[vote.NewRound(sealedEpoch(i&1), 1+uint32(i>>1&1)).Key([]byte{i >> 2})] = true
	}
	if len(keys) != 8 {
		t.Errorf("there are %d keys", len(keys))
	}
}

func TestVotesAndBriefsSurviveEncoding(t *testing.T) {
	eachRound(t, func(t *testing.T, rng *rand.Rand, r *vote.Round) {
		var votes, encoded []byte
		var briefs []vote.Brief
		for i, claim := range []uint32{0, 0, 7, protocol.MaxClaims - 1} {
			v := vote.Vote{Place: committee.Place{Claim: claim, Slot: uint16(r.Size() - 4 + i)}, Tag: vote.Tag{byte(i), 7: 1}}
			votes = r.Append(votes, v)
			if got := r.At(votes, i); got != v {
				t.Errorf("got %v, want %v", got, v)
			}
			b := vote.Brief{Claim: claim, Host: protocol.Key{31: byte(i)}, Score: rng.Uint64(), Listed: vote.All()}
			if r.Number == protocol.SecondRound {
				b.Listed, _ = someSamples(rng)
			}
			briefs, encoded = append(briefs, b), b.Append(encoded, r.Number)
		}
		if got, err := vote.ParseBriefs(encoded, r.Number); err != nil || !slices.Equal(got, briefs) {
			t.Errorf("got %v and %v, want %v", got, err, briefs)
		}
		if _, err := vote.ParseBriefs(encoded[1:], r.Number); err == nil {
			t.Error("part of a brief is read")
		}
		last := votes[len(votes)-vote.Size:]
		if !vote.Sorted(votes) || vote.Sorted(slices.Concat(votes, last)) || vote.Sorted(slices.Concat(last, votes)) {
			t.Error("the order of votes is misjudged")
		}
	})
}

func TestTheBriefsHashCoversEachClaimVotedOn(t *testing.T) {
	eachRound(t, func(t *testing.T, _ *rand.Rand, r *vote.Round) {
		var votes []byte
		for slot, claim := range []uint32{0, 0, 3, 5, 5} {
			votes = r.Append(votes, vote.Vote{Place: committee.Place{Claim: claim, Slot: uint16(slot)}})
		}
		withDamage := func(damaged uint32) []byte {
			return r.BriefsHash(votes, func(claim uint32) (b vote.Brief) {
				if claim == damaged {
					b.Score++
				}
				return b
			})
		}
		for claim := range uint32(6) {
			if changes := !bytes.Equal(withDamage(claim), withDamage(6)); changes != (claim == 0 || claim == 3 || claim == 5) {
				t.Errorf("damage to brief %d changes the hash: %t", claim, changes)
			}
		}
	})
}

func TestChecksSideBySideGiveTheOutputsOfOneUnitAtATime(t *testing.T) {
	rng, network, e := rand.New(rand.NewPCG(1, 1)), []byte("network"), sealedEpoch(1)
	checker, err := vote.NewChecker(network, e)
	if err != nil {
		t.Fatal(err)
	}
	work, _ := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	for claims := range 20 {
		checks, want := make([]vote.Check, claims), make([]vote.Outputs, claims)
		for i := range checks {
			samples, list := someSamples(rng)
			c := vote.Check{Host: protocol.Key{byte(i)}, Score: 1 + rng.Uint64N(1<<rng.IntN(41)), Samples: samples, Into: new(vote.Outputs)}
			job, picks := puzzle.NewJob(network, 1, e.GetSeal().GetChallenge(), c.Host[:]), puzzle.Pick(e.GetSeal().GetId(), c.Host[:], c.Score)
			for _, s := range list {
				output := work.Unit(job, picks[s])
				copy(want[i][4*s:], output[:4])
			}
			checks[i] = c
		}
		if err := checker.Run(t.Context(), checks); err != nil {
			t.Fatal(err)
		}
		for i, c := range checks {
			if *c.Into != want[i] {
				t.Fatalf("check %d of %d has other outputs", i, claims)
			}
		}
	}

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	check := vote.Check{Score: 1, Samples: vote.All(), Into: new(vote.Outputs)}
	if err := checker.Run(ended, []vote.Check{check}); !errors.Is(err, context.Canceled) || *check.Into != (vote.Outputs{}) {
		t.Errorf("a cancelled run gives %v, or sets outputs", err)
	}
}

func TestAnOpeningOfEitherLayoutGivesShortOutputs(t *testing.T) {
	want := someOutputs(rand.New(rand.NewPCG(1, 1)))
	var wide []byte
	for short := range slices.Chunk(want[:], puzzle.ShortSize) {
		wide = slices.Concat(wide, short, bytes.Repeat([]byte{1}, puzzle.OutputSize-puzzle.ShortSize))
	}
	for _, opened := range [][]byte{want[:], wide} {
		if got := *vote.Opened(opened); got != *want {
			t.Errorf("from %d bytes: got %x", len(opened), got)
		}
	}
}

func TestARulingNamesTheLowestWrongSampleAndCallsNoOtherClean(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		right := someOutputs(rng)
		opened := *right
		run, _ := someSamples(rng)
		spoilt, list := someSamples(rng)
		for _, s := range list {
			opened[4*s+rng.IntN(4)]++
		}
		r, wrong := vote.Rule(new(pb.Ruling), run, right, &opened), slices.Collect(run.Within(spoilt).Each())
		wantSamples(t, "clean", vote.ParseSamples(r.GetClean()), run.Without(spoilt).Has)
		if r.GetWrong() != (len(wrong) > 0) || r.GetWrong() && int(r.GetSample()) != wrong[0] {
			t.Fatalf("samples %v are wrong, and the ruling is {%v}", wrong, r)
		}
	}
}
