package client

import (
	"bytes"
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// cluster holds the connections to a network's keepers.
type cluster struct {
	network   *pb.Network
	networkID []byte
	dial      dialFunc
	noProxy   bool
	// direct is set if the keepers are called even where there are relays.
	direct bool
	seeker seeker
	// watchedAt is when a Watch was last begun.
	watchedAt atomic.Pointer[time.Time]

	// closed is set from a Client.Close, which fires onClose, until the next call.
	closed  atomic.Bool
	onClose wake.Signal

	members  atomic.Pointer[members]
	changing sync.Mutex
	onChange wake.Signal
	leaving  leavers
	// listed is the members of the network file.
	listed *members
	// founders is the roster of the genesis, if the client was given that.
	founders atomic.Pointer[pb.Roster]

	confirmation confirmation

	downloads downloads
}

// members is one generation of the roster, and one of the list of relays. It is immutable.
type members struct {
	roster *pb.Roster
	relays *pb.RelayList
	// signedRoster is the whole roster with its signatures, or nil if it is the network file's.
	signedRoster *pb.Roster
	// formerRelays are the addresses of the last relays, while the list is empty. The keepers' ports may still be private.
	formerRelays []string
	// direct are the keepers' endpoints. Calls are routed among endpoints: the relays', or else the same.
	direct, endpoints []*endpoint
	// sites are the last that the client has seen, since anyone can strip them from a list. placed follows from them.
	sites  *pb.Sites
	placed placement
}

func newCluster(network *pb.Network, options Options) *cluster {
	c := &cluster{network: network, networkID: protocol.NetworkID(network), dial: options.Dial, noProxy: options.NoProxy, direct: options.Direct}
	if c.dial == nil {
		c.dial = new(net.Dialer).DialContext
	}
	c.watchedAt.Store(new(time.Now()))
	c.listed = c.membersOf(protocol.ListedRoster(network), network.GetRelays(), new(members))
	c.members.Store(c.listed)
	return c
}

// learn follows a roster that supersedes the client's, if the keepers have certified that it is in force.
func (c *cluster) learn(roster *pb.Roster) {
	supersedes := func(held *pb.Roster) bool { return protocol.Supersedes(roster, held) }
	if supersedes(c.members.Load().roster) && protocol.CheckRoster(c.network, roster) == nil {
		c.followRoster(roster, supersedes)
	}
}

func (c *cluster) followRoster(roster *pb.Roster, replaces func(held *pb.Roster) bool) {
	listed := protocol.ListedRoster(WithRoster(c.network, roster))
	listed.InForce = roster.GetInForce()
	c.follow(func(old *members) *members {
		if !replaces(old.roster) {
			return old
		}
		next := c.membersOf(listed, old.relays, old)
		next.signedRoster = roster
		return next
	})
}

// knownGeneration returns that of the client's roster. It is 0, so that servers send theirs, if that
// roster may not be in force, or if the list of relays is signed by a later key of the operator's.
func (c *cluster) knownGeneration() uint64 {
	now := c.members.Load()
	if protocol.MayBeWaiting(now.roster) || len(now.roster.GetSuccessions()) < len(now.relays.GetSuccessions()) {
		return 0
	}
	return now.roster.GetGeneration()
}

// follow puts changed members in force. The change returns the old ones if another call has brought later ones meanwhile.
func (c *cluster) follow(change func(old *members) *members) {
	c.changing.Lock()
	defer c.changing.Unlock()
	old := c.members.Load()
	next := change(old)
	if next == old {
		return
	}
	c.members.Store(next)
	c.onChange.Fire()
	old.closeAllBut(next)
}

// closeAllBut drops the idle connections of the endpoints that the next members lack.
func (m *members) closeAllBut(next *members) {
	staying := next.all()
	for _, e := range m.all() {
		if !slices.Contains(staying, e) {
			e.closeIfIdle()
		}
	}
}

// membersOf keeps the endpoints that stay.
func (c *cluster) membersOf(roster *pb.Roster, relays *pb.RelayList, old *members) *members {
	next, existing := &members{roster: roster, relays: relays, signedRoster: old.signedRoster}, old.all()
	next.sites = cmp.Or(relays.GetSites(), old.sites)
	keepOrMake := func(t target) *endpoint {
		same := func(e *endpoint) bool {
			return e.id == t.id && e.relay == t.relay && e.address == t.address && bytes.Equal(e.key, t.key)
		}
		if i := slices.IndexFunc(existing, same); i >= 0 {
			return existing[i]
		}
		return c.newEndpoint(t)
	}
	for _, keeper := range roster.GetKeepers() {
		next.direct = append(next.direct, keepOrMake(target{id: keeper.GetId(), address: keeper.GetAddress(), key: keeper.GetKey()}))
	}
	if !c.direct && len(relays.GetRelays()) == 0 {
		next.formerRelays = slices.Clone(old.formerRelays)
		for _, relay := range old.relays.GetRelays() {
			next.formerRelays = append(next.formerRelays, relay.GetAddress())
		}
	}
	for _, relay := range relays.GetRelays() {
		if !c.direct {
			next.endpoints = append(next.endpoints, keepOrMake(relayTarget(relay)))
		}
	}
	if len(next.endpoints) == 0 {
		next.endpoints = next.direct
	}
	next.place()
	return next
}

func (c *cluster) newEndpoint(t target) *endpoint {
	return &endpoint{link: link{target: t, cluster: c, heard: &arrivals{born: time.Now()}}}
}

// relaysASlowdown is how many relays a network may have before its clients look for lost ones more slowly.
const relaysASlowdown = 16

// slowdown returns the factor by which a client spaces its keep-alives, repeated dials and probes of other relays. It
// holds the whole network's rate of those steady. Otherwise they fill the relays' links, and each lost packet causes more.
func (c *cluster) slowdown() time.Duration {
	return time.Duration(max(len(c.members.Load().endpoints)/relaysASlowdown, 1))
}

// all returns every endpoint, some perhaps twice.
func (m *members) all() []*endpoint { return slices.Concat(m.direct, m.endpoints) }

// relayed reports whether calls are routed among relays.
func (m *members) relayed() bool { return m.endpoints[0].relay }

func (m *members) find(keeper uint64) *endpoint {
	for _, e := range m.direct {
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
	next.Successions = protocol.Longest(roster.GetSuccessions(), network.GetSuccessions())
	next.Keepers = proto.CloneOf(roster).GetKeepers()
	for _, keeper := range next.GetKeepers() {
		if listed := protocol.FindKeeper(network.GetKeepers(), keeper.GetId()); listed != nil {
			keeper.Address, keeper.PeerAddress = listed.GetAddress(), listed.GetPeerAddress()
		}
	}
	return next
}
