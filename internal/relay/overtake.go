package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	"kestrelgrid.example/assay/protocol"
)

// A keeper that is short of cores can be ready and yet answer late. Its posts would wait until their hosts
// left the relay, while other keepers stood idle. So a relay compares keepers.
const (
	// A batch is overtaken once it has had no answer for a delay, and a majority
	// of keepers have each answered a later one of its kind in a part in schedule.SlowFactor of its time.
	// That delay grows with the epoch's claims, up to longestDelay. In a crowd a sound keeper is often
	// a second behind the others, with its posts in the log already, and copies would only add to the load.
	longestDelay = 5 * time.Second
	// slowFor is how long its keeper then gets no batch that another can take.
	slowFor      = 5 * time.Second
	compareEvery = 200 * time.Millisecond
)

var errOvertaken = errors.New("other keepers answer much sooner")

// timing is when a batch was sent, and how long its first answer took.
type timing struct {
	sentAt time.Time
	took   time.Duration
}

// compared reports whether a batcher's batches show how fast a keeper is. Keepers may hold strangers' posts back on purpose.
func (b *batcher) compared() bool {
	return b.known && (b.kind == envelope.Post || b.kind == envelope.Opening || b.kind == envelope.Claim)
}

// compare returns the context for a batch, which ends if its keeper is found slow. The caller must call answered at each answer, and end at last.
func (b *batcher) compare(u *uplink) (ctx context.Context, answered func(), end context.CancelCauseFunc) {
	ctx, end = context.WithCancelCause(u.calls.Load())
	if !b.compared() {
		return ctx, func() {}, end
	}
	sentAt := time.Now()
	waiting, stopWaiting := context.WithCancel(ctx)
	var look func()
	look = func() {
		if waiting.Err() != nil {
			return
		}
		if b.relay.overtaken(u, b.kind, sentAt) {
			u.slowAt.Store(new(time.Now()))
		}
		if b.relay.passedOver(u) {
			end(errOvertaken)
			return
		}
		time.AfterFunc(compareEvery, look)
	}
	time.AfterFunc(compareEvery, look)
	return ctx, func() {
		if waiting.Err() == nil {
			u.latest[b.kind].Store(&timing{sentAt: sentAt, took: time.Since(sentAt)})
		}
		stopWaiting()
	}, end
}

// overtaken reports whether a batch that a keeper has not answered is overtaken. Keepers that are slow overtake none, so they stay a minority.
func (r *Relay) overtaken(u *uplink, kind envelope.Kind, sentAt time.Time) bool {
	keepers, delay, faster := *r.keepers.Load(), time.Since(sentAt), 0
	for _, other := range keepers {
		latest := other.latest[kind].Load()
		if other != u && other.fit() && latest != nil && latest.sentAt.After(sentAt) && latest.took*schedule.SlowFactor < delay {
			faster++
		}
	}
	return delay >= r.delay() && faster > len(keepers)/2
}

// delay is longer from the seal on, when openings make keepers busy, and are dear to send again.
func (r *Relay) delay() time.Duration {
	return min(schedule.LeastDelay+time.Duration(protocol.SealedClaims(r.state.Load().epoch.GetSeal()))*schedule.QueueAnOpening, longestDelay)
}

// passOverDeposed passes over the leader of an earlier term than one in which a keeper is ready. It may be cut off, and hold its calls.
func (r *Relay) passOverDeposed(term uint64) {
	for _, u := range *r.keepers.Load() {
		if u.term.Load() < term && u.leads.Load() {
			r.passOverIfAlone(u, time.Time{})
		}
	}
}

// compareLog passes over a keeper that has not applied what a majority had a delay ago, as it answers a post only then.
func (r *Relay) compareLog(u *uplink, askedAt time.Time) {
	if u.applied.Load() < u.goal {
		if askedAt.Sub(u.goalAt) < r.delay() {
			return
		}
		r.passOverIfAlone(u, u.goalAt)
	}
	applied := []uint64{u.applied.Load()} // it may not be listed yet
	for _, other := range *r.keepers.Load() {
		if other != u {
			applied = append(applied, other.applied.Load())
		}
	}
	slices.Sort(applied)
	u.goal, u.goalAt = applied[(len(applied)-1)/2], time.Now()
}

// passOverIfAlone passes a keeper over if a majority has said since a time that it is ready.
func (r *Relay) passOverIfAlone(u *uplink, since time.Time) {
	r.passOverIfMost(u, func(other *uplink) bool { return other.fit() && sentAfter(other.probed.Load(), since) })
}

func sentAfter(probe *timing, at time.Time) bool { return probe != nil && probe.sentAt.After(at) }

// passOverIfMost ends a keeper's calls, so that others get them, if a majority does better. Slow keepers do not count, so they stay a minority.
func (r *Relay) passOverIfMost(u *uplink, doesBetter func(*uplink) bool) {
	keepers, serving := *r.keepers.Load(), 0
	for _, other := range keepers {
		if other != u && !other.slow() && doesBetter(other) {
			serving++
		}
	}
	if serving <= len(keepers)/2 {
		return
	}
	wasSlow := u.slow()
	u.slowAt.Store(new(time.Now()))
	if !wasSlow {
		u.endCalls(errOvertaken)
	}
}

func (u *uplink) slow() bool {
	at := u.slowAt.Load()
	return at != nil && time.Since(*at) < slowFor
}

func (u *uplink) fit() bool { return u.rank() == ready }

// passedOver reports whether a keeper is slow, and another can take its work.
func (r *Relay) passedOver(u *uplink) bool { return u.slow() && r.leastBusy().rank() < outpaced }
