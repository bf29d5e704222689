package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// beat has some keepers say that they have served since a time.
func beat(n *ledgertest.Net, since int64, keepers ...uint64) {
	for _, keeper := range keepers {
		n.LogAs(keeper, ledgertest.Heartbeat(since, n.Now))
	}
}

func TestAnOutageAddsItsLengthToTheWorkPhaseAndKeepsItsClaims(t *testing.T) {
	wantOutagesAdded(t, protocol.Version5, 6000)
	wantOutagesAdded(t, protocol.Version, window*3/4)
}

func wantOutagesAdded(t *testing.T, rules uint32, afterMs int64) {
	tr := newTrial(t, ledgertest.Config{Rules: rules})
	accept(t, tr.claimant.Claim(score, score))
	usual := tr.epoch().Summary().GetSealAt()
	tr.RunTo(tr.Now + afterMs)
	for range 10 {
		tr.Outage(8000)
		equal(t, "revision, which wakes hosts", tr.epoch().Summary().GetRevision() > tr.Open().Index()-5, true)
	}
	tr.Seal()
	s := tr.epoch().Summary()
	if s.GetAttempt() != 0 || s.GetSealedAt() != usual+80_000 || s.GetOutageMs() != 80_000 || protocol.ClaimPace(s, tr.claim()) != score {
		t.Errorf("after ten outages of 8 s: {%v}", s)
	}
}

func TestWorkStartsAgainAfterAnOutageThatOutlastsItButNotWithoutEnd(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	old := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	accept(t, tr.Post(old))
	tr.Outage(10 * window)
	tr.Sign()
	s := tr.epoch().Summary()
	if s.GetAttempt() != 1 || bytes.Equal(s.GetChallenge(), old.GetClaim().GetChallenge()) || s.GetSealAt() != tr.Now+window {
		t.Fatalf("after an outage of ten phases: %v", s)
	}
	equal(t, "refunded balance", tr.Open().Account(tr.claimant.Name).GetBalance(), ledgertest.Funds)
	wantRefusal(t, tr.Post(old), pb.Reason_REASON_DRIFTED)
	for range 5 {
		tr.Outage(10 * window)
		tr.Sign()
	}
	equal(t, "attempt after five more", tr.epoch().Summary().GetAttempt(), 3)
}

func TestRestartsByOrderUseUpNoneOfThoseForOutages(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	for fee := range uint64(3) {
		p := ledgertest.Params()
		p.Fee = fee
		accept(t, tr.Order(&pb.Order{Id: fmt.Sprint("fee-", fee), Params: p, AtOnce: true}))
		tr.Sign()
	}
	tr.Outage(10 * window)
	equal(t, "attempt", tr.epoch().Summary().GetAttempt(), 4)
}

func TestWorkStartsAgainAfterAnOutageThatMayHaveHiddenItsChallenge(t *testing.T) {
	for _, c := range []struct {
		afterMs, lengthMs int64
		attempt           uint32
	}{{0, window / 2, 1}, {5000, window / 2, 1}, {6000, window / 2, 0}, {0, 1000, 0}, {3000, 2000, 0}} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		n.RunTo(n.Now + c.afterMs)
		n.Outage(c.lengthMs)
		equal(t, fmt.Sprintf("attempt after %+v", c), n.Open().Summary().GetAttempt(), c.attempt)
	}
}

func TestAnEpochEndsHoweverOftenTheRecordStalls(t *testing.T) {
	for _, c := range []struct{ stallMs, restMs int64 }{{6500, 143_500}, {6000, 1000}, {60_000, 5000}} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.WorkMs = 200_000 }})
		accept(t, n.Hosts[0].Claim(score, score))
		began, stalledMs := n.Now, int64(0)
		n.RunTo(began + 6000)
		const usualMs = 200_000 + window + window/2 + 2
		for n.Open().Number() == 1 {
			if n.Now-began > usualMs+stalledMs+min(stalledMs, 4*30_000) {
				t.Fatalf("with %+v, %d ms of stalls hold the epoch for %d", c, stalledMs, n.Now-began)
			}
			n.Outage(c.stallMs)
			stalledMs += c.stallMs
			n.RunTo(n.Now + c.restMs)
		}
		equal(t, "attempt", n.Settled.Summary().GetAttempt(), 0)
	}
}

func TestSlowCommitsDelayTheSealOnceAndAreNoOutage(t *testing.T) {
	const commitMs = 7000
	tr := newTrial(t, ledgertest.Config{})
	for range window/commitMs + 2 {
		tr.Now += commitMs
		for keeper := range uint64(5) {
			tr.LogAs(keeper+1, ledgertest.Heartbeat(0, tr.Now-commitMs))
		}
	}
	if s := tr.epoch().Summary(); s.GetSealedAt() != tr.Now || s.GetOutageMs() != 0 {
		t.Errorf("at %d the epoch is {%v}", tr.Now, s)
	}
}

func TestNoWindowClosesWithoutAMajoritysHeartbeats(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.Now += 10 * window
	beat(tr.Net, 0, 1, 2)
	tr.Now++
	tr.openWith().cast(tr.validators[:1], first, tr.right())
	equal(t, "the published deadline", tr.epoch().Summary().GetDeadline(), tr.Now)
	beat(tr.Net, 0, 3)
	tr.Now++
	wantFates(t, tr.validators[1].Cast(tr.ballot(tr.validators[1], first, tr.right())), pb.Fate_FATE_LATE)
}

func TestOneFaultyKeeperNeitherStretchesNorShortensAWindow(t *testing.T) {
	wantTrueWindow(t, protocol.Version5, window/4, window/2)
	wantTrueWindow(t, protocol.Version, window/3, window/12)
	wantTrueWindow(t, protocol.Version, window*3/4, window/2)
}

func wantTrueWindow(t *testing.T, rules uint32, afterMs, addedMs int64) {
	const liar = 1
	for _, others := range [][]uint64{{2, 3}, {2, 3, 4}, {2, 3, 4, 5}} {
		for turn := range len(others) + 1 {
			for outageMs, want := range map[int64]int64{0: 0, window / 2: addedMs} {
				n := ledgertest.New(t, ledgertest.Config{Rules: rules, Weights: []uint64{score}})
				n.Now += afterMs
				n.Beat()
				from := n.Now
				n.Now += max(window-afterMs, outageMs+window/6)
				beat(n, from+outageMs, others[:turn]...)
				n.LogAs(liar, ledgertest.Heartbeat(from+window/2-outageMs, 1<<62))
				beat(n, from+outageMs, others[turn:]...)
				equal(t, fmt.Sprintf("beside %v, in turn %d, the added time", others, turn), n.Open().Summary().GetOutageMs(), want)
			}
		}
	}
}

func TestOneFaultyKeeperNeitherCausesNorPreventsARestartOfTheWork(t *testing.T) {
	const liar = 1
	for _, others := range [][]uint64{{2, 3}, {2, 3, 4}, {2, 3, 4, 5}} {
		for turn := range len(others) + 1 {
			for _, outageMs := range []int64{0, window / 2} {
				n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
				workAt := n.Now
				n.Now += window
				beat(n, workAt+outageMs, others[:turn]...)
				n.LogAs(liar, ledgertest.Heartbeat(workAt+window/2-outageMs, 1<<62))
				beat(n, workAt+outageMs, others[turn:]...)
				equal(t, fmt.Sprintf("beside %v, in turn %d, a restart", others, turn), n.Open().Summary().GetAttempt() > 0, outageMs > 0)
			}
		}
	}
}

func TestKeepersThatAreAwayInTurnMakeNoOutage(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	backAt := map[uint64]int64{}
	for away := range uint64(5) {
		n.Now += window / 5
		backAt[away] = n.Now - 1
		for keeper := range uint64(5) {
			beat(n, backAt[keeper], keeper+1)
		}
	}
	equal(t, "the phase", n.Open().Phase(), pb.Phase_PHASE_SEALED)
}

func TestTheSealWaitsForHostsToPostAfterAnOutage(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunTo(tr.epoch().Summary().GetSealAt() - 5000)
	back := tr.Now + 10_000
	tr.Outage(10_000)
	equal(t, "published time of the seal", tr.epoch().Summary().GetSealAt()-back, 10_000)
	accept(t, tr.claimant.Claim(score, score))
	tr.Seal()
	equal(t, "wait for the seal", tr.epoch().Summary().GetSealedAt()-back, 10_000)
}

func TestHostsGetTimeToComeBackWhateverThePhaseAndTheWindows(t *testing.T) {
	for phase := pb.Phase_PHASE_WAITING; phase < pb.Phase_PHASE_SETTLED; phase++ {
		t.Run(phase.String(), func(t *testing.T) {
			n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) {
				p.WorkMs, p.ValidationMs, p.EscalationMs = 2000, 2000, 2000
			}})
			h := n.Hosts[0]
			n.RunWhile(func() bool { return n.Open().Number() == 1 })
			n.RunWhile(func() bool { return n.Open().Phase() < min(phase, pb.Phase_PHASE_WORK) })
			if phase > pb.Phase_PHASE_WORK {
				accept(t, h.Claim(score, score))
				n.RunWhile(func() bool { return n.Open().Phase() < phase })
			}
			n.Outage(40_000)
			n.RunTo(n.Now + 29_000)
			if phase <= pb.Phase_PHASE_WORK {
				accept(t, h.Claim(score, score))
				n.Seal()
			}
			accept(t, h.Open())
			e := n.Settle()
			workedMs := uint64(e.Summary().GetSealAt() - e.Summary().GetWorkAt())
			equal(t, "earned", h.In(e).GetPayout().GetEarned(), 10*(score*2000/workedMs))
		})
	}
}

func TestEachQuarterOfTheWorkPhaseHasItsOwnPosts(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	next := uint64(score)
	for quarter := range int64(4) {
		tr.RunTo(tr.epoch().Summary().GetWorkAt() + quarter*window/4)
		for range protocol.MaxRaises {
			accept(t, tr.claimant.Claim(next, next))
			next++
		}
		wantRefusal(t, tr.claimant.Claim(next, next), pb.Reason_REASON_LIMIT)
	}
}

func TestAnOutageOverTheWholeWindowCostsNoBondWeightOrReward(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score}})
	for _, h := range n.Hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	accept(t, n.Hosts[0].Open())
	deadline := n.Open().Summary().GetDeadline()
	n.Outage(3_600_000)
	accept(t, n.Hosts[1].Open())
	n.Outage(3_600_000)
	accept(t, n.Hosts[2].Open())
	n.Vote(n.Hosts, first, n.Honest)

	e := n.Settle()
	equal(t, "deadline", (e.Summary().GetDeadline()-deadline)/1000, 7200)
	equal(t, "claims passed", e.Summary().GetCounts().GetPassed(), 3)
	for _, h := range n.Hosts {
		p := h.In(e).GetPayout()
		if p.GetBurnt() != 0 || p.GetNextWeight() != score || p.GetReward() != score*ledgertest.Params().GetRewardPerUnit() {
			t.Errorf("%s: %v", h.Name, p)
		}
	}
}

func TestAnOutageBeforeTheSeedLeavesTheWindowWhole(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunWhile(func() bool { return tr.epoch().Phase() < pb.Phase_PHASE_SEALED })
	tr.Outage(3_600_000)
	tr.Sign()
	equal(t, "window", tr.epoch().Summary().GetDeadline()-tr.Now, ledgertest.Params().GetValidationMs())
}

func TestAnOutageExcusesNoDuty(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	tr.Outage(2 * window)
	tr.cast(tr.validators[:1], first, tr.right())
	tr.Settle()
	tr.wantSlots(1, 1, tr.validators[0])
	tr.wantSlots(1, 0, tr.validators[1:]...)
}

func TestAnOutageInEscalationPutsOffAbandonmentByAsLong(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.pastDeadline()
	due := tr.epoch().Summary().GetSecondDeadline()
	tr.Outage(6000)
	tr.Settle()
	equal(t, "delay", tr.claim().GetResolution().GetStamp()-due, 6001)
}

func TestAnOutageNoLongerThanTheWorkPhaseKeepsTheWork(t *testing.T) {
	for lengthMs, attempt := range map[int64]uint32{window: 0, window + 1: 1} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		n.RunTo(n.Now + window/4)
		n.Outage(lengthMs)
		equal(t, fmt.Sprintf("attempt after %d ms", lengthMs), n.Open().Summary().GetAttempt(), attempt)
	}
}

func TestAnOutageHidesNoChallengeThatAMajorityHasTold(t *testing.T) {
	for _, c := range []struct {
		tellers []uint64
		staleMs int64
		attempt uint32
	}{{[]uint64{1, 2, 3}, 0, 0}, {[]uint64{1, 2, 2}, 0, 1}, {[]uint64{1, 2, 3}, 1, 1}} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		for _, keeper := range c.tellers {
			word := ledgertest.Heartbeat(0, n.Now)
			word.GetHeartbeat().Told = n.Open().Summary().GetWorkAt() - c.staleMs
			n.LogAs(keeper, word)
		}
		n.Outage(window / 2)
		equal(t, fmt.Sprintf("attempt with %+v", c), n.Open().Summary().GetAttempt(), c.attempt)
	}
}

func TestTwoKeepersCloseAWindowOnceAThirdSaysThatItDidNotServe(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	n.Now += window
	beat(n, 0, 1)
	beat(n, n.Now, 3, 4)
	equal(t, "the phase on one keeper's word", n.Open().Phase(), pb.Phase_PHASE_WORK)
	beat(n, 0, 2)
	equal(t, "the phase", n.Open().Phase(), pb.Phase_PHASE_SEALED)
	equal(t, "added time", n.Open().Summary().GetOutageMs(), 0)
}

func TestAClaimInOvertimeStakesWhatItsPaceNeeds(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	workAt := tr.epoch().Summary().GetWorkAt()
	tr.RunTo(workAt + 3*window/4)
	tr.Outage(3*window/4 - 1)
	accept(t, tr.claimant.Claim(3*score/2, 3*score/2))
	equal(t, "stake", tr.Open().Account(tr.claimant.Name).GetStaked(), protocol.Stake(ledgertest.Params(), score))
	tr.Seal()
	equal(t, "bond", tr.claim().GetBond(), protocol.Bond(ledgertest.Params(), score))
	equal(t, "fee", tr.claimant.In(tr.Settle()).GetPayout().GetFee(), protocol.UnopenedFee(ledgertest.Params(), score))
}

func TestAClaimThatTheLogStampsALittleLateKeepsItsPace(t *testing.T) {
	for lateMs, pace := range map[int64]uint64{2000: score, 2000 + window/4: score * 4 / 5} {
		tr := newTrial(t, ledgertest.Config{})
		tr.Now = tr.epoch().Summary().GetSealAt() + lateMs
		accept(t, tr.claimant.Claim(score, score))
		tr.Seal()
		equal(t, fmt.Sprintf("pace after %d ms", lateMs), protocol.ClaimPace(tr.epoch().Summary(), tr.claim()), pace)
	}
}

// Nothing tells the second key from a slow machine's, so this limit stays. docs/security.md states it.
func TestASecondKeyGainsAtMostHalfFromAnOutageThatKeepsTheWork(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	n.Now = n.Open().Summary().GetSealAt() - 1
	accept(t, n.Hosts[0].Claim(score, score))
	n.Outage(window)
	accept(t, n.Hosts[1].Claim(score, score))
	n.Seal()
	for i, pace := range []uint64{score, score / 2} {
		equal(t, "pace", protocol.ClaimPace(n.Open().Summary(), n.Hosts[i].In(n.Open()).GetClaim()), pace)
	}
}

func TestAnOrderAtOnceTakesBackNoTimeThatAnOutageAdded(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	for _, afterMs := range []int64{1000, window + 1000} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.ValidationMs, p.EscalationMs = window/3, window/3 }})
		accept(t, n.Hosts[0].Claim(score, score))
		n.Seal()
		n.RunTo(n.Now + afterMs/3)
		n.Outage(window)
		before := n.Open().Summary()
		accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Params: before.GetParams(), AtOnce: true})))
		times := func(e *pb.Epoch) [3]int64 { return [3]int64{e.GetMidpoint(), e.GetDeadline(), e.GetSecondDeadline()} }
		equal(t, before.GetPhase().String(), times(n.Open().Summary()), times(before))
	}
}
