package checks

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// The seed says which units a claim's samples are, so a keeper can compute them before the claim is opened, and later
// only compare. Opening late then takes no time from keepers. journal/dust.md has the reasons.

const (
	// Keepers work ahead once they have listened for this part of the validation window, by when running hosts have opened.
	aheadDivisor = 16
	// An opening at the last moment leaves half the escalation window. Keepers leave work for this part of it.
	lastMomentDivisor = 4
)

// ahead is what a keeper has computed of a claim before its opening.
type ahead struct {
	// done is the part of begun that has its right outputs.
	begun, done vote.Samples
	right       vote.Outputs
}

// computed returns the samples that have their outputs. The receiver may be nil.
func (a *ahead) computed() vote.Samples {
	if a == nil {
		return vote.Samples{}
	}
	return a.done
}

// foreseen returns those of a task's samples that need not run, as they were computed ahead and opened alike.
func (e *epoch) foreseen(view *ledger.View, t task) vote.Samples {
	a := e.claims[t.claim].ahead
	if a == nil {
		return vote.Samples{}
	}
	_, opened := view.Opened(t.claim)
	samples := t.samples.Within(a.done).Without(t.disputed)
	return samples.Without(vote.Differ(&a.right, opened, samples))
}

// mustWorkAhead reports whether the epoch could be late if the claims that are unopened were all opened at the last moment.
func (e *epoch) mustWorkAhead(view *ledger.View) bool {
	params := view.Summary().GetParams()
	samples := e.unprepared * puzzle.Samples / len(view.Roster().GetKeepers())
	needed := float64(samples) * float64(e.sampleTime) / float64(e.workers)
	return e.listened >= millis(params.GetValidationMs())/aheadDivisor && needed > float64(millis(params.GetEscalationMs())/lastMomentDivisor)
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// takeAhead takes this keeper's share of the next unopened claims, if the epoch needs that.
func (p *classPlanner) takeAhead(view *ledger.View, now Moment, crew *Crew) *Job {
	e := p.epoch
	if now.Behind || len(e.queue) > 0 || !e.mustWorkAhead(view) {
		return nil
	}
	var tasks []task
	for room := e.jobSamples(crew, e.unprepared*puzzle.Samples/len(view.Roster().GetKeepers())); room > 0 && e.part.Has(e.nextAhead); {
		c, cover := &e.claims[e.nextAhead], view.Cover(e.nextAhead, p.config.Keeper)
		if cover.Final || cover.OpenedAt != 0 {
			e.nextAhead++
			continue
		}
		if c.ahead == nil {
			c.ahead = new(ahead)
		}
		own, _ := p.share(view, now.Live, e.nextAhead, cover, vote.All(), 0)
		samples := lowest(own.Without(c.ahead.begun), room)
		c.ahead.begun = c.ahead.begun.Union(samples)
		tasks = append(tasks, task{claim: e.nextAhead, samples: samples})
		room -= samples.Len()
		if own.Without(c.ahead.begun).Empty() {
			e.nextAhead++
			e.unprepared--
		}
	}
	return p.jobAhead(view, tasks)
}

// takeSpotsAhead gives a worker that would be idle this keeper's spot samples of known hosts' unopened claims. Those are most
// of a calm epoch's work on a module, and the first openings come seconds after the seed. Anyone else's claim may be a fake.
func (p *classPlanner) takeSpotsAhead(view *ledger.View, now Moment, crew *Crew) *Job {
	e := p.epoch
	var tasks []task
	for room := e.jobSamples(crew, 0); room > 0 && e.hasSpotsAhead(); e.nextSpots++ {
		c, cover := &e.claims[e.nextSpots], view.Cover(e.nextSpots, p.config.Keeper)
		if cover.Final || cover.OpenedAt != 0 || c.ahead != nil {
			continue
		}
		own, _ := p.share(view, now.Live, e.nextSpots, cover, e.spot, 0)
		if !own.Empty() {
			c.ahead = &ahead{begun: own}
			tasks = append(tasks, task{claim: e.nextSpots, samples: own})
			room -= own.Len()
		}
	}
	return p.jobAhead(view, tasks)
}

func (e *epoch) hasSpotsAhead() bool {
	return e.bonded != vote.All() && e.part.Has(e.nextSpots) && e.part.Known(e.nextSpots)
}

func (p *classPlanner) jobAhead(view *ledger.View, tasks []task) *Job {
	if len(tasks) == 0 {
		return nil
	}
	return &Job{planner: p, epoch: p.epoch, view: view, tasks: tasks, purpose: toWorkAhead}
}

// runAhead computes a job's samples, and keeps their outputs. Those that get none run as usual after the opening.
func (j *Job) runAhead(ctx context.Context, clock func() time.Duration) error {
	checks := make([]vote.Check, len(j.tasks))
	for i, t := range j.tasks {
		brief := j.view.Brief(t.claim, protocol.FirstRound)
		checks[i] = vote.Check{Host: brief.Host, Score: brief.Score, Samples: t.samples, Into: new(vote.Outputs)}
	}
	_ = j.compute(ctx, clock, checks) // each check has its own error
	if ended := ctx.Err(); ended != nil {
		return ended
	}
	j.planner.reports.add(func() { j.keepAhead(checks) })
	return nil
}

func (j *Job) keepAhead(checks []vote.Check) {
	for i, t := range j.tasks {
		if checks[i].Err != nil {
			continue
		}
		a := j.epoch.claims[t.claim].ahead
		a.done = a.done.Union(t.samples)
		for sample := range t.samples.Each() {
			a.right.Set(sample, checks[i].Into.At(sample))
		}
	}
}
