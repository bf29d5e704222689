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
)

const (
	// A move costs a handshake, so a client that has just moved puts up with refusals for stayAfterMove. That outlasts
	// most elections. It does not grow, or hosts would be slow to find the majority that serves after an outage.
	stayAfterMove = 1200 * time.Millisecond
	// avoidFor is how long an endpoint that was found silent is passed over.
	avoidFor = 10 * time.Second
	// returnAfter is how long, at most, a client waits before it tries to go back to its first choice.
	// By then the trouble that moved it, and perhaps all other clients, is over.
	returnAfter = 2 * time.Minute
)

// route chooses the one endpoint that gets a client's calls, its home.
type route struct {
	cluster *cluster
	spread  []byte
	debt    atomic.Pointer[debt]
	// raced is set once rivals have been asked about a slow keeper, until a call gets a prompt answer.
	raced atomic.Bool

	mu sync.Mutex
	// order is the endpoints of members, the first choice first. The route is a user of home's link.
	members *members
	order   []*endpoint
	home    *endpoint
	// returnAt is when to try the first choice again, if that is not home.
	returnAt time.Time
	// stay is how long the client puts up with refusals, from refusedAt on. An answer resets both.
	stay      time.Duration
	refusedAt time.Time
	// overloadedAt is when home first refused a call as overloaded, and overloadMoves how many
	// endpoints have been left for that as calls ran out of time. An answer resets both.
	overloadedAt  time.Time
	overloadMoves int
	// atHome ends when the client leaves its home.
	atHome    context.Context
	leaveHome context.CancelFunc
	// trustedUntil is when the client may next ask a rival about a silent endpoint.
	trustedUntil time.Time
}

// current returns the client's home.
func (r *route) current() *endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	if r.home != r.order[0] && time.Now().After(r.returnAt) {
		r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
		// Without this, a rolling restart would leave the loads uneven for good.
		go r.moveIfPrompt(context.Background(), r.home, r.order[0], silenceLimit) //nolint:errcheck // it is tried again at returnAt
	}
	return r.home
}

// isHome is like current, but starts nothing.
func (r *route) isHome(e *endpoint) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.home == e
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
	r.order = slices.SortedFunc(slices.Values(members.endpoints), func(a, b *endpoint) int { return cmp.Compare(rank[a], rank[b]) })
	r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
	if !slices.Contains(r.order, r.home) {
		r.setHome(r.order[0])
	}
}

// others returns the endpoints that follow e in the client's order, with those lately found silent last.
func (r *route) others(e *endpoint) []*endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	at := slices.Index(r.order, e)
	var heard, silent []*endpoint
	for _, other := range slices.Concat(r.order[at+1:], r.order[:max(at, 0)]) {
		if other.avoided() {
			silent = append(silent, other)
		} else {
			heard = append(heard, other)
		}
	}
	return append(heard, silent...)
}

func (e *endpoint) avoided() bool {
	at := e.silentAt.Load()
	return at != nil && time.Since(*at) < avoidFor
}

// noteAnswer notes that an endpoint has served a call.
func (r *route) noteAnswer(e *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == e {
		r.stay, r.refusedAt = 0, time.Time{}
		r.overloadedAt, r.overloadMoves = time.Time{}, 0
	}
}

// noteRefusal notes that an endpoint cannot serve, and reports whether the client may leave it yet.
func (r *route) noteRefusal(e *endpoint) (mayLeave bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == e && r.refusedAt.IsZero() {
		r.refusedAt = time.Now()
	}
	return time.Since(r.refusedAt) >= r.stay
}

// noteOverload notes that an endpoint has had no room for a call.
func (r *route) noteOverload(e *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == e && r.overloadedAt.IsZero() {
		r.overloadedAt = time.Now()
	}
}

// leaveIfLongOverloaded holds a run of short calls to the limits of one long one, for an endpoint that has had room for none.
func (r *route) leaveIfLongOverloaded(e *endpoint) {
	r.mu.Lock()
	due := r.home == e && !r.overloadedAt.IsZero() && time.Since(r.overloadedAt) >= overloadLimit<<r.overloadMoves
	if due {
		r.overloadedAt, r.overloadMoves = time.Time{}, min(r.overloadMoves+1, overloadDoublings)
	}
	r.mu.Unlock()
	if due {
		r.leave(e)
	}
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
	r.stay, r.refusedAt = stayAfterMove, time.Time{}
	r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
}

// setHome lets the old home's connection close once its calls have ended.
func (r *route) setHome(e *endpoint) {
	e.use()
	if r.home != nil {
		r.leaveHome()
		r.home.release()
	}
	r.home, r.overloadedAt = e, time.Time{}
	r.atHome, r.leaveHome = context.WithCancel(context.Background())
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
