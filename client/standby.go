package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/stack"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/hedge"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Urgently marks a Watch or a PostClaim for which even a hedge would come too late, as each lost moment is lost pay.
// It goes to further servers at once, if they have room for that. An urgent Watch makes the connections for that, and keeps them.
// A slower copy may read the request after the call has returned.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgent{}, true) }

type urgent struct{}

// paths are the servers that get urgent calls: the client's home and its standbys. It is a user of their links.
type paths struct {
	mu      sync.Mutex
	servers []*endpoint
}

// renew replaces the standbys that have failed, if there are better ones. Servers in further sites come first.
func (p *paths) renew(r *route, hosts int) {
	home := r.current()
	others := r.others(home)
	placed := r.cluster.members.Load().placed
	wanted, distantFirst := hedge.Paths(hosts, 1+len(others)), placed.distantFrom(home, others)
	p.mu.Lock()
	defer p.mu.Unlock()
	sound := slices.DeleteFunc(slices.Clone(p.servers), func(e *endpoint) bool { return e.avoided() || !slices.Contains(others, e) })
	var chosen []*endpoint
	choices := slices.SortedStableFunc(slices.Values(others), distantFirst)[:hedge.Choices(hosts, 1+len(others))-1]
	choices = slices.Concat(sound, slices.DeleteFunc(choices, (*endpoint).avoided))
	slices.SortStableFunc(choices, distantFirst)
	apart := placed.oneOfEachSite(slices.Concat([]*endpoint{home}, choices))
	for _, e := range slices.Concat(apart, choices[:min(len(choices), 1)], sound, others) {
		if wanted > 1 && len(chosen) < wanted && !slices.Contains(chosen, e) {
			e.use()
			chosen = append(chosen, e)
		}
	}
	for _, e := range p.servers {
		e.release()
	}
	p.servers = chosen
}

// standbys returns the paths that the route may still use, without its home.
func (p *paths) standbys(r *route) []*endpoint {
	others := r.others(r.current())
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(others, func(e *endpoint) bool { return !slices.Contains(p.servers, e) })
}

// standbyPace keeps polls from a standby that is behind with them. The home's answers set the pace of polls, so nothing
// else would slow them down, and a crowd's copies would pile up for ever. journal/bug-124-standbys-piled-up.md has the trace.
type standbyPace struct {
	mu sync.Mutex
	// owed has the time at which each copy that is under way falls due.
	owed []time.Time
	// restUntil follows an answer that came late.
	restUntil time.Time
}

// await notes a copy that is sent. The caller must say when it has ended.
func (p *standbyPace) await(dueAt time.Time) (ended func(answered bool)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed = append(p.owed, dueAt)
	return func(answered bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		at := slices.Index(p.owed, dueAt)
		p.owed = slices.Delete(p.owed, at, at+1)
		if late := time.Since(dueAt); answered && late > probeAfter {
			p.restUntil = time.Now().Add(hedge.Backlog(late))
		}
	}
}

func (p *standbyPace) isBehind() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	overdue := func(dueAt time.Time) bool { return time.Since(dueAt) > probeAfter }
	return slices.ContainsFunc(p.owed, overdue) || time.Now().Before(p.restUntil)
}

// callUrgently is call, unless a standby has a good answer first. A standby that loses goes on, so that one which hangs is found out.
func callUrgently[R proto.Message](ctx context.Context, c *Client, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	type outcome struct {
		answer R
		err    error
		by     []uint64
	}
	hosts, dueAt := c.signed.hosts(), time.Now().Add(wait)
	if wait > 0 {
		c.route.paths.renew(c.route, hosts)
	}
	standbys := c.route.paths.standbys(c.route)
	if len(standbys) == 0 {
		return callHome(ctx, c, request, wait, send)
	}
	outcomes := make(chan outcome, 1+len(standbys))
	// A standby that has failed is avoided once the home has answered, and before the next poll chooses its paths.
	// In an outage the home fails too, and another standby would do no better.
	failed := make(chan *endpoint, len(standbys))
	atHome, homeDone := context.WithCancel(context.Background())
	aside, abandon := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		stack.Grow()
		defer homeDone()
		ctx, heard := speakers.With(ctx)
		answer, err := callHome(ctx, c, request, wait, send)
		if err != nil {
			abandon()
		}
		for err == nil && len(failed) > 0 {
			(<-failed).avoid()
		}
		outcomes <- outcome{answer, err, heard.Keepers()}
	}()
	for _, e := range standbys {
		go func() {
			stack.Grow()
			// Only a poll dials, at a moment of its own.
			if !e.connected() && (wait == 0 || !wake.Sleep(atHome, rand.N(1+min(hedge.AllDials(hosts), wait)), nil)) {
				return
			}
			if wait > 0 && e.standby.isBehind() {
				return
			}
			ctx, heard := speakers.With(aside)
			ended := e.standby.await(dueAt)
			answer, err := callOnce(ctx, c, e, request, max(time.Until(dueAt), 0), send)
			ended(err == nil)
			if err == nil && isNews(request, answer) {
				outcomes <- outcome{answer, nil, heard.Keepers()}
			}
			if pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
				return
			}
			failed <- e
			if <-atHome.Done(); aside.Err() == nil {
				e.avoid() // it may have failed after the home's answer
			}
		}()
	}
	first := <-outcomes
	for _, keeper := range first.by {
		speakers.Note(ctx, keeper)
	}
	return first.answer, first.err
}

// isNews is false only for a Watch that has ended with no news. Then the home has the last word.
func isNews(request, answer proto.Message) bool {
	watch, isWatch := request.(*pb.WatchRequest)
	return !isWatch || answer.(*pb.WatchResponse).GetEpoch().GetRevision() > watch.GetAfterRevision()
}

func (s *signedState) hosts() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.crowd)
}
