package client

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/schedule"
)

// returnAfter is how long, at most, a client waits before it tries to go back to its first choice.
// By then the trouble that moved it, and perhaps all other clients, is over.
const returnAfter = 2 * time.Minute

// route has a client's paths: its home, which gets its calls, and for a host one or two spares in other sites. It is a user of their links.
type route struct {
	cluster *cluster
	spread  []byte
	// seeking is set while a better home is sought for the successors of an abandoned call. streamed is set once the paths have streams.
	seeking, streamed atomic.Bool
	changed           wake.Signal

	mu sync.Mutex
	// order is the endpoints of members, the first choice first, without the keepers that are shunned.
	members *members
	order   []*endpoint
	shunned []uint64
	home    *endpoint
	// spares are the other paths, of which it keeps as many as are wanted.
	spares []*endpoint
	wanted int
	// returnAt is when to try the first choice again, if that is not home.
	returnAt time.Time
	// runs are the calls under way, which share the memory.
	runs   map[*run]bool
	memory schedule.Memory
	// branches are the routes of the questions that it has under way for further keepers. They leave its home when it does.
	branches map[*route]bool
}

// newRoute returns a route that leaves out some keepers.
func newRoute(c *cluster, spread []byte, shunned []uint64) *route {
	return &route{cluster: c, spread: spread, shunned: shunned, runs: map[*run]bool{}, branches: map[*route]bool{}}
}

func (r *route) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// current returns the client's home.
func (r *route) current() *endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	return r.home
}

// paths returns a host's paths, the home first, and a channel that is closed when they change. It is for their streams.
func (c *Client) paths() (servers []*endpoint, changed <-chan struct{}) {
	c.route.streamed.Store(true)
	changed = c.route.changed.Wait()
	// Until it has heard of the crowd, a client may be one of many.
	hosts := cmp.Or(c.signed.hosts(), math.MaxInt32)
	return c.route.keepPaths(schedule.Paths(hosts, len(c.cluster.members.Load().endpoints))), changed
}

// keepPaths returns so many paths, the home first, and keeps them from now on.
func (r *route) keepPaths(count int) []*endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	if r.wanted != count-1 {
		r.wanted = count - 1
		r.setPaths(r.home)
	}
	return slices.Concat([]*endpoint{r.home}, r.spares)
}

// keepSpare returns the paths, with at least one spare if there is another server.
func (r *route) keepSpare() []*endpoint {
	count := 2
	r.locked(func() { count = max(count, 1+r.wanted) })
	return r.keepPaths(count)
}

// followRoster ranks the endpoints by a hash of the client's own, so the clients of a lost one spread evenly over the rest. It also goes back to the first choice.
func (r *route) followRoster() {
	if members := r.cluster.members.Load(); members != r.members {
		rank := make(map[*endpoint]uint64, len(members.endpoints))
		for _, e := range members.endpoints {
			sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, e.id), r.spread...))
			rank[e] = binary.BigEndian.Uint64(sum[:])
		}
		r.members, r.returnAt = members, time.Now().Add(retry.Jitter(returnAfter))
		r.order = slices.SortedFunc(slices.Values(r.withoutShunned(members.endpoints)), func(a, b *endpoint) int { return cmp.Compare(rank[a], rank[b]) })
		r.setPaths(r.order[max(slices.Index(r.order, r.home), 0)])
	}
	if r.home != r.order[0] && time.Now().After(r.returnAt) {
		r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
		// Without this, a rolling restart would leave the loads uneven for good.
		go r.moveIfPrompt(r.home, r.order[0], silenceLimit)
	}
}

// moveIfPrompt moves the client from one endpoint to another, if that connects and says that it is ready within limit.
func (r *route) moveIfPrompt(from, to *endpoint, limit time.Duration) {
	to.use()
	defer to.release()
	if r.current() == from && to.probe(limit) == nil {
		r.move(from, to)
	}
}

// choices returns the endpoints that may answer a call: the home, and if all is set, the others.
func (c *Client) choices(all bool) []*endpoint {
	if sole, _ := c.sole(); sole != nil {
		return []*endpoint{sole}
	}
	r := c.route
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	if !all {
		return []*endpoint{r.home}
	}
	others := r.others(r.home)
	// A handshake is what a copy costs most.
	slices.SortStableFunc(others, firstIf(func(e *endpoint) bool { return e.connected() && !e.avoided() }))
	return slices.Insert(others, 0, r.home)
}

// others returns the endpoints that follow e in the client's order. Those in other sites come first, and those that were lately left last.
func (r *route) others(e *endpoint) []*endpoint {
	at := slices.Index(r.order, e)
	others := slices.Concat(r.order[at+1:], r.order[:max(at, 0)])
	slices.SortStableFunc(others, firstIf(func(other *endpoint) bool { return !r.members.placed.isNear(e, other) }))
	slices.SortStableFunc(others, firstIf(func(other *endpoint) bool { return !other.avoided() }))
	return others
}

// firstIf returns an order in which those come first that have a property.
func firstIf[T any](has func(T) bool) func(a, b T) int {
	rank := func(v T) int {
		if has(v) {
			return 0
		}
		return 1
	}
	return func(a, b T) int { return rank(a) - rank(b) }
}

// move changes the home, unless another call has done so already.
func (r *route) move(from, to *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home != from || to == from || !slices.Contains(r.order, to) {
		return
	}
	from.avoid()
	if !slices.Contains(r.spares, to) {
		r.setPaths(to)
		return
	}
	// To choose the spares anew, by their distance from this home, could cost a dial.
	r.usePaths(slices.Concat([]*endpoint{to}, slices.DeleteFunc(slices.Clone(r.spares), func(e *endpoint) bool { return e == to }), []*endpoint{from}))
}

// fault replaces a server that has lied, or whose stream has ended or fallen behind. The calls that wait there go on elsewhere at once.
func (r *route) fault(e *endpoint) {
	e.faultAt.Store(new(time.Now()))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followRoster()
	home := r.home
	if others := r.others(e); e == home && len(others) > 0 {
		home = slices.Concat(r.spares, others)[0]
	}
	r.setPaths(home)
}

// leaveIdle leaves a home that has served no call since a time, for a token, and reports whether it has.
func (r *route) leaveIdle(home *endpoint, since time.Time) bool {
	r.mu.Lock()
	leaves := r.home == home && len(r.order) > 1 && r.memory.ServedAt.Before(since) && r.memory.Budget.Take(time.Now())
	r.mu.Unlock()
	if leaves {
		r.fault(home)
	}
	return leaves
}

// setPaths takes a home, and spares that are sound and in further sites: its present paths if it can.
func (r *route) setPaths(home *endpoint) {
	was, paths := slices.Concat([]*endpoint{r.home}, r.spares), []*endpoint{home}
	if r.wanted > 0 {
		others := r.others(home)
		slices.SortStableFunc(others, firstIf(func(e *endpoint) bool { return slices.Contains(was, e) && !isRecent(e.faultAt.Load()) }))
		for len(paths) <= r.wanted && len(others) > 0 {
			at := max(slices.IndexFunc(others, func(e *endpoint) bool { return r.addsSite(paths, e) }), 0)
			paths, others = append(paths, others[at]), slices.Delete(others, at, at+1)
		}
	}
	r.usePaths(paths)
}

// usePaths takes a home and its spares. Each other connection closes once its calls have ended.
func (r *route) usePaths(paths []*endpoint) {
	home, was := paths[0], slices.Concat([]*endpoint{r.home}, r.spares)
	if slices.Equal(paths, was) {
		return
	}
	for _, e := range paths {
		e.use()
	}
	for _, e := range was {
		if e != nil {
			e.release()
		}
	}
	if home != r.home {
		r.returnAt = time.Now().Add(retry.Jitter(returnAfter))
		for branch := range r.branches {
			branch.move(r.home, home)
		}
	}
	r.home, r.spares = home, paths[1:]
	r.changed.Fire()
	for run := range r.runs {
		go run.look()
	}
}

// addsSite reports whether a server is sound, and in another site than some paths. Where one site has most servers, only some hosts may take the others.
func (r *route) addsSite(paths []*endpoint, e *endpoint) bool {
	return !isRecent(e.faultAt.Load()) && !slices.ContainsFunc(paths, func(path *endpoint) bool { return r.members.placed.mayBeNear(path, e) })
}

// demote makes an endpoint the last choice until the members change, and returns the first choice.
func (r *route) demote(e *endpoint) (first *endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := slices.Index(r.order, e); at >= 0 {
		r.order = append(slices.Delete(r.order, at, at+1), e)
	}
	// A client that has left it has no cause to move again.
	if at := slices.Index(r.order, r.home); at >= 0 && r.home != e {
		r.order = slices.Insert(slices.Delete(r.order, at, at+1), 0, r.home)
	}
	return r.order[0]
}
