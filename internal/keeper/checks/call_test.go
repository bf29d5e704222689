package checks

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// asOnAModule bonds only the first samples, so that keepers run those of a claim before any other.
func (w *world) asOnAModule() {
	for _, k := range w.keepers {
		w.next(k)
		k.classes[0].epoch.bonded = vote.Spot()
	}
}

func (w *world) voteInvalid(hosts []*ledgertest.Host, at time.Duration) {
	w.at(at, func() {
		for _, h := range hosts {
			w.batch = append(w.batch, h.BallotCommand(h.BallotOf(protocol.FirstRound, h.Votes(protocol.FirstRound, ledgertest.Guessing)...)))
		}
	})
}

// callsUntil runs a world, and returns in how many entries claims were called. Each of those wakes every host.
func (w *world) callsUntil(end time.Duration) (calls int) {
	for w.now < end {
		before := w.counts().GetCalled()
		w.step()
		if w.counts().GetCalled() > before {
			calls++
		}
	}
	return calls
}

func TestStalledClaimsAreCalledTogetherWhileTheirBondedSamplesWait(t *testing.T) {
	const hosts, silent, invalid = 200, 40, 10
	w := newWorld(t, 3, equalWeights(hosts), 0)
	// The bonded samples alone take each keeper 8 s.
	w.sampleTime = 60 * ms
	w.asOnAModule()
	w.open(w.Hosts)
	w.voteInvalid(w.Hosts[:invalid], time.Second)
	w.vote(w.Hosts[invalid+silent:], protocol.FirstRound, time.Second, 2*time.Second)
	calls := w.callsUntil(5 * time.Second)
	soon := w.counts().GetCalled()
	calls += w.callsUntil(10 * time.Second)
	if 10*soon < 9*hosts || calls > 3 {
		t.Errorf("%d claims were called within 5 s, and there were %d calls: {%v}", soon, calls, w.counts())
	}
}

func TestCommitteesThatAreMuchFasterGetAllClaimsInOneCall(t *testing.T) {
	testmode.Full(t)
	const hosts, silent, late = 400, 100, 20
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = 5 * ms
	w.asOnAModule()
	w.open(w.Hosts)
	w.vote(w.Hosts[silent+late:], protocol.FirstRound, time.Second, 2*time.Second)
	w.vote(w.Hosts[silent:silent+late], protocol.FirstRound, 2*time.Second, 3*time.Second)
	for w.counts().GetCalled() == 0 && w.now < 10*time.Second {
		w.step()
	}
	w.runTo(w.now + 100*ms)
	if 10*w.counts().GetCalled() < 9*hosts || 50*(w.counts().GetCalled()+w.counts().GetAccepted()) < 49*hosts {
		t.Errorf("after %v, the first call left many claims out: {%v}", w.now, w.counts())
	}
}

func TestABacklogOfSpotSamplesPutsNoCallOff(t *testing.T) {
	testmode.Full(t)
	const hosts, silent = 100, 25
	w := newModuleWorld(t, 4, hosts)
	// The spot samples alone take each keeper 10 s.
	w.sampleTime = 200 * ms
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, time.Second, 2*time.Second)
	w.runTo(2500 * ms)
	if 10*w.counts().GetCalled() < 9*hosts {
		t.Errorf("half a second after the last vote, few claims were called: {%v}", w.counts())
	}
}

func TestCalledSamplesWaitWhileSecondVotesPourIn(t *testing.T) {
	testmode.Full(t)
	const hosts, silent = 400, 100
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = 2 * ms
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, 500*ms, 600*ms)
	for w.counts().GetCalled() == 0 && w.now < 5*time.Second {
		w.step()
	}
	from, to := w.now+200*ms, w.now+600*ms
	w.vote(w.Hosts[silent:], protocol.SecondRound, from, to)
	w.wantFinalBy(to + time.Second)
	for _, r := range w.ran {
		if r.kind == called && from+20*ms < r.at && r.at < to {
			t.Fatalf("keeper %d began called samples at %v, among the votes", r.keeper, r.at)
		}
	}
	if 2*w.counts().GetCalled() < hosts {
		t.Errorf("few claims were called: {%v}", w.counts())
	}
}

// Every slot votes, so each claim's tally is complete by itself, with no silence to wait for.
func TestClaimsThatStallOneByOneAreGatheredIntoFewCalls(t *testing.T) {
	testmode.Full(t)
	const hosts, cartel, group = 300, 75, 15
	w := newWorld(t, 3, equalWeights(hosts), 0)
	w.sampleTime = 10 * ms
	w.asOnAModule()
	for first := 0; first < hosts; first += group {
		at := 2*time.Second + time.Duration(first)*5*ms
		w.at(at, func() { w.open(w.Hosts[first : first+group]) })
		w.voteInvalid(w.Hosts[:cartel], at+10*ms)
		w.vote(w.Hosts[cartel:], protocol.FirstRound, at+10*ms, at+10*ms)
	}
	if calls := w.callsUntil(8 * time.Second); 2*w.counts().GetCalled() < hosts || calls > 3 {
		t.Errorf("there were %d calls: {%v}", calls, w.counts())
	}
}

func TestAFloodOfFakesBaitsNoSecondCommittee(t *testing.T) {
	const hosts, silent, fakes = 100, 25, 100
	w := newWorld(t, 3, append(equalWeights(hosts), make([]uint64, fakes)...), fakes)
	w.sampleTime = 60 * ms
	w.asOnAModule()
	// Half of the fakes get invalid votes. The others are opened after the ballots are made, and get none.
	w.open(w.Hosts[:hosts+fakes/2])
	w.vote(w.Hosts[silent:hosts], protocol.FirstRound, time.Second, time.Second)
	w.at(time.Second, func() { w.open(w.Hosts[hosts+fakes/2:]) })
	calledFakes := map[uint32]bool{}
	for w.now < 8*time.Second {
		w.runTo(w.now + 10*ms)
		for claim := uint32(hosts); claim < hosts+fakes; claim++ {
			if w.Open().Cover(claim, 1).Called {
				calledFakes[claim] = true
			}
		}
	}
	if called := w.counts().GetCalled(); len(calledFakes) > 0 || called < hosts/2 {
		t.Errorf("%d fakes were called, among %d claims", len(calledFakes), called)
	}
}

func TestNoSecondCommitteeIsCalledThatHasTooManyIdleSlotsToCover(t *testing.T) {
	testmode.Full(t)
	ledgertest.Since(t, protocol.Version7)
	const hosts, epochsAway = 100, 12
	n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: append(equalWeights(hosts), hosts*score)})
	present := n.Hosts[:hosts]
	claim := func() {
		for _, h := range present {
			h.Claim(score, score)
		}
	}
	for range epochsAway {
		claim()
		n.Seal()
		for _, h := range present {
			h.Open()
		}
		n.Settle()
	}
	claim()
	w := worldAfterSeal(t, n)
	w.sampleTime = 60 * ms
	w.asOnAModule()
	w.open(present)
	w.vote(present, protocol.FirstRound, time.Second, time.Second)
	if idle := w.Open().Summary().GetIdleSlots(); w.callsUntil(8*time.Second) > 0 || idle < 50 {
		t.Errorf("with %d idle slots, the counts are {%v}", idle, w.counts())
	}
}

// The last few votes take three times as long as all others, and cover samples faster than keepers could.
func TestATrickleOfLateVotesPutsNoCallOff(t *testing.T) {
	testmode.Full(t)
	const hosts, silent, slow = 400, 100, 24
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = 5 * ms
	w.asOnAModule()
	w.open(w.Hosts)
	w.vote(w.Hosts[silent+slow:], protocol.FirstRound, time.Second, 2*time.Second)
	w.vote(w.Hosts[silent:silent+slow], protocol.FirstRound, 2*time.Second, 5*time.Second)
	w.runTo(2500 * ms)
	if 10*w.counts().GetCalled() < 9*hosts {
		t.Errorf("half a second after most had voted, few claims were called: {%v}", w.counts())
	}
}

func TestVotesThatComeSteadilyCallNoCommittee(t *testing.T) {
	testmode.Full(t)
	const hosts = 400
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = 5 * ms
	w.asOnAModule()
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, time.Second, 5*time.Second)
	if calls := w.callsUntil(5 * time.Second); calls > 0 {
		t.Errorf("there were %d calls: {%v}", calls, w.counts())
	}
}

func TestKeepersLeaveToSecondCommitteesWhatLateVotersBringInReach(t *testing.T) {
	testmode.Full(t)
	const hosts, silent, late = 400, 90, 40
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = 5 * ms
	w.open(w.Hosts)
	w.vote(w.Hosts[silent+late:], protocol.FirstRound, 500*ms, 600*ms)
	for w.counts().GetCalled() == 0 && w.now < 5*time.Second {
		w.step()
	}
	w.runTo(w.now + 200*ms)
	w.vote(w.Hosts[silent:silent+late], protocol.FirstRound, w.now, w.now)
	w.runTo(w.now + 200*ms)
	before, isCalled := len(w.ran), protocol.NewBitmap(hosts)
	for claim := range uint32(hosts) {
		if w.Open().Cover(claim, 1).Called {
			isCalled.Add(claim)
		}
	}
	w.runTo(w.now + time.Second)
	for _, r := range w.ran[before:] {
		if inReach := r.samples.Within(w.Open().SecondReach(r.claim)); r.kind < called && isCalled.Has(r.claim) && !inReach.Empty() {
			t.Fatalf("at %v, keeper %d hurried %d samples that a committee can cover", r.at, r.keeper, inReach.Len())
		}
	}
	if 2*w.counts().GetCalled() < hosts || len(w.ran) == before {
		t.Errorf("keepers ran %d tasks: {%v}", len(w.ran)-before, w.counts())
	}
}

func TestFreeKeepersTakeOverWhileSecondVotesPourIn(t *testing.T) {
	testmode.Full(t)
	const hosts, silent = 400, 100
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime, w.keepers[0].slowdown = 2*ms, 20
	w.open(w.Hosts)
	w.vote(w.Hosts[silent:], protocol.FirstRound, 500*ms, 600*ms)
	for w.counts().GetCalled() == 0 && w.now < 5*time.Second {
		w.step()
	}
	// By then the slow keeper's samples are overdue, and the others have done their own.
	from, to := w.now+1200*ms, w.now+1500*ms
	w.vote(w.Hosts[silent:], protocol.SecondRound, from, to)
	w.runTo((from + to) / 2)
	takesOver := func(r run) bool { return r.kind >= takenOver && from+20*ms < r.at }
	if !slices.ContainsFunc(w.ran, takesOver) {
		t.Errorf("no sample was taken over among the votes: {%v}", w.counts())
	}
}

// afterTheFirstCall returns a world in which a quarter of the hosts are silent, and the first so many have opened and been called.
func afterTheFirstCall(t *testing.T, hosts, opened int, sampleTime time.Duration) *world {
	testmode.Full(t)
	w := newWorld(t, 4, equalWeights(hosts), 0)
	w.sampleTime = sampleTime
	w.asOnAModule()
	w.open(w.Hosts[:opened])
	w.vote(w.Hosts[hosts/4:], protocol.FirstRound, time.Second, 2*time.Second)
	for w.counts().GetCalled() == 0 && w.now < 5*time.Second {
		w.step()
	}
	w.runTo(w.now + 100*ms)
	return w
}

// By the first round's time, second committees would take as long as the keepers. But that round was mostly a wait.
func TestQuickKeepersCallAllClaimsToo(t *testing.T) {
	const hosts = 200
	w := afterTheFirstCall(t, hosts, hosts, 3*ms/2)
	if 10*w.counts().GetCalled() < 9*hosts {
		t.Errorf("after %v, the first call left many claims out: {%v}", w.now, w.counts())
	}
}

func TestIdleKeepersGiveSecondCommitteesAHeadStartAndThenComeFromTheOtherEnd(t *testing.T) {
	const hosts, sampleTime = 200, 4 * ms
	// All samples of all claims take the four keepers this long.
	const allSamples = hosts * puzzle.Samples * sampleTime / 4
	w := afterTheFirstCall(t, hosts, hosts, sampleTime)
	calledAt := w.now
	w.runTo(calledAt + allSamples/headStartDivisor)
	raced := slices.DeleteFunc(w.ran, func(r run) bool { return r.kind != called })
	if len(raced) == 0 || raced[0].at < calledAt+time.Second || raced[len(raced)/2].claim < hosts*3/4 {
		t.Errorf("after a call at %v, keepers ran %+v", calledAt, raced)
	}
}

func TestManyClaimsThatMissTheCallGetOneOfTheirOwn(t *testing.T) {
	const hosts, late = 200, 20
	w := afterTheFirstCall(t, hosts, hosts-late, 4*ms)
	w.open(w.Hosts[hosts-late:])
	// Any other call would wait for half of the first round's time.
	w.runTo(w.now + 600*ms)
	if w.counts().GetCalled()+w.counts().GetAccepted() < hosts {
		t.Errorf("after %v: {%v}", w.now, w.counts())
	}
}

func TestOneClaimThatMissesTheCallIsRunWhileSecondVotesPourIn(t *testing.T) {
	const hosts = 200
	w := afterTheFirstCall(t, hosts, hosts-1, 2*ms)
	w.runTo(w.now + 300*ms)
	late, end := w.Hosts[hosts-1], w.now+200*ms
	w.vote(w.Hosts[hosts/4:], protocol.SecondRound, w.now, end)
	w.open([]*ledgertest.Host{late})
	w.runTo(end)
	if claim := w.Open().Standing(late.Public()).GetClaimIndex(); !w.Open().Cover(claim, 1).Final || w.counts().GetCalled() == hosts {
		t.Errorf("after %v it has %+v: {%v}", w.now, w.Open().Cover(claim, 1), w.counts())
	}
}

func TestOneCallHasAllClaimsOfTheLargestEpoch(t *testing.T) {
	const claims = protocol.MaxClaims
	e := &epoch{workers: 8, sampleTime: ms, voted: claims, votes: 96 * claims}
	e.timed.add(ms, 1)
	e.timed.add(ms, 1)
	for claim := range uint32(claims) {
		e.calls.gaps = append(e.calls.gaps, gap{claim: claim, own: 25})
	}
	called := e.worthCalling(new(pb.Counts), 20*time.Second)
	if len(called) != claims {
		t.Fatalf("it calls %d of %d claims", len(called), claims)
	}
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	// Keepers must take an entry of that size, though this epoch has no such claims.
	if result := n.Log(&pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Epoch: 1, Keeper: 1, Claims: called}}})[0]; pb.ReasonOf(result.Err) == pb.Reason_REASON_MALFORMED {
		t.Error(result.Err)
	}
}
