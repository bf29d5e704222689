package explain

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// inFifth returns an incident in epoch 5, in which one of the seeded test's changes takes effect.
func inFifth(name string, harm ...mishap) story {
	all := changes()
	return story{change: all[slices.IndexFunc(all, func(c change) bool { return c.name == name })], first: 5, last: 5, at: 5, harm: harm}
}

func wantPricedRightly(t *testing.T, stories ...story) {
	t.Helper()
	testmode.Full(t)
	t.Parallel()
	for _, s := range stories {
		misses := s.misses(t)
		if len(misses) > 0 {
			t.Errorf("with harm %v in epochs %d to %d: %q", s.harm, s.first, s.last, misses)
		}
	}
}

// slowsTo has the first host slow for good in an epoch.
func slowsTo(score, from uint64) func(uint64, []uint64) {
	return func(epoch uint64, scores []uint64) {
		if epoch >= from {
			scores[0] = score
		}
	}
}

func TestAHostThatHadSlowedIsNotGivenItsOldPay(t *testing.T) {
	absent := []mishap{cutOff, cutOff, unharmed}
	wantPricedRightly(t,
		story{first: 6, last: 7, harm: []mishap{unharmed, cutOff, unharmed}, vary: slowsTo(300, 4)},
		story{first: 6, last: 7, harm: absent, vary: slowsTo(800, 4)},
		story{first: 6, last: 7, harm: absent, vary: slowsTo(300, 4), unpriced: []int{0}},
		story{first: 6, last: 7, harm: absent, vary: slowsTo(300, 5), unpriced: []int{0}})
}

func wobbles(epoch uint64, scores []uint64) { scores[0] = []uint64{1000, 1100, 900}[epoch%3] }

func TestUnevenScoresAreNoLoss(t *testing.T) {
	wantPricedRightly(t, story{first: 6, last: 8, harm: []mishap{unharmed, cutOff, unharmed}, vary: wobbles})
}

// These are a real host's scores on a busy machine, scaled down.
func TestADipThatAHostHasOftenHadIsNoSureLoss(t *testing.T) {
	swings := func(epoch uint64, scores []uint64) { scores[0] = []uint64{900, 530, 600, 1490, 1000, 700}[(epoch-1)%6] }
	wantPricedRightly(t, story{first: 6, last: 6, harm: []mishap{unharmed, cutOff, unharmed}, vary: swings, unpriced: []int{0}})
}

func TestAnUnevenHostIsPricedAtItsUsualPace(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, harm := range []mishap{cutOff, halved} {
		s := story{first: 6, last: 8, harm: []mishap{harm, unharmed, unharmed}, vary: wobbles}
		got, err := s.losses(s.play(t, s.harm))
		if err != nil || len(got.Losses) != 1 || got.Losses[0].Total() < 3*10*1000/2 {
			t.Errorf("with harm %d, the prices are %+v, %v", harm, got, err)
		}
	}
}

func TestKnownIssueAnUnevenHostsMissedEpochIsOnlyEstimated(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	misses := story{first: 8, last: 8, harm: []mishap{cutOff, unharmed, unharmed}, vary: wobbles}.misses(t)
	knownbug.Want(t, len(misses) == 0, "%q", misses)
}

func TestTheReturnOfWeightIsNotPricedInNewUnits(t *testing.T) {
	shorter := change{do: setting(func(p *pb.Params) { p.WorkMs /= 2 }, 0.5)}
	wantPricedRightly(t, story{change: shorter, first: 5, last: 5, at: 7, harm: []mishap{unharmed, cutOff, unharmed}, unpriced: []int{1}})
}

func TestUnderSlightlyLongerWorkAHostGetsWhatItLostIfItIsCapped(t *testing.T) {
	longer := setting(func(p *pb.Params) { p.WorkMs += p.GetWorkMs() / 20 }, 1)
	s := inFifth("nothing", cutOff, cutOff, neverVotes)
	s.do, s.unpriced = longer, []int{0, 1}
	unpooled := story{change: change{do: longer}, first: 5, last: 5, at: 5, harm: s.harm, unpriced: []int{0, 1, 2}}
	wantPricedRightly(t, s, unpooled)
}

func TestACappedHostThatIsAbsentIsNotGivenLongerWorksPay(t *testing.T) {
	s := inFifth("longer work", unharmed, cutOff, unharmed)
	s.vary = func(_ uint64, scores []uint64) { scores[1] = 1200 }
	wantPricedRightly(t, s)
}

func TestHalfSpeedUnderDoubledWorkIsNotTakenForACap(t *testing.T) {
	late := inFifth("longer work", neverOpens, cutOff, halved)
	late.last, late.at = 7, 7
	wantPricedRightly(t, inFifth("longer work", halved, cutOff, neverOpens), late)
}

func TestTheReturnOfWeightFollowsANewPrice(t *testing.T) {
	cheaper := change{do: setting(func(p *pb.Params) { p.RewardPerUnit /= 10 }, 1)}
	harm := []mishap{unharmed, cutOff, unharmed}
	wantPricedRightly(t, story{change: cheaper, first: 5, last: 5, at: 6, harm: harm}, story{change: cheaper, first: 5, last: 5, at: 9, harm: harm})
}

func TestImportedWeightIsRoundedAsTheRulesDo(t *testing.T) {
	wantPricedRightly(t, inFifth("going live", slowed, cutOff, unharmed))
}

// The host's gain in the incident all but makes up for its lost weight, which then stays 4 short for good.
func TestKnownIssueAWeightThatStopsShortIsNotMadeGood(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, s := range []story{inFifth("a reset of the pool", slowed, cutOff, slowed), inFifth("a first pool", neverVotes, cutOff, slowed)} {
		misses := s.misses(t)
		knownbug.Want(t, len(misses) == 0, "%q", misses)
	}
}

func TestAHostThatIsDueBackFromALongLeaseIsNamed(t *testing.T) {
	harm := []mishap{cutOff, unharmed, unharmed}
	wantPricedRightly(t,
		story{change: change{do: leaseFor(24)}, at: 3, first: 27, last: 27, harm: harm, unpriced: []int{0}},
		story{change: change{do: leaseFor(25)}, at: 3, first: 27, last: 27, harm: harm})
}
