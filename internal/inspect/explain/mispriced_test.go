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
		knownbug.Want(t, len(misses) == 0, "with harm %v in epochs %d to %d: %q", s.harm, s.first, s.last, misses)
	}
}

func TestKnownIssueAHostThatHadSlowedIsGivenItsOldPay(t *testing.T) {
	slows := func(epoch uint64, scores []uint64) {
		if epoch >= 4 {
			scores[0] = 300
		}
	}
	wantPricedRightly(t, story{first: 6, last: 7, harm: []mishap{unharmed, cutOff, unharmed}, vary: slows})
}

func TestKnownIssueUnevenScoresAreTakenForALoss(t *testing.T) {
	wobbles := func(epoch uint64, scores []uint64) { scores[0] = []uint64{1000, 1100, 900}[epoch%3] }
	wantPricedRightly(t, story{first: 6, last: 8, harm: []mishap{unharmed, cutOff, unharmed}, vary: wobbles})
}

func TestKnownIssueACappedHostThatIsAbsentIsGivenLongerWorksPay(t *testing.T) {
	s := inFifth("longer work", unharmed, cutOff, unharmed)
	s.vary = func(_ uint64, scores []uint64) { scores[1] = 1200 }
	wantPricedRightly(t, s)
}

// These are the seeded test's incidents that fail if its hosts slow to a half.
func TestKnownIssueHalfSpeedUnderDoubledWorkIsTakenForACap(t *testing.T) {
	late := inFifth("longer work", neverOpens, cutOff, halved)
	late.last, late.at = 7, 7
	wantPricedRightly(t, inFifth("longer work", halved, cutOff, neverOpens), late)
}

func TestKnownIssueTheReturnOfWeightIgnoresANewPrice(t *testing.T) {
	cheaper := change{do: setting(func(p *pb.Params) { p.RewardPerUnit /= 10 }, 1)}
	wantPricedRightly(t, story{change: cheaper, first: 5, last: 5, at: 6, harm: []mishap{unharmed, cutOff, unharmed}})
}

// These are the three that the seeded test misses with -incidents 12.
func TestKnownIssueASmallLossIsOffByOverAHundredth(t *testing.T) {
	wantPricedRightly(t,
		inFifth("a reset of the pool", slowed, cutOff, slowed),
		inFifth("a first pool", neverVotes, cutOff, slowed),
		inFifth("going live", slowed, cutOff, unharmed))
}

func TestKnownIssueAHostThatIsDueBackFromALongLeaseIsGivenNoLoss(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := story{change: change{do: leaseFor(24)}, at: 3, first: 27, last: 27}
	losses, err := s.losses(s.play(t, []mishap{cutOff, unharmed, unharmed}))
	knownbug.Want(t, len(losses) > 0 || err != nil, "it missed the first epoch after its lease, and the losses are %v", losses)
}
