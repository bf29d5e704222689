package host

import (
	"cmp"
	"math"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// The safe post has one part in safeParts of the work phase to spare, and at least leastSpareMs.
	leastSpareMs, safeParts = 1500, 60
	// changeKeeperMs covers the 2.25 s after which a client in a large network turns from a silent server, and the handshake with the next.
	changeKeeperMs = 3500
	// closingSlackMs is for the error of the host's clock.
	closingSlackMs = 100
	// A host that waited for a time in the keepers' queue posts queueFactor times that long before the seal.
	// All hosts' last posts then arrive at no more than two thirds of the rate that the keepers have shown.
	queueFactor = 3
	// slowestPostMs is the most that one post adds to a queue.
	slowestPostMs = 1
	// calmRound is how long a round of a log that is not busy takes, among sites 80 ms apart.
	calmRound = 100 * time.Millisecond
	// quarters divide the work phase.
	quarters = 4
	// The early posts come after these percentages of the work phase. A host that a flood then shuts
	// out keeps the first as its score, and a lower one would let that flood move the table further.
	firstPostPercent, secondPostPercent = 30, 75
)

// postTimes is what a host has measured of its posts in one work phase.
type postTimes struct {
	// toKeeper is until a keeper had the post, and toAnswer until the host heard that it was logged.
	toKeeper, toAnswer leastTimes
	earlyPosts         int
}

// note takes in how long a post took.
func (t *postTimes) note(toKeeper, toAnswer time.Duration, early bool) {
	t.toKeeper.note(toKeeper, early)
	t.toAnswer.note(toAnswer, early)
	if early {
		t.earlyPosts++
	}
}

// leastTimes keeps only the least, since a slow post may have waited out an outage. Each is 0 until there is one.
type leastTimes struct {
	// crowded is from the early posts, which all hosts make at the same moment, and quickest from any.
	crowded, quickest time.Duration
}

func (t *leastTimes) note(took time.Duration, early bool) {
	took = max(took, 1)
	t.quickest = min(cmp.Or(t.quickest, took), took)
	if early {
		t.crowded = min(cmp.Or(t.crowded, took), took)
	}
}

// postPlan says when a host posts its claim. All follow a seal that moves.
//
// Two early posts, after 30% and 75% of the work phase, measure how long the keepers
// take when all hosts post at once. A safe post leaves time for that and for a change of keeper.
// In a phase so short that it cannot, and with no notes, a reserve post before it does.
// Two notes close: the last is as late as healthy servers allow. journal/seal-margin.md and journal/notes-in-turn.md have the reasons.
type postPlan struct {
	epoch *pb.Epoch
	postTimes
	// building is how long the claim's tree takes.
	building  time.Duration
	skipEarly bool
	// afterEarly is set if the newest post was an early one.
	afterEarly bool
	// notes is set if the closing raises are notes. Otherwise there is one, and it is a post.
	notes bool
	// noteTrip is a note's way to the keepers by the host's clock, or 0 if that is not known.
	noteTrip time.Duration
	// noteTurn is how long before the last of its crowd the host sends a note.
	noteTurn time.Duration
}

// margins returns how long before the seal the safe post and the last raise are made. They are equal if there is no time for the latter.
func (p postPlan) margins() (safeMs, closingMs int64) {
	aloneMs := p.aloneMs()
	safeMs = min(p.spareMs()+queueFactor*(aloneMs+p.queuedMs(p.toAnswer)), p.epoch.GetParams().GetWorkMs()/quarters)
	closingMs = ClosingMargin(millis(aloneMs)).Milliseconds()
	if p.notes {
		closingMs = p.noteMargin().Milliseconds()
	} else {
		closingMs = p.closingPostMs(closingMs, safeMs)
	}
	// After posts that slow, the safe one must first measure again.
	if closingMs+aloneMs >= safeMs {
		return safeMs, safeMs
	}
	return safeMs, closingMs
}

// noteMargin is that of a post which meets no crowd. The host's turn takes the place of its slack, if that is longer.
// A crowd's notes then reach servers no faster than those read them, so no host need allow for the whole queue.
func (p postPlan) noteMargin() time.Duration {
	post := p.toAnswer.quickest
	if p.noteTrip > 0 {
		post = min(post, CalmPost(p.noteTrip))
	}
	return ClosingMargin(p.building+post) + max(p.noteTurn-millis(closingSlackMs), 0)
}

// CalmPost returns the most that a post takes with no crowd, which slows even a host's quickest. That is a note's
// trip and a further round among the keepers. The trip has such a round, so that is no longer than the trip.
func CalmPost(trip time.Duration) time.Duration { return trip + min(trip, calmRound) }

func (p postPlan) spareMs() int64 {
	return max(p.epoch.GetParams().GetWorkMs()/safeParts, leastSpareMs)
}

// firstClosingMs returns how long before the seal the first closing raise is made.
// Of two notes, the first has as many times the last one's margin as a safe post that meets no queue has of its own.
func (p postPlan) firstClosingMs() int64 {
	safeMs, closingMs := p.margins()
	if !p.notes {
		return closingMs
	}
	unqueuedMs := min(safeMs, max(p.spareMs()+queueFactor*p.aloneMs(), closingMs))
	return int64(math.Sqrt(float64(unqueuedMs) * float64(closingMs)))
}

// aloneMs returns how long a post takes that meets no queue.
func (p postPlan) aloneMs() int64 { return (p.building + p.toAnswer.quickest).Milliseconds() }

// queuedMs returns how much of some times the host spent behind others, when all posted at once.
func (p postPlan) queuedMs(times leastTimes) int64 {
	if p.inDoubt() {
		return 0
	}
	queuedMs := max(times.crowded-times.quickest, 0).Milliseconds()
	if claims := int64(p.epoch.GetCounts().GetClaims()); claims > 0 {
		return min(queuedMs, claims*slowestPostMs) // the rest is the log's, whose commits vary
	}
	return queuedMs
}

// ClosingMargin returns how long before the seal a host makes its closing post, if posts take so long and meet no queue.
func ClosingMargin(post time.Duration) time.Duration { return millis(closingSlackMs) + post + post/2 }

// reserveMs returns how long before the seal the reserve post is made, or the safe one if there is none. It is a
// further post because an earlier safe one would cost work whenever the closing one is lost.
func (p postPlan) reserveMs() int64 {
	safeMs, _ := p.margins()
	neededMs := changeKeeperMs + queueFactor*p.aloneMs()
	reserveMs := safeMs + changeKeeperMs - leastSpareMs
	if safeMs >= neededMs || reserveMs >= p.epoch.GetParams().GetWorkMs()/quarters || p.skipEarly || p.notes {
		return safeMs
	}
	return reserveMs
}

// gapMs is the least time between two of the last posts. The margins shift a little with each post, which must not make it due again.
func (p postPlan) gapMs() int64 {
	safeMs, closingMs := p.margins()
	switch firstMs := p.firstClosingMs(); {
	case closingMs < firstMs:
		return min(closingMs, (firstMs-closingMs+1)/2)
	case closingMs < safeMs:
		return min(closingMs, (safeMs-closingMs)/2)
	}
	return safeMs / 2
}

// closingAfter returns the time of the closing raise that follows a raise made at some time, or one that never comes if there is none.
func (p postPlan) closingAfter(after int64) (at int64, found bool) {
	safeMs, closingMs := p.margins()
	for _, marginMs := range [...]int64{p.firstClosingMs(), closingMs} {
		if at := p.epoch.GetSealAt() - marginMs; marginMs < safeMs && at >= after+p.gapMs() {
			return at, true
		}
	}
	return p.epoch.GetSealAt() + p.epoch.GetParams().GetWorkMs(), false
}

// closes reports whether a raise that is made at some time is a closing one, or takes the place of one.
func (p postPlan) closes(at int64) bool {
	safeMs, closingMs := p.margins()
	return closingMs < safeMs && at > p.epoch.GetSealAt()-p.firstClosingMs()-p.gapMs()
}

// inDoubt reports whether the host has timed just one of two early posts, whose wait may have been an outage.
func (p postPlan) inDoubt() bool {
	return p.earlyPosts == 1 && p.earlyAt(secondPostPercent) < p.earlyUntil()
}

func (p postPlan) earlyAt(percent int64) int64 {
	return p.epoch.GetWorkAt() + p.epoch.GetParams().GetWorkMs()*percent/100
}

// earlyUntil returns the time from which a post would take the place of the safe one, if posts took no time.
func (p postPlan) earlyUntil() int64 {
	unmeasured := postPlan{epoch: p.epoch}
	safeMs, _ := unmeasured.margins()
	return p.epoch.GetSealAt() - safeMs - unmeasured.gapMs()
}

// next returns the time of the post that follows one made at the given time, and
// whether it is an early one. After the last, it is a work phase past the seal.
func (p postPlan) next(after int64) (at int64, early bool) {
	sealAt, length := p.epoch.GetSealAt(), p.epoch.GetParams().GetWorkMs()
	// A long first wait does not cancel the second post, which may show that it was an outage.
	for _, percent := range [...]int64{firstPostPercent, secondPostPercent} {
		at := p.earlyAt(percent)
		if at > after && at < p.earlyUntil() && !p.skipEarly {
			return at, true
		}
	}
	safeMs, _ := p.margins()
	reserveMs, gapMs := p.reserveMs(), p.gapMs()
	// An early post's wait may have been an outage. The safe post measures again, so it is made even if it is overdue.
	if p.afterEarly {
		return max(sealAt-reserveMs, after+1), false
	}
	for _, at := range [...]int64{sealAt - reserveMs, sealAt - safeMs} {
		if at >= after+gapMs {
			return at, false
		}
	}
	if at, found := p.closingAfter(after); found {
		return at, false
	}
	// A post that has waited past the usual seal is paced by when it was logged, so it is raised however little time is left.
	if usualSealAt := p.epoch.GetWorkAt() + length; after <= usualSealAt && usualSealAt < min(sealAt, after+p.aloneMs()) {
		return usualSealAt + 1, false
	}
	return max(sealAt, after) + length, false
}
