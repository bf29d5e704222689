package operator

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Change is one keeper that leaves, one that joins, or both.
type Change struct {
	// Leave is 0 if none does.
	Leave uint64
	// Join is nil if none does. Only one that joins needs the Authority.
	Join      *enrol.Invitation
	Authority *pki.Authority
	Genesis   *pb.Checkpoint
	// Publish, if set, is given the roster once it is ordered.
	Publish func(*pb.Roster) error
}

// ChangeKeepers reshares the group key and orders the new roster, which it returns with the ID
// of the keeper that joined. A roster with a new keeper comes into force once that has caught up,
// and to remove it before then undoes the change. It is safe to repeat: a keeper that is in the
// roster already just gets its files again.
func (o Operator) ChangeKeepers(ctx context.Context, change Change) (roster *pb.Roster, joined uint64, err error) {
	o.Client.KnowFounders(change.Genesis)
	o.genesis = change.Genesis
	now, err := o.settings(ctx)
	if err != nil {
		return nil, 0, err
	}
	roster = protocol.OrderedRoster(now.GetRoster(), now.GetNextRoster())
	if o.isMade(ctx, change, roster) {
		change.Join, change.Leave = nil, 0
	}
	keepers, newcomer, err := change.plan(ctx, now)
	if err != nil {
		return nil, 0, err
	}
	if newcomer != nil {
		if err := setup.CheckAddresses([]*pb.Keeper{newcomer.entry}, o.knownRelays(ctx)...); err != nil {
			return nil, 0, err
		}
	}
	if !slices.Equal(setup.IDs(keepers), setup.IDs(roster.GetKeepers())) {
		if roster, err = o.orderKeepers(ctx, now, keepers); err != nil {
			return nil, 0, err
		}
	}
	// This comes before the newcomer's files, which end its invitation, so that a failure can be repeated.
	if change.Publish != nil {
		if err := change.Publish(roster); err != nil {
			return nil, 0, fmt.Errorf("the change is ordered and not finished, so repeat this command: %w", err)
		}
	}
	if newcomer == nil {
		return roster, 0, nil
	}
	// The certificate follows the order, so a failed change leaves none for an ID that is still free.
	network := proto.CloneOf(o.Client.Network())
	network.Keepers, network.Generation, network.Successions = roster.GetKeepers(), roster.GetGeneration(), roster.GetSuccessions()
	network.CaPem = string(change.Authority.CertPEM)
	if err := newcomer.install(ctx, change.Authority, &pb.InstallRequest{Network: network, Genesis: change.Genesis}); err != nil {
		return nil, 0, fmt.Errorf("keeper %d is in the roster and lacks its files, so repeat this command: %w", newcomer.entry.GetId(), err)
	}
	return roster, newcomer.entry.GetId(), nil
}

// isMade reports whether a change's leaver has left, and a keeper of the roster runs at its invitation's address.
func (o Operator) isMade(ctx context.Context, change Change, ordered *pb.Roster) bool {
	keepers := ordered.GetKeepers()
	at := slices.IndexFunc(keepers, func(k *pb.Keeper) bool { return change.Join != nil && k.GetAddress() == change.Join.Address })
	// A keeper that took another's place has a later ID.
	if at < 0 || protocol.FindKeeper(keepers, change.Leave) != nil || change.Leave > keepers[at].GetId() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, err := o.Client.At(keepers[at].GetId()).GetStatus(ctx, new(pb.GetStatusRequest))
	return err == nil
}

// plan returns the keepers that a change leads to, and the one that joins, if any.
func (c Change) plan(ctx context.Context, now *pb.GetSettingsResponse) (keepers []*pb.Keeper, newcomer *candidate, err error) {
	inForce, ordered := now.GetRoster().GetKeepers(), protocol.OrderedRoster(now.GetRoster(), now.GetNextRoster()).GetKeepers()
	last := lastID(c.Genesis, now)
	if c.Leave > last {
		return nil, nil, fmt.Errorf("there is no keeper %d: the roster has %v", c.Leave, setup.IDs(ordered))
	}
	keepers = protocol.KeepersNotIn(ordered, []*pb.Keeper{{Id: c.Leave}})
	if c.Join != nil {
		if newcomer, err = meet(ctx, *c.Join); err != nil {
			return nil, nil, explainUsed(err, ordered, c.Join.Address)
		}
		if keepers, err = newcomer.seat(ordered, keepers, last+1); err != nil {
			return nil, nil, err
		}
	}
	awaited := protocol.KeepersNotIn(ordered, inForce)
	leavesNobody := c.Join != nil || protocol.FindKeeper(inForce, c.Leave) == nil
	switch {
	case len(awaited) == 0, leavesNobody && slices.Equal(setup.IDs(keepers), setup.IDs(ordered)):
	case c.Leave != awaited[0].GetId():
		return nil, nil, pb.Refuse(pb.Reason_REASON_CONFLICT,
			"the last change still waits for keeper %[1]d: start it and run `assay status --wait 10m`, or undo that change with `assay keepers remove %[1]d`", awaited[0].GetId())
	case c.Join == nil:
		keepers = inForce
	}
	return keepers, newcomer, nil
}

// explainUsed adds to the failure to reach an invitation that it may have done its work.
func explainUsed(err error, keepers []*pb.Keeper, address string) error {
	for _, k := range keepers {
		if k.GetAddress() == address {
			return fmt.Errorf("%w\nKeeper %d has that address. If this invitation set it up, the change is made, and nothing needs repeating", err, k.GetId())
		}
	}
	return err
}

// lastID is no less than any ID used so far, since each generation adds at
// most one keeper. A removed keeper's certificate must never fit a new one.
func lastID(genesis *pb.Checkpoint, now *pb.GetSettingsResponse) uint64 {
	first := uint64(len(genesis.GetRoster().GetKeepers()))
	changes := protocol.NextGeneration(now.GetRoster(), now.GetNextRoster()) - setup.FirstGeneration - 1
	return max(first+changes, slices.Max(setup.IDs(slices.Concat(now.GetRoster().GetKeepers(), now.GetNextRoster().GetKeepers()))))
}

// seat gives the candidate its ID, and returns the keepers that stay with it among them.
func (c *candidate) seat(ordered, staying []*pb.Keeper, freeID uint64) ([]*pb.Keeper, error) {
	if id := enrol.IDOf(staying, c.entry); id != 0 {
		listed := protocol.FindKeeper(staying, id)
		if listed.GetAddress() != c.entry.GetAddress() || listed.GetPeerAddress() != c.entry.GetPeerAddress() {
			return nil, fmt.Errorf("keeper %d is at %s and %s; to move it, replace it with one set up in an empty folder", id, listed.GetAddress(), listed.GetPeerAddress())
		}
		c.entry = listed
		return staying, nil
	}
	if c.entry.GetId() != 0 || enrol.IDOf(ordered, c.entry) != 0 {
		return nil, fmt.Errorf("the keeper at %s has a former keeper's keys: run `assay keeper init` in an empty folder", c.address)
	}
	c.entry.Id = freeID
	return append(staying, c.entry), nil
}
