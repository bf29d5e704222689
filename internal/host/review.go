package host

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (v *validator) reviewPeriod() time.Duration {
	return min(max(millis(v.params().GetValidationMs()/40), 50*time.Millisecond), 5*time.Second)
}

// review looks over a backlog of checks: whether it can be finished in time,
// and which of its claims still need a vote.
func (v *validator) review(now *view) {
	left := millis(now.epoch.GetDeadline() - now.clock.now())
	var backlog time.Duration
	v.change(func() {
		needed := v.timeNeeded(v.lanes[:secondLane])
		backlog = v.timeNeeded(v.lanes[:])
		behind := !v.closed && v.knowsPace() && left > 0 && needed > left
		if behind && !v.behind {
			v.log.Warn("cannot finish the checks before the deadline",
				"needs", needed.Round(time.Millisecond), "has", left, "advice", adviceBehind)
		}
		v.behind = behind
	})
	// Order makes no difference to a backlog that is about to be cleared.
	if backlog <= v.reviewPeriod() {
		return
	}
	v.readProgress(v.called)
	v.change(func() {
		for i := range v.lanes {
			if l := &v.lanes[i]; l.inHand < maxBriefs && v.ctx.Err() == nil {
				v.startFetch(l)
			}
		}
	})
}

// knowsPace reports whether enough checks are done to judge the pace by. One
// that the machine paused in says nothing of the hundred that are to follow.
func (v *validator) knowsPace() bool {
	const windowParts = 10
	spent := v.lanes[knownLane].spent + v.lanes[newcomerLane].spent
	return spent >= millis(v.params().GetValidationMs()/windowParts)
}

// timeNeeded projects the remaining checks from each lane's own pace, since
// newcomers' fakes take a fraction of the time of real claims. Except in a
// flood, a lane that has not begun is taken to go at the pace of the one before.
func (v *validator) timeNeeded(lanes []lane) (needed time.Duration) {
	if v.checking == 0 {
		return 0
	}
	var pace time.Duration
	for _, l := range lanes {
		if l.checks > 0 {
			pace = l.spent / time.Duration(l.checks)
		} else if protocol.Flooded(v.seal) {
			continue
		}
		needed += pace * time.Duration(l.backlog())
	}
	return needed / time.Duration(v.checking)
}

// readProgress puts claims that have a verdict last, and takes up the duties on
// those that have gone before their second committee, of which the host has
// heard of the given number.
func (v *validator) readProgress(called uint32) {
	if v.called == 0 && called > 0 {
		v.uncalled = v.draw(protocol.SecondRound)
	}
	v.called = called
	var progress *pb.GetProgressResponse
	if v.persist(v.ctx, "read the epoch's progress", func() (err error) {
		progress, err = v.host.config.API.GetProgress(v.ctx, &pb.GetProgressRequest{Epoch: v.seal.GetEpoch()})
		return err
	}) != nil {
		return
	}
	wanted := protocol.Bitmap(progress.GetCalled())
	v.change(func() {
		second := &v.lanes[secondLane]
		v.uncalled = slices.DeleteFunc(v.uncalled, func(duty committee.Duty) bool {
			if wanted.Has(duty.Claim) {
				second.pending = append(second.pending, duty)
			}
			return wanted.Has(duty.Claim)
		})
		v.queue.progress = progress
		v.queue.push()
		for i := range v.lanes {
			if l := &v.lanes[i]; len(l.pending) > maxBriefs {
				slices.SortFunc(l.pending, func(a, b committee.Duty) int {
					return cmp.Compare(v.queue.urgency(l.round, b), v.queue.urgency(l.round, a))
				})
			}
		}
	})
}
