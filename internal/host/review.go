package host

import (
	"slices"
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
	// askKeeperAt is the time worked from which a review may ask a keeper for the ranks again.
	askKeeperAt time.Duration
	// behind is set while the checks will not be finished by the deadline.
	behind bool
}

// timeFor returns how long some samples take at the pace so far.
func (b *backlog) timeFor(samples int) time.Duration {
	return b.worked / time.Duration(max(b.samples, 1)) * time.Duration(samples)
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
//
// A relay can say anything of which claims are opened. That does no harm while there is time to check them all.
// Once time is short, only a keeper's word makes a task a paid one.
func (r *round) review() {
	limit := rankFalse
	if r.shortOfTime() {
		limit = rankUnopened
		r.pressed.Store(true)
		r.rankByKeeper()
	}
	var progress *pb.GetProgressResponse
	// Without an answer the order stays as it is.
	_ = r.retryAndReport(r.ctx, "read the epoch's progress", func() (err error) {
		progress, err = r.host.config.API.GetProgress(r.ctx, &pb.GetProgressRequest{Epoch: r.sealed.GetNumber()})
		return err
	})
	r.change(func() {
		r.backlog.reviewing = false
		r.queue.rerank(progress, limit)
		r.judgePace()
	})
}

func (r *round) timeLeft() time.Duration {
	now := r.host.view.Load()
	return millis(now.epoch.GetDeadline() - now.clock.now())
}

// shortOfTime reports whether the whole queue, paid or not, would take over half of the time that is left.
func (r *round) shortOfTime() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.backlog.timeFor(r.queue.samples()) > r.timeLeft()/2
}

// rankByKeeper asks for the queued tasks' briefs in the validator's name, which no relay may answer, and takes their ranks.
// It asks another keeper each time, so a false rank lasts for one review, and shows as a stage that has fallen.
func (r *round) rankByKeeper() {
	type word struct {
		stage  stage
		keeper uint64
	}
	words, avoided := map[uint32]word{}, r.avoided(nil)
	for batch := range slices.Chunk(r.dutiesToRank(), maxBriefs) {
		got, keeper, err := r.askBriefs(batch, 0, r.host.signer.Public(), avoided)
		if err != nil {
			break // the others stay as they are
		}
		for i, b := range got {
			words[batch[i].claim()] = word{b.stage, keeper}
		}
	}
	r.change(func() {
		r.queue.reorder(func(t *task) rank {
			told, found := words[t.Claim]
			if !found {
				return t.rank
			}
			if told.stage < t.stage {
				r.doubt(t.rankedBy, told.keeper, t.Claim)
			}
			t.stage, t.rankedBy = told.stage, told.keeper
			if told.stage == stageOpened && t.rank < rankUnopened {
				return t.rank
			}
			return told.stage.rank()
		})
	})
}

// dutiesToRank returns those of the queue, sorted by claim, if it is time to ask again. The gaps grow as those between sweeps do.
func (r *round) dutiesToRank() (duties []openDuty) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := &r.backlog
	if b.worked < b.askKeeperAt {
		return nil
	}
	b.askKeeperAt = b.worked + min(b.worked/2, millis(r.params().GetValidationMs()/sweepsPerWindow))
	for _, t := range r.queue.all() {
		duties = append(duties, openDuty{duty: t.duty})
	}
	sortByClaim(duties)
	return duties
}

func (r *round) judgePace() {
	b, left := &r.backlog, r.timeLeft()
	_, samples := r.queue.paid()
	needed := b.timeFor(samples)
	behind := b.worked >= millis(r.params().GetValidationMs()/paceParts) && left > 0 && needed > left
	if behind && !b.behind {
		r.log.Warn("cannot finish the checks before the deadline",
			"needs", needed.Round(time.Millisecond), "has", left, "advice", adviceBehind)
	}
	b.behind = behind
}
