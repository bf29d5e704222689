package checks

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/vote"
)

// takeover is how long samples are left to each keeper that is ranked ahead for them.
const takeover = time.Second

// overdue holds samples that their keepers have left for too long. Were all who are free to begin with the same ones, they
// would gain what one does alone. So each takes first those for which it is next in rank.
type overdue struct{ next, later vote.Samples }

// share returns those of some samples of a claim that are this keeper's to run at once, and those that others have left for too long.
// Its own are its stripe, and with one more keeper a part of the stripes of those that are down.
func (p *classPlanner) share(view *ledger.View, live []uint64, index uint32, cover court.Cover, of vote.Samples, waited time.Duration) (own vote.Samples, left overdue) {
	turn := takeover
	if waited >= takeover && cover.Disputed.Empty() {
		turn += p.epoch.timeForSecrets(view, index, of)
	}
	take := func(samples vote.Samples, rank int) {
		switch {
		case waited < time.Duration(rank)*turn:
		case rank == 0:
			own = own.Union(samples)
		case rank == 1:
			left.next = left.next.Union(samples)
		default:
			left.later = left.later.Union(samples)
		}
	}
	if !cover.Disputed.Empty() {
		take(cover.Awaited.Within(of), p.rank(view, live, index, 0, func(other uint64) bool { return !p.epoch.cover(view, index, other).Awaited.Empty() }))
		return own, left
	}
	keepers := view.Roster().GetKeepers()
	for place, k := range keepers {
		stripe, owner := vote.Stripe(index, place, len(keepers)).Within(of), k.GetId()
		// The first two stand in for the owner together.
		standIn := func() int {
			return max(p.rank(view, live, index, owner, func(other uint64) bool { return other != owner })-1, 0)
		}
		switch {
		case stripe.Empty():
		case owner == p.config.Keeper:
			take(stripe, 0)
		case !slices.Contains(live, owner):
			take(stripe, standIn())
		case waited >= turn:
			take(stripe, 1+standIn())
		}
	}
	return own, left
}

// inPlaceOfLive returns the samples of a claim that belong to other keepers that are up, and may be at work on them. Any two keepers
// cover a sample, so two with a quick but wrong runner would cover all before a sound one had confirmed its doubt. A stand-in
// therefore runs these in the module, however late it is.
func (p *classPlanner) inPlaceOfLive(view *ledger.View, live []uint64, index uint32) (samples vote.Samples) {
	keepers := view.Roster().GetKeepers()
	for place, k := range keepers {
		if k.GetId() != p.config.Keeper && slices.Contains(live, k.GetId()) {
			samples = samples.Union(vote.Stripe(index, place, len(keepers)))
		}
	}
	return samples
}

// longestTurn is how long a keeper that is up can keep its samples from its stand-ins, which need time too.
func (e *epoch) longestTurn() time.Duration { return e.window / 2 }

// landings follows a keeper's rulings to the log.
type landings struct {
	// underWay counts those that are being worked out or logged, and landed those that no longer are.
	underWay, landed int
	// At since, landed had to reach awaited before all that were under way then had landed.
	awaited int
	since   time.Duration
}

// lookAtLandings notes when the rulings of the last look have all landed.
func (e *epoch) lookAtLandings(now time.Duration) {
	if r := &e.rulings; r.landed >= r.awaited {
		r.awaited, r.since = r.landed+r.underWay, now
	}
}

// rulingsAreSlow reports whether this keeper's take long to land. Then so do those of the others, whose samples only seem overdue.
// Their number says nothing: over distant links, a keeper at full speed has hundreds under way.
func (e *epoch) rulingsAreSlow(now time.Duration) bool {
	return e.rulings.underWay >= e.places && now-e.rulings.since >= takeover/2+Slack(now-e.seedSeen)
}

// rank returns how many live keepers that are able come before this one, for an owner's stripe of a claim
// or, with owner 0, for its dispute. Every keeper ranks them alike.
func (p *classPlanner) rank(view *ledger.View, live []uint64, index uint32, owner uint64, able func(keeper uint64) bool) (rank int) {
	stripe := stripeHash(view.Number(), index, owner)
	own := affinity(stripe, p.config.Keeper)
	for _, k := range view.Roster().GetKeepers() {
		if other := k.GetId(); affinity(stripe, other) > own && slices.Contains(live, other) && able(other) {
			rank++
		}
	}
	return rank
}

// affinity is a rendezvous hash. For one stripe, no two keepers' values are equal.
func affinity(stripe, keeper uint64) uint64 { return mix(mix(stripe, keeper), 0) }

func stripeHash(epoch uint64, claim uint32, owner uint64) uint64 {
	return mix(mix(mix(0, epoch), uint64(claim)), owner)
}

func mix(h, part uint64) uint64 {
	h = (h ^ part) * 0x9e3779b97f4a7c15
	return h ^ h>>32
}
