package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var errOvertaken = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "another command is changing the relays")

// RelayChange is what to do to the list of relays. The zero value only has the key in force sign it.
type RelayChange struct {
	// Add has the addresses of new relays. Authority certifies them, and their key folders go into Layout.
	Add       []string
	Authority *pki.Authority
	Layout    setup.Layout
	Remove    []uint64
	// Site, if set, takes in the servers that it lists, and the relays at the addresses in Add.
	Site *pb.Site
}

// LatestRelays returns a list that is at least as late as any for which a change has succeeded.
func (o Operator) LatestRelays(ctx context.Context) (latest *pb.RelayList, _ error) {
	err := o.withRelayQuorum(ctx, func(q relayQuorum) error {
		answers, err := q.ask(ctx, q.roster.GetKeepers(), new(pb.OfferRelaysRequest))
		latest = q.latestOf(answers)
		return err
	})
	return latest, err
}

// knownRelays returns the latest relays of the keepers that answer. It needs no quorum.
func (o Operator) knownRelays(ctx context.Context) []*pb.Relay {
	_, _ = setup.AskEach(o.Client.Keepers(), func(k *pb.Keeper) (*pb.OfferRelaysResponse, error) {
		return o.Client.At(k.GetId()).OfferRelays(ctx, new(pb.OfferRelaysRequest)) // the client follows each answer
	})
	return o.Client.Relays().GetRelays()
}

// ChangeRelays makes a change to the latest list, and returns the result once a majority of keepers has it. It may be repeated.
//
// Changes may overlap, from any machines, since each is a round of Paxos in which the generation is the ballot. A majority
// reserves generations for it and gives its lists, and then takes the next list before anybody has reserved later ones.
func (o Operator) ChangeRelays(ctx context.Context, change RelayChange) (*pb.RelayList, error) {
	c := &relayChanger{RelayChange: change}
	var list *pb.RelayList
	err := o.withRelayQuorum(ctx, func(q relayQuorum) (err error) {
		c.relayQuorum = q
		if err := c.check(); err != nil {
			return err
		}
		list, err = c.try(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return list, c.removeUnusedKeys(list)
}

// relayChanger is a change under way.
type relayChanger struct {
	relayQuorum
	RelayChange
	// made are the relays whose key folders it has written.
	made []uint64
}

func (c *relayChanger) check() error {
	if !c.IsOperatorBy(c.roster.GetSuccessions()) {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "this key has been replaced, and can change no relays")
	}
	if err := setup.CheckRelayAddresses(c.Add, c.roster.GetKeepers()); err != nil {
		return err
	}
	// The client also knows a keeper that is joining, and the addresses of the network file.
	return setup.CheckRelayAddresses(c.Add, c.Client.Keepers())
}

func (c *relayChanger) try(ctx context.Context) (*pb.RelayList, error) {
	answers, err := c.ask(ctx, c.roster.GetKeepers(), new(pb.OfferRelaysRequest))
	if err != nil {
		return nil, err
	}
	latest := c.latestOf(answers)
	for _, id := range c.Remove {
		if id == 0 || id > latest.GetGeneration() {
			return nil, fmt.Errorf("no relay %d is listed", id)
		}
	}
	if err := c.checkSite(latest); err != nil {
		return nil, err
	}
	if c.doneIn(latest) && c.settled(answers, latest, latest.GetGeneration()) {
		return latest, nil
	}
	first, last, err := c.freeGenerations(answers, latest)
	if err != nil {
		return nil, err
	}
	reservation := &pb.Paper{Kind: &pb.Paper_Reservation{Reservation: last}}
	if err := c.Sign(ctx, nil, reservation); err != nil {
		return nil, err
	}
	answers, err = c.ask(ctx, keepersOf(answers), &pb.OfferRelaysRequest{Reserve: last, Signature: reservation.GetSignature()})
	if err != nil {
		return nil, err
	}
	if !c.majority(answers, func(a relayAnswer) bool { return a.used() < first }) {
		return nil, errOvertaken
	}
	latest = c.latestOf(answers)
	next, err := c.next(latest, first, last)
	if err != nil {
		return nil, err
	}
	next.Sites = c.sitesAfter(latest.GetSites(), next)
	if err := c.Sign(ctx, nil, &pb.Paper{Kind: &pb.Paper_Relays{Relays: next}}); err != nil {
		return nil, err
	}
	answers, err = c.ask(ctx, keepersOf(answers), &pb.OfferRelaysRequest{Relays: next})
	if err == nil && !c.settled(answers, next, last) {
		err = errOvertaken
	}
	return next, err
}

// doneIn reports whether a list has the change, and is signed by the key in force.
func (c *relayChanger) doneIn(list *pb.RelayList) bool {
	listed := func(id uint64) bool { return protocol.FindRelay(list, id) != nil }
	return len(setup.UnlistedAddresses(list, c.Add)) == 0 && !slices.ContainsFunc(c.Remove, listed) &&
		len(list.GetSuccessions()) == len(c.Signer.Successions) && c.hasSites(list)
}

// freeGenerations returns one for each new relay, or else one. A majority would reserve them, and no key folder has their numbers.
func (c *relayChanger) freeGenerations(answers []relayAnswer, latest *pb.RelayList) (first, last uint64, err error) {
	used := make([]uint64, len(answers))
	for i, a := range answers {
		used[i] = max(a.used(), latest.GetGeneration())
	}
	slices.Sort(used)
	// One keeper's word may skip no more than one reservation can.
	last = min(used[c.needed()-1], used[max(len(used)-2, 0)]+protocol.MaxRelays)
	count := uint64(max(len(setup.UnlistedAddresses(latest, c.Add)), 1))
	for free := uint64(0); free < count; {
		if last, err = c.Signer.NextRelayGeneration(&pb.RelayList{Generation: last}); err != nil {
			return 0, 0, err
		}
		free++
		if len(c.Add) > 0 && c.Layout.HasRelay(last) {
			free = 0
		}
	}
	return last - count + 1, last, nil
}

// next returns the changed list, unsigned, with one of the reserved generations.
func (c *relayChanger) next(latest *pb.RelayList, first, last uint64) (*pb.RelayList, error) {
	added := uint64(len(setup.UnlistedAddresses(latest, c.Add)))
	if latest.GetGeneration() >= first || first+added > last+1 {
		return nil, errOvertaken
	}
	staying := slices.DeleteFunc(slices.Clone(latest.GetRelays()), func(r *pb.Relay) bool { return slices.Contains(c.Remove, r.GetId()) })
	if added == 0 {
		return &pb.RelayList{Generation: first, Relays: staying, Successions: c.Signer.Successions}, nil
	}
	for id := range added {
		c.made = append(c.made, first+id)
	}
	return c.Layout.AddRelays(c.Signer, c.Authority, &pb.RelayList{Generation: first - 1, Relays: staying}, c.Add)
}

// removeUnusedKeys removes the key folders of tries that were overtaken. No list that follows can have their relays.
func (c *relayChanger) removeUnusedKeys(list *pb.RelayList) (err error) {
	for _, id := range c.made {
		if protocol.FindRelay(list, id) == nil && id <= list.GetGeneration() {
			err = errors.Join(err, os.RemoveAll(string(c.Layout.Relay(id))))
		}
	}
	return err
}
