package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// makesFacts has a mock stream facts with one outcome, one after each pause.
func (m *mock) makesFacts(outcome pb.Outcome, pause time.Duration) {
	start := time.Now()
	m.serveFacts = func(ctx context.Context, r *pb.StreamFactsRequest, send func(*pb.StreamFactsResponse) error) error {
		err := send(new(pb.StreamFactsResponse))
		for seq := r.GetCursor(); err == nil; seq++ {
			sleep(ctx, time.Until(start.Add(time.Duration(seq+1)*pause)))
			if err = ctx.Err(); err == nil {
				err = send(&pb.StreamFactsResponse{Facts: []*pb.Fact{{Seq: seq, Outcome: outcome}}})
			}
		}
		return err
	}
}

func TestAStreamTakesOneKeepersFactsOnlyIfNoOtherServes(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const truth, lie = pb.Outcome_OUTCOME_PASSED, pb.Outcome_OUTCOME_FAILED
	hang := func(m *mock) { m.paused.Store(true) }
	for name, test := range map[string]struct {
		pause time.Duration
		lost  int
		lose  func(*mock)
		want  pb.Outcome
	}{
		"altered":            {pause: time.Second, want: truth},
		"invented":           {pause: 2 * time.Minute, want: truth},
		"invented, two hang": {2 * time.Minute, 2, hang, truth},
		"altered, two down":  {time.Second, 2, (*mock).stop, truth},
		"four hang":          {time.Second, 4, hang, lie},
		"four down":          {time.Second, 4, (*mock).stop, lie},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) })
				c, liar, sound := liarFirst(t)
				warned := false
				c.options.Unconfirmed = func(uint64) { warned = true }
				liar.makesFacts(lie, time.Second)
				for _, m := range sound {
					m.makesFacts(truth, test.pause)
				}
				for _, m := range sound[:test.lost] {
					test.lose(m)
				}
				for fact, err := range c.Facts(t.Context(), 0) {
					if fact.GetOutcome() != test.want || warned != (test.want == lie) {
						t.Fatalf("the stream has %v (%v), and warned: %v", fact, err, warned)
					}
					if fact.GetSeq() == 2 {
						break
					}
				}
			})
		})
	}
}

const tricklePause = 20 * time.Millisecond

// tricklesFacts has a mock make a fact after each tricklePause. A message has all that are made, and they are false from one on.
func (m *mock) tricklesFacts(falseFrom uint64) {
	start := time.Now()
	m.serveFacts = func(ctx context.Context, r *pb.StreamFactsRequest, send func(*pb.StreamFactsResponse) error) error {
		for seq := r.GetCursor(); ctx.Err() == nil; sleep(ctx, tricklePause) {
			made := new(pb.StreamFactsResponse)
			for ; seq < uint64(time.Since(start)/tricklePause); seq++ {
				made.Facts = append(made.Facts, &pb.Fact{Seq: seq, Score: seq / falseFrom})
			}
			if err := send(made); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
}

func TestAFarReaderKeepsUpWithFactsThatTrickleIn(t *testing.T) {
	t.Parallel()
	const roundTrip, facts = 200 * time.Millisecond, 300
	for name, fault := range map[string]func(preferred []*mock){
		"no fault":         func([]*mock) {},
		"the second hangs": func(m []*mock) { m[1].paused.Store(true) },
		"the first lies":   func(m []*mock) { m[0].tricklesFacts(facts / 2) },
		"the second lies":  func(m []*mock) { m[1].tricklesFacts(facts / 2) },
		"the first lies, and three are further": func(m []*mock) {
			m[0].tricklesFacts(facts / 2)
			for _, far := range m[2:] {
				far.delay.Store(int64(10 * roundTrip))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) })
				network, mocks := startMocks(t, 5)
				c, preferred := newClient(t, network, mocks, Options{Unconfirmed: func(uint64) { t.Error("it took one keeper's word") }})
				start := time.Now()
				for _, m := range mocks {
					m.delay.Store(int64(roundTrip))
					m.tricklesFacts(2 * facts)
				}
				fault(preferred)
				var due uint64
				for fact, err := range c.Facts(t.Context(), 0) {
					if late := time.Since(start) - time.Duration(due)*tricklePause; err != nil || fact.GetSeq() != due || fact.GetScore() != 0 || late > 25*roundTrip {
						t.Fatalf("fact %d is {%v}, after %v of virtual time: %v", due, fact, late, err)
					}
					if due++; due == facts {
						break
					}
				}
			})
		})
	}
}

func TestOneKeeperSlowsNoStreamOfFacts(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const facts = 10
		c, slow, sound := liarFirst(t)
		slow.makesFacts(pb.Outcome_OUTCOME_PASSED, time.Minute)
		for _, m := range sound {
			m.makesFacts(pb.Outcome_OUTCOME_PASSED, time.Second)
		}
		made := time.Now().Add(facts * time.Second)
		for fact, err := range c.Facts(t.Context(), 0) {
			if must[*pb.Fact](t)(fact, err).GetSeq() == facts-1 {
				break
			}
		}
		if late := time.Since(made); late >= time.Minute {
			t.Errorf("a fact that four keepers have comes %v late, in virtual time", late)
		}
	})
}

func TestAKeeperThatFallsSilentAfterALongQuietHoldsNoFactBack(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const quiet = time.Minute + time.Second
		c, silent, sound := liarFirst(t)
		made := time.Now().Add(quiet)
		serve := func(madeAt time.Time) func(context.Context, *pb.StreamFactsRequest, func(*pb.StreamFactsResponse) error) error {
			return func(ctx context.Context, _ *pb.StreamFactsRequest, send func(*pb.StreamFactsResponse) error) error {
				if err := send(new(pb.StreamFactsResponse)); err != nil {
					return err
				}
				select {
				case <-time.After(time.Until(madeAt)):
					return send(&pb.StreamFactsResponse{Facts: []*pb.Fact{{}}})
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		silent.serveFacts = serve(made.Add(time.Hour))
		for _, m := range sound {
			m.serveFacts = serve(made)
		}
		for fact, err := range c.Facts(t.Context(), 0) {
			must[*pb.Fact](t)(fact, err)
			break
		}
		if late := time.Since(made); late > 2*secondWait {
			t.Errorf("a fact that four keepers have comes %v late, in virtual time", late)
		}
	})
}

func TestAKeeperThatGivesFactsOneByOneSlowsNoReader(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		const facts, roundTrip = 2000, 200 * time.Millisecond
		c, slow, sound := liarFirst(t)
		slow.makesFacts(pb.Outcome_OUTCOME_UNSPECIFIED, 0)
		for _, m := range sound {
			m.delay.Store(int64(roundTrip))
		}
		start := time.Now()
		for fact, err := range c.Facts(t.Context(), 0) {
			if must[*pb.Fact](t)(fact, err).GetSeq() == facts-1 {
				break
			}
		}
		if took := time.Since(start); took > facts*roundTrip/5 {
			t.Errorf("%d facts took %v of virtual time", facts, took)
		}
	})
}

func TestASoundKeeperThatLagsDelaysFactsByNoMoreThanItsLag(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const facts, lag = 2 * leastPage, 5 * tricklePause
		c, ahead, behind := liarFirst(t)
		ahead.tricklesFacts(2 * facts)
		time.Sleep(lag)
		start := time.Now()
		for _, m := range behind {
			m.tricklesFacts(2 * facts)
		}
		for fact, err := range c.Facts(t.Context(), 0) {
			seq := must[*pb.Fact](t)(fact, err).GetSeq()
			// A page waits for all that the first keeper had when it was asked.
			if late := time.Since(start) - time.Duration(seq+1)*tricklePause; late > lag+tricklePause {
				t.Fatalf("fact %d comes %v after all keepers had it, in virtual time", seq, late)
			}
			if seq == facts-1 {
				break
			}
		}
	})
}
