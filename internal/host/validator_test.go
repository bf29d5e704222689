package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/disk/memdisk"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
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
				if c := h.Counters(); c.Checks.Load() != 12*epoch || c.Samples.Load() != 12*epoch*puzzle.Samples || c.Ballots.Load() != epoch {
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

func TestFakeFailsAtItsFirstWrongSample(t *testing.T) {
	const confirming = 1 // the accused sample is computed twice
	for name, c := range map[string]struct {
		spoiled int
		samples uint64
	}{"wrong hint": {0, 1 + confirming}, "right hints": {puzzle.OutputSize - 1, puzzle.Samples + confirming}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, testScore, 0)
				h := r.start(0, Plan{})
				r.start(1, Plan{Target: testScore, Work: spoil(c.spoiled)})
				claim := r.net.Hosts[1].In(r.settle()).GetClaim()
				if claim.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_FAILED || uint64(claim.GetFirstVotes()[0]) != protocol.Accuse(0) {
					t.Errorf("the fake's record is %v", claim)
				}
				if samples := h.Counters().Samples.Load(); samples != c.samples {
					t.Errorf("it cost %d samples, want %d", samples, c.samples)
				}
			})
		})
	}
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
	plan := Plan{Target: testScore, Vote: slowVote(time.Second, func(uint32) {})}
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

// votesOn returns the first committee's votes on host i's claim.
func (r *record) votesOn(e *ledger.Epoch, i int) []byte {
	return r.net.Hosts[i].In(e).GetClaim().GetFirstVotes()
}

func TestCheckerThatErrsOrRunsOutOfTimeCastsNoVote(t *testing.T) {
	for name, vote := range map[string]voter{
		"error": func(context.Context, *protocol.Brief, func() (uint64, error)) (uint64, error) {
			return protocol.Accuse(3), errors.New("out of memory")
		},
		"nonsense": func(context.Context, *protocol.Brief, func() (uint64, error)) (uint64, error) { return 256, nil },
		"time":     slowVote(time.Hour, func(uint32) {}),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, testScore)
				h := r.start(0, Plan{Target: testScore, Vote: vote})
				e := r.settle()
				if votes := r.votesOn(e, 0); slices.Max(votes) != protocol.SlotSilent || h.Counters().Ballots.Load() > 0 {
					t.Errorf("the votes are %v", votes)
				}
				if p := r.net.Hosts[0].In(e).GetPayout(); p.GetBurnt() > 0 {
					t.Errorf("the host was punished: %v", p)
				}
			})
		})
	}
}

func TestDamagedOrDriftedDataIsFetchedAgainAtNoCost(t *testing.T) {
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
			if ok = ok && sealed(response.GetEpoch()); ok {
				damage(response)
			}
			return ok
		}
	}
	for name, damage := range map[string]func(proto.Message) bool{
		"claim index": flip(0), "host": flip(10), "score": flip(36), "digest": flip(50), "hint": flip(100),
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
				if h.stop(); !damaged || h.Counters().Checks.Load() > 4 {
					t.Errorf("damaged: %t, checks: %d", damaged, h.Counters().Checks.Load())
				}
			})
		})
	}
}

func TestSecondRoundReusesTheFirstRoundsChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, 70*testScore, 30*testScore, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
		h := r.start(0, Plan{})
		r.startFrom(2, honest)
		e := r.settle()
		bySecond := 0
		for _, fact := range e.Facts() {
			if fact.GetBasis() == pb.Basis_BASIS_SECOND_COMMITTEE {
				bySecond++
			}
		}
		if checks := h.Counters().Checks.Load(); bySecond == 0 || checks != 22 {
			t.Errorf("%d checks of 22 claims, and %d resolutions by the second committee", checks, bySecond)
		}
	})
}

func TestHotValidatorSaysSoEarlyAndPutsNeededVotesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const known, newcomers = 8, 24
		weights := append(append([]uint64{1 << 20, 1 << 23}, slices.Repeat([]uint64{1}, known)...), make([]uint64, newcomers)...)
		r := newRecord(t, weights...)
		r.startFrom(2, Plan{Target: testScore, SkipDuties: true})
		// The heaviest validator decides the even claims at once, and leaves the odd ones.
		r.start(1, Plan{Vote: func(_ context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error) {
			if brief.Claim()%2 == 1 {
				return 0, ErrAbstain
			}
			return check()
		}})
		order := make(chan uint32, known+newcomers)
		h := r.start(0, Plan{Vote: slowVote(3*time.Second, func(claim uint32) { order <- claim })})
		e := r.until(sealed)
		time.Sleep(millis(e.GetParams().GetValidationMs()) / 5)
		h.log.want(t, "cannot finish the checks")
		if s := h.Status(); !s.Behind || s.Voted == 0 {
			t.Errorf("a fifth into the window, the status is %+v", s)
		}
		r.until(func(e *pb.Epoch) bool { return e.GetPhase() != pb.Phase_PHASE_VALIDATION })
		h.stop()
		close(order)
		<-order // these two were chosen before it knew its own pace
		<-order
		var classes []int
		for claim := range order {
			classes = append(classes, 2*int(1-claim%2)+min(int(claim/known), 1))
		}
		if len(classes) < 16 || !slices.IsSorted(classes) {
			t.Errorf("checks went in the order %v, where 0 is needed and known, 1 needed and new, 2 and 3 decided", classes)
		}
	})
}

func TestUnopenedClaimHoldsUpNoOtherVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		var fetches atomic.Int32
		count := &tap{before: func(request proto.Message) error {
			if _, ok := request.(*pb.GetBriefsRequest); ok {
				fetches.Add(1)
			}
			return nil
		}}
		r.write(func() { r.net.Hosts[2].Claim(testScore, testScore) })
		r.start(0, honest, count.install)
		r.start(1, honest)
		e := r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetSlotsVoted() > 128 })
		if waited := r.clock.now() - e.GetSeedAt(); waited > 500 {
			t.Errorf("votes waited %d ms of virtual time for the third opening", waited)
		}
		if r.wantEarned(r.settle(), 0, testScore); fetches.Load() > 12 {
			t.Errorf("it asked for briefs %d times", fetches.Load())
		}
	})
}

func TestOnePausedCheckIsNoReasonToWarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(40)...)
		r.startFrom(1, honest)
		var checks atomic.Int32
		firstPauses := func(_ context.Context, _ *protocol.Brief, check func() (uint64, error)) (uint64, error) {
			if checks.Add(1) == 1 {
				time.Sleep(4 * time.Second)
			}
			time.Sleep(200 * time.Millisecond)
			return check()
		}
		h := r.start(0, Plan{Target: testScore, Vote: firstPauses})
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

func TestUnopenedClaimsAreNoReasonToWarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const opened = 8
		r := newRecord(t, equalWeights(32)...)
		r.write(func() {
			for _, absent := range r.net.Hosts[opened:] {
				absent.Claim(testScore, testScore)
			}
		})
		for i := 1; i < opened; i++ {
			r.start(i, honest)
		}
		h := r.start(0, Plan{Target: testScore, Vote: slowVote(3*time.Second, func(uint32) {})})
		r.wantEarned(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}

func TestChecksLeftAtTheDeadlineAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		r.write(func() { r.net.Hosts[0].Claim(testScore, testScore) }) // unopened, it keeps the epoch from settling
		h := r.start(0, Plan{Vote: slowVote(time.Hour, func(uint32) {})})
		r.settle()
		h.log.want(t, `msg="the deadline passed with checks undone" epoch=1 checks=1`)
	})
}
