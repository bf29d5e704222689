package members

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	contactsPath = "/contacts/1"
	// rosterPath gives the last roster that the operator has ordered.
	rosterPath = "/roster/1"
	// rosterInForcePath gives the one in force, which during a change still has the keeper that leaves.
	rosterInForcePath = "/roster-in-force/1"
	// A keeper that has missed a change of roster asks the others every askInterval, and gives them askTimeout to answer.
	askInterval, askTimeout = time.Second, 3 * time.Second
)

func (g *Group) followAddresses(ctx context.Context) {
	for wake.Tick(ctx, rosterInterval, nil) {
		g.UpdateAddresses()
	}
}

// UpdateAddresses tells the transport which keepers to talk to, and where they are.
func (g *Group) UpdateAddresses() {
	g.mu.Lock()
	defer g.mu.Unlock()
	last, status := g.Latest.State(), g.Replica.Status()
	g.learn(last.Seen)
	ids := slices.Concat(setup.IDs(last.Roster.GetKeepers()), setup.IDs(last.Next.GetKeepers()), status.Members, status.Joining, g.heard)
	if status.Recovering {
		ids = append(ids, setup.IDs(g.Network.GetKeepers())...)
	}
	addresses := map[uint64]string{}
	for _, id := range ids {
		if address, ok := g.Dial[id]; ok {
			addresses[id] = address
		} else if keeper := g.known[id]; keeper != nil {
			addresses[id] = keeper.GetPeerAddress()
		}
	}
	if !maps.Equal(addresses, g.current) {
		g.current = addresses
		g.Peers.SetMembers(addresses)
	}
}

// KeyOf returns a keeper's key. The roster's word counts before what other keepers have said.
func (g *Group) KeyOf(id uint64) ed25519.PublicKey {
	g.mu.Lock()
	defer g.mu.Unlock()
	return cmp.Or(protocol.FindKeeper(g.Latest.State().Seen, id), g.known[id]).GetKey()
}

// contacts returns the keepers that this one talks to.
func (g *Group) contacts() (keepers []*pb.Keeper) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id := range g.current {
		if keeper := g.known[id]; keeper != nil {
			keepers = append(keepers, keeper)
		}
	}
	return keepers
}

func (g *Group) successions() []*pb.Succession {
	return protocol.Longest(g.Latest.State().Roster.GetSuccessions(), g.Network.GetSuccessions())
}

func (g *Group) serveContacts(w http.ResponseWriter, _ *http.Request) {
	peer.Answer(w, &pb.Roster{Keepers: g.contacts(), Successions: g.successions()}, nil)
}

func (g *Group) serveRoster(w http.ResponseWriter, _ *http.Request) {
	peer.Answer(w, g.Latest.State().Ordered(), nil)
}

func (g *Group) serveRosterInForce(w http.ResponseWriter, _ *http.Request) {
	peer.Answer(w, g.Latest.State().Roster, nil)
}

// LaterVoters returns the keepers of a signed roster that is later than the one in force here, if this keeper is among them.
func (g *Group) LaterVoters() []uint64 {
	return LaterVoters(g.ID, g.Latest.State().Roster, g.signed.Load())
}

// LaterVoters is [Group.LaterVoters] for any keeper and rosters.
func LaterVoters(id uint64, inForce, signed *pb.Roster) []uint64 {
	if signed.GetGeneration() <= inForce.GetGeneration() || protocol.FindKeeper(signed.GetKeepers(), id) == nil {
		return nil
	}
	return setup.IDs(signed.GetKeepers())
}

// AskForSuccessions returns the most replacements of the operator's key that another keeper knows, unless this one is up to date.
func (g *Group) AskForSuccessions(ctx context.Context) (longest []*pb.Succession) {
	if g.Health.UpToDate() {
		return nil
	}
	answers, err := askPeers[pb.Roster](ctx, g, g.contacts(), contactsPath)
	if err != nil {
		g.Logger.Debug("not every keeper said which key is the operator's", "reason", err)
	}
	for _, theirs := range answers {
		if chain := theirs.GetSuccessions(); len(chain) > len(longest) && protocol.CheckSuccessions(g.Network, chain) == nil {
			longest = chain
		}
	}
	return longest
}

// askForContacts finds a leader that joined while this keeper was down. Only the
// leader could bring it the roster that names that leader, so a keeper that is
// not ready also admits the keepers that its own contacts tell of.
func (g *Group) askForContacts(ctx context.Context) {
	for wake.Sleep(ctx, askInterval, nil) {
		var heard []*pb.Keeper
		var signed *pb.Roster
		if !g.Health.UpToDate() {
			heard, signed = g.hearOfKeepers(ctx)
		}
		g.signed.Store(signed)
		g.mu.Lock()
		g.learn(heard)
		g.heard = setup.IDs(heard)
		g.mu.Unlock()
	}
}

// hearOfKeepers returns the keepers that the operator has signed for, or that two contacts talk to, and the latest signed roster.
// One contact's word is not enough: it could invent keepers, which would then second all that it says.
func (g *Group) hearOfKeepers(ctx context.Context) (heard []*pb.Keeper, signed *pb.Roster) {
	var rosters, inForce []*pb.Roster
	var rostersErr, inForceErr error
	var asking sync.WaitGroup
	asking.Go(func() { rosters, rostersErr = askPeers[pb.Roster](ctx, g, g.contacts(), rosterPath) })
	asking.Go(func() { inForce, inForceErr = askPeers[pb.Roster](ctx, g, g.contacts(), rosterInForcePath) })
	lists, listsErr := askPeers[pb.Roster](ctx, g, g.contacts(), contactsPath)
	asking.Wait()
	if err := errors.Join(rostersErr, inForceErr, listsErr); err != nil {
		g.Logger.Debug("not every keeper gave its contacts", "reason", err)
	}
	for _, roster := range slices.Concat(rosters, inForce, g.shownRosters()) {
		byPresentKey := protocol.Extends(roster.GetSuccessions(), g.successions())
		if !byPresentKey || protocol.CheckOrderedRoster(g.Network, roster) != nil {
			continue
		}
		heard = append(heard, roster.GetKeepers()...)
		if roster.GetGeneration() > signed.GetGeneration() {
			signed = roster
		}
	}
	for i, list := range lists {
		for _, keeper := range list.GetKeepers() {
			namesIt := func(other *pb.Roster) bool {
				same := protocol.FindKeeper(other.GetKeepers(), keeper.GetId())
				return same != nil && bytes.Equal(same.GetKey(), keeper.GetKey())
			}
			if slices.ContainsFunc(lists[i+1:], namesIt) { // guard: second-contact
				heard = append(heard, keeper)
			}
		}
	}
	return heard, signed
}

// askPeers asks the other keepers at once, and returns the answers that come in time, and why others did not.
func askPeers[T any, M interface {
	*T
	proto.Message
}](ctx context.Context, g *Group, keepers []*pb.Keeper, path string) ([]M, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(keepers), func(k *pb.Keeper) bool { return k.GetId() == g.ID })
	return setup.AskEach(others, func(k *pb.Keeper) (M, error) {
		answer := M(new(T))
		return answer, peer.Get(ctx, g.Peers.Client(), k.GetId(), path, answer)
	})
}
