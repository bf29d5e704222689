package client

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Each test here fails without one of the rules that journal/dial-storm.md measures.

func TestSlowKeeperIsProbedEverMoreRarely(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		mocks[0].onClaim = answerAfter(20 * time.Second)
		c, _ := newClient(t, network, mocks, Options{})
		if err := claim(t, c); err != nil || mocks[0].probes.Load() > 8 {
			t.Errorf("after %d probes in 20 s: %v", mocks[0].probes.Load(), err)
		}
	})
}

func TestCallInALargeNetworkStaysThroughAShortElection(t *testing.T) {
	claimInAShortElection(t, 4000, 1)
}

func TestAShortElectionCostsASmallNetworkOneCopyOfACall(t *testing.T) { claimInAShortElection(t, 0, 2) }

func claimInAShortElection(t *testing.T, hosts uint32, posts int32) {
	const election = 2500 * time.Millisecond
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		c.signed.noteEpoch(new(pb.Epoch), hosts)
		preferred[0].onClaim = answerAfter(election)
		time.AfterFunc(election/5, func() { preferred[0].behind.Store(true) })
		time.AfterFunc(election/5+time.Second, func() { preferred[0].behind.Store(false) })
		if err := claim(t, c); err != nil || preferred[0].probes.Load() == 0 || total(mocks, claimsOf) != posts {
			t.Errorf("after %d probes and %d posts: %v", preferred[0].probes.Load(), total(mocks, claimsOf), err)
		}
	})
}

func TestClientsOfADeadKeeperWaitForOneHandshake(t *testing.T) {
	firstAndLater(t, func(t *testing.T, prepare func(*Client), rosterDials int32) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		prepare(c)
		preferred[0].stop()
		preferred[1].handshake = 4 * time.Second
		if err := claim(t, c); err != nil || preferred[2].dials.Load() != rosterDials || preferred[1].claims.Load() != 1 {
			t.Errorf("a third keeper got %d dials: %v", preferred[2].dials.Load(), err)
		}
	})
}

func TestSilentKeeperIsPassedOverWhileOthersRefuse(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{Patience: schedule.LostEvery / 2})
		preferred[0].paused.Store(true)
		preferred[1].cutOff.Store(true)
		preferred[2].cutOff.Store(true)
		if err := claim(t, c); !Retryable(err) || preferred[0].dials.Load() != 1 {
			t.Errorf("the silent keeper got %d dials: %v", preferred[0].dials.Load(), err)
		}
	})
}

func TestKeeperThatHoldsACallToItsLimitIsPassedOverToo(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{Patience: time.Millisecond})
		preferred[0].onClaim = dropCall
		preferred[1].cutOff.Store(true)
		if err := claim(t, c); !Retryable(err) || !c.route.order[0].avoided() {
			t.Errorf("the keeper keeps its turn, after: %v", err)
		}
	})
}

func TestPausesGrowAndStayShort(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.cutOff.Store(true)
		}
		start := time.Now()
		var last Attempt
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Observe: func(a Attempt) {
			pause, outage := a.Start.Sub(last.End), last.End.Sub(start)
			const grownAfter, leastGrown = 8 * time.Second, 1200 * time.Millisecond
			if last.Keeper != 0 && pause > firstPause+outage*2/3 || a.Keeper == last.Keeper && outage > grownAfter && pause < leastGrown {
				t.Errorf("a pause of %v came %v into the outage", pause, outage)
			}
			last = a
		}})
		if err := claim(t, c); !Retryable(err) {
			t.Error(err)
		}
	})
}

func TestLongOverloadLeadsToFewMoves(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.onClaim = overload
		}
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute})
		if err := claim(t, c); !Retryable(err) || dialsBesideRoster(mocks) > 5 {
			t.Errorf("after %d dials in a minute: %v", dialsBesideRoster(mocks), err)
		}
	})
}

func TestSlowKeepersBehindPromptRelaysLeadToFewMoves(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 5)
		for _, m := range mocks {
			m.onClaim = answerAfter(12 * time.Second)
		}
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute})
		for range 3 {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		if moves := total(mocks, claimsOf) - 3; moves > 3 {
			t.Errorf("it sent %d posts again", moves)
		}
	})
}
