package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/frames"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// noteLimit is how long a note, or the copy of a closing post, may take to reach a server. By then the seal is past.
const noteLimit = 3 * time.Second

const mostPaths = 3

// noteWork is what one note takes a relay that has half a core, with its share of the batches to keepers.
// A server with more hosts has more cores, so they take it at most longestBurst.
const noteWork, longestBurst = 35 * time.Microsecond, 350 * time.Millisecond

// PostNote raises a claim just before the seal. It sends the note once by each of a host's paths, and
// returns when one server has it. That promises nothing: only the seal shows whether the note counted.
// A slower copy may read the request after the call has returned.
func (c *Client) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	return byAllPaths(ctx, c, func(ctx context.Context, by *Client) (*pb.PostNoteResponse, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteLimit)
		defer cancel()
		if _, chosen := by.sole(); !chosen {
			by = by.pinnedTo(by.route.current())
		}
		// A relay is called as a keeper is, since there is no answer to sign.
		return callOne(ctx, by, r, 0, func(ctx context.Context, _ *endpoint) (*pb.PostNoteResponse, error) {
			response := new(pb.PostNoteResponse)
			return response, callForUnsigned(ctx, api.NodeServicePostNoteProcedure, r, response)
		})
	})
}

// PostNote asks for no answer if the host's paths speak frames. In a crowd that halves what a note costs its relay.
func (s *HostSession) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	paths, _ := s.paths()
	var connections []*frames.Client
	for _, e := range paths {
		connections = append(connections, e.frames())
	}
	if slices.Contains(connections, nil) || s.namesKeeper() {
		return s.Client.PostNote(ctx, r)
	}
	var failure error
	for _, framed := range connections {
		failure = cmp.Or(failure, framed.Tell(api.NodeServicePostNoteProcedure, r))
	}
	if failure != nil {
		return s.Client.PostNote(ctx, r)
	}
	return new(pb.PostNoteResponse), nil
}

// NoteWay returns what a note must allow for. trip is how long the last reading of the clocks took, or 0. That goes a note's way
// and waits for no log, and no server can shorten it. burst is how long a server takes over one note of each of its hosts.
func (c *Client) NoteWay() (trip, burst time.Duration) {
	return time.Duration(c.signed.lastReading.Load()), c.burst()
}

// burst returns how long a server takes over one small message to or from each of its hosts.
func (c *Client) burst() time.Duration {
	hosts, servers := c.signed.hosts(), len(c.cluster.members.Load().endpoints)
	hostsAServer := hosts * schedule.Paths(hosts, servers) / max(servers, 1)
	return min(time.Duration(hostsAServer)*noteWork, longestBurst)
}

// byAllPaths makes a call for which any wait is lost pay, and a copy by each other path that is connected.
// It returns the first answer, or else the call's error. The copies go on, since the answer may be false.
func byAllPaths[R proto.Message](ctx context.Context, c *Client, post func(context.Context, *Client) (R, error)) (none R, _ error) {
	ways := []*Client{c}
	for _, e := range c.choices(true)[1:] {
		if len(ways) < mostPaths && !c.namesKeeper() && e.connected() {
			ways = append(ways, c.pinnedTo(e))
		}
	}
	outcomes := make(chan opinion[R], len(ways))
	for _, way := range ways {
		go func() {
			limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteLimit)
			defer cancel()
			if way == c {
				limited = ctx
			}
			o := opinion[R]{way: way}
			o.answer, o.keeper, o.err = whoAnswers(limited, way, post)
			outcomes <- o
		}()
	}
	var own opinion[R]
	for range ways {
		select {
		case o := <-outcomes:
			if o.err == nil || o.way == c && o.counts() {
				return o.give(ctx)
			} else if o.way == c {
				own = o
			}
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	return own.give(ctx)
}
