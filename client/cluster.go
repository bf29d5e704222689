package client

import (
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// cluster holds the connections to a network's keepers.
type cluster struct {
	network   *pb.Network
	networkID []byte
	trust     *pki.Trust
	dial      dialFunc

	members  atomic.Pointer[members]
	changing sync.Mutex
}

// members is one generation of the roster. It is immutable.
type members struct {
	generation uint64
	keepers    []*pb.Keeper
	endpoints  []*endpoint
}

func newCluster(network *pb.Network, trust *pki.Trust, dial dialFunc) *cluster {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	c := &cluster{network: network, networkID: protocol.NetworkID(network), trust: trust, dial: dial}
	c.members.Store(c.membersOf(network, new(members)))
	return c
}

// learn follows a later roster, if the operator has signed it.
func (c *cluster) learn(roster *pb.Roster) {
	if roster.GetGeneration() <= c.members.Load().generation || protocol.CheckRoster(c.network, roster) != nil {
		return
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	old := c.members.Load()
	if roster.GetGeneration() <= old.generation {
		return
	}
	next := c.membersOf(WithRoster(c.network, roster), old)
	c.members.Store(next)
	for _, e := range old.endpoints {
		if next.find(e.id) == nil {
			e.closeIfIdle()
		}
	}
}

// membersOf keeps the endpoints of the keepers that stay.
func (c *cluster) membersOf(network *pb.Network, old *members) *members {
	next := &members{generation: max(network.GetGeneration(), 1), keepers: network.GetKeepers()}
	for _, t := range keeperTargets(next.keepers, c.trust) {
		e := old.find(t.id)
		if e == nil {
			e = newEndpoint(t, c.dial)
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

// WithRoster returns a copy of a network that lists a roster's keepers. Those that it
// lists already keep their addresses, which may be a proxy's: a keeper itself never moves.
func WithRoster(network *pb.Network, roster *pb.Roster) *pb.Network {
	next := proto.CloneOf(network)
	next.Generation = roster.GetGeneration()
	next.Keepers = proto.CloneOf(roster).GetKeepers()
	for _, keeper := range next.GetKeepers() {
		if listed := protocol.FindKeeper(network.GetKeepers(), keeper.GetId()); listed != nil {
			keeper.Address, keeper.PeerAddress = listed.GetAddress(), listed.GetPeerAddress()
		}
	}
	return next
}
