package hedge

import (
	"math/rand/v2"
	"testing"
	"time"
)

var origin = time.Unix(1e9, 0)

// termsOfAnOpening are those in a network of some hosts, at the default phases.
func termsOfAnOpening(hosts uint32) Terms {
	return NewTerms(Pace{}, Crowd{Hosts: int(hosts), Servers: 1}, 22<<10, 30*time.Second)
}

// Whatever has happened, nothing is sent while another copy has time, and the step names the very time at which it changes.
func TestAStepHoldsUntilItsWakeTime(t *testing.T) {
	random := rand.New(rand.NewPCG(39, 1))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	for range 20_000 {
		terms, now := termsOfAnOpening(random.Uint32N(1<<random.IntN(18))), origin.Add(within(10*time.Second))
		tries := make([]Try, 1+random.IntN(4))
		for i := range tries {
			due := origin.Add(within(8 * time.Second))
			tries[i] = Try{
				Stage: Stage(random.IntN(4)), BeganAt: due, DueAt: due,
				Handshake: within(time.Second), HeardAt: now.Add(-within(8 * time.Second)), ProbedAt: now.Add(-within(8 * time.Second)),
			}
		}
		s := terms.Next(now, tries)
		for i, one := range tries {
			if one.Stage == Sent && now.Before(terms.lateAt(one, tries[:i])) && (s.Hedge || s.Send != nil) {
				t.Fatalf("%+v gives %+v, though try %d has time", tries, s, i)
			}
		}
		for _, i := range s.Probe {
			tries[i].ProbedAt = now
		}
		later := now.Add(time.Hour)
		if !s.WakeAt.IsZero() {
			later = s.WakeAt.Add(-1)
		}
		again := terms.Next(later, tries)
		if later.Before(now) || again.Hedge != s.Hedge || len(again.Send) != len(s.Send) || again.Probe != nil || len(s.Send) > 1 {
			t.Fatalf("%+v gives %+v, and %+v before the wake time", tries, s, again)
		}
	}
}

// On a full link each packet takes about a round trip, which the hedge's own handshake shows.
func TestAnUploadThatMakesProgressIsNeitherDoubledNorCut(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		roundTrip := time.Duration(50+random.IntN(4000)) * time.Millisecond
		terms, now := termsOfAnOpening(60), origin
		tries := []Try{{Stage: Sent, DueAt: now}, {Stage: Connected, Handshake: roundTrip}}
		for packet := range terms.Segments * Segment / 1400 {
			now = now.Add(time.Duration(random.Float64() * 2.9 * float64(roundTrip)))
			if s := terms.Next(now, tries); s.Send != nil || s.Hedge || !now.Before(terms.GiveUpAt(tries[0])) {
				t.Fatalf("seed %d: before packet %d, with a round trip of %v: %+v", seed, packet, roundTrip, s)
			}
			tries[0].HeardAt = now
		}
	}
}

func TestSignsOfLifeHoldNoOpeningPastAQuarterOfTheWindow(t *testing.T) {
	for _, hosts := range []uint32{25, 4000, 100_000} {
		now := origin.Add(150 * time.Second)
		if s := termsOfAnOpening(hosts).Next(now, []Try{{Stage: Sent, DueAt: origin, HeardAt: now}}); !s.Hedge {
			t.Errorf("with %d hosts: %+v", hosts, s)
		}
	}
}

func TestABucketGivesItsSizeAndOneInEachPeriod(t *testing.T) {
	random := rand.New(rand.NewPCG(39, 3))
	b, now, taken := Budget{}, origin, 0
	for range 10_000 {
		if !now.Before(b.ReadyAt()) {
			b.Take(now)
			taken++
		}
		if most := MostLost + int(now.Sub(origin)/LostEvery); taken > most || taken < most-MostLost {
			t.Fatalf("it has given %d tokens in %v", taken, now.Sub(origin))
		}
		now = now.Add(time.Duration(random.IntN(2000)) * time.Millisecond)
	}
}

func TestAClientThatRunsLateProbesBeforeItHedges(t *testing.T) {
	now := origin.Add(5 * time.Second)
	s := termsOfAnOpening(40_000).Next(now, []Try{{Stage: Sent, DueAt: origin}})
	if s.Hedge || len(s.Probe) != 1 || s.WakeAt.Sub(now) < time.Second {
		t.Errorf("the step is %+v", s)
	}
}

func TestAnUploadOutlastsTCPsPauseOnlyOnAFullLink(t *testing.T) {
	for roundTrip, copied := range map[time.Duration]bool{200 * time.Millisecond: true, 2 * time.Second: false} {
		tries := []Try{{Stage: Sent, DueAt: origin}, {Stage: Connected, Handshake: roundTrip}}
		if s := termsOfAnOpening(60).Next(origin.Add(8*roundTrip), tries); (s.Send != nil) != copied {
			t.Errorf("with a round trip of %v: %+v", roundTrip, s)
		}
	}
}
