package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// seeker is the search for a later list of relays, in case all that the client knows are gone.
// It is made once no relay has served the client for DefaultPatience, unless the last search is still current.
type seeker struct {
	// unservedAt is when a relay first failed after the last answer, or nil.
	unservedAt atomic.Pointer[time.Time]
	// served is set by each call that succeeds, and cleared when a search is due.
	served atomic.Bool
	// hosts is how many clients may search at once.
	hosts atomic.Int64

	mu       sync.Mutex
	soughtAt time.Time
	// done is closed when the last search is no longer worth waiting for.
	done chan struct{}
}

// mayBeOutdated reports whether a later list of relays could explain an endpoint's failure. It could for
// a keeper that cannot be reached if the last relay has been removed, since another may have been added since.
func (c *cluster) mayBeOutdated(e *endpoint) bool {
	return e.relay || len(c.members.Load().formerRelays) > 0 && !e.connected()
}

// noteOutcome starts a search once relays have failed for long enough, however short each call's deadline is.
func (c *cluster) noteOutcome(e *endpoint, err error) {
	c.askIfStranger(e)
	if err == nil {
		c.seeker.served.Store(true)
	}
	since, reason := c.seeker.unservedAt.Load(), pb.ReasonOf(err)
	switch {
	case !c.mayBeOutdated(e) || reason != pb.Reason_REASON_UNAVAILABLE || errors.Is(err, errKeeperGone):
		if since != nil {
			c.seeker.unservedAt.Store(nil)
		}
	case since == nil:
		c.seeker.unservedAt.Store(new(time.Now()))
	case time.Since(*since) >= DefaultPatience:
		c.seek()
	}
}

// askIfStranger asks for the list where a relay's address has another server, without waiting for a search.
func (c *cluster) askIfStranger(e *endpoint) {
	last := e.strangerAskedAt.Load()
	if !e.hasStranger.Load() || last != nil && time.Since(*last) < currentFor || !e.strangerAskedAt.CompareAndSwap(last, new(time.Now())) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), schedule.Limit/2)
		defer cancel()
		c.askForRelays(ctx, c.newEndpoint(e.asStranger()))
	}()
}

func (t target) asStranger() target {
	return target{id: t.id, relay: true, address: t.address, stranger: true}
}

// callSearch is one call's part in the search.
type callSearch struct {
	// relays is the list that the call goes by, and done is closed once the search for a later one, if any, is over.
	relays   *pb.RelayList
	done     <-chan struct{}
	soughtAt time.Time
	silence  *time.Timer
}

// watch starts a search if nothing comes from the home of a call that is late.
func (s *callSearch) watch(r *run) {
	if s.silence == nil && !r.call.Sole {
		wait := DefaultPatience
		if r.call.Streamed {
			wait = max(wait, r.call.PathsAlone()) // a search dials too
		}
		c, home, due := r.client.cluster, r.client.route.current(), time.Now().Add(wait)
		s.silence = time.AfterFunc(wait, func() { c.judgeSilence(home, due) })
	}
}

// prolongs keeps a call whose patience is over going while a later list of relays may yet help it.
func (s *callSearch) prolongs(r *run) bool {
	c := r.client.cluster
	if r.call.Sole || pb.ReasonOf(r.last.err) != pb.Reason_REASON_UNAVAILABLE || errors.Is(r.last.err, errKeeperGone) || !c.mayBeOutdated(r.last.endpoint) {
		return false
	}
	if s.done == nil {
		s.done, s.soughtAt = c.seek(), time.Now()
	}
	select {
	case <-s.done:
		return false
	default:
		r.call.Prolong(time.Now().Add(schedule.LeastDelay))
		return time.Since(s.soughtAt) < schedule.Limit/2
	}
}

// judgeSilence draws no conclusion in a process that runs late, as the answer may lie unread. The call's failure will start a search.
func (c *cluster) judgeSilence(e *endpoint, due time.Time) {
	if runsOnTime(due) && c.mayBeOutdated(e) && time.Since(lane{endpoint: e}.facts().HeardAt) >= DefaultPatience && time.Since(lane{e, true}.facts().HeardAt) >= DefaultPatience {
		c.seek()
	}
}

// runsOnTime reports whether the process has come through its queue of goroutines soon after a timer was due.
func runsOnTime(due time.Time) bool {
	runtime.Gosched() // Go runs timers ahead of the network
	return time.Since(due) < schedule.LeastDelay
}

// seek starts a search unless there has just been one, and returns the latest one's done.
func (c *cluster) seek() <-chan struct{} {
	s := &c.seeker
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done == nil || time.Since(s.soughtAt) >= currentFor {
		done := make(chan struct{})
		s.soughtAt, s.done = time.Now(), done
		s.served.Store(false)
		go c.search(sync.OnceFunc(func() { close(done) }))
	}
	return s.done
}

// search asks one server after another, until a keeper has given the latest list or anybody a later one, or a call is served.
// It calls release when it ends, or once the last has had time to answer.
func (c *cluster) search(release func()) {
	defer release()
	before := c.members.Load()
	// A crowd's relays may only be busy with its own dials.
	time.Sleep(retry.Jitter(min(schedule.AllDials(int(c.seeker.hosts.Load())), currentFor)))
	ctx, found := context.WithTimeout(context.Background(), schedule.Limit/2)
	defer found()
	var asking sync.WaitGroup
	for _, t := range before.sourcesOfRelays() {
		if ctx.Err() != nil || c.seeker.served.Load() {
			break
		}
		e, failed := c.newEndpoint(t), make(chan struct{})
		asking.Go(func() {
			if latest := c.askForRelays(ctx, e); latest || c.members.Load().relays != before.relays {
				found()
			}
			close(failed)
		})
		wake.Sleep(ctx, schedule.LeastDelay, failed)
		// When a network is overloaded all its hosts search, and each further dial adds to the load.
		if now := (lane{endpoint: e}).facts(); before.relayed() && (now.Accepted || now.Connected) {
			wake.Sleep(ctx, silenceLimit, failed)
		}
	}
	defer time.AfterFunc(schedule.LongestQuiet, release).Stop()
	asking.Wait()
	// Calls that hang at a relay which is no longer listed, or at a keeper's private port, can now go elsewhere.
	staying := c.members.Load().endpoints
	for _, e := range before.endpoints {
		if (e.relay || !e.connected()) && !slices.Contains(staying, e) {
			e.hangUp()
		}
	}
}

// sourcesOfRelays returns any stranger at the address of a relay, and then the keepers, whose ports may
// well be closed. A stranger may be a relay which was listed there later, and the list that it gives is signed.
// The former relays come last. One of those may still run, or have a successor at its address.
func (m *members) sourcesOfRelays() (sources []target) {
	for _, e := range m.endpoints {
		if e.hasStranger.Load() {
			sources = append(sources, e.asStranger())
		}
	}
	for _, i := range rand.Perm(len(m.direct)) {
		sources = append(sources, m.direct[i].target)
	}
	for _, i := range rand.Perm(len(m.formerRelays)) {
		sources = append(sources, target{address: m.formerRelays[i]}.asStranger())
	}
	return sources
}

// askForRelays follows a server's list of relays, and reports whether that is known to be the latest.
// It hangs up on the endpoint.
func (c *cluster) askForRelays(ctx context.Context, e *endpoint) (latest bool) {
	defer e.hangUp()
	if !e.relay {
		answer, err := c.offerRelays(e.bind(ctx), new(pb.OfferRelaysRequest))
		return err == nil && !answer.GetStale()
	}
	request := &pb.AskRequest{KnownGeneration: c.knownGeneration(), KnownRelays: c.members.Load().relays.GetGeneration()}
	if reply, err := sendQuestion(e.bind(ctx), request); err == nil {
		c.followAll(&pb.Followed{Roster: reply.GetRoster(), Relays: reply.GetRelays()})
	}
	return false
}
