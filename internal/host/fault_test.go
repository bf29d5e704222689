package host

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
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
		faulty := func(p puzzle.Puzzle) puzzle.Puzzle { return flipping(p, 5, firstRun) }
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
		faulty := func(p puzzle.Puzzle) puzzle.Puzzle { return flipping(p, 5, inSelfCheck) }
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

// checksWith makes a host check others' claims with a puzzle that flips a bit of its nth output.
func checksWith(at int, nth int32) func(*Config) {
	var runs atomic.Int32
	return func(c *Config) {
		c.newPuzzle = func(kind string, cost uint32) (puzzle.Puzzle, error) {
			p, err := puzzle.New(kind, cost)
			return flipping(p, at, func(puzzle.Job, uint64) bool { return runs.Add(1) == nth }), err
		}
	}
}

func TestFlippedBitInACheckCostsNothing(t *testing.T) {
	for name, at := range map[string]int{"in a hint": 0, "under the digest": puzzle.OutputSize - 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, equalWeights(3)...)
				r.startFrom(1, honest)
				h := r.start(0, Plan{}, checksWith(at, 40))
				p := r.net.Hosts[0].In(r.settle()).GetPayout()
				if p.GetBurnt() > 0 || p.GetSlotsDone() != p.GetSlotsOwed() || h.Counters().Faults.Load() != 1 {
					t.Errorf("the payout is %v, and the log:\n%s", p, &h.log)
				}
			})
		})
	}
}

func TestBriefThatChangesDuringItsCheckCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		var once sync.Once
		flip := func(_ context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error) {
			once.Do(func() { brief[protocol.BriefSize-1] ^= 1 })
			return check()
		}
		r.start(0, Plan{Target: testScore, Vote: flip})
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestSettingsThatChangeInMemoryLeadToNoAccusation(t *testing.T) {
	net := ledgertest.New(t, ledgertest.Config{Weights: equalWeights(1)})
	own := net.Hosts[0]
	own.Claim(testScore, testScore)
	net.Seal()
	brief := protocol.NewBrief(0, protocol.Key(own.Public()), testScore, own.OpeningCommand().GetOpening().GetOutputs())
	h, epoch := New(Config{Network: own.Network}), net.Open().Summary()
	epoch = proto.CloneOf(epoch)
	epoch.Params.Cost ^= 2
	c := newChecker(&term{host: h, counters: &h.counters}, epoch)
	if found, err := c.decide(t.Context(), h.config.Pool.lease(), brief); err == nil {
		t.Errorf("the host voted %d", found.choice)
	}
}

func TestChoiceThatChangesWhileItWaitsIsFoundAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		h := r.start(0, Plan{Target: testScore, Vote: slowVote(time.Second, func(uint32) {})})
		r.until(sealed)
		flipped := false
		for !flipped {
			time.Sleep(50 * time.Millisecond)
			v := h.term.Load().validator.Load()
			v.change(func() {
				if flipped = len(v.boxes[0].votes) > 0; flipped {
					v.boxes[0].votes[0].choice ^= 1
				}
			})
		}
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, `in="a ballot"`)
	})
}

func TestBriefThatIsAlwaysAlteredCostsOnlyItsOwnSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(8)...)
		alter := &tap{after: func(_, response proto.Message) error {
			answer, _ := response.(*pb.GetBriefsResponse)
			for data := range slices.Chunk(answer.GetBriefs(), protocol.BriefSize) {
				if brief := (*protocol.Brief)(data); brief.Claim() == 0 {
					brief[protocol.BriefSize-1] ^= 1
				}
			}
			return nil
		}}
		r.start(0, honest, alter.install)
		r.startFrom(1, honest)
		r.until(sealed)
		var altered uint64
		r.read(func() { altered = uint64(r.net.Hosts[0].Duties(protocol.FirstRound)[0].Slots) })
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if p.GetBurnt() > 0 || p.GetNextWeight() != testScore || p.GetSlotsOwed()-p.GetSlotsDone() != altered {
			t.Errorf("with %d slots on the altered claim, the payout is %v", altered, p)
		}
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
	e := net.Open().Summary()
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
		"older":             {claimed, func(e *pb.Epoch) error { e.Rules = 0; return nil }, "has upgraded the keepers"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const target = 400_000
				r, keeper := newRecord(t, equalWeights(12)...), newOtherRules(t, c.answer)
				plan := Plan{Target: target, Work: slowWork, Vote: slowVote(4*time.Second, func(uint32) {})}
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
