package keeper

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	rosterInterval = 100 * time.Millisecond
	// changeAttempt bounds one try at a change of members, so that a newer roster is noticed.
	changeAttempt = 2 * time.Second
)

// addressBook tells the transport which keepers to talk to, and where they are.
type addressBook struct {
	*Keeper
	// known keeps the addresses of past rosters, since a keeper that leaves
	// the roster goes on voting until the log has removed it.
	known   map[uint64]string
	current map[uint64]string
}

func newAddressBook(k *Keeper) *addressBook {
	b := &addressBook{Keeper: k, known: map[uint64]string{}}
	b.learn(k.config.Genesis.GetRoster().GetKeepers())
	b.learn(k.config.Network.GetKeepers())
	return b
}

func (b *addressBook) learn(keepers []*pb.Keeper) {
	for _, keeper := range keepers {
		b.known[keeper.GetId()] = keeper.GetPeerAddress()
	}
	maps.Copy(b.known, b.config.Dial)
}

func (b *addressBook) follow(ctx context.Context) error {
	for pause(ctx, rosterInterval, nil) {
		b.update()
	}
	return nil
}

func (b *addressBook) update() {
	roster := b.announced.Load().roster
	// The network file is never older than the first roster.
	if roster.GetGeneration() > b.config.Genesis.GetRoster().GetGeneration() {
		b.learn(roster.GetKeepers())
	}
	status := b.replica.Status()
	ids := slices.Concat(setup.IDs(roster.GetKeepers()), status.Members, status.Joining)
	if status.Recovering {
		ids = append(ids, setup.IDs(b.config.Network.GetKeepers())...)
	}
	addresses := maps.Clone(b.known)
	maps.DeleteFunc(addresses, func(id uint64, _ string) bool { return !slices.Contains(ids, id) })
	if !maps.Equal(addresses, b.current) {
		b.current = addresses
		b.peers.SetMembers(addresses)
	}
}

// followRoster makes the log's members those of the ledger's roster.
func (k *Keeper) followRoster(ctx context.Context) error {
	for pause(ctx, rosterInterval, nil) {
		// The quorum read keeps a keeper that lags from undoing a change.
		if k.wantedMembers() == nil || k.replica.Barrier(ctx) != nil {
			continue
		}
		if ids := k.wantedMembers(); ids != nil {
			attempt, cancel := context.WithTimeout(ctx, changeAttempt)
			err := k.replica.ChangeMembers(attempt, ids)
			cancel()
			k.log.Info("changing the keepers", "to", ids, "done", err == nil, "waiting", k.replica.Status().Waiting)
		}
	}
	return nil
}

// wantedMembers returns the roster's IDs if the log has others and it falls to
// this keeper, as the first live one that stays, to change that.
func (k *Keeper) wantedMembers() []uint64 {
	roster := k.announced.Load().roster
	ids, status := setup.IDs(roster.GetKeepers()), k.replica.Status()
	if slices.Equal(ids, status.Members) && len(status.Joining) == 0 {
		return nil
	}
	first := slices.IndexFunc(ids, func(id uint64) bool { return slices.Contains(status.Members, id) && slices.Contains(status.Live, id) })
	if first >= 0 && ids[first] != k.ID() {
		return nil
	}
	return ids
}
