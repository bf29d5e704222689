package checks

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const ms = time.Millisecond

func TestInACalmEpochKeepersRunUnderATenthOfTheSamples(t *testing.T) {
	testmode.Full(t)
	const hosts = 300
	for name, c := range map[string]struct {
		silent   int
		from, to time.Duration
	}{"quick": {0, 10 * ms, 100 * ms}, "slow": {0, 1000 * ms, 4000 * ms}, "a few silent": {hosts / 30, 300 * ms, 1500 * ms}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, equalWeights(hosts), 0)
			w.open(w.Hosts)
			w.vote(w.Hosts[c.silent:], protocol.FirstRound, c.from, c.to)
			w.wantFinalBy(c.to + c.to/8 + 50*ms)
			w.wantNoSampleTwice()
			if 10*w.samplesRun() >= hosts*puzzle.Samples || w.counts().GetPassed() != hosts || w.counts().GetCalled() > 0 {
				t.Errorf("keepers ran %d samples: {%v}", w.samplesRun(), w.counts())
			}
		})
	}
}

func TestWithFewVotesOrNoneKeepersWaitForTheLongestQuiet(t *testing.T) {
	for _, quick := range []int{0, 4} {
		w := newWorld(t, 3, equalWeights(100), 0)
		w.open(w.Hosts)
		w.vote(w.Hosts[:quick], protocol.FirstRound, 100*ms, 200*ms)
		w.runTo(longestQuiet)
		w.wantOnlySpotChecks()
		w.wantFinalBy(longestQuiet + 500*ms)
	}
}

func TestAStalledTallyIsCoveredLongBeforeTheLatestTime(t *testing.T) {
	// The fewer have voted, the longer keepers wait.
	for silent, latest := range map[int]time.Duration{30: 1700 * ms, 50: 3000 * ms} {
		w := newWorld(t, 5, equalWeights(100), 0)
		w.open(w.Hosts)
		w.vote(w.Hosts[silent:], protocol.FirstRound, 500*ms, time.Second)
		w.wantFinalBy(latest)
		w.wantNoSampleTwice()
		if w.counts().GetCalled() > 0 {
			t.Errorf("keepers with time to spare made calls: {%v}", w.counts())
		}
	}
}

func TestVotesThatTrickleInHoldKeepersOffOnlyUntilAFixedTime(t *testing.T) {
	w := newWorld(t, 3, equalWeights(committee.Slots), 0)
	const openedAt = time.Second
	w.runTo(openedAt)
	w.open(w.Hosts[:1])
	w.vote(w.Hosts, protocol.FirstRound, openedAt, openedAt+3*longestWait)
	w.runTo(openedAt + longestWait)
	w.wantOnlySpotChecks()
	w.wantFinalBy(openedAt + longestWait + 20*ms)
}

func TestAKeeperThatIsBehindTakesNoSilenceForAStall(t *testing.T) {
	w := newWorld(t, 1, equalWeights(20), 0)
	w.keepers[0].behind = true
	w.open(w.Hosts)
	w.vote(w.Hosts[8:], protocol.FirstRound, 10*ms, 100*ms)
	w.runTo(2 * time.Second)
	w.wantOnlySpotChecks()
	w.keepers[0].behind = false
	w.wantFinalBy(2500 * ms)
}

func TestAKeeperThatIsOftenBehindStillNoticesAStall(t *testing.T) {
	w := newWorld(t, 1, equalWeights(100), 0)
	w.open(w.Hosts)
	w.vote(w.Hosts[30:], protocol.FirstRound, 500*ms, time.Second)
	for i := range 200 {
		w.at(time.Duration(i)*20*ms, func() { w.keepers[0].behind = i%2 == 0 })
	}
	w.wantFinalBy(3 * time.Second)
}

func TestKnownHostsComeFirstAndThenTheCheapestClaim(t *testing.T) {
	const known, claims = 6, 12
	w := newWorld(t, 1, append(equalWeights(known), make([]uint64, claims-known)...), 0)
	w.sampleTime = ms
	// Claims that are opened after the midpoint have no votes to wait for.
	w.runTo(30_001 * ms)
	w.keepers[0].hung = true
	w.open(w.Hosts)
	w.step()
	uncovered := []int{50, 20, 90, 3, 126, 40, 30, 1, 100, 60, 2, 10}
	for claim, count := range uncovered {
		w.Log(w.Ruling(uint32(claim), 1, lowest(vote.All(), puzzle.Samples-count)))
	}
	w.keepers[0].hung = false
	w.wantFinalBy(w.now + time.Second)
	var order []int
	for _, r := range w.ran {
		order = append(order, uncovered[r.claim])
	}
	if want := []int{3, 20, 40, 50, 90, 126, 1, 2, 10, 30, 60, 100}; !slices.Equal(slices.Compact(order), want) {
		t.Errorf("claims were run in the order %v, want %v", order, want)
	}
	w.wantNoSampleTwice()
}

func TestAJobFillsItsLanesFromSeveralClaims(t *testing.T) {
	const hosts = 101
	w := newWorld(t, 1, equalWeights(hosts), 0)
	w.sampleTime = 100 * time.Microsecond
	w.open(w.Hosts)
	w.runTo(time.Second)
	width := w.keepers[0].classes[0].epoch.checker.Width()
	for _, samples := range w.jobs[:len(w.jobs)-1] {
		if samples%width != 0 || time.Duration(samples)*w.sampleTime > jobTime {
			t.Fatalf("with %d lanes, the jobs have %v samples", width, w.jobs)
		}
	}
	if w.samplesRun() != 2*hosts || slices.Max(w.jobs) <= width {
		t.Errorf("the jobs have %v samples", w.jobs)
	}
}

func TestAKeeperWaitsBrieflyForEnoughSamplesToFillItsLanes(t *testing.T) {
	const hosts = 200
	w := newWorld(t, 1, equalWeights(hosts), 0)
	w.sampleTime = 4 * ms
	w.open(w.Hosts[:1])
	w.runTo(100 * ms)
	width := w.keepers[0].classes[0].epoch.checker.Width()
	for i := 1; i < hosts; i++ {
		w.at(w.now+time.Duration(i)*10*ms, func() { w.open(w.Hosts[i : i+1]) })
	}
	w.runTo(2500 * ms)
	// The first claim after a pause must not take the lanes for itself.
	if w.samplesRun() != 2*hosts || 2*w.jobs[1] < width {
		t.Errorf("with %d lanes, the jobs have %v samples", width, w.jobs)
	}
}

func TestASlowLogMakesNoKeeperTakeOver(t *testing.T) {
	w := newWorld(t, 3, equalWeights(30), 0)
	w.logDelay = 3 * takeover / 2
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, 10*ms, 10*ms)
	w.runTo(w.logDelay)
	w.wantNoSampleTwice()
}

func TestKeepersShareTheSamplesAndTakeOverThoseOfOneThatFails(t *testing.T) {
	const hosts = 100
	for name, c := range map[string]struct {
		fail             func(*keeper)
		earliest, latest time.Duration
	}{
		"none": {func(*keeper) {}, 0, 150 * ms},
		"dead": {func(k *keeper) { k.dead = true }, 0, 150 * ms},
		"hung": {func(k *keeper) { k.hung = true }, takeover, takeover + 150*ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, equalWeights(hosts), 0)
			c.fail(w.keepers[0])
			w.open(w.Hosts)
			w.vote(w.Hosts, protocol.FirstRound, 10*ms, 100*ms)
			w.wantFinalBy(c.latest)
			w.wantNoSampleTwice()
			claimsOf := map[uint64]int{}
			for _, r := range w.ran {
				if r.samples.Has(0) {
					claimsOf[r.keeper]++
				}
			}
			if w.now < c.earliest || slices.Max(slices.Collect(maps.Values(claimsOf))) > 2*hosts/5 {
				t.Errorf("keepers checked %v claims in %v", claimsOf, w.now)
			}
		})
	}
}

func TestAClaimWithNoWorkCostsTwoKeepersOneSampleEach(t *testing.T) {
	const fakes = 50
	for dead, openedAt := range []time.Duration{0, 30_001 * ms, 0} {
		w := newWorld(t, 5, append(equalWeights(1), make([]uint64, fakes)...), fakes)
		w.runTo(openedAt)
		for _, k := range w.keepers[:dead] {
			k.dead = true
		}
		w.open(w.Hosts[1:])
		w.wantFinalBy(openedAt + takeover/10)
		w.runTo(openedAt + 3*takeover)
		if w.samplesRun() != 2*fakes || w.counts().GetAccepted() > 0 {
			t.Errorf("keepers ran %d samples: {%v}", w.samplesRun(), w.counts())
		}
	}
}

func TestOtherKeepersSettleTheDisputeThatOnesMistakeOpens(t *testing.T) {
	for _, keepers := range []int{2, 3, 5} {
		w := newWorld(t, keepers, equalWeights(1), 0)
		w.edit = func(cmd *pb.Command) bool {
			r := cmd.GetRuling()
			r.Clean, r.Wrong, r.Sample, w.edit = vote.Samples{}.Append(nil), true, 0, nil
			return true
		}
		w.open(w.Hosts)
		w.vote(w.Hosts, protocol.FirstRound, 10*ms, 10*ms)
		w.wantFinalBy(takeover / 10)
		if w.counts().GetPassed() != 1 || w.samplesRun() != 4 {
			t.Errorf("%d keepers ran %+v: {%v}", keepers, w.ran, w.counts())
		}
	}
}

func TestSamplesAreDueAgainIfTheirJobEndsOrTheirRulingIsLost(t *testing.T) {
	w := newWorld(t, 1, equalWeights(1), 0)
	k := w.keepers[0]
	w.Log(w.Hosts[0].OpeningCommand())
	job, _ := w.next(k)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if rulings, _ := job.Run(ended, func() time.Duration { return 0 }); !job.Needed() || rulings != 0 {
		t.Fatal("the job is not needed, or rules although it was cancelled")
	}
	w.edit = func(*pb.Command) bool {
		w.edit = nil
		return false
	}
	w.vote(w.Hosts, protocol.FirstRound, 10*ms, 10*ms)
	w.wantFinalBy(50 * ms)
	if len(w.ran) != 2 || job.Needed() {
		t.Errorf("it ran %+v, and the old job is needed: %t", w.ran, job.Needed())
	}
}

func TestAJobAndItsRulingEndDuringASurvey(t *testing.T) {
	w := newWorld(t, 1, equalWeights(1), 0)
	w.Log(w.Hosts[0].OpeningCommand())
	job, _ := w.next(w.keepers[0])
	w.keepers[0].hung = true
	job.planner.mu.Lock()
	defer job.planner.mu.Unlock()
	if rulings, err := job.Run(t.Context(), func() time.Duration { return 0 }); rulings != 1 {
		t.Fatal(err)
	}
	w.runTo(2 * w.logDelay)
}

// Keepers of all versions must rank each other alike.
func TestAffinityIsAsInVersion7(t *testing.T) {
	var want uint64
	for _, part := range [...]uint64{7, 99_999, 3, 5, 0} {
		want = (want ^ part) * 0x9e3779b97f4a7c15
		want ^= want >> 32
	}
	if got := affinity(stripeHash(7, 99_999, 3), 5); got != want {
		t.Errorf("it is %x, want %x", got, want)
	}
}

func TestAPlannerWithNoOpenedClaimToFollowWaitsForTheNextEntry(t *testing.T) {
	w := newWorld(t, 1, equalWeights(2), 0)
	wantIdle := func(idle bool) {
		t.Helper()
		w.runTo(w.now + 50*ms)
		if job, wait := w.next(w.keepers[0]); job != nil || (wait == 0) != idle {
			t.Fatalf("at %v it gives job %v and wait %v", w.now, job, wait)
		}
	}
	wantIdle(true)
	w.open(w.Hosts[:1])
	wantIdle(false)
	w.vote(w.Hosts, protocol.FirstRound, 0, 0)
	wantIdle(true)
}

func TestAKeeperOutsideTheRosterRunsNothing(t *testing.T) {
	w := newWorld(t, 1, equalWeights(20), 0)
	w.keepers[0].hung = true
	w.addKeeper(2)
	w.open(w.Hosts)
	w.runTo(2 * takeover)
	if len(w.ran) > 0 {
		t.Errorf("it ran %d samples, on which its rulings do not count", w.samplesRun())
	}
}

// shortOfTime returns when keepers whose samples are slow have covered every claim, with some hosts silent.
// The others vote on second committees if they answer.
func shortOfTime(t *testing.T, silent int, answer bool) *world {
	w := newWorld(t, 3, equalWeights(100), 0)
	w.sampleTime = 4 * ms
	w.edit = func(cmd *pb.Command) bool {
		if cmd.GetCall() != nil && answer {
			w.vote(w.Hosts[silent:], protocol.SecondRound, w.now+100*ms, w.now+callDelay)
		}
		return true
	}
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, 300*ms, 600*ms)
	w.wantFinalBy(20 * time.Second)
	return w
}

func TestKeepersThatAreShortOfTimeCallSecondCommittees(t *testing.T) {
	testmode.Full(t)
	helped, alone := shortOfTime(t, 25, true), shortOfTime(t, 25, false)
	if helped.counts().GetCalled() == 0 || 4*helped.now > 3*alone.now {
		t.Errorf("it took %v with %d calls, and %v if none was answered", helped.now, helped.counts().GetCalled(), alone.now)
	}
}

func TestWhileSecondCommitteesWorkKeepersRunWhatThoseCannotCover(t *testing.T) {
	testmode.Full(t)
	const hosts, silent, answersAt = 200, 60, 4 * time.Second
	w := newWorld(t, 3, equalWeights(hosts), 0)
	w.sampleTime = 4 * ms
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, 300*ms, 600*ms)
	w.runTo(answersAt)
	before := w.samplesRun()
	w.vote(w.Hosts[silent:], protocol.SecondRound, answersAt, answersAt)
	w.wantFinalBy(20 * time.Second)
	if after := w.samplesRun() - before; w.counts().GetCalled() < hosts/2 || 20*after > before {
		t.Errorf("keepers ran %d samples before the answers to %d calls, and %d after, until %v", before, w.counts().GetCalled(), after, w.now)
	}
}

func TestAFloodOfFalseClaimsDoesNotPassForSilence(t *testing.T) {
	testmode.Full(t)
	const hosts, fakes = 100, 300
	for silent, wantCalls := range map[int]bool{25: true, 40: false} {
		w := newWorld(t, 3, append(equalWeights(hosts), make([]uint64, fakes)...), fakes)
		w.sampleTime = 4 * ms
		w.open(w.Hosts[:hosts])
		// The fakes are opened after the ballots are made, so none has a vote.
		w.vote(w.Hosts[silent:hosts], protocol.FirstRound, 600*ms, 600*ms)
		w.at(600*ms, func() { w.open(w.Hosts[hosts:]) })
		w.wantFinalBy(30 * time.Second)
		if called := w.counts().GetCalled() > 0; called != wantCalls {
			t.Errorf("with %d of %d validators silent: {%v}", silent, hosts, w.counts())
		}
	}
}

func TestKeepersCallNoCommitteeThatIsTooSilentToCover(t *testing.T) {
	if called := shortOfTime(t, 40, true).counts().GetCalled(); called > 0 {
		t.Errorf("%d claims were called", called)
	}
}

func TestInvalidVotesDoNotPassForTurnout(t *testing.T) {
	for cartel, wantCalls := range map[int]bool{25: true, 40: false} {
		w := newWorld(t, 3, equalWeights(100), 0)
		w.sampleTime = 4 * ms
		w.open(w.Hosts)
		w.at(300*ms, func() {
			for _, h := range w.Hosts[:cartel] {
				w.batch = append(w.batch, h.BallotCommand(h.BallotOf(protocol.FirstRound, h.Votes(protocol.FirstRound, ledgertest.Guessing)...)))
			}
		})
		w.vote(w.Hosts[cartel:], protocol.FirstRound, 300*ms, 600*ms)
		w.wantFinalBy(20 * time.Second)
		if called := w.counts().GetCalled() > 0; called != wantCalls {
			t.Errorf("with %d of 100 validators voting invalid: {%v}", cartel, w.counts())
		}
	}
}

func TestKeepersThatNeedLessTimeThanTheFirstRoundTookCallNobody(t *testing.T) {
	w := newWorld(t, 3, equalWeights(100), 0)
	w.sampleTime = ms
	w.open(w.Hosts)
	w.vote(w.Hosts[25:], protocol.FirstRound, 3000*ms, 3100*ms)
	w.wantFinalBy(7 * time.Second)
	if w.now < 3100*ms+2*callDelay || w.counts().GetCalled() > 0 {
		t.Errorf("it took %v: {%v}", w.now, w.counts())
	}
}

func TestASurveyOfManyClaimsHandsOutJobsAsItGoes(t *testing.T) {
	testmode.Full(t)
	const hosts = 3 * claimsASlice
	w := newWorld(t, 2, equalWeights(hosts), 0)
	w.sampleTime = ms / 2 // so both are done before either takes over
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, 10*ms, 100*ms)
	midway := 0
	for w.counts().GetAccepted() < hosts && w.now < 5*time.Second {
		jobs := len(w.jobs)
		w.step()
		if len(w.jobs) > jobs && w.keepers[0].classes[0].epoch.survey.looked > 0 {
			midway++
		}
	}
	w.wantNoSampleTwice()
	if midway == 0 || w.counts().GetAccepted() != hosts {
		t.Errorf("%d jobs began during a survey: {%v}", midway, w.counts())
	}
}

func TestFreeKeepersShareWhatASlowOneHasLeftOverDistantLinks(t *testing.T) {
	testmode.Full(t)
	const hosts = 1200
	w := newWorld(t, 6, equalWeights(hosts), 0)
	// Its own spot samples take each keeper 2 s, and the slow one 16.
	w.sampleTime, w.logDelay, w.keepers[0].slowdown = 5*ms, 200*ms, 8
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, 10*ms, 100*ms)
	// Five, of which two must run each sample, take 0.7 s more. As one they would take 1.6.
	w.wantFinalBy(3300 * ms)
}
