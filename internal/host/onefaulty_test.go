package host

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// lie gives a faulty keeper's answer to a request. It may ask for the true one, which for a post logs it.
type lie func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error)

// fiveKeepers serve one record. A host calls the first unless it names another.
type fiveKeepers struct {
	*record
	all  []*oneKeeper
	home atomic.Pointer[oneKeeper]
}

type oneKeeper struct {
	*record
	id    uint64
	lie   lie
	calls atomic.Int32
}

func newFiveKeepers(r *record) *fiveKeepers {
	n := &fiveKeepers{record: r}
	for id := range uint64(5) {
		n.all = append(n.all, &oneKeeper{record: r, id: id + 1})
	}
	n.home.Store(n.all[0])
	return n
}

func (n *fiveKeepers) install(c *Config) { c.API = CrossCheck(n.tb.Context(), n, c.Log) }

func (n *fiveKeepers) Via(keeper uint64) *oneKeeper { return n.all[keeper-1] }

func (n *fiveKeepers) Keepers() (listed []*pb.Keeper) {
	for _, k := range n.all {
		listed = append(listed, &pb.Keeper{Id: k.id})
	}
	return listed
}

func (n *fiveKeepers) Preferred() []uint64 { return []uint64{1, 2, 3, 4, 5} }

func (n *fiveKeepers) Shun(keepers []uint64) {
	n.home.Store(n.all[slices.IndexFunc(n.all, func(k *oneKeeper) bool { return !slices.Contains(keepers, k.id) })])
}

func (n *fiveKeepers) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	return n.home.Load().Watch(ctx, r)
}

func (n *fiveKeepers) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return n.home.Load().PostClaim(ctx, r)
}

// PostNote goes by the fewest paths that a client keeps in a crowd: its own keeper, and one standby.
func (n *fiveKeepers) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	home := n.home.Load()
	standby := n.all[int(home.id)%len(n.all)]
	go func() { _, _ = answerAs(ctx, standby, r, n.record.PostNote) }()
	return answerAs(ctx, home, r, n.record.PostNote)
}

func (n *fiveKeepers) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return n.home.Load().PostOpening(ctx, r)
}

func (n *fiveKeepers) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return n.home.Load().PostBallot(ctx, r)
}

func (n *fiveKeepers) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return n.home.Load().GetBriefs(ctx, r)
}

func (n *fiveKeepers) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return n.home.Load().GetSettings(ctx, r)
}

func answerAs[Q, R proto.Message](ctx context.Context, k *oneKeeper, request Q, truth func(context.Context, Q) (R, error)) (R, error) {
	k.calls.Add(1)
	time.Sleep(10 * time.Millisecond)
	speakers.Note(ctx, k.id)
	if k.lie == nil {
		return truth(ctx, request)
	}
	answer, err := k.lie(request, func() (proto.Message, error) { return truth(ctx, request) })
	typed, _ := answer.(R)
	return typed, err
}

func (k *oneKeeper) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	return answerAs(ctx, k, r, k.record.Watch)
}

func (k *oneKeeper) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return answerAs(ctx, k, r, k.record.PostClaim)
}

func (k *oneKeeper) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return answerAs(ctx, k, r, k.record.PostOpening)
}

func (k *oneKeeper) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return answerAs(ctx, k, r, k.record.PostBallot)
}

func (k *oneKeeper) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return answerAs(ctx, k, r, k.record.GetBriefs)
}

func (k *oneKeeper) GetSettings(context.Context, *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return new(pb.GetSettingsResponse), nil
}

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
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, equalWeights(2)...)
				keepers := newFiveKeepers(r)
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

func TestOneFaultyKeeperGetsNoSoundOneLeft(t *testing.T) {
	testmode.Full(t)
	for name, lie := range liesToHosts() {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, equalWeights(2)...)
				keepers := newFiveKeepers(r)
				keepers.all[1].lie = lie
				h := r.start(0, honest, keepers.install)
				r.start(1, honest)
				r.wantPaid(r.settle(), 0, testScore)
				if text := h.log.String(); strings.Contains(text, "keeper=1") {
					t.Errorf("the host left its sound keeper:\n%s", text)
				}
			})
		})
	}
}

func TestOneFaultyKeepersClockIsLeft(t *testing.T) {
	for _, aheadMs := range []int64{-3000, 3000} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			keepers := newFiveKeepers(r)
			keepers.all[0].lie = altering(func(a *pb.WatchResponse) { a.Now += aheadMs })
			h := r.start(0, honest, keepers.install)
			r.until(sealed)
			h.log.want(t, "keeper=1")
			if off := h.view.Load().clock.now() - r.clock.now(); max(off, -off) > closingSlackMs {
				t.Errorf("the host's clock is off by %d ms", off)
			}
		})
	}
}

func TestOneFaultyKeepersChallengeIsNotWorkedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r)
		keepers.all[0].lie = liesToHosts()["gives a false challenge"]
		h := r.start(0, honest, func(c *Config) { c.API = keepers.all[0] })
		r.sleepUntil(r.until(working).GetSealAt() - 1)
		if units := h.counters.Units.Load(); units > 0 {
			t.Errorf("the host computed %d units", units)
		}
		h.log.want(t, "the challenge is not the keepers'")
	})
}

func TestSoundKeepersAreAskedSeldomAndNeverLeft(t *testing.T) {
	testmode.Full(t)
	const epochs, mostCallsAnEpoch = 3, 12
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(2)...)
		keepers := newFiveKeepers(r)
		h := r.start(0, honest, keepers.install)
		r.start(1, honest)
		for range epochs {
			r.wantPaid(r.settle(), 0, testScore)
		}
		h.log.wantCalm(t)
		var calls []int32
		for _, k := range keepers.all[1:] {
			calls = append(calls, k.calls.Load())
		}
		t.Logf("%d calls at home, and %v elsewhere", keepers.all[0].calls.Load(), calls)
		if slices.Sort(calls); calls[len(calls)-2] > 0 || calls[len(calls)-1] > epochs*mostCallsAnEpoch {
			t.Errorf("the other keepers got %v calls", calls)
		}
		r.sleepUntil(r.until(working).GetSealAt() - 2000)
		r.outage(time.Minute)
		r.settle()
		if strings.Contains(h.log.String(), "now leaves") {
			t.Errorf("after an outage:\n%s", h.log.String())
		}
	})
}

func TestFundsThatGoAndComeBackAccuseNoKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, honest, newFiveKeepers(r).install)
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
func TestNewsThatWasSlowToCommitAccusesNoKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r)
		for _, k := range keepers.all {
			k.lie = alteringNews(sealed, func(a *pb.WatchResponse) { a.Epoch.SeedAt -= 20_000 })
		}
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(working).GetSealAt() - 200)
		if err := h.watch(t.Context(), 0, 0); err != nil {
			t.Fatal(err)
		}
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

// To a host whose machine was suspended, all keepers' time jumps ahead.
func TestAHostThatHasSleptAccusesNoKeeper(t *testing.T) {
	for _, sleptMs := range []int64{1100, 2000, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			keepers := newFiveKeepers(r)
			var aheadMs atomic.Int64
			for _, k := range keepers.all {
				k.lie = altering(func(a *pb.WatchResponse) { a.Now += aheadMs.Load() })
			}
			h := r.start(0, honest, keepers.install)
			r.sleepUntil(r.until(working).GetWorkAt() + 5000)
			if err := h.watch(t.Context(), 0, 0); err != nil {
				t.Fatal(err)
			}
			aheadMs.Store(sleptMs)
			r.until(sealed)
			if text := h.log.String(); strings.Contains(text, "now leaves") {
				t.Errorf("after %d ms:\n%s", sleptMs, text)
			}
		})
	}
}

func TestOneFaultyKeepersClockIsLeftAfterATruthfulStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r)
		var aheadMs atomic.Int64
		keepers.all[0].lie = altering(func(a *pb.WatchResponse) { a.Now += aheadMs.Load() })
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(working).GetWorkAt() + 5000)
		aheadMs.Store(-3000)
		if err := h.watch(t.Context(), 0, 0); err != nil {
			t.Fatal(err)
		}
		r.until(sealed)
		h.log.want(t, "keeper=1")
	})
}
