package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/hedge"
)

const (
	// A move costs a handshake, so a client that has just moved puts up with refusals for moveEvery. That outlasts
	// most elections. It does not grow, or hosts would be slow to find the majority that serves after an outage.
	moveEvery = 1200 * time.Millisecond
	// returnAfter is how long, at most, a client waits before it tries to go back to its first choice.
	// By then the trouble that moved it, and perhaps all other clients, is over.
	returnAfter = 2 * time.Minute
)

// route chooses the one endpoint that gets a client's calls, its home.
type route struct {
	cluster *cluster
	spread  []byte
	// probing is set while probes are raced for an abandoned call.
	probing atomic.Bool
	// stranded is set from when no server takes a dial until one speaks. Then all hosts dial at once.
	stranded atomic.Bool
	paths    paths

	mu sync.Mutex
	// order is the endpoints of members, the first choice first. The route is a user of home's link.
	members *members
	order   []*endpoint
	home    *endpoint
	// shunned are keepers that order leaves out.
	shunned []uint64
	// returnAt is when to try the first choice again, if that is not home.
	returnAt time.Time
	// stay is how long the client puts up with refusals, from refusedAt on. An answer resets both.
	stay      time.Duration
	refusedAt time.Time
	// overload and owed let calls add up whose deadlines are short: home has refused them, or has kept them waiting. An answer resets both.
	overload overloadStay
	owed     time.Duration
	// atHome ends when the client leaves its home.
	atHome    context.Context
	leaveHome context.CancelFunc

	pace   hedge.Pace
	hedges hedge.Budget
	// Calls that are late together share the token that was taken for paidFor at paidAt.
	paidFor *endpoint
	paidAt  time.Time
}

// current returns the client's home.
func (r *route) current() *endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	if r.home != r.order[0] && time.Now().After(r.returnAt) {
		r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
		// Without this, a rolling restart would leave the loads uneven for good.
		go r.moveIfPrompt(r.home, r.order[0], silenceLimit)
	}
	return r.home
}

// moveIfPrompt moves the client from one endpoint to another, if that connects and says that it is ready within limit.
func (r *route) moveIfPrompt(from, to *endpoint, limit time.Duration) {
	to.use()
	defer to.release()
	if r.current() == from && to.probe(limit) == nil {
		r.move(from, to)
	}
}

// followRoster ranks the endpoints by a hash of the client's own, so the clients of a lost one spread evenly over the rest.
func (r *route) followRoster() {
	members := r.cluster.members.Load()
	if members == r.members {
		return
	}
	rank := make(map[*endpoint]uint64, len(members.endpoints))
	for _, e := range members.endpoints {
		sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, e.id), r.spread...))
		rank[e] = binary.BigEndian.Uint64(sum[:])
	}
	r.members = members
	r.order = slices.SortedFunc(slices.Values(r.withoutShunned(members.endpoints)), func(a, b *endpoint) int { return cmp.Compare(rank[a], rank[b]) })
	r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
	if !slices.Contains(r.order, r.home) {
		r.setHome(r.order[0])
	}
}

// others returns the endpoints that follow e in the client's order, with those lately beaten last.
func (r *route) others(e *endpoint) []*endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	at := slices.Index(r.order, e)
	var sound, beaten []*endpoint
	for _, other := range slices.Concat(r.order[at+1:], r.order[:max(at, 0)]) {
		if other.avoided() {
			beaten = append(beaten, other)
		} else {
			sound = append(sound, other)
		}
	}
	return append(sound, beaten...)
}

// warm returns those of the others that are not avoided, and need no handshake.
func (r *route) warm(e *endpoint) []*endpoint {
	return slices.DeleteFunc(r.others(e), func(other *endpoint) bool { return other.avoided() || !other.connected() })
}

// leaveForWarm moves to a warm endpoint, if there is one and the client has a hedge to spend on it.
func (r *route) leaveForWarm(e *endpoint) (left bool) {
	warm := r.warm(e)
	if len(warm) == 0 || r.current() != e {
		return false
	}
	paid, _ := r.payForHedge(time.Now(), warm[0])
	if paid {
		r.move(e, warm[0])
	}
	return paid
}

func (e *endpoint) avoid() { e.beatenAt.Store(new(time.Now())) }

// avoided reports whether the endpoint was lately beaten. Going back to it may cost a hedge.
func (e *endpoint) avoided() bool {
	at := e.beatenAt.Load()
	return at != nil && time.Since(*at) < hedge.LostEvery
}

// history is what a route knows that bears on the next call to an endpoint.
type history struct {
	pace    hedge.Pace
	servers int
	// owed is how long the endpoint has kept abandoned calls waiting.
	owed time.Duration
	// moved is set if the client has had no answer since it last moved.
	moved, stranded bool
	slowdown        time.Duration
}

func (r *route) history(e *endpoint) history {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := history{pace: r.pace, servers: len(r.cluster.members.Load().endpoints), moved: r.stay > 0, stranded: r.stranded.Load(), slowdown: r.cluster.slowdown()}
	if r.home == e && !r.probing.Load() {
		h.owed = r.owed
	}
	return h
}

func (r *route) noteAnswerTime(took time.Duration, unbeaten bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pace.Note(took, unbeaten)
}

// noteOwed adds the wait of an abandoned call, and reports whether the caller is to race probes. The first since an answer does.
func (r *route) noteOwed(e *endpoint, waited time.Duration) (probe bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home != e {
		return false
	}
	r.owed = min(r.owed+waited, hedge.Limit/2)
	return r.owed <= waited && r.probing.CompareAndSwap(false, true)
}

// payForHedge returns the time from which a hedge may go to an endpoint. If that has come, it reports whether it took a token.
func (r *route) payForHedge(now time.Time, e *endpoint) (paid bool, readyAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paidFor == e && now.Sub(r.paidAt) < hedge.LeastDelay || e.inDial() {
		return false, now
	}
	if readyAt := r.hedges.ReadyAt(); now.Before(readyAt) {
		return false, readyAt
	}
	r.hedges.Take(now)
	r.paidFor, r.paidAt = e, now
	return true, now
}

func (r *route) refundHedge() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hedges.GiveBack()
}

// noteAnswer notes that an endpoint has served a call.
func (r *route) noteAnswer(e *endpoint) {
	r.stranded.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == e {
		r.stay, r.refusedAt = 0, time.Time{}
		r.overload, r.owed = overloadStay{}, 0
	}
}

// noteRefusal notes that an endpoint cannot serve, and returns since when, and how long the client is to stay.
func (r *route) noteRefusal(e *endpoint) (since time.Time, stay time.Duration) {
	r.stranded.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == e && r.refusedAt.IsZero() {
		r.refusedAt = time.Now()
	}
	return r.refusedAt, r.stay
}

// noteOverload notes that an endpoint has had no room for a call, and reports whether it has served none for a whole stay.
func (r *route) noteOverload(e *endpoint) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.home == e && r.overload.refused(time.Now(), e, overloadLimit)
}

// leave moves to the next endpoint, unless another call has left e already.
func (r *route) leave(e *endpoint) {
	if others := r.others(e); len(others) > 0 {
		r.move(e, others[0])
	}
}

// move is leave, to a given endpoint.
func (r *route) move(from, to *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home != from || to == from || !slices.Contains(r.order, to) {
		return
	}
	r.setHome(to)
	r.stay, r.refusedAt = moveEvery, time.Time{}
	r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
}

// setHome lets the old home's connection close once its calls have ended.
func (r *route) setHome(e *endpoint) {
	e.use()
	if r.home != nil {
		r.leaveHome()
		r.home.release()
	}
	r.home, r.owed = e, 0
	r.atHome, r.leaveHome = context.WithCancel(context.Background())
}

// changes returns a channel that is closed when the client next moves.
func (r *route) changes() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	return r.atHome.Done()
}

// afterLeaving calls f once e is not the client's home, as context.AfterFunc does.
func (r *route) afterLeaving(e *endpoint, f func()) (stop func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home != e {
		return func() bool { return false }
	}
	return context.AfterFunc(r.atHome, f)
}

// demote makes an endpoint the last choice until the members change, and returns the first choice.
func (r *route) demote(e *endpoint) (first *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := slices.Index(r.order, e); at >= 0 {
		r.order = append(slices.Delete(r.order, at, at+1), e)
	}
	return r.order[0]
}
