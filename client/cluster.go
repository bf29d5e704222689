package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// cluster holds the connections to a network's keepers.
type cluster struct {
	network   *pb.Network
	networkID []byte
	// transport is the model for each endpoint's own.
	transport *http.Transport

	members  atomic.Pointer[members]
	changing sync.Mutex
}

// members is one generation of the roster. It is immutable.
type members struct {
	generation uint64
	keepers    []*pb.Keeper
	endpoints  []*endpoint
}

func newCluster(network *pb.Network, secure *tls.Config, dial func(context.Context, string, string) (net.Conn, error)) *cluster {
	if dial == nil {
		dial = (&net.Dialer{Timeout: attemptLimit}).DialContext
	}
	c := &cluster{network: network, networkID: protocol.NetworkID(network), transport: &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: attemptLimit,
		ForceAttemptHTTP2:   true,
		// This bounds handshakes under way: without it each waiting call makes its
		// own. A connection that is out of streams no longer counts.
		MaxConnsPerHost: 1,
		// Answers are mostly hashes, which do not compress.
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		// Pings only clear away dead connections. Calls leave them much sooner.
		HTTP2: &http.HTTP2Config{SendPingTimeout: attemptLimit},
	}}
	// The file stands for the first roster, so that it can give a proxy's address.
	c.members.Store(c.connect(new(members), 1, network.GetKeepers()))
	return c
}

// learn follows a change of keepers.
func (c *cluster) learn(roster *pb.Roster) {
	if roster.GetGeneration() <= c.members.Load().generation || protocol.CheckKeepers(roster.GetKeepers()) != nil {
		return
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	if old := c.members.Load(); roster.GetGeneration() > old.generation {
		c.members.Store(c.connect(old, roster.GetGeneration(), roster.GetKeepers()))
	}
}

// connect keeps the endpoints of keepers that have not moved.
func (c *cluster) connect(old *members, generation uint64, keepers []*pb.Keeper) *members {
	next := &members{generation: generation, keepers: keepers}
	for _, keeper := range keepers {
		e := old.find(keeper.GetId())
		if e == nil || e.address != keeper.GetAddress() {
			e = newEndpoint(keeper, c.transport.Clone())
		}
		next.endpoints = append(next.endpoints, e)
	}
	return next
}

func (m *members) find(keeper uint64) *endpoint {
	for _, e := range m.endpoints {
		if e.id == keeper {
			return e
		}
	}
	return nil
}

// route returns the keepers to try, best first. Each client ranks them by a
// hash of its own, so the clients of a lost keeper spread evenly over the
// rest, and go back to it once it is well.
//
// After an election, the first keeper to answer would get the calls of all
// clients that share the connections. So a call that has found every keeper
// failing starts afresh, from its own first choice.
func (m *members) route(spread []byte, afresh bool) []*endpoint {
	type ranked struct {
		*endpoint
		health health
		rank   uint64
	}
	ranks := make([]ranked, 0, protocol.MaxKeepers)
	for _, e := range m.endpoints {
		var input [64]byte
		sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(input[:0], e.id), spread...))
		h := e.review()
		if afresh && h == failing {
			h = well
		}
		ranks = append(ranks, ranked{e, h, binary.BigEndian.Uint64(sum[:])})
	}
	slices.SortFunc(ranks, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.health, b.health), cmp.Compare(a.rank, b.rank))
	})
	route := make([]*endpoint, 0, len(ranks))
	for _, r := range ranks {
		// Trying a silent keeper takes seconds, in which the others may elect a leader.
		if r.health != silent || ranks[0].health == silent {
			route = append(route, r.endpoint)
		}
	}
	return route
}
