package host

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// A step of work ends after longestStep, or one part in stepsPerPhase of the work phase.
	longestStep   = time.Second
	stepsPerPhase = 32
	// The outputs are saved at each post, and at least this often in a work phase.
	savesPerPhase = 4
)

// claimant makes, raises and opens the host's claim of one run.
type claimant struct {
	*epochRun
	work    work
	outputs *outputs

	warnedOfFailures bool
	warnedOfBan      bool
	// allowed is used only if the plan has a rate.
	allowed allowance
	// supervisor is nil without a runner.
	supervisor    *supervisor
	lookedForGoal uint64
	// least is the lowest score that the host claims.
	least uint64
	// restoring yields the outputs that an earlier process saved. It is nil once it has, or if none are sought.
	restoring <-chan *outputs
	// adopted is how many of the units an earlier process computed.
	adopted uint64
	// saved is how many units are on disk, or on their way there since savedAt.
	saved   uint64
	savedAt time.Time
	// endPause is set while a customer's job is paused, which is never after yieldsAt.
	endPause context.CancelFunc
	yieldsAt time.Time
	secured  securing

	posts
}

// claim does the run's work once the puzzle is loaded, unless the run ends first.
func (t *epochRun) claim(working context.Context) {
	config, params := t.host.config, t.params()
	p, job, err := t.puzzleOf(t.ctx, t.epoch)
	if err != nil {
		return
	}
	t.host.keepModule(t.ctx, params.GetPuzzle())
	c := &claimant{
		epochRun: t,
		work:     work{pool: config.Pool, puzzle: p, job: job, phase: millis(params.GetWorkMs())}, outputs: t.newOutputs(),
		least: t.prices().leastClaim(*config.MaxLoss), savedAt: time.Now(), allowed: allowance{until: time.Now()},
		posts: posts{place: config.drawPlace()},
	}
	if t.plan.HeardAt != nil {
		c.allowed.until = t.plan.HeardAt()
	}
	c.yieldsAt = time.Now().Add(t.longestPause())
	// A runner may need what the job holds, such as a GPU's memory, even to start.
	if v := t.view(); v != nil && c.goal(v) > 0 {
		c.pauseJob(working)
	}
	c.startRunner()
	c.run(working)
	c.supervisor.tryAgain()
}

// puzzleOf returns the puzzle and the job of the host's own claim in an epoch. It fails only if ctx ends.
func (t *epochRun) puzzleOf(ctx context.Context, e *pb.Epoch) (puzzle.Puzzle, puzzle.Job, error) {
	p, err := t.host.loadPuzzle(ctx, e.GetParams())
	if err != nil {
		return nil, puzzle.Job{}, err
	}
	job := puzzle.NewJob(t.host.config.Network, e.GetNumber(), e.GetChallenge(), t.host.signer.Public())
	return t.plan.work(p), job, nil
}

// run works until working ends, and then opens whatever claim was sealed.
func (c *claimant) run(working context.Context) {
	v := c.view()
	if v == nil {
		return
	}
	defer c.work.rest()
	c.resume(v)
	c.explainDeclining(v)
	for v = c.view(); v != nil && working.Err() == nil; v = c.view() {
		c.advance(working, v)
	}
	c.work.rest()
	if c.posting != nil {
		c.finish(<-c.posting)
	}
	c.unsure.drop() // the seal shows what counted
	c.work.endsAt = time.Time{}
	c.open()
	if c.host.life.Err() != nil && !c.opened.Load() {
		c.awaitRestoring(nil)
		c.save()
	}
}

// explainDeclining says so if the host's own limits leave no score to claim.
func (c *claimant) explainDeclining(v *view) {
	p := c.params()
	switch {
	case v.lacksClass:
	case c.rests(v):
		c.log.Info("no claim is made, as the host is leased", "until_epoch", v.standing.GetAccount().GetAbsence().GetLeasedUntil())
	case c.awaitsStop(v):
		c.log.Info("no work is begun yet, as `assay host pause` has said that the host can be stopped", "for_at_most", StopGrace)
	case c.plan.Target < p.GetMinScore():
		c.log.Warn("the score limit is below the network's minimum", "minimum", p.GetMinScore(),
			"advice", "Raise --max-score.")
	case c.plan.Target < c.least:
		c.log.Warn("no claim is made, as any would lose money",
			"fee", p.GetFee(), "reward_per_unit", c.prices().rate.Effective(), "max_loss", *c.host.config.MaxLoss,
			"advice", "Ask the market's operator whether the fee is meant. To pay it, raise --max-loss or --max-score.")
	}
}

// goal returns the score to work towards, unless the work runs into overtime.
func (c *claimant) goal(v *view) uint64 {
	if c.plan.Target < c.least || v.rulesDiffer || c.staysOut(v) {
		return 0
	}
	limit := c.plan.Target
	if c.outputs.failures.hopeless() {
		limit = min(limit, c.outputs.failures.Claimable)
	}
	account := v.standing.GetAccount()
	affordable := protocol.Affordable(c.params(), capital(c.params(), account, c.host.config.Restake))
	if affordable < c.least && account.GetPayee().GetWithdrawal() > 0 {
		return 0 // the keepers would take the stake from what it has asked for
	}
	// Without funds it still tries the least: the refusal tells the operator what is missing.
	return min(limit, max(affordable, c.least))
}

// advance takes the work phase one step on: it posts, works or waits. Work goes
// on past the published time, until the seal is seen, as an outage may move it.
func (c *claimant) advance(ctx context.Context, v *view) {
	if len(c.unsure.settled) > 0 {
		c.settle(<-c.unsure.settled)
	}
	c.resumeClaim(v)
	c.noteLostClaim(v)
	c.noteScore(v)
	c.noteBan(v)
	claimable := c.claimable()
	goal := c.goal(v)
	c.lookIfFundsRunOut(ctx, goal)
	now := v.clock.now()
	score := min(claimable, c.scoreFor(v, goal, min(now-closingSlackMs, v.epoch.GetSealAt())))
	c.noteTime(now)
	next, early := c.nextPost(v)
	untilPost := millis(next - now)
	secures := c.mustSecurePace(v, score, now)
	if c.posting == nil {
		c.noteSecured(v, now)
	}
	if c.wantsPost(v, score, score == goal || c.isJobsTurn() || secures, untilPost <= 0) && c.reserveClaim() {
		c.postedAt, c.postedEarly = now, early
		if untilPost <= 0 {
			c.postedAt = max(now, next)
		}
		c.begin(ctx, v, score, early)
		return
	}
	if untilPost <= 0 && c.outputs.units() >= goal && c.mayHaveMissedNews(v, early) {
		c.lookAgain(ctx, max(now, next))
		return
	}
	untilNote := c.sendInterimNote(ctx, v, score, now)
	length := min(c.stepLength(), untilNote)
	var due <-chan time.Time
	if untilPost > 0 {
		length, due = min(length, untilPost), time.After(untilPost)
	}
	// Another machine with the key may have claimed more than the goal, and may not be there to open it.
	needed := max(c.scoreFor(v, goal, now+length.Milliseconds()), c.score.Load())
	if c.outputs.units() < needed && !c.isJobsTurn() && c.reserveWork() {
		c.pauseJob(ctx)
		c.work.endsAt = time.Now().Add(millis(v.epoch.GetSealAt() - now))
		length = c.endByJobsTurn(length)
		c.endBySecondRaise()
		if c.plan.Rate > 0 {
			c.steadyStep(ctx, needed, length)
		} else {
			c.step(ctx, needed, length)
		}
		if len(c.posting) > 0 {
			c.finish(<-c.posting)
		}
		return
	}
	c.work.rest()
	if c.posting == nil {
		c.resumeJob()
	}
	if c.posting != nil || c.inOvertime(v, goal, now) {
		due = time.After(length) // overtime may want more work by then
	}
	select {
	case p := <-c.posting:
		c.finish(p)
	case p := <-c.unsure.settled:
		c.settle(p)
	case saved := <-c.restoring:
		c.adopt(saved)
		c.save()
	case <-due:
	case <-v.superseded:
	case <-ctx.Done():
	}
}

// lookIfFundsRunOut reads the standing once for each goal that the funds set, when the work has come half way to it. They may have been topped up.
func (c *claimant) lookIfFundsRunOut(ctx context.Context, goal uint64) {
	if goal > c.lookedForGoal && goal < c.plan.Target && c.outputs.units() >= goal/2 {
		c.lookedForGoal = goal
		c.host.running.Go(func() { _ = c.host.look(ctx) }) // if it fails, the goal stands
	}
}

func (c *claimant) stepLength() time.Duration {
	return min(longestStep, millis(c.params().GetWorkMs()/stepsPerPhase))
}

func (c *claimant) step(ctx context.Context, goal uint64, length time.Duration) {
	c.dropOutvotedRunner()
	before := c.outputs.units()
	c.work.begin()
	c.work.use(c.supervisor.current())
	computed := c.work.step(ctx, before, goal, length)
	c.outputs.add(computed)
	if c.outputs.units() >= goal {
		c.work.rest()
	}
	c.counters.Units.Add(c.outputs.units() - before)
	if len(c.restoring) > 0 {
		c.adopt(<-c.restoring)
	}
	c.units.Store(c.outputs.units())
	if time.Since(c.savedAt) > millis(c.params().GetWorkMs()/savesPerPhase) {
		c.save()
	}
}
