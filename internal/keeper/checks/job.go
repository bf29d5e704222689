package checks

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

const (
	// A job takes about jobTime, or as long as it takes to fill the processor's lanes once.
	// A checker's takes up to checkerJobTime while there is work for all, so that the next arrives before it ends.
	jobTime        = 4 * time.Millisecond
	checkerJobTime = 100 * time.Millisecond
	mostJobSamples = 4096
	// One part in this many of the estimate of a sample's time comes from the last job.
	smoothing = 4
)

// Job is samples of one or more claims that this keeper has taken on.
type Job struct {
	planner *classPlanner
	epoch   *epoch
	view    *ledger.View
	tasks   []task
	purpose purpose
	// crew runs it, and ownCrew is the keeper's. They are the same unless it is a checker's job.
	crew, ownCrew *Crew
	// errand is nil unless it is a checker's job, or a repeat of one.
	errand *errand
	// abandon ends the context of Run.
	abandon context.CancelFunc
}

// purpose is what a job's outputs are for.
type purpose int

const (
	toRule purpose = iota
	// toWorkAhead is for claims that are not opened yet, and toTestEngines for one that is false.
	toWorkAhead
	toTestEngines
)

// jobSamples returns how many samples make a job for a crew, while about so many wait.
func (e *epoch) jobSamples(crew *Crew, waiting int) int {
	width := e.checker.Width()
	if e.sampleTime == 0 {
		return width
	}
	samples := int(jobTime / e.sampleTime)
	if crew.isRemote() {
		samples = max(samples, min(int(checkerJobTime/e.sampleTime), waiting/e.places))
	}
	return max(min(samples, mostJobSamples)/width, 1) * width
}

// takeJob takes a whole number of lanes' worth of samples from the head of the queue, if there are that many.
func (p *classPlanner) takeJob(view *ledger.View, now time.Duration, crew *Crew) *Job {
	e := p.epoch
	if e.worthWaiting(e.checker.Width(), now) {
		return nil
	}
	room := e.jobSamples(crew, len(e.queue)*e.queue[len(e.queue)/2].samples.Len())
	var tasks []task
	for room > 0 && len(e.queue) > 0 {
		head := &e.queue[0]
		if head.kind >= takenOver && e.rulingsAreSlow(now) {
			break
		}
		c := &e.claims[head.claim]
		// Only now is it worth foreseeing the reach anew.
		if head.kind != called {
			e.foreseeReach(view, head.claim, head.samples)
		}
		// Votes that queue for this keeper, or are yet to come, will cover these samples. The next survey finds those that are left.
		if head.kind < called || now < e.busyUntil || e.inHeadStart(&c.waiting, now) {
			head.samples = head.samples.Without(c.reach)
		}
		if head.samples.Empty() {
			e.queue = e.queue[1:]
			continue
		}
		cover := e.cover(view, head.claim, p.config.Keeper)
		head.samples = c.worthRunning(head.samples, cover, now).Without(c.running)
		taken := *head
		taken.disputed, taken.spoken = cover.Disputed, cover.Disputed.Without(cover.Awaited)
		taken.doubted, taken.foreseen = e.doubted(view, head.claim, cover.Disputed), e.foreseen(view, taken)
		toRun := lowest(head.samples.Without(taken.foreseen), room)
		taken.samples = toRun.Union(taken.foreseen)
		head.samples = head.samples.Without(taken.samples)
		if head.samples.Empty() {
			e.queue = e.queue[1:]
		}
		if !taken.samples.Empty() {
			if cover.Contested {
				c.reran = c.reran.Union(taken.samples)
			}
			c.running = c.running.Union(taken.samples)
			room -= max(toRun.Len(), 1)
			tasks = append(tasks, taken)
		}
	}
	if len(tasks) == 0 {
		return nil
	}
	e.rulings.underWay += len(tasks)
	job := &Job{planner: p, epoch: e, view: view, tasks: tasks, purpose: toRule}
	if crew.isRemote() {
		job.errand = &errand{first: job, crews: []*Crew{crew}, givenAt: now}
		e.errands = append(slices.DeleteFunc(e.errands, (*errand).isOver), job.errand)
	}
	return job
}

// worthWaiting reports whether the queue is too short to fill the lanes, and has been for less time than they take to run.
func (e *epoch) worthWaiting(width int, now time.Duration) bool {
	samples := 0
	for _, t := range e.queue {
		c := &e.claims[t.claim]
		samples += t.samples.Len()
		if samples >= width || now-max(c.due.since, c.awaited.since) >= e.sampleTime*time.Duration(width) {
			return false
		}
	}
	return true
}

// lowest returns up to count of a set's samples.
func lowest(samples vote.Samples, count int) (some vote.Samples) {
	if samples.Len() <= count {
		return samples
	}
	for sample := range samples.Each() {
		if some.Len() == count {
			break
		}
		some = some.Union(vote.Only(sample))
	}
	return some
}

// Needed reports whether any of the job's claims still waits for it, or it tests the engines.
func (j *Job) Needed() bool {
	if j.errand.isOver() {
		return false
	}
	waits := func(t task) bool { return !j.view.Cover(t.claim, j.planner.config.Keeper).Final }
	return j.purpose == toTestEngines || slices.ContainsFunc(j.tasks, waits) || slices.ContainsFunc(j.tasks, j.hasSecrets)
}

// Run computes the samples, under no lock, and submits a ruling for each claim. It returns how many.
// If ctx ends or its checker goes first, it returns a context's error, and the samples are due again. Any other error is why some
// claim's samples have no result here: after a second try, those are left to others. Clock gives monotonic time.
func (j *Job) Run(ctx context.Context, clock func() time.Duration) (rulings int, _ error) {
	ctx, j.abandon = context.WithCancel(ctx)
	defer j.abandon()
	if j.purpose == toWorkAhead {
		return 0, j.runAhead(ctx, clock)
	}
	if j.purpose == toTestEngines {
		return 0, j.testEngines(ctx)
	}
	checks, right := make([]vote.Check, len(j.tasks)), make([]vote.Outputs, len(j.tasks))
	for i, t := range j.tasks {
		brief, opened := j.view.Opened(t.claim)
		checks[i] = vote.Check{
			Host: brief.Host, Score: brief.Score, Samples: t.samples.Without(t.foreseen), Into: &right[i],
			Doubted: j.inTwoEngines(t, brief.Score), InModule: t.inModule, Opened: opened,
		}
		for sample := range t.foreseen.Each() {
			right[i].Set(sample, opened.At(sample))
		}
	}
	err := j.compute(ctx, clock, checks)
	for i, t := range j.tasks {
		if checks[i].Err == nil && ctx.Err() == nil {
			j.noteFalseAlarms(t.claim, checks[i])
			checks[i].Samples = t.samples.Union(j.recheck(ctx, t, checks[i]))
			err = cmp.Or(err, j.confirmAccusation(ctx, &checks[i]))
		}
	}
	if !j.errand.end() {
		return 0, nil
	}
	if ended := ctx.Err(); ended != nil {
		for _, t := range j.tasks {
			j.planner.reports.add(func() { j.finish(t) })
		}
		return 0, ended
	}
	for i, t := range j.tasks {
		if checks[i].Err != nil {
			j.planner.reports.add(func() {
				j.epoch.claims[t.claim].noteNoResult(t.samples)
				j.finish(t)
			})
			continue
		}
		ruling := vote.Rule(&pb.Ruling{Epoch: j.view.Number(), Claim: t.claim, Keeper: j.planner.config.Keeper}, checks[i].Samples, &right[i], checks[i].Opened)
		j.planner.submit(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}, func() { j.finish(t) })
		rulings++
	}
	return rulings, err
}

// compute runs some checks, and times them.
func (j *Job) compute(ctx context.Context, clock func() time.Duration, checks []vote.Check) error {
	samples := 0
	for _, check := range checks {
		samples += check.Samples.Len()
	}
	if samples == 0 {
		return nil
	}
	start := clock()
	took, err := j.run(ctx, checks)
	if !j.crew.isRemote() {
		took = clock() - start
	}
	if err == nil && (took > 0 || !j.crew.isRemote()) {
		j.noteTime(took, samples) // guard: time-samples
	}
	return err
}

// noteNoResult leaves samples due after their first failure, which may have come from a busy moment.
func (c *claim) noteNoResult(samples vote.Samples) {
	c.noResult = c.noResult.Union(samples.Within(c.failed))
	c.failed = c.failed.Union(samples)
}

func (j *Job) noteTime(took time.Duration, samples int) {
	e, width := j.epoch, j.epoch.checker.Width()
	samples = (samples + width - 1) / width * width
	each := max(took/time.Duration(samples), 1)
	j.planner.reports.add(func() {
		e.timed.add(took, samples)
		if e.sampleTime == 0 {
			e.sampleTime = each
		} else {
			e.sampleTime += (each - e.sampleTime) / smoothing
		}
	})
}

// finish is reported once a task's ruling is no longer under way.
func (j *Job) finish(t task) {
	c := &j.epoch.claims[t.claim]
	c.running = c.running.Without(t.samples)
	j.epoch.rulings.underWay--
	j.epoch.rulings.landed++
}
