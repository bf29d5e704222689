package host

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// lie gives a faulty keeper's answer to a request. It may ask for the true one, which for a post logs it.
type lie func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error)

// inPlaceOf answers requests of one type by itself, and logs nothing for them.
func inPlaceOf[Q proto.Message](answer func(Q) (proto.Message, error)) lie {
	return func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		if r, is := request.(Q); is {
			return answer(r)
		}
		return truth()
	}
}

func refusing[Q proto.Message](reason pb.Reason) lie {
	return inPlaceOf(func(Q) (proto.Message, error) { return nil, pb.Refuse(reason, "no") })
}

// altering changes each true answer of one type.
func altering[R proto.Message](change func(R)) lie {
	return func(_ proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		answer, err := truth()
		if typed, is := answer.(R); is && err == nil {
			answer = proto.Clone(typed)
			change(answer.(R))
		}
		return answer, err
	}
}

func alteringNews(when func(*pb.Epoch) bool, change func(*pb.WatchResponse)) lie {
	return altering(func(a *pb.WatchResponse) {
		if when(a.GetEpoch()) {
			change(a)
		}
	})
}

func (l lie) and(other lie) lie {
	return func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		return l(request, func() (proto.Message, error) { return other(request, truth) })
	}
}

func liesToHosts() map[string]lie {
	falseReceipt := inPlaceOf(func(r *pb.PostBallotRequest) (proto.Message, error) {
		fates := slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, len(r.GetBallot().GetVotes())/vote.Size)
		return &pb.PostBallotResponse{Receipt: &pb.Receipt{Index: 1, Fates: fates}}, nil
	})
	falseBriefs := altering(func(a *pb.GetBriefsResponse) {
		if len(a.GetBriefs()) > 0 {
			a.Briefs[vote.BriefSize(1)/2] ^= 1
		}
	})
	return map[string]lie{
		"acknowledges a claim":    inPlaceOf(func(*pb.PostClaimRequest) (proto.Message, error) { return new(pb.PostClaimResponse), nil }),
		"acknowledges an opening": inPlaceOf(func(*pb.PostOpeningRequest) (proto.Message, error) { return new(pb.PostOpeningResponse), nil }),
		"acknowledges a ballot":   falseReceipt,
		"refuses a claim":         refusing[*pb.PostClaimRequest](pb.Reason_REASON_TOO_LATE),
		"refuses an opening":      refusing[*pb.PostOpeningRequest](pb.Reason_REASON_CONFLICT),
		"refuses a ballot":        refusing[*pb.PostBallotRequest](pb.Reason_REASON_TOO_LATE),
		"reads a stale index":     refusing[*pb.PostOpeningRequest](pb.Reason_REASON_NOT_SEALED),
		"calls the host old":      refusing[*pb.WatchRequest](pb.Reason_REASON_OUTDATED),
		"gives a false challenge": alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Challenge[0] ^= 1 }),
		"gives a false seed":      alteringNews(sealed, func(a *pb.WatchResponse) { a.Epoch.Seal.Seed[0] ^= 1 }),
		"gives a false cost":      alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Params.Cost++ }),
		"gives a false revision":  alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Revision, a.Epoch.Phase = 1<<40, pb.Phase_PHASE_SETTLED }),
		"shows a claim":           alteringNews(working, func(a *pb.WatchResponse) { a.Standing.Score = testScore }),
		"hides the funds":         alteringNews(working, func(a *pb.WatchResponse) { a.Standing.Account.Balance = 1 }),
		"hides the claim":         alteringNews(sealed, func(a *pb.WatchResponse) { a.Standing.Score = 0 }),
		"calls the claim opened":  alteringNews(sealed, func(a *pb.WatchResponse) { a.Standing.Opened = true }),
		"hides the seat":          alteringNews(sealed, func(a *pb.WatchResponse) { a.Standing.Seat = nil }),
		"names another signer":    altering(func(a *pb.WatchResponse) { a.Standing.Account.Signer = make([]byte, 32) }),
		"hides the challenge":     alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Challenge, a.Epoch.Phase = nil, pb.Phase_PHASE_CHALLENGE }),
		"hides the seed":          alteringNews(sealed, func(a *pb.WatchResponse) { a.Epoch.Seal, a.Epoch.Phase = nil, pb.Phase_PHASE_SEALED }),
		"gives false briefs":      falseBriefs,
		"hides its false briefs":  falseBriefs.and(falseReceipt),
		"hides the briefs":        inPlaceOf(func(*pb.GetBriefsRequest) (proto.Message, error) { return new(pb.GetBriefsResponse), nil }),
		"invents a finding": altering(func(a *pb.GetBriefsResponse) {
			if len(a.GetBriefs()) > 0 {
				a.Findings = []*pb.Finding{{Claim: binary.BigEndian.Uint32(a.GetBriefs()), OpenedOutput: make([]byte, puzzle.OutputSize)}}
			}
		}),
		"calls the duties done": inPlaceOf(func(r *pb.GetBriefsRequest) (proto.Message, error) {
			return &pb.GetBriefsResponse{Done: r.GetClaims()}, nil
		}),
	}
}

func TestOneFaultyKeeperCostsItsHostNoPay(t *testing.T) {
	testmode.Full(t)
	for name, lie := range liesToHosts() {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			bothWays(t, func(t *testing.T, polled bool) {
				r := newRecord(t, equalWeights(2)...)
				keepers := newFiveKeepers(r, polled)
				keepers.all[0].lie = lie
				h := r.start(0, honest, keepers.install)
				r.start(1, honest)
				r.wantPaid(r.settle(), 0, testScore)
				if t.Failed() {
					t.Log(h.log.String())
				}
			})
		})
	}
}

func TestAFaultySecondKeeperCostsAHostNoPay(t *testing.T) {
	testmode.Full(t)
	for name, lie := range liesToHosts() {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			bothWays(t, func(t *testing.T, polled bool) {
				r := newRecord(t, equalWeights(2)...)
				keepers := newFiveKeepers(r, polled)
				keepers.second().lie = lie
				h := r.start(0, honest, keepers.install)
				r.start(1, honest)
				if r.wantPaid(r.settle(), 0, testScore); t.Failed() {
					t.Log(h.log.String())
				}
			})
		})
	}
}

func TestOneFaultyKeeperSetsNoHostsClock(t *testing.T) {
	for _, aheadMs := range []int64{-3000, 3000} {
		bothWays(t, func(t *testing.T, polled bool) {
			r := newRecord(t, testScore)
			keepers := newFiveKeepers(r, polled)
			keepers.all[0].lie = altering(func(a *pb.WatchResponse) { a.Now += aheadMs })
			h := r.start(0, honest, keepers.install)
			r.until(sealed)
			r.wantClockOf(h)
		})
	}
}

func (r *record) wantClockOf(h *running) {
	r.tb.Helper()
	if off := h.view.Load().clock.now() - r.clock.now(); max(off, -off) > closingSlackMs {
		r.tb.Errorf("the host's clock is off by %d ms", off)
	}
}

func TestOneFaultyKeepersChallengeIsNotWorkedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		onlyKeeper := &tap{after: func(_, response proto.Message) error {
			if a, _ := response.(*pb.WatchResponse); working(a.GetEpoch()) {
				a.Epoch.Challenge[0] ^= 1
			}
			return nil
		}}
		h := r.start(0, honest, onlyKeeper.install)
		r.sleepUntil(r.until(working).GetSealAt() - 1)
		if units := h.counters.Units.Load(); units > 0 {
			t.Errorf("the host computed %d units", units)
		}
		h.log.want(t, "the challenge is not the keepers'")
	})
}

func TestFundsThatGoAndComeBackCostNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, testScore)
		h := r.start(0, honest, newFiveKeepers(r, polled).install)
		e, own := r.until(working), r.net.Hosts[0].Public()
		for i, transfer := range []*pb.Transfer{{Host: own, Debit: 1000}, {Host: own, Credit: 1000}} {
			r.sleepUntil(e.GetWorkAt() + 5000 + 35_000*int64(i))
			order := r.net.Operator.Order(&pb.Order{Id: fmt.Sprint("order ", i), Epoch: e.GetNumber(), Transfers: []*pb.Transfer{transfer}})
			if err := r.post(t.Context(), &pb.Command{Kind: &pb.Command_Order{Order: order}}).Err; err != nil {
				t.Fatal(err)
			}
		}
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

// An entry is stamped before it is committed, so news can be old by its stamp when it first shows.
func TestNewsThatWasSlowToCommitCostsNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r, polled)
		for _, k := range keepers.all {
			k.lie = alteringNews(sealed, func(a *pb.WatchResponse) { a.Epoch.SeedAt -= 20_000 })
		}
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(working).GetSealAt() - 200)
		if err := h.look(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

// To a host whose machine was suspended, all keepers' time jumps ahead.
func TestAHostThatHasSleptTakesUpTheKeepersTime(t *testing.T) {
	for _, sleptMs := range []int64{1100, 2000, 20_000} {
		bothWays(t, func(t *testing.T, polled bool) {
			r := newRecord(t, testScore)
			h := r.start(0, honest, newFiveKeepers(r, polled).install)
			r.sleepUntil(r.until(working).GetWorkAt() + 5000)
			r.write(func() { r.clock.readAt = r.clock.readAt.Add(-millis(sleptMs)) })
			time.Sleep(millis(longestWaitMs + 1000))
			r.wantClockOf(h)
			r.wantPaid(r.settle(), 0, testScore)
			h.log.wantCalm(t)
		})
	}
}

func TestOneFaultyKeeperSetsNoHostsClockAfterATruthfulStart(t *testing.T) {
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r, polled)
		var aheadMs atomic.Int64
		keepers.all[0].lie = altering(func(a *pb.WatchResponse) { a.Now += aheadMs.Load() })
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(working).GetWorkAt() + 5000)
		aheadMs.Store(-3000)
		if err := h.look(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.until(sealed)
		r.wantClockOf(h)
	})
}

func TestAHostFollowsAStepOfRecordTimeBeforeItsLastRaises(t *testing.T) {
	testmode.Full(t)
	for _, stepMs := range []int64{-4000, -300, 900} {
		bothWays(t, func(t *testing.T, polled bool) {
			r := newRecord(t, testScore)
			h := r.start(0, honest, newFiveKeepers(r, polled).install)
			e := r.until(working)
			r.sleepUntil(e.GetWorkAt() + 10_000)
			r.write(func() { r.clock.readAt = r.clock.readAt.Add(-millis(stepMs)) })
			r.sleepUntil(e.GetSealAt() - 3000)
			r.wantClockOf(h)
		})
	}
}

func TestAnInventedFindingWithTheRightOutputCostsAHostNoVote(t *testing.T) {
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, equalWeights(2)...)
		var opened sync.Map
		leak := &tap{before: func(request proto.Message) error {
			if q, ok := request.(*pb.PostOpeningRequest); ok {
				opened.Store(string(q.GetOpening().GetHost()), vote.Opened(q.GetOpening().GetOutputs()))
			}
			return nil
		}}
		keepers := newFiveKeepers(r, polled)
		keepers.all[0].lie = altering(func(a *pb.GetBriefsResponse) {
			briefs, _ := vote.ParseBriefs(a.GetBriefs(), 1)
			for _, b := range briefs {
				if outputs, is := opened.Load(string(b.Host[:])); is {
					a.Findings = append(a.Findings, &pb.Finding{Claim: b.Claim, OpenedOutput: outputs.(*vote.Outputs).At(0)})
				}
			}
		})
		h := r.start(0, honest, keepers.install)
		r.start(1, honest, leak.install)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, "is right here")
	})
}

// A faulty keeper of a bare majority can stop the record, and so be the only one that answers.
func TestAKeeperThatIsAloneInAnOutageCostsAHostNoPay(t *testing.T) {
	testmode.Full(t)
	all := liesToHosts()
	lies := map[string]lie{
		"lowers the score": alteringNews(sealed, func(a *pb.WatchResponse) { a.Standing.Score /= 2 }),
		"raises the score": alteringNews(sealed, func(a *pb.WatchResponse) { a.Standing.Score = 1 << 40 }),
	}
	for _, name := range []string{
		"refuses an opening", "refuses a ballot", "acknowledges an opening", "acknowledges a ballot",
		"calls the duties done", "hides the claim", "calls the claim opened", "hides the seat",
	} {
		lies[name] = all[name]
	}
	for name, told := range lies {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				outage := 10 * time.Second
				if name == "acknowledges an opening" {
					outage = 15 * time.Minute // the host has called the post done, and repeats it unseen
				}
				r := tunedRecord(t, func(p *pb.Params) { p.ValidationMs = max(p.GetValidationMs(), 3*outage.Milliseconds()) }, equalWeights(2)...)
				keepers := newFiveKeepers(r, false)
				var isOver atomic.Bool
				keepers.all[0].lie = told
				for _, k := range keepers.all[1:] {
					k.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
						answer, err := proto.Message(nil), error(nil)
						if _, isLook := request.(*pb.WatchRequest); isLook {
							answer, err = truth()
						}
						var isSealed bool
						r.read(func() { isSealed = sealed(r.net.View().Summary()) })
						switch {
						case isSealed && !isOver.Load():
							return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority")
						case answer != nil:
							return answer, err
						}
						return truth()
					}
				}
				h := r.start(0, Plan{Target: testScore, Work: slowWork}, keepers.install)
				r.start(1, honest)
				r.until(sealed)
				time.Sleep(outage)
				isOver.Store(true)
				if r.wantPaid(r.settle(), 0, testScore); t.Failed() {
					t.Log(h.log.String())
				}
			})
		})
	}
}

func TestAKeeperThatIsAloneInAnOutageCostsAHostNoWork(t *testing.T) {
	testmode.Full(t)
	for name, change := range map[string]func(*pb.WatchResponse){
		"shows a high claim": func(a *pb.WatchResponse) { a.Standing.Score = 1 << 39 },
		"names a class":      func(a *pb.WatchResponse) { a.Standing.Account.Class = "gpu" },
		"gives a false cost": func(a *pb.WatchResponse) { a.Epoch.Params.Cost++ },
		"ends the epoch": func(a *pb.WatchResponse) {
			a.Epoch.Number, a.Epoch.Challenge, a.Epoch.Phase = a.GetEpoch().GetNumber()+1, nil, pb.Phase_PHASE_CHALLENGE
		},
	} {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const workSeconds = 200
				r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = workSeconds * 1000 }, testScore)
				keepers, workAt := newFiveKeepers(r, false), r.until(working).GetWorkAt()
				for _, k := range keepers.all {
					k.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
						_, isLook := request.(*pb.WatchRequest)
						switch since := millis(r.clock.now() - workAt); {
						case since < 5*time.Second || since > 90*time.Second:
							return truth()
						case isLook && k == keepers.all[0]:
							return altering(change)(request, truth)
						}
						return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority")
					}
				}
				h := r.start(0, Plan{Target: testScore, Rate: 1.1 * testScore / workSeconds}, keepers.install)
				if r.wantPaid(r.settle(), 0, testScore); t.Failed() {
					t.Log(h.log.String())
				}
			})
		})
	}
}

// Keepers that reach only their leader refuse all calls, while the record goes on.
func TestAHostThatOnlyOneKeeperServesIsPaid(t *testing.T) {
	testmode.Full(t)
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, equalWeights(2)...)
		keepers := newFiveKeepers(r, polled)
		for _, k := range keepers.all[1:] {
			k.lie = func(proto.Message, func() (proto.Message, error)) (proto.Message, error) {
				return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "its links to most others are down")
			}
		}
		r.start(0, honest, keepers.install)
		r.start(1, honest)
		r.wantPaid(r.settle(), 0, testScore)
	})
}
