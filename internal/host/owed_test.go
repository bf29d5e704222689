package host

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAHeavyHostsVotesCountAfterAGapAcrossTheMidpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const claims, opened = 300, 30
		r := newRecord(t, append([]uint64{claims * testScore}, equalWeights(claims)...)...)
		r.claimAll(1)
		var reachable atomic.Bool
		h := r.start(0, Plan{}, (&tap{before: func(request proto.Message) error {
			if _, isBallot := request.(*pb.PostBallotRequest); isBallot && !reachable.Load() {
				return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the relay is down")
			}
			return nil
		}}).install)
		e := r.until(sealed)
		r.sleepUntil(e.GetMidpoint() - 1000)
		r.write(func() {
			for _, claimant := range r.net.Hosts[1 : 1+opened] {
				claimant.Open()
			}
		})
		r.sleepUntil(e.GetMidpoint() + 1000)
		reachable.Store(true)
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if p.GetSlotsDone() != p.GetSlotsOwed() {
			t.Errorf("back 1 s after the midpoint, it did %d of %d slots, with %d ballots refused as junk",
				p.GetSlotsDone(), p.GetSlotsOwed(), strings.Count(h.log.String(), "too many of this validator's votes"))
		}
	})
}

func TestARestartIsNotSafeWhileVotesOnNewcomersAreOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore, 0, 0, 0)
		r.claimAll(1)
		h := r.start(0, honest)
		e := r.until(sealed)
		// The last newcomer opens in the pause that follows the others' briefs.
		for i, early := range []int64{1500, 1000, 200} {
			r.sleepUntil(e.GetMidpoint() - early)
			r.mustApply(r.net.Hosts[1+i].Open)
		}
		for h.Status().RestartCost != "" {
			time.Sleep(10 * time.Millisecond)
		}
		h.stop()
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if p.GetSlotsDone() != p.GetSlotsOwed() {
			t.Errorf("stopped once a restart was safe, it did %d of %d slots", p.GetSlotsDone(), p.GetSlotsOwed())
		}
	})
}

// Keepers of version 3 count votes on unopened claims as junk, and so do later ones if a key casts them twice.
func TestHostSendsTheOwedVotesOfABallotThatMetTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(4)...)
		var refused atomic.Bool
		r.start(0, honest, (&tap{before: func(request proto.Message) error {
			if _, isBallot := request.(*pb.PostBallotRequest); isBallot && !refused.Swap(true) {
				return pb.Refuse(pb.Reason_REASON_LIMIT, "too many votes have been refused")
			}
			return nil
		}}).install)
		r.startFrom(1, honest)
		r.wantPaid(r.settle(), 0, testScore)
	})
}
