package host

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// longestStep bounds how long work goes on before the claimant looks up.
const longestStep = time.Second

// claimant makes, raises and opens the host's claim of one term.
type claimant struct {
	*term
	work work
	// tree is that of the last claim sent, and saved the units on disk.
	tree  *puzzle.Tree
	saved uint64

	// posting is set while a post is under way, and yields its result.
	posting chan post
	last    post
	// sent is the highest score that this process, or the one before it on
	// this disk, may have claimed.
	sent uint64
}

// post is one try at putting a score on the record.
type post struct {
	score uint64
	// at is when it began in record time, and funds what the host had then.
	at    int64
	funds uint64

	took  time.Duration
	tree  *puzzle.Tree // nil if the outputs could not be saved
	error error
}

func newClaimant(t *term) *claimant {
	own := t.puzzle
	if t.plan.Work != nil {
		own = t.plan.Work(own)
	}
	job := puzzle.NewJob(t.host.config.Network, t.epoch.GetNumber(), t.epoch.GetChallenge(), t.host.signer.Public())
	return &claimant{term: t, work: work{pool: t.host.config.Pool, puzzle: own, cost: t.params().GetCost(), job: job}}
}

// run works until working ends, and then opens whatever claim was sealed.
func (c *claimant) run(working context.Context) {
	v := c.view()
	if v == nil {
		return
	}
	c.resume(v)
	for ; v != nil && working.Err() == nil; v = c.view() {
		c.advance(working, v)
	}
	if c.posting != nil {
		c.finish(<-c.posting)
	}
	c.open()
	if c.host.life.Err() != nil && !c.opened.Load() && c.work.units() > c.saved {
		_ = c.save(c.work.outputs) // logged, and only unclaimed work is at stake
	}
}

// resume takes up what an earlier process left on disk and on the record.
func (c *claimant) resume(v *view) {
	score := v.standing.GetScore()
	if dir := c.host.config.Dir; dir != nil && !v.standing.GetOpened() {
		outputs, err := loadOutputs(dir, c.work.job)
		if err != nil {
			c.log.Error("cannot read the saved outputs", "why", err, "advice", "The host computes them again. Check the disk.")
		}
		c.work.outputs = outputs
		if c.saved = c.work.units(); c.saved < score {
			c.log.Warn("the record holds a claim that the data folder does not cover", "score", score, "saved", c.saved,
				"advice", "The host computes the outputs again. Unless the folder was lost, this key is running elsewhere.")
		}
	}
	c.units.Store(c.work.units())
	c.score.Store(score)
	if c.sent = max(score, c.saved); score > 0 {
		c.last.at = v.clock.now()
		c.log.Info("resumed a claim", "score", score, "saved", c.saved)
	}
	if least := c.params().GetMinScore(); c.plan.Target < least {
		c.log.Warn("the score limit is below the network's minimum", "minimum", least, "advice", "Raise --max-score.")
	}
}

// advance takes the work phase one step on: it posts, works or waits.
func (c *claimant) advance(ctx context.Context, v *view) {
	c.noteScore(v)
	least, now := c.params().GetMinScore(), v.clock.now()
	// Without funds it still tries the minimum: the refusal tells the operator what is missing.
	goal := min(c.plan.Target, max(affordable(c.params(), funds(v.standing.GetAccount())), least))
	score := min(c.work.units(), goal)
	stop := lastPost(v.epoch, c.last.took)
	next := min(nextEarlyPost(v.epoch, c.host.signer.Public(), c.last.at), stop)
	if c.posting == nil && score >= least && score > c.score.Load() && (score == goal || now >= next) && c.mayRetry(v, score) {
		c.begin(ctx, post{score: score, at: now, funds: funds(v.standing.GetAccount())})
		return
	}
	// Past the stop, only work that the record already needs goes on.
	needed := max(c.score.Load(), min(least, goal))
	if now < stop {
		needed = max(needed, goal)
	}
	if c.work.units() < needed {
		length := longestStep
		if next > now {
			length = min(length, millis(next-now))
		}
		c.step(ctx, needed, min(length, millis(c.params().GetWorkMs()/32)))
		select {
		case p := <-c.posting:
			c.finish(p)
		default:
		}
		return
	}
	select {
	case p := <-c.posting:
		c.finish(p)
	case <-v.superseded:
	case <-ctx.Done():
	}
}

func (c *claimant) step(ctx context.Context, goal uint64, length time.Duration) {
	before := c.work.units()
	c.work.step(ctx, goal, length)
	c.counters.Units.Add(c.work.units() - before)
	c.units.Store(c.work.units())
}

// noteScore takes in the score that the record shows.
func (c *claimant) noteScore(v *view) {
	score := v.standing.GetScore()
	if score > c.sent {
		c.sent = score
		c.host.noticeTwin(c.epoch.GetNumber(), "the record holds a higher claim than this process has sent")
	}
	c.score.Store(max(c.score.Load(), score))
}

// mayRetry reports whether a post could fare better than the last one did.
func (c *claimant) mayRetry(v *view, score uint64) bool {
	switch {
	case c.last.error == nil:
		return true
	case c.last.tree == nil:
		return v.clock.now() > c.last.at+longestStep.Milliseconds()
	default:
		return score != c.last.score || funds(v.standing.GetAccount()) != c.last.funds
	}
}

// begin saves the outputs and claims them in the background, so that a slow
// disk or keeper costs no work.
func (c *claimant) begin(ctx context.Context, p post) {
	outputs := c.work.outputs[:p.score*puzzle.OutputSize]
	result := make(chan post, 1)
	c.posting, c.sent, c.tree = result, max(c.sent, p.score), nil
	durable := p.score <= c.saved
	go func() {
		start := time.Now()
		if !durable {
			p.error = c.save(outputs)
		}
		if p.error == nil {
			p.tree = puzzle.NewTree(outputs)
			request := &pb.PostClaimRequest{Claim: c.host.signer.Claim(&pb.Claim{
				Epoch: c.epoch.GetNumber(), Challenge: c.epoch.GetChallenge(), Score: p.score, Root: p.tree.Root(),
			})}
			p.error = c.persist(ctx, "post the claim", func() error {
				_, err := c.host.config.API.PostClaim(ctx, request)
				return err
			})
		}
		p.took = time.Since(start)
		result <- p
	}()
}

func (c *claimant) finish(p post) {
	c.posting, c.last, c.tree = nil, p, p.tree
	if p.tree != nil {
		c.saved = max(c.saved, p.score)
	}
	switch {
	case p.error == nil:
		c.score.Store(max(c.score.Load(), p.score))
		c.log.Info("claimed", "score", p.score)
	case pb.ReasonOf(p.error) == pb.Reason_REASON_CONFLICT:
		c.host.noticeTwin(c.epoch.GetNumber(), "a claim conflicts with one on the record")
	}
}

func (c *claimant) save(outputs []byte) error {
	dir := c.host.config.Dir
	if dir == nil {
		return nil
	}
	err := c.host.config.Pool.write(func() error { return saveOutputs(dir, c.work.job, outputs) })
	if err != nil {
		c.log.Error("cannot save the outputs, so they are not claimed", "why", err, "advice", "Free or repair the disk that holds the data folder.")
	}
	return err
}
