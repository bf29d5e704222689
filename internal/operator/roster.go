package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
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
}

// ChangeKeepers reshares the group key and orders the new roster, which it
// returns with the ID of the keeper that joined. It is safe to repeat: a
// keeper that is in the roster already just gets its files again.
func (o Operator) ChangeKeepers(ctx context.Context, change Change) (roster *pb.Roster, joined uint64, err error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, 0, err
	}
	roster = now.GetRoster()
	if change.Leave > lastID(change.Genesis, roster) {
		return nil, 0, fmt.Errorf("there is no keeper %d: the roster has %v", change.Leave, setup.IDs(roster.GetKeepers()))
	}
	keepers := slices.DeleteFunc(slices.Clone(roster.GetKeepers()), func(k *pb.Keeper) bool { return k.GetId() == change.Leave })
	var newcomer *candidate
	if change.Join != nil {
		if newcomer, err = meet(ctx, *change.Join); err != nil {
			return nil, 0, err
		}
		if keepers, err = newcomer.seat(roster, keepers, lastID(change.Genesis, roster)+1); err != nil {
			return nil, 0, err
		}
		if err := setup.CheckAddresses([]*pb.Keeper{newcomer.entry}, o.knownRelays(ctx)...); err != nil {
			return nil, 0, err
		}
	}
	if !slices.Equal(setup.IDs(keepers), setup.IDs(roster.GetKeepers())) {
		if roster, err = o.reshare(ctx, roster, keepers); err != nil {
			return nil, 0, err
		}
		if _, err := o.give(ctx, now, &pb.Order{Roster: roster}); err != nil {
			return nil, 0, err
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

// lastID is no less than any ID used so far, since each generation adds at
// most one keeper. A removed keeper's certificate must never fit a new one.
func lastID(genesis *pb.Checkpoint, roster *pb.Roster) uint64 {
	first := uint64(len(genesis.GetRoster().GetKeepers()))
	return max(first+roster.GetGeneration()-setup.FirstGeneration, slices.Max(setup.IDs(roster.GetKeepers())))
}

// seat gives the candidate its ID, and returns the keepers that stay with it among them.
func (c *candidate) seat(roster *pb.Roster, staying []*pb.Keeper, freeID uint64) ([]*pb.Keeper, error) {
	if id := enrol.IDOf(staying, c.entry); id != 0 {
		listed := protocol.FindKeeper(staying, id)
		if listed.GetAddress() != c.entry.GetAddress() || listed.GetPeerAddress() != c.entry.GetPeerAddress() {
			return nil, fmt.Errorf("keeper %d is at %s and %s; to move it, replace it with one set up in an empty folder", id, listed.GetAddress(), listed.GetPeerAddress())
		}
		c.entry = listed
		return staying, nil
	}
	if c.entry.GetId() != 0 || enrol.IDOf(roster.GetKeepers(), c.entry) != 0 {
		return nil, fmt.Errorf("the keeper at %s has a former keeper's keys: run `assay keeper init` in an empty folder", c.address)
	}
	c.entry.Id = freeID
	return append(staying, c.entry), nil
}

// reshare returns the next roster once enough of its keepers have confirmed
// their shares to sign without the others. Until it is ordered, nothing changes.
func (o Operator) reshare(ctx context.Context, current *pb.Roster, keepers []*pb.Keeper) (*pb.Roster, error) {
	if err := errors.Join(protocol.CheckKeepers(keepers), setup.CheckAddresses(keepers)); err != nil {
		return nil, err
	}
	staying := slices.DeleteFunc(slices.Clone(keepers), func(k *pb.Keeper) bool { return protocol.FindKeeper(current.GetKeepers(), k.GetId()) == nil })
	need := protocol.Majority(len(keepers))
	if len(staying) < need {
		// A lone keeper has no other way to get company. Seeds then wait for the second.
		if len(staying) < len(current.GetKeepers()) {
			return nil, errors.New("the keepers that stay would be no majority without the new one: add it first, then remove the old one")
		}
		need = len(staying)
	}
	next := &pb.Roster{Generation: current.GetGeneration() + 1, Keepers: keepers, Successions: o.Signer.Successions}
	deals, failures := setup.AskEach(current.GetKeepers(), func(k *pb.Keeper) ([]byte, error) {
		answer, err := o.Client.At(k.GetId()).Reshare(ctx, &pb.ReshareRequest{Roster: next, Signature: o.sign(protocol.ProposalHash(o.Signer.Network, next))})
		if err == nil {
			_, err = keys.Ceremony(next, current.GetCommits()).Check(answer.GetDeal())
		}
		return answer.GetDeal(), err
	})
	if threshold := len(current.GetCommits()); len(deals) >= threshold {
		deals = deals[:threshold]
	} else {
		return nil, tooFew("deal their shares", len(deals), threshold, failures)
	}
	handover, err := keys.NewHandover(next, current.GetCommits(), deals)
	if err != nil {
		return nil, err
	}
	next = handover.GetRoster()
	confirmed, failures := setup.AskEach(staying, func(k *pb.Keeper) (uint64, error) {
		answer, err := o.Client.At(k.GetId()).Prepare(ctx, &pb.PrepareRequest{Handover: handover, Signature: o.sign(protocol.ProposalHash(o.Signer.Network, next))})
		if err == nil {
			err = beacon.Group{Commits: next.GetCommits()}.CheckConfirmation(k.GetId(), answer.GetConfirmation())
		}
		return k.GetId(), err
	})
	if len(confirmed) < need {
		return nil, tooFew("stay and confirm their new shares", len(confirmed), need, failures)
	}
	return next, nil
}

func tooFew(what string, have, need int, failures error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: %d keepers must %s, and %d did\n%v", need, what, have, failures)
}
