package host

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestHostDoesNotOpenAWrongSampleAndKeepsItsBond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(12)...)
		r.startFrom(1, honest)
		var computed sync.Map
		firstRun := func(_ puzzle.Job, unit uint64) bool {
			_, again := computed.LoadOrStore(unit, true)
			return !again && unit%8 == 0
		}
		faulty := func(p puzzle.Puzzle) puzzle.Puzzle { return flipping(p, firstRun) }
		h := r.start(0, Plan{Target: testScore, Work: faulty})
		own := r.net.Hosts[0].In(r.settle())
		if p := own.GetPayout(); own.GetClaim().GetOpenedAt() != 0 || p.GetBurnt() > 0 || p.GetSlotsDone() == 0 {
			t.Errorf("the host's record is %v", own)
		}
		h.log.want(t, "stays unopened")
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestFlipInTheSelfCheckDoesNotCostTheClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		var runs atomic.Int32
		inSelfCheck := func(puzzle.Job, uint64) bool { return runs.Add(1) == testScore+40 }
		faulty := func(p puzzle.Puzzle) puzzle.Puzzle { return flipping(p, inSelfCheck) }
		h := r.start(0, Plan{Target: testScore, Work: faulty})
		r.wantPaid(r.settle(), 0, testScore)
		if faults := h.Counters().Faults.Load(); faults != 1 {
			t.Errorf("%d faults were counted", faults)
		}
	})
}

func TestSelfCheckDoesNotQueueBehindOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pool := newRecord(t, testScore), NewPool(1)
		r.start(0, honest, func(c *Config) { c.Pool = pool })
		r.until(claimed)
		busy := pool.lease()
		if err := busy.hold(t.Context()); err != nil {
			t.Fatal(err)
		}
		defer busy.release()
		e := r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() == 1 })
		if waited := r.clock.now() - e.GetSeedAt(); waited > 0 {
			t.Errorf("the opening waited %d ms of virtual time", waited)
		}
	})
}

// flipOnce flips a bit in the output of the first sample that a host checks.
func flipOnce() func(*Config) {
	var once sync.Once
	return afterStep(func(_ context.Context, checks []vote.Check) error {
		once.Do(func() { checks[0].Into.At(slices.Collect(checks[0].Samples.Each())[0])[0] ^= 1 })
		return nil
	})
}

func TestFlippedBitInACheckCostsOnlyTheSlotsOverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		r.start(0, honest, flipOnce())
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if lost := p.GetSlotsOwed() - p.GetSlotsDone(); p.GetBurnt() > 0 || p.GetReward() == 0 || lost == 0 || lost > vote.Window {
			t.Errorf("the payout is %v", p)
		}
	})
}

// A keeper or relay that lies could otherwise have a host compute the very outputs that a cheat has opened.
func TestBriefsThatAreAllAlteredLeadToNoVoteAndFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ballots := newRecord(t, equalWeights(8)...), new(atomic.Int32)
		h := r.start(0, honest, alterAllBriefs(ballots).install)
		r.startFrom(1, honest)
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if p.GetBurnt() > 0 || p.GetReward() == 0 || h.Counters().Votes.Load() > 0 || ballots.Load() > 2*sweepsPerWindow {
			t.Errorf("after %d ballots, the payout is %v", ballots.Load(), p)
		}
	})
}

func TestALookAtTheRecordThatBringsNoNewsHastensNoSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ballots := newRecord(t, equalWeights(8)...), new(atomic.Int32)
		h := r.start(0, honest, alterAllBriefs(ballots).install)
		r.startFrom(1, honest)
		r.until(func(e *pb.Epoch) bool { return e.GetSeal() != nil })
		time.Sleep(10 * time.Second)
		before := ballots.Load()
		for range 5 {
			if err := h.look(t.Context()); err != nil {
				t.Error(err)
			}
			synctest.Wait()
		}
		if more := ballots.Load() - before; before == 0 || more > 0 {
			t.Errorf("after %d ballots, five looks led to %d more", before, more)
		}
	})
}

// alterAllBriefs damages every brief, and counts the ballots.
func alterAllBriefs(ballots *atomic.Int32) *tap {
	alter := count[*pb.PostBallotRequest](ballots)
	alter.after = func(_, response proto.Message) error {
		answer, _ := response.(*pb.GetBriefsResponse)
		for brief := range slices.Chunk(answer.GetBriefs(), vote.BriefSize(protocol.FirstRound)) {
			brief[len(brief)-1] ^= 1
		}
		return nil
	}
	return alter
}

func TestHostCastsNoVoteOnAFindingThatItsOwnRunRefutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore, 0)
		var opened vote.Outputs
		agrees := afterStep(func(_ context.Context, checks []vote.Check) error {
			*checks[0].Into = opened
			return nil
		})
		leak := &tap{before: func(request proto.Message) error {
			if q, ok := request.(*pb.PostOpeningRequest); ok {
				opened = *vote.Opened(q.GetOpening().GetOutputs())
			}
			return nil
		}}
		h := r.start(0, Plan{}, agrees)
		r.start(1, Plan{Target: testScore, Work: spoiled}, leak.install)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetBurnt() > 0 || h.Counters().Ballots.Load() > 0 {
			t.Errorf("the host voted, and its payout is %v", p)
		}
		h.log.want(t, "is right here")
	})
}

// forgeSeal gives an epoch another seed, and the ID that goes with it.
func forgeSeal(network []byte, e *pb.Epoch) {
	e.Seal = proto.CloneOf(e.GetSeal())
	e.Seal.Seed[0] ^= 1
	e.Seal.Id = protocol.SealID(network, e.GetSeal())
}

func TestHostSignsNothingUnderAForgedSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, forgeries := newRecord(t, equalWeights(3)...), 3
		forge := &tap{
			before: func(request proto.Message) error {
				switch request.(type) {
				case *pb.PostOpeningRequest, *pb.GetBriefsRequest:
					if forgeries > 0 {
						t.Errorf("the host sent a %T", request)
					}
				}
				return nil
			},
			after: func(_, response proto.Message) error {
				if answer, _ := response.(*pb.WatchResponse); sealed(answer.GetEpoch()) && forgeries > 0 {
					forgeries--
					forgeSeal(r.net.Operator.Network, answer.GetEpoch())
				}
				return nil
			},
		}
		h := r.start(0, honest, forge.install)
		r.startFrom(1, honest)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, "not the keepers'")
	})
}

func TestSealsRefusesASeedThatTheGroupDidNotSign(t *testing.T) {
	net := ledgertest.New(t, ledgertest.Config{Weights: equalWeights(1)})
	net.Seal()
	e := net.View().Summary()
	if err := matchSeal(net.Operator.Network, e); err != nil {
		t.Fatal(err)
	}
	if NewSeals(net.Network).check(net.Operator.Network, e) == nil {
		t.Error("a hash passed for a signature")
	}
}

func TestHostsThatShareSealsVerifyEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(12)...)
		r.startFrom(0, honest)
		r.settle()
		r.settle()
		if verified := r.verified.Load(); verified != 2 {
			t.Errorf("two seals were verified %d times", verified)
		}
	})
}

// otherRules answers a host's Watch as a keeper of another release does, while differ is set.
type otherRules struct {
	tap
	differ atomic.Bool
	// toldAt is when the host first got such an answer, or zero since it got another.
	toldAt time.Time
}

func newOtherRules(tb testing.TB, answer func(*pb.Epoch) error) *otherRules {
	o := new(otherRules)
	o.before = func(request proto.Message) error {
		if _, watches := request.(*pb.WatchRequest); !watches && !o.toldAt.IsZero() && time.Now().After(o.toldAt) {
			tb.Errorf("the host sent a %T", request)
		}
		return nil
	}
	o.after = func(_, response proto.Message) error {
		watched, ok := response.(*pb.WatchResponse)
		switch {
		case !ok:
			return nil
		case !o.differ.Load():
			o.toldAt = time.Time{}
			return nil
		case o.toldAt.IsZero():
			o.toldAt = time.Now()
		}
		return answer(watched.GetEpoch())
	}
	return o
}

func TestHostPostsNothingWhileTheRulesAreNotItsOwn(t *testing.T) {
	testmode.Full(t)
	const upgrade = "this host must be upgraded"
	refuse := func(*pb.Epoch) error { return protocol.ErrOutdatedHost }
	for name, c := range map[string]struct {
		from   func(*pb.Epoch) bool
		answer func(*pb.Epoch) error
		says   string
	}{
		"refused at work":   {claimed, refuse, upgrade},
		"refused at checks": {func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() == 12 }, refuse, upgrade},
		"newer":             {claimed, func(e *pb.Epoch) error { e.Rules++; return nil }, upgrade},
		"older":             {claimed, func(e *pb.Epoch) error { e.Rules = 0; return nil }, `level=ERROR msg="the keepers must be upgraded"`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const target = 400_000
				r, keeper := newRecord(t, equalWeights(12)...), newOtherRules(t, c.answer)
				plan := Plan{Target: target, Work: slowWork, Vote: slowVote(4 * time.Second)}
				h := r.start(0, plan, keeper.install, oneCore)
				r.until(claimed)
				r.startFrom(1, honest)
				r.until(c.from)
				keeper.differ.Store(true)
				p := r.net.Hosts[0].In(r.settle()).GetPayout()
				if p.GetBurnt() > 0 || !h.Status().Outdated {
					t.Errorf("the payout is %v, and the status %+v", p, h.Status())
				}
				h.log.want(t, c.says)
				keeper.differ.Store(false)
				r.wantPaid(r.settle(), 0, target)
			})
		})
	}
}

func TestOtherRefusalOfAWatchIsNoCallToUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, refusals := newRecord(t, testScore), 3
		proxy := &tap{after: func(_, response proto.Message) error {
			if _, watched := response.(*pb.WatchResponse); !watched || refusals == 0 {
				return nil
			}
			refusals--
			return pb.Refuse(pb.Reason_REASON_MALFORMED, "HTTP status 404 Not Found")
		}}
		h := r.start(0, honest, proxy.install)
		r.wantPaid(r.settle(), 0, testScore)
		if strings.Contains(h.log.String(), "upgraded") {
			t.Errorf("a false alarm:\n%s", &h.log)
		}
	})
}

func TestBriefThatIsAlwaysAlteredCostsOnlyItsOwnSlots(t *testing.T) {
	testmode.Full(t)
	for claim := range uint32(8) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(8)...)
			alter := &tap{after: func(_, response proto.Message) error {
				answer, _ := response.(*pb.GetBriefsResponse)
				for brief := range slices.Chunk(answer.GetBriefs(), vote.BriefSize(protocol.FirstRound)) {
					if binary.BigEndian.Uint32(brief) == claim {
						brief[len(brief)-1] ^= 1
					}
				}
				return nil
			}}
			r.start(0, honest, alter.install)
			r.startFrom(1, honest)
			r.until(sealed)
			var altered uint64
			r.read(func() {
				for _, place := range r.net.Hosts[0].Places(protocol.FirstRound) {
					if place.Claim == claim {
						altered++
					}
				}
			})
			p := r.net.Hosts[0].In(r.settle()).GetPayout()
			if p.GetBurnt() > 0 || p.GetNextWeight() != testScore || altered == 0 || p.GetSlotsOwed()-p.GetSlotsDone() != altered {
				t.Errorf("with %d slots on the altered claim %d, the payout is %v", altered, claim, p)
			}
		})
	}
}

func TestCheckerThatErrsOrRunsOutOfTimeCastsNoVote(t *testing.T) {
	for name, fault := range map[string]func(*Config){
		"error": afterStep(func(context.Context, []vote.Check) error { return errors.New("out of memory") }),
		"time":  slowSamples(time.Hour),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, testScore)
				h := r.start(0, honest, fault)
				own := r.net.Hosts[0].In(r.settle())
				if slices.Max(own.GetClaim().GetFirstVotes()) != protocol.SlotSilent || h.Counters().Ballots.Load() > 0 || own.GetPayout().GetBurnt() > 0 {
					t.Errorf("the host's record is %v", own)
				}
			})
		})
	}
}
