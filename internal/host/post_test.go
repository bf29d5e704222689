package host

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// unitsPerMs is the pace of a host that runs steadyPlan on one core.
const unitsPerMs = 4

func steadyPlan() Plan {
	return Plan{Target: puzzle.MaxScore, Work: pacedWork(puzzle.Lanes * time.Millisecond / unitsPerMs)}
}

// timedRecord has one host, and a cost at which a chunk of work is short beside the margins before the seal.
func timedRecord(tb testing.TB) *record {
	return tunedRecord(tb, func(p *pb.Params) { p.Cost = 16 }, testScore)
}

// shareOfPossible returns host 0's accepted score, over what its pace gives from the challenge to the seal.
func (r *record) shareOfPossible(e ledger.Record) float64 {
	possible := unitsPerMs * (e.Summary().GetSealedAt() - e.Summary().GetWorkAt())
	own := r.net.Hosts[0].In(e)
	if own.GetPayout().GetReward() == 0 {
		return 0
	}
	return float64(own.GetClaim().GetScore()) / float64(possible)
}

func TestHostWorksThroughOutagesThatMoveTheSeal(t *testing.T) {
	testmode.Full(t)
	for name, gaps := range map[string][]struct{ beforeSeal, length time.Duration }{
		"none":                  {},
		"over the safe raise":   {{3 * time.Second, 6 * time.Second}},
		"after the closing one": {{50 * time.Millisecond, 6 * time.Second}},
		"over an early raise":   {{17 * time.Second, 8 * time.Second}},
		"between two raises":    {{12 * time.Second, 8 * time.Second}},
		"twice":                 {{time.Second, 6 * time.Second}, {2 * time.Second, 6 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := timedRecord(t)
				h := r.start(0, steadyPlan(), oneCore)
				first := r.until(working)
				for _, gap := range gaps {
					r.sleepUntil(r.until(working).GetSealAt() - gap.beforeSeal.Milliseconds())
					r.outage(gap.length)
					time.Sleep(time.Second)
				}
				e := r.settle()
				share, moved := r.shareOfPossible(e), e.Summary().GetSealAt()-first.GetSealAt()
				t.Logf("the seal moved by %d ms, and the host claimed %.4f of the time", moved, share)
				if share < 0.99 || (moved > 0) != (len(gaps) > 0) {
					t.Error("a host that worked on would gain")
				}
				h.log.wantCalm(t)
			})
		})
	}
}

// lateOutage is an outage near the seal, and what the host goes through meanwhile.
type lateOutage struct {
	// The outage begins so long before the seal. The machine stands still once it has worked for stillAfter.
	beforeSeal, outage, stillAfter, stillFor time.Duration
	restarts, answerWaits                    bool
	leastPercent                             uint64
}

// In these the host has sent its last raise, and does no work in the added time.
var (
	suspendedWithTheRecord = lateOutage{20 * time.Millisecond, 12 * time.Second, time.Minute, 12 * time.Second, false, false, 98}
	downWithTheRecord      = lateOutage{20 * time.Millisecond, 12 * time.Second, time.Hour, 0, true, false, 98}
)

func TestHostRaisesInAddedTimeOnlyIfThatKeepsItsPace(t *testing.T) {
	testmode.Full(t)
	ledgertest.EachRules(t, protocol.Version6, func(t *testing.T, rules uint32) {
		for name, c := range map[string]lateOutage{
			"suspended with the record":       suspendedWithTheRecord,
			"down with the record":            downWithTheRecord,
			"slower after a post that waited": {3 * time.Second, 10 * time.Second, 70 * time.Second, 3 * time.Second, false, false, 95},
			"paused before a post's answer":   {1200 * time.Millisecond, 12 * time.Second, 59 * time.Second, 10 * time.Second, false, true, 96},
		} {
			t.Run(name, func(t *testing.T) {
				if kept, did := c.play(t, rules); !kept {
					t.Error(did)
				}
			})
		}
	})
}

// play reports whether the host keeps enough of its pace.
func (c lateOutage) play(t *testing.T, rules uint32) (kept bool, did string) {
	synctest.Test(t, func(t *testing.T) {
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore}, Rules: rules, Tune: func(p *pb.Params) { p.Cost = 16 }}))
		usual := uint64(unitsPerMs * r.until(working).GetParams().GetWorkMs())
		plan, steady := steadyPlan(), steadyPlan().Work
		var standStill sync.Once
		plan.Work = func(p puzzle.Puzzle) puzzle.Puzzle {
			p = steady(p)
			return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
				if i == uint64(unitsPerMs*c.stillAfter.Milliseconds()) {
					standStill.Do(func() { time.Sleep(c.stillFor) })
				}
				return p.Unit(job, i)
			})
		}
		h := r.start(0, plan, oneCore, func(config *Config) {
			if c.answerWaits {
				config.API = slowAnswer{config.API, 95 * usual / 100, usual, c.stillFor}
			}
		})
		r.sleepUntil(r.until(working).GetSealAt() - c.beforeSeal.Milliseconds())
		if c.restarts {
			h.stop()
		}
		r.crash(c.outage)
		if c.restarts {
			r.start(0, plan, oneCore) // the units that it has done take no time again, as if they were saved
		}
		pace := r.net.Hosts[0].In(r.settle()).GetPayout().GetPace()
		kept, did = pace >= c.leastPercent*usual/100, fmt.Sprintf("its pace is %d, and %d in a calm epoch", pace, usual)
	})
	return kept, did
}

// slowAnswer holds back the answer to a claim whose score is in a range, once that is logged.
type slowAnswer struct {
	API
	from, to uint64
	delay    time.Duration
}

func (s slowAnswer) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	answer, err := s.API.PostClaim(ctx, q)
	if score := q.GetClaim().GetScore(); s.from < score && score < s.to {
		time.Sleep(s.delay)
	}
	return answer, err
}

// distant holds each claim and note on its way to the record.
type distant struct {
	API
	delay func() time.Duration
}

func (d distant) install(c *Config) {
	d.API = c.API
	c.API = d
}

func (d distant) PostClaim(_ context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	time.Sleep(d.delay())
	return d.API.PostClaim(context.Background(), q)
}

func (d distant) PostNote(_ context.Context, q *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	time.Sleep(d.delay())
	return d.API.PostNote(context.Background(), q)
}

func TestBestClaimOfAKeyOnSeveralMachinesIsSealedAndOpened(t *testing.T) {
	testmode.Full(t)
	for _, machines := range []int{2, protocol.MaxRaises + 1} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := timedRecord(t)
				// The faster a machine, the later its posts arrive, so that each uses up one of the key's.
				for i := range machines {
					slower := time.Duration(machines - 1 - i)
					pace := puzzle.Lanes * time.Millisecond / unitsPerMs * (100 + slower) / 100
					far := distant{delay: func() time.Duration { return time.Duration(i) * 20 * time.Millisecond }}
					r.start(0, Plan{Target: puzzle.MaxScore, Work: pacedWork(pace)}, oneCore, far.install)
				}
				if share := r.shareOfPossible(r.settle()); share < 0.98 {
					t.Errorf("%.3f of the fastest machine's work was accepted", share)
				}
			})
		})
	}
}

func TestClaimThatMetTheLimitIsPostedInTheNextQuarter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		r.write(func() {
			for post := range uint64(protocol.MaxRaises) {
				r.net.Hosts[0].Claim(testScore/2+post, testScore/2+post)
			}
		})
		h := r.start(0, honest)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, "REASON_LIMIT")
	})
}

func TestHostThatWasCutOffDuringARaiseStillMakesItsLast(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		sealAt := r.until(working).GetSealAt()
		cutOff := distant{delay: func() time.Duration {
			if left := sealAt - r.clock.now(); left < 20_000 {
				return millis(left - 3_000)
			}
			return 0
		}}
		r.start(0, steadyPlan(), oneCore, cutOff.install)
		if share := r.shareOfPossible(r.settle()); share < 0.99 {
			t.Errorf("%.3f of the work was accepted", share)
		}
	})
}

func TestHostOnASlowLinkStillMakesItsClosingRaise(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		r.start(0, steadyPlan(), oneCore, distant{delay: func() time.Duration { return 800 * time.Millisecond }}.install)
		if share := r.shareOfPossible(r.settle()); share < 0.975 {
			t.Errorf("%.3f of the work was accepted", share)
		}
	})
}

func TestClosingRaiseThatMissesTheSealIsNoWarning(t *testing.T) {
	testmode.Full(t)
	ledgertest.EachRules(t, protocol.Version6, wantNoWarningOfALateClosingRaise)
}

func wantNoWarningOfALateClosingRaise(t *testing.T, rules uint32) {
	line := "sent a closing note"
	if rules < protocol.Version7 {
		line = "a raise came after the seal"
	}
	synctest.Test(t, func(t *testing.T) {
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore}, Rules: rules, Tune: func(p *pb.Params) { p.Cost = 16 }}))
		sealAt := r.until(working).GetSealAt()
		slow := distant{delay: func() time.Duration {
			if r.clock.now() > sealAt-500 {
				return time.Second
			}
			return 0
		}}
		h := r.start(0, steadyPlan(), oneCore, slow.install)
		if share := r.shareOfPossible(r.settle()); share < 0.96 {
			t.Errorf("%.3f of the work was accepted", share)
		}
		h.log.want(t, line)
		h.log.wantCalm(t)
	})
}

func TestPostOfAnEarlierProcessIsNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, steadyPlan(), oneCore)
		time.Sleep(time.Second)
		r.write(func() { r.net.Hosts[0].Claim(40_000, 40_000) })
		r.settle()
		h.log.wantCalm(t)
	})
}

func TestHostDeclinesAClaimThatLosesMoreThanItsLimit(t *testing.T) {
	const fee, reward = 150_000, 10 * testScore
	for name, c := range map[string]struct {
		maxLoss *uint64
		pays    uint64
	}{
		"default": {nil, 0}, "just short": {new(uint64(fee - reward - 1)), 0}, "enough": {new(uint64(fee - reward)), fee},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := tunedRecord(t, func(p *pb.Params) { p.Fee = fee }, testScore)
				h := r.start(0, honest, func(config *Config) { config.MaxLoss = c.maxLoss })
				if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetFee() != c.pays {
					t.Errorf("the payout is %v", p)
				}
				if c.pays == 0 {
					h.log.want(t, "any would lose money")
				}
			})
		})
	}
}

func TestHostPaysNoFeeWhenThereIsNoReward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.RewardPerUnit, p.Fee = 0, 1 }, testScore)
		h := r.start(0, honest)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetFee() > 0 {
			t.Errorf("the payout is %v", p)
		}
		h.log.want(t, "any would lose money")
	})
}

func TestHostThatNeverCoversTheFeeMakesNoClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.Fee = 10_000_000 }, testScore)
		h := r.start(0, steadyPlan(), oneCore)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetFee() > 0 {
			t.Errorf("the payout is %v", p)
		}
		h.log.want(t, "fell short of a score worth claiming")
	})
}

// One unit at the mistyped cost takes minutes of real time, so this test runs in real time.
func TestMistypedCostOutlastsNeitherItsCorrectionNorAStop(t *testing.T) {
	r := tunedRecord(t, func(p *pb.Params) { p.Cost = math.MaxUint32 }, testScore)
	pool := NewPool(1)
	h := r.start(0, honest, func(c *Config) { c.Pool = pool })
	atWork := func(e *pb.Epoch) bool { return working(e) && len(pool.cores) > 0 }
	setCost := func(cost uint32) {
		r.write(func() {
			params := proto.CloneOf(r.net.View().Summary().GetParams())
			params.Cost = cost
			if err := r.net.Order(&pb.Order{Id: fmt.Sprint(cost), Params: params, AtOnce: true}).Err; err != nil {
				t.Error(err)
			}
		})
	}
	r.until(atWork)
	setCost(1)
	if e := r.until(func(e *pb.Epoch) bool { return claimed(e) || sealed(e) }); !claimed(e) {
		t.Error("the corrected epoch was sealed without a claim")
	}
	setCost(math.MaxUint32)
	before := r.until(atWork)
	h.stop()
	if after := r.until(func(*pb.Epoch) bool { return true }); sealed(after) || after.GetNumber() > before.GetNumber() {
		t.Error("the host took a whole work phase to stop")
	}
}

func TestCancelledStepKeepsOnlyFinishedOutputs(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	chain, _ := puzzle.New(puzzle.KindChain, 1)
	var runs atomic.Int32
	cancelling := flipping(chain, func(puzzle.Job, uint64) bool {
		if runs.Add(1) == 100_000 {
			cancel()
		}
		return false
	})
	w := work{pool: NewPool(4), puzzle: cancelling}
	outputs := w.step(ctx, 0, 1<<20, time.Hour)
	units := uint64(len(outputs) / puzzle.OutputSize)
	if units > 100_000 {
		t.Errorf("%d units were kept", units)
	}
	for unit := range units {
		if puzzle.Output(outputs[unit*puzzle.OutputSize:]) != chain.Unit(w.job, unit) {
			t.Fatalf("unit %d of %d is wrong", unit, units)
		}
	}
}

func TestHostWaitsForTheNextEpochWithOneLookAndBeginsAtOnce(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs, p.PeriodMs = 4_000, 600_000 }, testScore)
		var looks atomic.Int64
		count := &tap{before: func(request proto.Message) error {
			if q, ok := request.(*pb.WatchRequest); ok && len(q.GetHost()) > 0 {
				looks.Add(1)
			}
			return nil
		}}
		r.start(0, honest, count.install)
		r.settle()
		looks.Store(0)
		r.sleepUntil(r.until(func(*pb.Epoch) bool { return true }).GetDueAt() - 1)
		if looks.Load() > 1 {
			t.Errorf("it read its standing %d times", looks.Load())
		}
		if e := r.until(claimed); r.clock.now() > e.GetWorkAt() {
			t.Errorf("the claim came %d ms of virtual time after the challenge", r.clock.now()-e.GetWorkAt())
		}
	})
}
