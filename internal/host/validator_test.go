package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func allDecided(e *pb.Epoch) bool {
	c := e.GetCounts()
	return sealed(e) && c.GetPassed()+c.GetFailed() == c.GetClaims() && c.GetSlotsVoted() == c.GetSlots()
}

func TestHonestHostsCheckEachClaimOnceAndSendOneBallot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(12)...)
		hosts := r.startFrom(0, honest)
		for epoch := uint64(1); epoch <= 2; epoch++ {
			r.until(allDecided)
			synctest.Wait()
			for i, h := range hosts {
				if c := h.Counters(); c.Checks.Load() != 12*epoch || c.Samples.Load() > 12*epoch*puzzle.Samples || c.Ballots.Load() != epoch {
					t.Errorf("host %d: %d checks, %d samples, %d ballots by epoch %d", i, c.Checks.Load(), c.Samples.Load(), c.Ballots.Load(), epoch)
				}
			}
			e := r.settle()
			for i, h := range hosts {
				if r.wantPaid(e, i, testScore); strings.Contains(h.log.String(), "advice") {
					t.Errorf("host %d complained:\n%s", i, &h.log)
				}
			}
		}
	})
}

func TestCalmEpochTakesOneRequestForBriefsAndNoneForProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fetches := newRecord(t, equalWeights(12)...), new(atomic.Int32)
		r.startFrom(1, honest)
		r.start(0, honest, count[*pb.GetBriefsRequest](fetches).install, func(c *Config) { c.API = noProgress{c.API, t} })
		if r.wantPaid(r.settle(), 0, testScore); fetches.Load() != 1 {
			t.Errorf("it asked for briefs %d times", fetches.Load())
		}
	})
}

type noProgress struct {
	API
	tb testing.TB
}

func (n noProgress) GetProgress(context.Context, *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	n.tb.Error("the host asked for the epoch's progress")
	return nil, nil
}

// claimAll makes and later opens honest claims for the hosts from the given one on, with no host running.
func (r *record) claimAll(first int) (open func()) {
	r.write(func() {
		for _, h := range r.net.Hosts[first:] {
			h.Claim(testScore, testScore)
		}
	})
	return func() {
		r.until(sealed)
		r.write(func() {
			for _, h := range r.net.Hosts[first:] {
				h.Open()
			}
		})
	}
}

func TestLanesStayFullAcrossClaimsOnAllCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 4
		r := newRecord(t, append([]uint64{4 * testScore}, equalWeights(200)...)...)
		open := r.claimAll(1)
		var steps, partial, busy, mostBusy atomic.Int32
		var mu sync.Mutex
		watch := afterStep(func(ctx context.Context, checks []vote.Check) error {
			steps.Add(1)
			if samplesIn(checks)%puzzle.Lanes != 0 {
				partial.Add(1)
			}
			mu.Lock()
			mostBusy.Store(max(mostBusy.Load(), busy.Add(1)))
			mu.Unlock()
			defer busy.Add(-1)
			return sleep(ctx, time.Millisecond)
		})
		h := r.start(0, honest, watch, func(c *Config) { c.Pool = NewPool(cores) })
		open()
		r.wantPaid(r.settle(), 0, testScore)
		if steps.Load() < 2*cores || partial.Load() > cores || mostBusy.Load() != cores || h.Counters().Ballots.Load() != 1 {
			t.Errorf("%d of %d steps left lanes empty, on %d cores", partial.Load(), steps.Load(), mostBusy.Load())
		}
	})
}

func TestHeavyHostVotesOnMoreClaimsThanOneRequestHolds(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const claims = maxBriefs + 100
		r := tunedRecord(t, func(p *pb.Params) { p.MinScore = puzzle.Samples }, append([]uint64{claims / 8}, slices.Repeat([]uint64{1}, claims)...)...)
		r.write(func() {
			for _, h := range r.net.Hosts[1:] {
				h.Claim(puzzle.Samples, 0)
			}
		})
		h := r.start(0, Plan{})
		r.until(sealed)
		time.Sleep(time.Second)
		s, c := h.Status(), h.Counters()
		if s.Duties <= maxBriefs || s.Voted != s.Duties || c.Ballots.Load() > c.Votes.Load()/(protocol.MaxVotes-committee.Slots)+2 {
			t.Errorf("%d of %d duties are done, with %d votes in %d ballots", s.Voted, s.Duties, c.Votes.Load(), c.Ballots.Load())
		}
	})
}

func TestValidatorsVoteBeforeAKnownHostOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		open := r.claimAll(2)
		hosts := []*running{r.start(0, honest), r.start(1, honest)}
		r.until(sealed)
		time.Sleep(time.Second)
		if s := hosts[0].Status(); s.Voted != 3 {
			t.Errorf("it has voted on %d claims", s.Voted)
		}
		open()
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestFakeCostsOneSampleAndFailsByZeroTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore, 0)
		h := r.start(0, Plan{})
		r.start(1, Plan{Target: testScore, Work: spoiled})
		claim := r.net.Hosts[1].In(r.settle()).GetClaim()
		if _, invalid := protocol.CountSlots(claim.GetFirstVotes()); claim.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_FAILED || invalid != committee.Slots {
			t.Errorf("the fake's record is %v", claim)
		}
		if samples := h.Counters().Samples.Load(); samples != 1 {
			t.Errorf("it cost %d samples", samples)
		}
	})
}

// crashAt cuts a host's power at its nth contact with the record, counting
// both the sending of a request and the arrival of its answer.
func crashAt(t *testing.T, n int) (crashed bool) {
	r, dir := newRecord(t, equalWeights(4)...), memdisk.New()
	r.startFrom(1, honest)
	contacts, dead := 0, make(chan struct{})
	contact := func(request proto.Message) error {
		if _, polls := request.(*pb.WatchRequest); !polls || contacts == 0 {
			if contacts++; contacts == n {
				dir.SetFull(true) // nothing more reaches the disk
				close(dead)
			}
		}
		if contacts >= n {
			return errors.New("the host is dead")
		}
		return nil
	}
	fuse := &tap{before: contact, after: func(request, _ proto.Message) error { return contact(request) }}
	plan := Plan{Target: testScore, Vote: slowVote(time.Second)}
	h := r.start(0, plan, fuse.install, onDisk(dir))
	select {
	case <-dead:
	case <-time.After(90 * time.Second):
		return false
	}
	h.stop()
	dir.Crash(nil)
	dir.SetFull(false)
	h = r.start(0, plan, onDisk(dir))
	e := r.settle()
	r.wantPaid(e, 0, testScore)
	counts := e.Summary().GetCounts()
	if refused := r.net.Hosts[0].In(e).GetRefusedVotes(); len(refused) > 0 || counts.GetSlotsVoted() != counts.GetSlots() || h.Status().Twin {
		t.Errorf("refused votes %v, counts %v, log:\n%s", refused, counts, &h.log)
	}
	return true
}

func TestHostCrashAtAnyPointLosesNothingAndCountsNothingTwice(t *testing.T) {
	testmode.Full(t)
	n := 0
	for crashed := true; crashed; {
		n++
		crashed = false
		t.Run(fmt.Sprint("contact ", n), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { crashed = crashAt(t, n) })
		})
	}
	if n < 12 {
		t.Errorf("only %d points were tried, too few for a claim, an opening, briefs and several ballots", n-1)
	}
}

func TestDamagedOrDriftedDataIsFetchedAgainAtNoCost(t *testing.T) {
	testmode.Full(t)
	briefs := func(damage func([]byte) []byte) func(proto.Message) bool {
		return func(m proto.Message) bool {
			response, ok := m.(*pb.GetBriefsResponse)
			if ok = ok && len(response.GetBriefs()) > 0; ok {
				response.Briefs = damage(response.GetBriefs())
			}
			return ok
		}
	}
	flip := func(at int) func(proto.Message) bool {
		return briefs(func(b []byte) []byte { b[at] ^= 0x80; return b })
	}
	watch := func(damage func(*pb.WatchResponse)) func(proto.Message) bool {
		return func(m proto.Message) bool {
			response, ok := m.(*pb.WatchResponse)
			if ok = ok && sealed(response.GetEpoch()) && response.GetStanding() != nil; ok {
				damage(response)
			}
			return ok
		}
	}
	for name, damage := range map[string]func(proto.Message) bool{
		"claim index": flip(0), "host": flip(10), "score": flip(43),
		"finding": func(m proto.Message) bool {
			response, ok := m.(*pb.GetBriefsResponse)
			if ok {
				response.Findings = []*pb.Finding{{OpenedOutput: []byte("none")}}
			}
			return ok
		},
		"length":  briefs(func(b []byte) []byte { return b[:len(b)-1] }),
		"seat":    watch(func(w *pb.WatchResponse) { w.Standing.Seat.Offset ^= 1 }),
		"cost":    watch(func(w *pb.WatchResponse) { w.Epoch.Params.Cost++ }),
		"seal ID": watch(func(w *pb.WatchResponse) { w.Epoch.Seal.Id[0]++ }),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, damaged := newRecord(t, equalWeights(3)...), false
				once := &tap{after: func(_, response proto.Message) error { damaged = damaged || damage(response); return nil }}
				r.startFrom(1, honest)
				h := r.start(0, honest, once.install)
				r.wantPaid(r.settle(), 0, testScore)
				if h.stop(); !damaged || h.Counters().Checks.Load() > 2*3 {
					t.Errorf("damaged: %t, checks: %d", damaged, h.Counters().Checks.Load())
				}
			})
		})
	}
}

func TestSecondCommitteeVotesAsSoonAsItIsCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(10)...)
		open := r.claimAll(7)
		for i := range 7 {
			r.start(i, honest)
		}
		open()
		for _, claims := range [][]uint32{{0, 1, 2, 3, 4}, {5, 6, 7, 8, 9}} {
			time.Sleep(5 * time.Second)
			r.write(func() { r.net.Call(claims...) })
			time.Sleep(100 * time.Millisecond)
			r.read(func() {
				for _, claim := range claims {
					position, _ := r.net.View().Claimant(claim)
					record := r.net.View().Host(position).GetClaim()
					if valid, invalid := protocol.CountSlots(record.GetSecondVotes()); valid == 0 || invalid > 0 {
						t.Errorf("just after its call, claim %d has %d valid and %d invalid slots", claim, valid, invalid)
					}
				}
			})
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestHotValidatorSaysSoEarlyVotesAsItGoesAndPutsNeededVotesFirst(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const claims = 60
		r := tunedRecord(t, func(p *pb.Params) { p.Cost = 1024 }, append([]uint64{1 << 20, 1 << 23}, slices.Repeat([]uint64{1}, claims)...)...)
		r.claimAll(2)
		// The heaviest validator decides a third of the claims at once. Another third is never opened.
		const waiting, decided, unopened = 0, 1, 2
		r.start(1, Plan{Vote: func(_ context.Context, _ *pb.Epoch, check Check) (*vote.Outputs, error) {
			if check.Claim%3 != decided {
				return nil, errors.New("no vote")
			}
			return nil, nil
		}})
		classOf, order := map[protocol.Key]int{}, make(chan protocol.Key, 2*claims)
		h := r.start(0, Plan{}, oneCore, afterStep(func(ctx context.Context, checks []vote.Check) error {
			for _, check := range checks {
				order <- check.Host
			}
			return sleep(ctx, 30*time.Millisecond*time.Duration(samplesIn(checks)))
		}))
		e := r.until(sealed)
		r.write(func() {
			for _, claimant := range r.net.Hosts[2:] {
				class := int(r.net.View().Standing(claimant.Public()).GetClaimIndex() % 3)
				if classOf[protocol.Key(claimant.Public())] = class; class != unopened {
					claimant.Open()
				}
			}
			r.net.Rule()
		})
		time.Sleep(millis(e.GetParams().GetValidationMs()) / 5)
		h.log.want(t, "cannot finish the checks")
		if s := h.Status(); !s.Behind || s.Voted == 0 {
			t.Errorf("a fifth into the window, the status is %+v", s)
		}
		r.until(func(e *pb.Epoch) bool { return e.GetPhase() != pb.Phase_PHASE_VALIDATION })
		synctest.Wait()
		h.log.want(t, "the deadline passed with checks undone")
		h.stop()
		close(order)
		var classes []int
		for key := range order {
			classes = append(classes, classOf[key])
		}
		// Two steps are chosen before the first review's answer is in.
		const unordered = 2 * (maxStepSamples/64 + 1)
		if len(classes) <= unordered || classes[unordered] != waiting || !slices.IsSorted(classes[unordered:]) {
			t.Errorf("checks went in the order %v, where 0 is waiting, 1 decided and 2 unopened", classes)
		}
	})
}

func TestQueuePutsFalseClaimsLast(t *testing.T) {
	var q queue
	for claim, rank := range []rank{rankFalse, rankUnopened, rankUnopened, rankWaiting, rankUnopened} {
		q.push(&task{Check: Check{Brief: vote.Brief{Claim: uint32(claim)}}, rank: rank})
	}
	q.rerank(&pb.GetProgressResponse{Opened: []byte{0b11101}, Decided: []byte{0b01000}}, rankFalse)
	var order []uint32
	for t := q.pop(); t != nil; t = q.pop() {
		order = append(order, t.Claim)
	}
	if want := []uint32{2, 4, 3, 1, 0}; !slices.Equal(order, want) {
		t.Errorf("the order is %v, want %v", order, want)
	}
}

func TestNewcomersThatOpenOneByOneCauseFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newcomers = 100
		r, fetches := newRecord(t, append([]uint64{testScore}, make([]uint64, newcomers+1)...)...), new(atomic.Int32)
		r.claimAll(1)
		h := r.start(0, honest, count[*pb.GetBriefsRequest](fetches).install)
		r.until(sealed)
		for _, newcomer := range r.net.Hosts[1 : 1+newcomers] { // the last never opens
			time.Sleep(100 * time.Millisecond)
			r.write(func() { newcomer.Open() })
		}
		time.Sleep(5 * time.Second)
		if voted := h.Status().Voted; voted != 1+newcomers || fetches.Load() > 20 {
			t.Errorf("it asked for briefs %d times, and voted on %d claims", fetches.Load(), voted)
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestOnePausedCheckIsNoReasonToWarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, append([]uint64{40 * testScore}, equalWeights(40)...)...)
		r.startFrom(1, honest)
		var steps atomic.Int32
		firstPauses := afterStep(func(ctx context.Context, _ []vote.Check) error {
			if steps.Add(1) == 1 {
				time.Sleep(5500 * time.Millisecond)
			}
			return sleep(ctx, 200*time.Millisecond)
		})
		h := r.start(0, honest, oneCore, firstPauses)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

func TestUnopenedClaimsAreNoReasonToWarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const opened = 8
		r := newRecord(t, append([]uint64{64 * testScore}, equalWeights(64)...)...)
		r.claimAll(opened)
		for i := 1; i < opened; i++ {
			r.start(i, honest)
		}
		h := r.start(0, honest, oneCore, slowSamples(10*time.Millisecond))
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

func TestUnopenedClaimOfANewcomerHoldsUpNoOtherVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fetches := newRecord(t, testScore, testScore, 0), new(atomic.Int32)
		r.claimAll(2)
		r.start(0, honest, count[*pb.GetBriefsRequest](fetches).install)
		r.start(1, honest)
		e := r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetSlotsVoted() == 2*committee.Slots })
		if waited := r.clock.now() - e.GetSeedAt(); waited > 500 {
			t.Errorf("votes waited %d ms of virtual time for the third opening", waited)
		}
		r.wantPaid(r.settle(), 0, testScore)
		if fetches.Load() > 12 {
			t.Errorf("it asked for briefs %d times", fetches.Load())
		}
	})
}

func TestASampleWithNoResultCostsOnlyTheVoteOnItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 12
		r := newRecord(t, equalWeights(hosts)...)
		r.startFrom(1, honest)
		var steps atomic.Int32
		firstFails := afterStep(func(_ context.Context, checks []vote.Check) error {
			if steps.Add(1) > 1 {
				return nil
			}
			checks[0].Err = puzzle.ErrSlow
			return checks[0].Err
		})
		h := r.start(0, honest, oneCore, firstFails)
		r.settle()
		if c := h.Counters(); c.Checks.Load() != hosts || c.CheckErrors.Load() != 1 || c.Ballots.Load() == 0 {
			t.Errorf("%d checks, %d errors and %d ballots:\n%s", c.Checks.Load(), c.CheckErrors.Load(), c.Ballots.Load(), &h.log)
		}
	})
}
