package recordsim

import (
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A commit now and then is not service: a keeper that lags turns its clients away. And storms excuse much, such as
// changes of leader and stamps that are far ahead. So some schedules begin with a siege, in which the liar is the only fault.

const (
	// These shares of the schedules have a siege, and of the lulls go on until service is steady.
	siegeShare, steadyShare = 0.25, 0.15
	// steadyMs is longer than a keeper takes to find a link bad.
	steadyMs = 6 * second
)

// quietHabits leave no proof. A leader that has them towards only one keeper stays.
var quietHabits = []habit{
	feignsHealth, feignsClock, feignsHoldings, scatters, jams, hidesClock, ignores, withholdsOffers, withholdsData, drips, misanswers, censors,
}

func (w *world) siege() {
	if w.liar == nil || !w.setting.isBorne() || !w.mustRun(w.keepers) {
		return
	}
	w.note("siege")
	w.changes.isHeld = true
	w.expectSteadyFor(second, w.keepers)
	w.changeLies()
	l := w.liar
	if w.chance(0.7) {
		l.habits = habits{} // a leader that tells no lie about the log may stay
	}
	victims := pick(w, w.anyVictims(), setOf(pick(w, w.keepers...).id))
	for _, name := range quietHabits {
		if w.chance(0.3) {
			l.habits[name] = victims
		}
	}
	w.tracef("keeper %d now lies: %v", l.id, l.habits)
	if k := pick(w, w.keepers...); w.chance(0.3) && k.Leader() != k.id {
		w.note("fault: kill", k)
		w.kill(k)
		w.start(k) // this allows the liar no time
		w.vouch(k)
	}
	w.isBesieged = true
	w.expectSteadyService(w.keepers)
	w.expectService(w.keepers)
	w.isBesieged = false
}

// expectSteadyService waits until some keepers have all served for a while.
func (w *world) expectSteadyService(keepers []*keeper) {
	w.note("steady service")
	w.expectSteadyFor(steadyMs, w.staying(keepers))
}

func (w *world) expectSteadyFor(lengthMs int64, keepers []*keeper) {
	var last *keeper
	var lastWord string
	sinceMs := w.nowMs
	isSteady := w.await(progressMs+lengthMs, func() bool {
		for _, k := range keepers {
			if word := k.whyNotServing(); word != "" {
				last, lastWord, sinceMs = k, word, w.nowMs
			}
		}
		if w.isBesieged {
			w.checkSiege()
		}
		return w.nowMs-sinceMs >= lengthMs
	})
	if !isSteady {
		w.breaks(InService, "after %d s, %v still says: %s%s", progressMs/second, last, lastWord, w.describe())
	}
}

func (k *keeper) whyNotServing() string {
	if !k.isRunning() {
		return "it is down"
	}
	return strings.TrimPrefix(k.Status().Waiting, pace.ServesThroughOthers)
}

// checkSiege holds keepers to their clocks, and to a sound leader.
func (w *world) checkSiege() {
	for _, k := range w.running() {
		if aheadMs := k.Now() - w.trueMs(); max(aheadMs, -aheadMs) > recordtime.MaxClockErrorMs {
			w.breaks(BoundedTime, "%v's record time is %d ms ahead", k, aheadMs)
		}
	}
	// A keeper that is a generation behind may name the same leader by chance, and has yet to pass through the views between.
	leader, term := w.keepers[0].Leader(), w.keepers[0].Status().Term
	isFollowed := func(k *keeper) bool {
		return k.Leader() == leader && k.Status().Term == term && k.hasCommittedItsBase()
	}
	if w.soundLeader != 0 && leader != 0 && leader != w.soundLeader {
		w.breaks(SoundLeadersStay, "keeper %d has taken the place of keeper %d%s", leader, w.soundLeader, w.describe())
	}
	if !w.isLiar(leader) && leader != 0 && !slices.ContainsFunc(w.running(), func(k *keeper) bool { return !isFollowed(k) || k.whyNotServing() != "" }) {
		w.soundLeader = leader
	}
}

// hasCommittedItsBase is false while the view may yet commit the last leader's closing, which names that leader for the next generation.
func (k *keeper) hasCommittedItsBase() bool {
	s := k.State()
	return s.View == voting.FirstView || s.CommitHead().View == s.View
}
