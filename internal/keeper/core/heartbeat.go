package core

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A keeper notes when it serves hosts, and tells the record in heartbeats. Each follows the
// posts that came before it: through their queue, the store of proofs and the log.

const (
	// Heartbeats are this part of the time to the next deadline apart, but at least a tick and at most longestBeatGapMs.
	beatGapDivisor   = 4
	longestBeatGapMs = 15_000
	slackTicks       = 5
	// A keeper that stands still for longer than a hitch, which is at most this, has broken its service.
	longestHitch = 2 * time.Second
	// Hosts leave next to no time before the seal, so across it a keeper may stand still only for hitchAtTheSeal.
	hitchAtTheSeal = 250 * time.Millisecond
	// Hosts plan by how long their posts take, so a log that is slow all the time still serves them.
	// A heartbeat may take a hitch more than slowdown times what the last one took.
	slowdown = 2
)

// pulse is what a keeper knows of its own service. All but the fences and the atomic values belong to Step.
type pulse struct {
	// queued has the known hosts' posts that are not submitted yet, and submitted all posts from then until they have a result.
	queued, submitted fence
	// failedSince is the record time at which the earliest post was submitted that has been given up since the last Step, or nil.
	failedSince atomic.Pointer[int64]
	overload    overload
	// spans are its latest times of service, oldest first. The last grows while serving is set.
	spans   []span
	serving bool
	// awayUntil is the record time of the last Step in which it sent hosts to other keepers.
	awayUntil int64
	delivery  delivery
	// lookedAt is the moment of the last Step, and sawTime the record time of the last in which it served.
	lookedAt time.Duration
	sawTime  atomic.Int64
	// owed is the record time up to which it must report at once.
	owed atomic.Int64
	// underWay holds the heartbeats that have not been applied, oldest first.
	underWay []*beat
	sentAt   time.Duration
	// lastTook is how long the last one took from the end of the queue until it was applied.
	lastTook time.Duration
	// probe is a heartbeat that says nothing, and only times the log. It is nil unless one is under way.
	probe *beat
}

// span is in record time.
type span struct{ since, until int64 }

// beat is a heartbeat on its way to the log.
type beat struct {
	until int64
	// The two fences set dequeued and cleared, and the log sets the others.
	dequeued, cleared, logged, givenUp atomic.Bool
	// waitsSince is when Step saw it leave the queue, and once it is sent, when it first was.
	waitsSince time.Duration
	// wasFree is set once it has waited only for notes, which count however late they are logged.
	wasFree, sent bool
	// noteRounds is how many rounds of notes had ended when Step last looked.
	noteRounds int
}

// isFree reports whether all that came before a heartbeat is in the log: this keeper's posts, and those that others have pleaded for.
func (b *beat) isFree(now Moment) bool {
	behindPlea := now.PleadedAt != 0 && now.PleadedAt <= b.until // guard: wait-for-plea
	return b.cleared.Load() && !behindPlea
}

// Queued notes that a known host's post waits to be submitted. No later heartbeat passes it until left is called, which must happen once.
func (c *Core) Queued() (left func()) { return c.pulse.queued.enter() }

// follow holds later heartbeats back until a post has its result. It returns what takes that result, and passes it on.
func (p *pulse) follow(done func(ledger.Result)) func(ledger.Result) {
	since, leave := p.sawTime.Load(), p.submitted.enter()
	return func(result ledger.Result) {
		for noted := isLogged(result); !noted; {
			earlier := p.failedSince.Load()
			noted = earlier != nil && *earlier <= since || p.failedSince.CompareAndSwap(earlier, new(since))
		}
		leave()
		done(result)
	}
}

// retract takes back the service since a post that was given up. No heartbeat has reported it, as each waited behind that post.
func (p *pulse) retract() {
	since := p.failedSince.Swap(nil)
	if since != nil {
		p.takeBack(*since)
	}
}

func (p *pulse) takeBack(since int64) {
	p.spans = slices.DeleteFunc(p.spans, func(s span) bool { return s.since >= since })
	if p.servedUntil() > since {
		p.spans[len(p.spans)-1].until = since
	}
	p.serving = false
}

// retractLastClaims takes back the service just before the seal, if the heartbeat that would report it is overdue behind posts,
// which are then stamped too late to count in full. So it does if the keeper loses its quorum before its notes are logged, since
// whatever has cut it off may have cut off the last notes too. The seal must then move, and hosts post again.
func (p *pulse) retractLastClaims(b *beat, now Moment, view *ledger.View) {
	sealAt := view.Summary().GetSealAt()
	isCutOff := !b.sent && now.OutOfService
	if view.Phase() == pb.Phase_PHASE_WORK && b.until >= sealAt && (isCutOff || !b.wasFree && p.overdue(b, now.Now, view)) {
		p.takeBack(sealAt - hitch(view).Milliseconds())
	}
}

// patience is how long the log may take before that breaks the service.
func (p *pulse) patience(view *ledger.View) time.Duration {
	return hitch(view) + slowdown*min(p.lastTook, submitLife)
}

func (p *pulse) overdue(b *beat, now time.Duration, view *ledger.View) bool {
	return b.waitsSince != 0 && now-b.waitsSince > p.patience(view)
}

// ReportService has the next Step send a heartbeat, since a keeper that stops forgets the service that it has not reported.
// It returns what tells whether nothing is left to wait for.
func (c *Core) ReportService() (reported func() bool) {
	until := c.pulse.sawTime.Load()
	c.pulse.owed.Store(until)
	return func() bool {
		view := c.View()
		return !c.isHeard(view) || view.Phase() == pb.Phase_PHASE_WAITING || view.Heard(c.config.ID) >= until
	}
}

// isHeard reports whether the record takes this keeper's heartbeats.
func (c *Core) isHeard(view *ledger.View) bool {
	return protocol.FindKeeper(view.Roster().GetKeepers(), c.config.ID) != nil && !view.Upgrading()
}

// slackOf returns how much time hosts are sure to leave before a deadline.
func slackOf(view *ledger.View) time.Duration {
	return slackTicks * millis(ledger.TickMs(view.Summary().GetParams()))
}

func hitch(view *ledger.View) time.Duration { return min(slackOf(view), longestHitch) }

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// beat notes whether this keeper serves, sends a heartbeat if one is due, and returns how long the next can wait.
func (c *Core) beat(now Moment, view *ledger.View) (pause time.Duration) {
	p, heard := &c.pulse, view.Heard(c.config.ID)
	p.noteLandings(now.Now, heard)
	p.retract()
	p.delivery.noteBreak(now.Now, millis(now.Record-p.servedUntil()))
	justTold := p.delivery.note(now, p.lookedAt, view)
	p.noteService(now, c.serves(now, view), view) // guard: note-service
	if now.Ready() && now.OutOfService {
		p.awayUntil = now.Record
	}
	p.awayUntil = min(p.awayUntil, now.Record) // it may have been away for want of record time, and gone by a fast clock
	reported := heard
	for _, b := range p.underWay {
		reported = max(reported, b.until)
		p.retractLastClaims(b, now, view)
		c.sendIfFree(b, heard, now, view)
	}
	until := max(p.servedUntil(), p.awayUntil)
	// A keeper that applies nothing may not have seen the epoch begin.
	waiting := view.Phase() == pb.Phase_PHASE_WAITING && !now.Lagging
	if !c.isHeard(view) || waiting || until <= reported {
		return MaxPause
	}
	untilDue := millis(min(p.nextReport(view, reported)-now.Record, MaxPause.Milliseconds()))
	// Word of the challenge goes at once, unless a majority has served since, and a gap in this keeper's service would get ahead of theirs.
	served := view.Summary().GetServedUntil()
	hurries := justTold && (served <= p.delivery.stamp || !p.hasGap(reported, served))
	if wait := max(untilDue, p.sentAt+tickGap-now.Now); wait > 0 && !hurries && reported >= p.owed.Load() {
		return wait
	}
	b := &beat{until: until}
	p.underWay, p.sentAt = append(p.underWay, b), now.Now
	p.queued.after(func() {
		b.dequeued.Store(true)
		c.outbox.press()
		p.submitted.after(func() { b.cleared.Store(true) })
	})
	c.sendIfFree(b, heard, now, view)
	return tickGap
}

// sendIfFree sends a heartbeat that has been given up, or that nothing holds back any more.
func (c *Core) sendIfFree(b *beat, heard int64, now Moment, view *ledger.View) {
	again := b.givenUp.Swap(false)
	if !again && (b.sent || !b.isFree(now)) {
		return
	}
	b.wasFree = true
	waits, rounds := c.awaitNotes(b, view)
	switch {
	case again || !waits: // guard: await-notes
		c.send(b, heard, now.Now)
	case rounds != b.noteRounds:
		b.noteRounds, b.waitsSince = rounds, now.Now // the log works, so the heartbeat is not overdue
	}
}

// nextReport returns the record time of this keeper's next heartbeat. The first majority that reports decides, so
// one that has a gap to report goes a tick after the others. If those have served meanwhile, it makes no outage.
func (p *pulse) nextReport(view *ledger.View, reported int64) int64 {
	served := view.Summary().GetServedUntil()
	afterOthers := nextBeat(view, served) + ledger.TickMs(view.Summary().GetParams())
	if !p.serving {
		return max(nextBeat(view, reported), afterOthers)
	}
	if p.hasGap(reported, served) {
		return afterOthers
	}
	return nextBeat(view, reported)
}

// hasGap reports whether the keeper's service has a break that it has not reported, and that the record has not judged.
func (p *pulse) hasGap(reported, served int64) bool {
	if !p.serving {
		return true
	}
	since := p.spans[len(p.spans)-1].since
	return since >= reported && since > served
}

// nextBeat returns the record time of the heartbeat that follows one. One falls on each deadline.
func nextBeat(view *ledger.View, last int64) int64 {
	due := cmp.Or(view.NextDue(last), view.Summary().GetServedUntil())
	gap := max(due-last, last-due) / beatGapDivisor
	next := last + min(max(gap, ledger.TickMs(view.Summary().GetParams())), longestBeatGapMs)
	if last < due {
		return min(next, due)
	}
	return next
}

// serves reports whether a known host's post that came now would be taken to the log in its usual time.
func (c *Core) serves(now Moment, view *ledger.View) bool {
	p, works := &c.pulse, c.works(now, view)
	full := p.overload.note(now, view.Summary(), works && !p.wasPaused(now, view))
	return works && !full
}

// works reports whether the keeper would serve if it had room. That follows from what becomes of posts, and from no judgement of its
// health: its heartbeats are applied in time, its server takes posts, and their proofs can be stored.
func (c *Core) works(now Moment, view *ledger.View) bool {
	p := &c.pulse
	overdue := func(b *beat) bool { return p.overdue(b, now.Now, view) }
	logs := now.Ready() && now.Now-c.ticker.movedAt <= p.patience(view) && !slices.ContainsFunc(p.underWay, overdue)
	if c.config.Proofs.Stalled() {
		// Hosts that it sends to a keeper which can store proofs are served there, even if most keepers are cut off.
		return logs && now.OutOfService && slices.ContainsFunc(now.Working, func(id uint64) bool { return id != c.config.ID })
	}
	return logs && !now.OutOfService
}

// hasTimedLog reports whether the keeper knows how long its log takes, and has a probe find out if not.
// Until then it would take a slow log for an outage, which just after a challenge would start the work again.
func (c *Core) hasTimedLog(now time.Duration) bool {
	p := &c.pulse
	switch {
	case p.lastTook > 0:
	case p.probe == nil:
		probe := &beat{waitsSince: now}
		p.probe = probe
		c.outbox.add(heartbeat(0, 0, delivery{}), func(ledger.Result) { probe.logged.Store(true) })
	case p.probe.logged.Load():
		p.lastTook, p.probe = max(now-p.probe.waitsSince, 1), nil
	}
	return p.lastTook > 0
}

// noteLandings forgets the heartbeats that the record has, and times them.
func (p *pulse) noteLandings(now time.Duration, heard int64) {
	p.underWay = slices.DeleteFunc(p.underWay, func(b *beat) bool {
		if !b.dequeued.Load() {
			return false
		}
		b.waitsSince = cmp.Or(b.waitsSince, now)
		landed := b.logged.Load() || b.until <= heard
		if landed {
			p.lastTook = max(now-b.waitsSince, 1)
		}
		return landed
	})
}

// wasPaused reports whether the keeper has stood still since the last look for longer than hosts allow for.
// Claims that came meanwhile are read only now, and count only if the seal moves.
func (p *pulse) wasPaused(now Moment, view *ledger.View) bool {
	still, sealAt := now.Now-p.lookedAt, view.Summary().GetSealAt()
	acrossSeal := view.Phase() == pb.Phase_PHASE_WORK && p.servedUntil() < sealAt && sealAt < now.Record
	return still > hitch(view) || acrossSeal && still > hitchAtTheSeal
}

// noteService takes in one look at the keeper. Its service is also broken if the process was paused since the last, or record time has jumped.
func (p *pulse) noteService(now Moment, serving bool, view *ledger.View) {
	paused, jumped := p.wasPaused(now, view), millis(now.Record-p.servedUntil()).Abs() > slackOf(view)
	switch {
	case !serving:
	case p.serving && !paused && !jumped:
		p.spans[len(p.spans)-1].until = max(p.servedUntil(), now.Record)
	default:
		p.spans = slices.DeleteFunc(p.spans, func(s span) bool { return s.until > now.Record || s.until == s.since })
		p.spans = append(p.spans[max(len(p.spans)+1-ledger.KeptSpans, 0):], span{now.Record, now.Record})
	}
	p.serving, p.lookedAt = serving, now.Now
	p.sawTime.Store(p.servedUntil())
}

// KeptUpWith reports whether this keeper has served up to a record time, and the record has done all that is due by then.
// A test that moves the keepers' clocks by hand waits for that, or it would make an outage or skip a phase.
func (c *Core) KeptUpWith(stamp int64) bool {
	view, now := c.View(), c.pulse.sawTime.Load()
	tick, wanted := view.NextTick()
	served := view.Summary().GetServedUntil()
	due := view.NextDue(served)
	return now >= stamp && (!wanted || tick > now) && (due <= served || due > now)
}

// AwaitedTime returns how far such a test may have to move the clocks for this keeper to keep up. That is the latest record time at
// which it has served, or a tick past a window that is due to close, since a keeper with a gap in its service reports only then.
func (c *Core) AwaitedTime() int64 {
	view, now := c.View(), c.pulse.sawTime.Load()
	served := view.Summary().GetServedUntil()
	if due := view.NextDue(served); served < due && due <= now {
		return max(now, due+ledger.TickMs(view.Summary().GetParams()))
	}
	return now
}

func (p *pulse) servedUntil() int64 {
	if len(p.spans) == 0 {
		return 0
	}
	return p.spans[len(p.spans)-1].until
}

// send queues a command for each span that the record has not heard whole, so that a lost heartbeat leaves no hole.
// A keeper that has sent its hosts away says so, since the others' service counts only once a majority has reported.
func (c *Core) send(b *beat, heard int64, now time.Duration) {
	c.pulse.retract()
	if !b.sent {
		b.sent, b.waitsSince = true, now
	}
	var commands []*pb.Command
	report := func(since, until int64) {
		commands = append(commands, heartbeat(since, until, c.pulse.delivery))
		heard = until
	}
	for _, s := range c.pulse.spans {
		if until := min(s.until, b.until); until > max(s.since, heard) {
			report(s.since, until)
		}
	}
	if b.until > heard {
		report(b.until, b.until)
	}
	b.logged.Store(len(commands) == 0)
	landed := func(result ledger.Result) {
		b.logged.Store(isLogged(result))
		b.givenUp.Store(!isLogged(result))
	}
	for _, command := range commands {
		c.outbox.add(command, landed)
	}
}

func heartbeat(since, until int64, t delivery) *pb.Command {
	h := &pb.Heartbeat{Since: since, Until: until, Told: t.told, HadChallengeAt: t.hadAt}
	return &pb.Command{Kind: &pb.Command_Heartbeat{Heartbeat: h}}
}
