package host

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// posts is what a claimant knows of its tries at putting a score on the record.
type posts struct {
	// posting is set while a post is under way, and yields its result.
	posting chan post
	last    post
	// postedAt is when the newest post began, or was planned for if that is later, in record time.
	postedAt    int64
	postedEarly bool
	// plannedAt is the record time at which the next post was last planned.
	plannedAt int64
	// scoredAt is when the claimant last learnt that the record had taken a score.
	scoredAt time.Time
	// acceptedPace is the least that the last score which the record took comes to in the usual time.
	acceptedPace uint64
	times        postTimes
	// sent is the highest score that this process can account for.
	sent  uint64
	noted sentNote
	// highestNote is the score of the highest note of either kind.
	highestNote uint64
	// interimAt is the record time at which an interim note was last due.
	interimAt int64
	// place is the share of a crowd's notes that the host leaves time for after its own. It is drawn anew for each claim.
	place float64
	// inherited is set for a process's first claim, for which posts of earlier processes may still reach the record.
	inherited bool
	// sawRecord is set once such a claim has taken up what the record holds.
	sawRecord bool
	// shared is set once the record has shown a post by the key that this process did not send.
	shared bool
	// known is the highest score that two keepers have taken or shown. A higher one is unsure's.
	known  uint64
	unsure openClaim
}

// post is one try at putting a score on the record.
type post struct {
	// funds is what the host had when it began, or just after it was refused for lack of them.
	score, funds uint64
	// early is set if all hosts post at this moment, and closing if relays should also make a note of it.
	early, closing bool

	// reaching is the part of sending until a keeper had it.
	building, sending, reaching time.Duration
	error                       error
	// open is set if only one keeper has taken it.
	open client.OpenPost
}

func (c *claimant) postPlan(v *view) postPlan {
	trip, burst := c.host.config.API.NoteWay()
	return postPlan{
		epoch: v.epoch, postTimes: c.times, building: c.last.building, afterEarly: c.postedEarly, notes: c.sendsNotes(v),
		noteTrip: trip, noteTurn: time.Duration(c.place * float64(burst)),
		// Machines with one key share its limit on posts, so they save it for the last ones.
		skipEarly: c.shared && c.score.Load() > 0,
	}
}

// nextPost returns the record time of the next planned post, and whether it is an early one.
func (c *claimant) nextPost(v *view) (at int64, early bool) {
	plan := c.postPlan(v)
	if c.mayOvertake(v) {
		at, _ = plan.closingAfter(c.postedAt)
		return at, false
	}
	return plan.next(c.postedAt)
}

// mayOvertake reports whether a post is under way, and a closing raise is still to come. That waits for no post.
func (c *claimant) mayOvertake(v *view) bool {
	_, follows := c.postPlan(v).closingAfter(c.postedAt)
	return c.posting != nil && follows
}

// noteTime has the posts made again that a wrong reading of the clock brought forward.
func (c *claimant) noteTime(now int64) {
	const jitterMs = 1000
	if now < c.plannedAt-jitterMs {
		c.postedAt = min(c.postedAt, now)
	}
	c.plannedAt = now
}

// wantsPost reports whether to post a score now. It is final if no more work will raise it.
func (c *claimant) wantsPost(v *view, score uint64, final, due bool) bool {
	blocked := c.posting != nil && (!due || !c.mayOvertake(v) || score <= c.sent)
	if blocked || v.recalled || score < c.least || score <= c.score.Load() || c.hasNoted(v, score) || c.lowersPace(v, score) {
		return false
	}
	// A refused post is not repeated, except that time lifts a limit.
	repeats := score == c.last.score && funds(v.standing.GetAccount()) == c.last.funds
	if repeats {
		return due && pb.ReasonOf(c.last.error) == pb.Reason_REASON_LIMIT
	}
	return final || due
}

// mayHaveMissedNews reports whether a host with nothing to post should read its standing when a post is due. No news tell of a
// credit, of a twin's claim, or of an owner's replacement of the key, which drops the claim.
func (c *claimant) mayHaveMissedNews(v *view, early bool) bool {
	mayLoseClaim := c.score.Load() > 0 && (early || len(v.standing.GetAccount().GetOwner()) > 0)
	return c.posting == nil && !v.recalled && (mayLoseClaim || pb.ReasonOf(c.last.error) == pb.Reason_REASON_UNFUNDED)
}

// lookAgain takes the place of a planned post.
func (c *claimant) lookAgain(ctx context.Context, plannedFor int64) {
	c.postedAt, c.postedEarly = plannedFor, false
	c.host.running.Go(func() { _ = c.host.look(ctx) }) // if it fails, the seal will tell
}

// paceNow returns the pace of a score that is logged now.
func paceNow(v *view, score uint64) uint64 {
	e := v.epoch
	usualSealAt := e.GetWorkAt() + e.GetParams().GetWorkMs()
	return protocol.Pace(e, score, e.GetSealAt()-max(v.clock.now(), usualSealAt))
}

// lowersPace reports whether a raise would cost pay, as the host has not worked through all the time that outages added.
func (c *claimant) lowersPace(v *view, score uint64) bool {
	held := c.acceptedPace
	switch {
	case v.standing.GetScore() == c.score.Load():
		held = v.standing.GetPace()
	case v.clock.now() > v.epoch.GetSealAt():
		held = c.score.Load() // the news that the seal has moved will say when the claim was logged
	}
	return protocol.RulesOf(v.epoch) >= protocol.Version4 && !v.epoch.GetWideOpenings() && protocol.LowersPace(paceNow(v, score), held)
}

// begin claims a score in the background, so that a slow keeper costs no work.
// It does not wait for the outputs to be saved: they can be computed again, and
// an unopened claim loses only its fee.
func (c *claimant) begin(ctx context.Context, v *view, score uint64, early bool) {
	start := time.Now()
	c.save()
	plan := c.postPlan(v)
	closes := plan.closes(c.postedAt)
	// An early post's wait may have been an outage. Only a post measures again, so one is made while a note can still follow it.
	_, noteFollows := plan.closingAfter(c.postedAt)
	measures := c.last.early && c.posting == nil && noteFollows
	if closes && plan.notes && !measures && v.clock.now() <= v.epoch.GetSealAt() {
		c.noted = sentNote{score, v.epoch.GetSealAt()}
		c.sendNote(ctx, score, "a closing note")
		return
	}
	p := post{score: score, funds: funds(v.standing.GetAccount()), early: early}
	p.closing = closes && plan.hasRoomForCopies()
	tree := c.outputs.hashed().Tree(score)
	overtaken, result := c.posting, make(chan post, 1)
	c.posting, c.sent = result, max(c.sent, score)
	go func() {
		p.error = c.recompute(ctx, tree)
		p.building = time.Since(start)
		if p.error == nil {
			c.sendFunded(ctx, &p, tree.Root())
		}
		p.sending = time.Since(start) - p.building
		result <- p.after(overtaken)
	}()
}

// after waits for the post that this one has overtaken, if any. It returns that if only that has counted.
func (p post) after(overtaken <-chan post) post {
	if overtaken == nil {
		return p
	}
	earlier := <-overtaken
	if p.error != nil && earlier.error == nil {
		return earlier
	}
	return p
}

// sendFunded sends a post. If the funds fall short it looks them up, since the view
// may be old, and sends it again if they have come back meanwhile.
func (c *claimant) sendFunded(ctx context.Context, p *post, root []byte) {
	const tries = 3
	for try := range tries {
		wake.Sleep(ctx, time.Duration(try)*firstPause, nil)
		p.error = c.send(ctx, p, root)
		if !c.fundsAreBack(ctx, p) {
			return
		}
	}
}

// fundsAreBack looks up the funds of a post that was refused for lack of them, and reports whether they cover it.
func (c *claimant) fundsAreBack(ctx context.Context, p *post) bool {
	if pb.ReasonOf(p.error) != pb.Reason_REASON_UNFUNDED {
		return false
	}
	_ = c.host.look(ctx) // if it fails, the next refusal repeats it
	p.funds = funds(c.host.view.Load().standing.GetAccount())
	return protocol.Affordable(c.params(), p.funds) >= p.score
}

func (c *claimant) signedClaim(score uint64, root []byte) *pb.Claim {
	return c.host.signer.Claim(&pb.Claim{
		Epoch: c.epoch.GetNumber(), Challenge: c.epoch.GetChallenge(), Score: score, Root: root, Class: c.class,
		KnowsNextRules: protocol.KnowsNextRules(c.epoch),
	})
}

func (c *claimant) send(ctx context.Context, p *post, root []byte) error {
	request := &pb.PostClaimRequest{Claim: c.signedClaim(p.score, root), Closing: p.closing}
	clock := c.host.view.Load().clock
	sentAt := clock.now()
	return c.retry(ctx, "post the claim", func() error {
		response, err := c.host.config.API.PostClaim(client.WithOpenPost(ctx, &p.open), request)
		p.reaching = millis(cmp.Or(response.GetReceivedAt(), clock.now()) - sentAt)
		return err
	})
}

func (c *claimant) finish(p post) {
	c.posting, c.last = nil, p
	if p.error != nil {
		c.explainFailure(p)
		return
	}
	c.times.note(p.reaching, p.sending, p.early)
	// The post may have waited out an outage, and is paced by when it was logged.
	c.acceptedPace = paceNow(c.host.view.Load(), p.score)
	c.score.Store(max(c.score.Load(), p.score))
	c.scoredAt = time.Now()
	c.log.Info("claimed", "score", p.score)
	c.keepOpen(p)
}

func (c *claimant) explainFailure(p post) {
	switch reason := pb.ReasonOf(p.error); {
	case errors.Is(p.error, errOtherOutputs):
		c.reportOtherOutputs()
	case reason == pb.Reason_REASON_CONFLICT && p.score <= c.highestNote: // its own note has overtaken it
	case reason == pb.Reason_REASON_CONFLICT:
		c.noteForeignClaim("a claim conflicts with one on the record")
	case reason == pb.Reason_REASON_TOO_LATE && c.score.Load() > 0:
		// The closing raise is timed so tightly that this is ordinary.
		c.log.Info("a raise came after the seal", "score", p.score, "claimed", c.score.Load())
	case reason == pb.Reason_REASON_LIMIT && c.lowersPace(c.host.view.Load(), p.score):
		c.log.Info("a raise came too late to keep the pace", "score", p.score, "claimed", c.score.Load())
	case reason != pb.Reason_REASON_UNSPECIFIED:
		c.reportRefusal("post the claim", p.error)
	}
}

func (c *claimant) reportOtherOutputs() {
	c.log.Error("this machine has computed wrongly", "in", "its own claim", "advice", adviceFault)
}

// noteLostClaim starts the posts afresh if the record has dropped the claim, as a replacement of the key does.
// If it is only a keeper that lags, the claim is sent once more, which does no harm.
func (c *claimant) noteLostClaim(v *view) {
	if c.posting != nil || c.score.Load() == 0 || v.standing.GetScore() > 0 || !v.madeAfter.After(c.scoredAt) {
		return
	}
	c.log.Info("the record no longer has the claim, so it is made again", "score", c.score.Swap(0))
	c.last, c.postedAt, c.acceptedPace, c.known = post{}, 0, 0, 0
}

// noteScore takes in the score that the record shows.
func (c *claimant) noteScore(v *view) {
	score := v.standing.GetScore()
	c.known = max(c.known, score)
	if score > c.sent {
		c.sent = score
		c.noteForeignClaim("the record holds a higher claim than this process has sent")
	}
	if score > c.score.Load() {
		c.score.Store(score)
		c.scoredAt = time.Now()
	}
}

// noteForeignClaim deals with a claim by the key that this process did not send. Nothing tells an earlier
// process's from a twin's, so in an inherited claim it raises no alarm. A twin shows again in the next epoch.
func (c *claimant) noteForeignClaim(evidence string) {
	c.shared = true
	if !c.inherited {
		c.host.noticeTwin(c.epoch.GetNumber(), evidence)
	}
}
