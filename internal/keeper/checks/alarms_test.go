package checks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// accuseAll has a keeper call one sample of each of its rulings wrong.
func (w *world) accuseAll(keeper uint64) {
	w.edit = func(c *pb.Command) bool {
		if r := c.GetRuling(); r.GetKeeper() == keeper {
			for sample := range vote.ParseSamples(r.GetClean()).Each() {
				r.Wrong, r.Sample, r.Clean = true, uint32(sample), vote.Samples{}.Append(nil)
			}
		}
		return true
	}
}

func (w *world) doubtedBy(keeper uint64) (samples int) {
	for _, r := range w.ran {
		if r.keeper == keeper {
			samples += r.doubted.Within(r.samples).Len()
		}
	}
	return samples
}

func TestOnlyTheFirstFalseAlarmsOfAKeeperTakeTwoEngines(t *testing.T) {
	const hosts, liar, sound = 150, 1, 2
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.accuseAll(liar)
	for i := range w.Hosts {
		w.at(time.Duration(i)*5*ms, func() { w.open(w.Hosts[i : i+1]) })
	}
	w.vote(w.Hosts, protocol.FirstRound, ms, ms)
	w.runTo(hosts * 5 * ms)
	w.wantFinalBy(w.now + 3*takeover)
	if doubted := w.doubtedBy(sound); doubted < mostFalseAlarms || doubted > 2*mostFalseAlarms || w.counts().GetAccepted() != hosts {
		t.Errorf("a keeper ran %d samples in two engines: {%v}", doubted, w.counts())
	}
}

func TestTrueAccusationsAlwaysTakeTwoEngines(t *testing.T) {
	const hosts, fakes = 60, 50
	w := newWorld(t, 3, append(equalWeights(hosts-fakes), make([]uint64, fakes)...), fakes)
	for i := range w.Hosts {
		w.at(time.Duration(i)*5*ms, func() { w.open(w.Hosts[i : i+1]) })
	}
	w.runTo(time.Second)
	if doubted := w.doubtedBy(1) + w.doubtedBy(2) + w.doubtedBy(3); doubted != fakes {
		t.Errorf("%d samples of %d fakes ran in two engines for their disputes", doubted, fakes)
	}
}

func TestFalseAlarmsKeepNoClaimFromTheCall(t *testing.T) {
	testmode.Full(t)
	const hosts, silent, liar = 400, 100, 1
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime, w.logDelay = 5*ms, 200*ms
	w.asOnAModule()
	w.accuseAll(liar)
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, 500*ms, 700*ms)
	for w.counts().GetCalled() == 0 && w.now < 5*time.Second {
		w.step()
	}
	w.runTo(w.now + w.logDelay)
	if 50*w.counts().GetCalled() < 49*hosts {
		t.Errorf("after %v, the first call left many claims out: {%v}", w.now, w.counts())
	}
}

func TestFalseAlarmsShieldNoClaimFromSecretSamples(t *testing.T) {
	const liar = 1
	for _, c := range []struct {
		accused       vote.Samples
		earlierAlarms int
	}{{vote.UnbondedSpot(), 0}, {vote.UnbondedSpot(), mostFalseAlarms}, {vote.All(), mostFalseAlarms}} {
		wrong := vote.Spot().Union(vote.UnbondedSpot()).Complement()
		w, claim := onAModule(t, 4, wrong)
		w.keepers[liar-1].dead = true
		for _, k := range w.keepers {
			k.begin(w.Open(), 0)
			e := k.classes[0].epoch
			e.checker, e.falseAlarms[liar] = &buggyChecker{checker: e.checker, w: w}, c.earlierAlarms
			e.secrets.scoreASample /= 4
		}
		for sample := range c.accused.Each() {
			w.accuse(liar, claim, sample)
		}
		w.wantFinalBy(time.Second)
		if w.Open().Finding(claim) == nil {
			t.Errorf("with %d samples accused after %d false alarms, a claim that rests on a bug was accepted", c.accused.Len(), c.earlierAlarms)
		}
	}
}

func (w *world) accuse(keeper uint64, claim uint32, sample int) {
	ruling := &pb.Ruling{Epoch: w.Open().Number(), Claim: claim, Keeper: keeper, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: uint32(sample)}
	w.batch = append(w.batch, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
}

func TestASteadyTrickleOfFalseAlarmsHoldsNoClaimOpen(t *testing.T) {
	const liar = 1
	w, claim := withNoVotes(t, vote.Samples{})
	w.keepers[liar-1].hung = true
	for i, sample := range slices.Collect(vote.Stripe(claim, liar-1, len(w.keepers)).Complement().Each()) {
		w.at(time.Duration(i+1)*takeover*3/4, func() { w.accuse(liar, claim, sample) })
	}
	w.wantFinalBy(longestWait + 3*takeover)
}

func TestATrueAccusationInAnUnbondedSampleSparesAFakeNoBond(t *testing.T) {
	testmode.Full(t)
	for liar := uint64(1); liar <= 6; liar++ {
		for sample := 4; sample < 8; sample++ {
			w, claim := withNoVotes(t, vote.All())
			w.keepers[liar-1].hung = true
			w.accuse(liar, claim, sample)
			// The sound keepers are unequally quick, so one of them can speak twice before the next.
			for i, k := range w.keepers {
				k.slowdown = time.Duration(1 + 2000*((i+sample)%len(w.keepers)))
			}
			w.wantFinalBy(longestWait)
			if finding := w.Open().Finding(claim); finding == nil || !vote.Spot().Has(int(finding.GetSample())) {
				t.Errorf("after keeper %d accused sample %d, the finding is {%v}", liar, sample, finding)
			}
		}
	}
}

// trickle has a keeper accuse one unbonded sample after another, each before the last is overdue.
func (w *world) trickle(liar uint64, claim uint32) {
	for i, sample := range slices.Collect(vote.Spot().Union(vote.SpotOf(w.Open().Summary())).Complement().Each()) {
		w.at(w.now+time.Duration(i)*takeover*3/4, func() { w.accuse(liar, claim, sample) })
	}
}

func TestAnAccuserWhoseOwnWordIsAwaitedHoldsNoFakeOpen(t *testing.T) {
	testmode.Full(t)
	for liar := uint64(1); liar <= 6; liar++ {
		w, claim := withNoVotes(t, vote.Only(0).Union(vote.Only(64))) // so one sound keeper accuses, and needs a second
		if vote.Stripe(claim, int(liar-1), len(w.keepers)).Has(64) {
			continue
		}
		w.keepers[liar-1].hung = true
		for w.step(); w.Open().Cover(claim, liar).Awaited.Empty(); {
			w.step()
		}
		w.trickle(liar, claim)
		w.wantFinalBy(w.now + 3*takeover)
	}
}

func TestAnAccuserAndAKeeperWithNoResultGiveUpNoClaimThatOthersCanDecide(t *testing.T) {
	testmode.Full(t)
	const liar = 1
	for unable := 1; unable < 6; unable++ {
		w, claim := withNoVotes(t, vote.Samples{})
		for _, k := range w.keepers {
			k.hung = true // a backlog keeps them from the claim until it is overdue
		}
		for w.step(); !w.Open().Cover(claim, liar).Overdue; {
			w.step()
		}
		for _, k := range w.keepers[liar:] {
			k.hung = false
		}
		w.keepers[unable].classes[0].epoch.checker = vote.CheckerOf(unloadable{why: errors.New("no memory")}, w.Operator.Network, w.Open().Summary())
		ruling := &pb.Ruling{Epoch: w.Open().Number(), Claim: claim, Keeper: liar, Clean: vote.Samples{}.Append(nil), GivesUp: true}
		w.batch = append(w.batch, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
		w.trickle(liar, claim)
		for end := w.now + puzzle.Samples*takeover; w.Settled == nil && w.now < end; {
			w.step()
		}
		if w.Settled == nil {
			t.Errorf("keeper %d has no result: the epoch is still open, with %+v", unable+1, w.Open().Cover(claim, liar))
		} else if got := w.Hosts[0].In(w.Settled).GetClaim().GetResolution().GetOutcome(); got != upheld {
			t.Errorf("keeper %d has no result: the claim is %v", unable+1, got)
		}
	}
}
