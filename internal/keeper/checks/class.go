package checks

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

const (
	// The claims that are not final are looked at again after leastSurveyGap, and a little more for each of them.
	// A look misses the processor's caches. These keep it to a tenth of one core, or a hundredth if there is slack.
	leastSurveyGap                = 2 * time.Millisecond
	leastGapAClaim, mostGapAClaim = 2 * time.Microsecond, 20 * time.Microsecond
	// One part in slackParts of the time since the seed is a delay that no verdict notices.
	slackParts = 128
	// With much in the queue, nothing that a survey finds could begin soon. It then waits for one part in backlogParts of that work.
	backlogParts, longestBacklogGap = 4, time.Second
)

// Slack returns how long a keeper may put off a survey or a batch, to have fewer of them. journal/slack.md has the gain.
func Slack(sinceSeed time.Duration) time.Duration { return sinceSeed / slackParts }

// classPlanner hands out the jobs of one class in one sealed epoch. It has its own queue and its own measure of a sample's time.
type classPlanner struct {
	config  Config
	reports reports

	mu    sync.Mutex
	epoch *epoch
}

// checker runs samples on the keeper's own cores. *vote.Checker implements it.
type checker interface {
	Run(context.Context, []vote.Check) error
	Width() int
	HasSeenBug() bool
}

// epoch is what a planner remembers of its class in one sealed epoch.
type epoch struct {
	part protocol.Part
	// unbonded is checker with no sample in two engines for its bond. sealed is what another machine needs to run samples.
	checker, unbonded checker
	sealed            *pb.Epoch
	// spot holds the samples that no vote covers.
	bonded, spot vote.Samples
	secrets      Secrets
	// findings has the wrong samples on which this keeper has yet to test its engines.
	findings []task
	// falseAlarms counts each keeper's accusations that this one has found false.
	falseAlarms map[uint64]int
	// idleSlots is how many of a committee's 128 cover nothing.
	idleSlots uint32
	// window is the length of the validation window.
	window time.Duration
	// workers is how many jobs run at once, and ownWorkers how many of them on the keeper's own cores.
	// places also counts those that wait at a checker.
	workers, ownWorkers, places int
	// coresASecond is what the class needs for each second that a sample takes.
	coresASecond float64
	// unitMemory is what each holds.
	unitMemory int64
	// crewShare is the part of wholeCrew that no other class can keep from this one.
	crewShare int64
	// seedSeen is when the planner saw the seed, or would have if it had been there, and lastAsked when it was last asked for a job.
	seedSeen, lastAsked time.Duration
	// listened is a clock that stands still while the keeper is behind, and until busyUntil. Silences are measured by it.
	listened, busyUntil time.Duration
	// counted and secondVotes are the epoch's counts when the planner was last asked.
	counted     *pb.Counts
	secondVotes uint64
	// lastProgress is what that clock showed when some claim's cover last changed.
	lastProgress time.Duration
	// claims is by index in the whole list. Only those of the part are this planner's.
	claims []claim
	// pending lists the claims that were not final at the last survey.
	pending []uint32
	// queue holds what that survey found to do, most urgent first.
	queue []task
	// survey is the next one, which may be under way.
	survey survey
	// errands has the jobs that checkers have been given, oldest first.
	errands []*errand

	// idleAt is the entry at which a survey found no opened claim to follow, or 0.
	idleAt uint64
	// sampleTime is how long a sample has lately taken one worker. It is 0 until one has run.
	sampleTime time.Duration
	timed      timedJobs
	// voted counts the claims that have had a vote, and votes their votes. lastVotes sums the times from the seed to the latest of each.
	voted, votes int
	lastVotes    time.Duration
	// allowance is how many samples keepers may still run early for each open claim.
	allowance int
	// headStart is how long a called claim is left to its second committee.
	headStart time.Duration
	rulings   landings
	calls     calls
	turnout   turnout
	// nextAhead is the first claim that the keeper has not worked ahead on, and unprepared counts the unopened ones from there.
	nextAhead  uint32
	unprepared int
	// nextSpots is the first claim whose spot samples it has not thought of running ahead.
	nextSpots uint32
}

// claim is what a planner has seen of one claim.
type claim struct {
	waiting
	// due is what it needs of keepers apart from its disputes, and awaited what those need of this one.
	// Each has its own time, or every accusation would start the stand-ins' wait again.
	due, awaited demand
	// oldest holds those awaited samples that have been so since the time in awaited.
	oldest vote.Samples
	// running holds the samples whose ruling is under way.
	running vote.Samples
	// reach holds the samples that its second committee is expected to cover, as foreseen when the class had reachAt votes.
	reach   vote.Samples
	reachAt int
	// bondedRight holds the bonded samples that this keeper has found right beside a wrong sample.
	bondedRight vote.Samples
	// failed holds the samples that this keeper could not compute, and noResult those that it could not twice.
	failed, noResult vote.Samples
	// stuck is set while it could be given up, which it has been since the listening clock showed stuckSince.
	// givingUp is set while the ruling that does so is under way.
	stuck, givingUp bool
	stuckSince      time.Duration
	// reran holds the contested samples that it has run lately. They are due again at rerunAt.
	reran   vote.Samples
	rerunAt time.Duration
	// ahead is nil unless some samples were begun before its opening.
	ahead *ahead
}

// demand is some samples that a claim needs, and the time from which stand-ins wait.
type demand struct {
	samples vote.Samples
	since   time.Duration
}

// set starts the wait again if a sample is added.
func (d *demand) set(samples vote.Samples, now time.Duration) {
	if !samples.Without(d.samples).Empty() {
		d.since = now
	}
	d.samples = samples
}

// await starts the wait again only once the oldest disputes are dealt with. Otherwise a trickle of
// accusations would leave them all to the keeper that ranks first, which may be the accuser, or have no result.
func (c *claim) await(samples vote.Samples, now time.Duration) {
	c.awaited.samples, c.oldest = samples, c.oldest.Within(samples)
	if c.oldest.Empty() && !samples.Empty() {
		c.oldest, c.awaited.since = samples, now
	}
}

// next is Planner.Next for one class. Surveys go on while the crew has no room, so that a free worker seldom waits for one.
func (p *classPlanner) next(view *ledger.View, now Moment, crew *Crew, hasRoom bool) (job *Job, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reports.takeIn()
	e := p.epoch
	e.countWorkers(now.Checkers)
	p.listen(view, now)
	e.followTurnout(view, now)
	e.lookAtLandings(now.Now)
	if !hasRoom {
		return nil, p.surveyMeanwhile(view, now)
	}
	if job := p.takeFinding(view); job != nil {
		return job, 0
	}
	if e.idleAt == view.Index() {
		return p.takeSpotsAhead(view, now, crew), 0
	}
	for e.untilSurvey(now.Now) <= 0 {
		if e.survey.isMoving(now.Now) {
			if job := p.takeJob(view, now.Now, crew); job != nil {
				return job, leastSurveyGap
			}
		}
		p.surveySome(view, now)
	}
	job = p.takeFinding(view)
	if job == nil {
		job = p.takeJob(view, now.Now, crew)
	}
	if job == nil {
		job = p.takeRepeat(now.Now, crew)
	}
	if job == nil {
		job = p.takeAhead(view, now, crew)
	}
	if job == nil {
		job = p.takeSpotsAhead(view, now, crew)
	}
	return job, max(e.untilSurvey(now.Now), time.Nanosecond)
}

// submit queues a command for the log. Done runs under the planner's lock, after the command is applied or given up.
func (p *classPlanner) submit(command *pb.Command, done func()) {
	p.config.Submit(command, func() { p.reports.add(done) })
}

// surveyMeanwhile looks at one slice if that is due, and returns how long the next can wait.
func (p *classPlanner) surveyMeanwhile(view *ledger.View, now Moment) (wait time.Duration) {
	e := p.epoch
	if e.idleAt == view.Index() {
		return 0
	}
	if e.untilSurvey(now.Now) <= 0 {
		p.surveySome(view, now)
	}
	return max(e.untilSurvey(now.Now), time.Nanosecond)
}

// untilSurvey returns how long the next slice of a survey can wait, which is 0 or less if it is due.
func (e *epoch) untilSurvey(now time.Duration) time.Duration {
	s, claims := &e.survey, time.Duration(len(e.pending))
	if s.looked > 0 || !s.hasEnded {
		return 0
	}
	gap := min(max(Slack(s.movedAt-e.seedSeen), claims*leastGapAClaim), claims*mostGapAClaim)
	if s.pressing {
		return s.movedAt + leastSurveyGap + claims*leastGapAClaim - now
	}
	backlog := e.timeFor(len(e.queue) - s.unhurried)
	return s.movedAt + leastSurveyGap + max(gap, min(backlog/backlogParts, longestBacklogGap)) - now
}

// seedTime returns the latest time at which the seed can have come. A keeper that has restarted sees it long after.
func seedTime(view *ledger.View, now time.Duration) time.Duration {
	return now - time.Duration(view.Now()-view.Summary().GetSeedAt())*time.Millisecond
}

// newClassPlanner takes room for the claims of all classes.
func newClassPlanner(config Config, view *ledger.View, part protocol.Part, claims []claim, now time.Duration) *classPlanner {
	summary := protocol.InClass(view.Summary(), part.Class)
	params := summary.GetParams()
	work, err := config.Modules.Puzzle(context.Background(), params, load.From(view.Module(params.GetPuzzle())))
	if err != nil {
		work = unloadable{why: err}
	}
	own := vote.CheckerOf(work, config.Network, summary).With(config.Runner)
	e := &epoch{
		part: part, checker: own, unbonded: own.Unbonded(), bonded: vote.Bonded(summary),
		window: millis(params.GetValidationMs()), ownWorkers: 1, sealed: forCheckers(summary), crewShare: shareOfCrew(view.Summary(), part),
		seedSeen: seedTime(view, now), lastAsked: now, claims: claims, nextAhead: part.FirstClaim, nextSpots: part.FirstClaim,
		falseAlarms: map[uint64]int{}, idleSlots: summary.GetIdleSlots(),
	}
	e.spot, e.secrets = vote.SpotOf(summary), SecretsOf(view, part)
	e.unitMemory = load.UnitMemory(params)
	if config.Workers != nil {
		e.ownWorkers = config.Workers(params)
	}
	e.countWorkers(nil)
	e.coresASecond = CoresNeeded(params, len(view.Roster().GetKeepers()), float64(part.Claims), time.Second)
	for i := range part.Claims {
		e.pending = append(e.pending, part.FirstClaim+i)
	}
	return &classPlanner{config: config, epoch: e}
}
