package host

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// A backlog is reviewed each time that the host has worked on it for one part in
	// reviewsPerWindow of the validation window, or for longestReviewGap.
	reviewsPerWindow, longestReviewGap = 40, 5 * time.Second
	// The pace is judged only after one part in this many of the window, since one
	// check that the machine paused in says nothing of the hundred that are to follow.
	paceParts = 10
)

// backlog follows a first round that takes long enough for its order and its end to matter.
type backlog struct {
	// The workers have computed samples in the time worked.
	samples int
	worked  time.Duration
	// reviewedAt is the time worked when the last review began.
	reviewedAt time.Duration
	reviewing  bool
	// behind is set while the checks will not be finished by the deadline.
	behind bool
}

// noteStep records one worker's step, and starts a review if one is due. The caller holds the lock.
func (r *round) noteStep(samples int, took time.Duration) {
	b := &r.backlog
	b.samples += samples
	b.worked += took / time.Duration(r.workers)
	b.behind = b.behind && r.queue.len() > 0
	gap := min(millis(r.params().GetValidationMs()/reviewsPerWindow), longestReviewGap)
	if r.number != protocol.FirstRound || b.reviewing || b.worked-b.reviewedAt < gap || r.queue.len() == 0 {
		return
	}
	b.reviewing, b.reviewedAt = true, b.worked
	r.host.running.Go(r.review)
}

// review puts the claims that need a vote first, and warns if the checks will be late.
func (r *round) review() {
	var progress *pb.GetProgressResponse
	// Without an answer the order stays as it is.
	_ = r.retryAndReport(r.ctx, "read the epoch's progress", func() (err error) {
		progress, err = r.host.config.API.GetProgress(r.ctx, &pb.GetProgressRequest{Epoch: r.sealed.GetNumber()})
		return err
	})
	r.change(func() {
		r.backlog.reviewing = false
		r.queue.rerank(progress)
		r.judgePace()
	})
}

func (r *round) judgePace() {
	b, now := &r.backlog, r.host.view.Load()
	left := millis(now.epoch.GetDeadline() - now.clock.now())
	_, samples := r.queue.paid()
	needed := b.worked / time.Duration(max(b.samples, 1)) * time.Duration(samples)
	behind := b.worked >= millis(r.params().GetValidationMs()/paceParts) && left > 0 && needed > left
	if behind && !b.behind {
		r.log.Warn("cannot finish the checks before the deadline",
			"needs", needed.Round(time.Millisecond), "has", left, "advice", adviceBehind)
	}
	b.behind = behind
}
