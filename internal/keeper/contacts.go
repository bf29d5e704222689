package keeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const contactsPath = "/contacts/1"

// addressBook tells the transport which keepers to talk to, and where they are.
type addressBook struct {
	*Keeper
	mu sync.Mutex
	// known keeps the keepers of past rosters, since one that leaves the
	// roster goes on voting until the log has removed it.
	known map[uint64]*pb.Keeper
	// heard are the keepers that others talk to, while this one is not ready.
	heard   []uint64
	current map[uint64]string
}

func newAddressBook(k *Keeper) *addressBook {
	b := &addressBook{Keeper: k, known: map[uint64]*pb.Keeper{}}
	// The network file comes first, so that it can give a proxy's address.
	b.learn(k.config.Network.GetKeepers())
	b.learn(k.config.Genesis.GetRoster().GetKeepers())
	return b
}

// learn adds new keepers. An ID is never reused, so its address never changes.
func (b *addressBook) learn(keepers []*pb.Keeper) {
	for _, keeper := range keepers {
		if b.known[keeper.GetId()] == nil {
			b.known[keeper.GetId()] = keeper
		}
	}
}

func (b *addressBook) follow(ctx context.Context) error {
	for pause(ctx, rosterInterval, nil) {
		b.update()
	}
	return nil
}

func (b *addressBook) update() {
	b.mu.Lock()
	defer b.mu.Unlock()
	roster, status := b.announced.Load().roster, b.replica.Status()
	b.learn(roster.GetKeepers())
	ids := slices.Concat(setup.IDs(roster.GetKeepers()), status.Members, status.Joining, b.heard)
	if status.Recovering {
		ids = append(ids, setup.IDs(b.config.Network.GetKeepers())...)
	}
	addresses := map[uint64]string{}
	for _, id := range ids {
		if address, ok := b.config.Dial[id]; ok {
			addresses[id] = address
		} else if keeper := b.known[id]; keeper != nil {
			addresses[id] = keeper.GetPeerAddress()
		}
	}
	if !maps.Equal(addresses, b.current) {
		b.current = addresses
		b.peers.SetMembers(addresses)
	}
}

// contacts returns the keepers that this one talks to.
func (b *addressBook) contacts() (keepers []*pb.Keeper) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.current {
		if keeper := b.known[id]; keeper != nil {
			keepers = append(keepers, keeper)
		}
	}
	return keepers
}

func (b *addressBook) serveContacts(w http.ResponseWriter, _ *http.Request) {
	peer.Answer(w, &pb.Roster{Keepers: b.contacts()}, nil)
}

// askAround finds a leader that joined while this keeper was down. Only the
// leader could bring it the roster that names that leader, so a keeper that is
// not ready also admits whomever its own contacts talk to.
func (b *addressBook) askAround(ctx context.Context) error {
	for pause(ctx, askInterval, nil) {
		var heard []*pb.Keeper
		if !b.upToDate(b.moment()) {
			answers, err := askPeers[pb.Roster](ctx, b.Keeper, b.contacts(), contactsPath)
			if err != nil {
				b.log.Debug("not every keeper gave its contacts", "reason", err)
			}
			for _, theirs := range answers {
				heard = append(heard, theirs.GetKeepers()...)
			}
		}
		b.mu.Lock()
		b.learn(heard)
		b.heard = setup.IDs(heard)
		b.mu.Unlock()
	}
	return nil
}

// askPeers asks the other keepers at once, and returns the answers that come in time, and why others did not.
func askPeers[T any, M interface {
	*T
	proto.Message
}](ctx context.Context, k *Keeper, keepers []*pb.Keeper, path string) ([]M, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*askInterval)
	defer cancel()
	answers, failures := make([]M, len(keepers)), make([]error, len(keepers))
	var asking sync.WaitGroup
	for i, keeper := range keepers {
		if keeper.GetId() == k.ID() {
			continue
		}
		asking.Go(func() {
			answer := M(new(T))
			if err := peer.Get(ctx, k.peers.Client(), keeper.GetId(), path, answer); err != nil {
				failures[i] = fmt.Errorf("keeper %d: %w", keeper.GetId(), err)
				return
			}
			answers[i] = answer
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(answer M) bool { return answer == nil }), errors.Join(failures...)
}
