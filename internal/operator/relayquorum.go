package operator

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/retry"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// A change of the relays is tried again for relaysPatience, with pauses that let a rival finish.
	relaysPatience                       = 30 * time.Second
	firstRelaysPause, longestRelaysPause = 100 * time.Millisecond, 3 * time.Second
)

// relayQuorum asks the keepers in force about the list of relays.
type relayQuorum struct {
	Operator
	roster *pb.Roster
	// waiting is the roster that waits for its new keeper, or nil.
	waiting *pb.Roster
	// rules is the version in force.
	rules uint32
}

// relayAnswer is what one keeper has of the relays.
type relayAnswer struct {
	*pb.OfferRelaysResponse
	keeper *pb.Keeper
}

// used returns the highest generation that the keeper would not reserve.
func (a relayAnswer) used() uint64 { return max(a.GetReserved(), a.GetRelays().GetGeneration()) }

// withRelayQuorum repeats try while it may yet succeed. A quorum says who the keepers are, since the network file may be old.
func (o Operator) withRelayQuorum(ctx context.Context, try func(relayQuorum) error) error {
	giveUpAt, pauses := time.Now().Add(relaysPatience), retry.Doubling(firstRelaysPause, longestRelaysPause)
	for {
		settings, err := o.Client.GetSettings(ctx, new(pb.GetSettingsRequest))
		if err != nil {
			return err
		}
		err = try(relayQuorum{Operator: o, roster: settings.GetRoster(), waiting: settings.GetNextRoster(), rules: protocol.RulesOf(settings.GetEpoch())})
		if !client.Retryable(err) || time.Now().After(giveUpAt) {
			return err
		}
		if err := retry.Wait(ctx, pauses.NextBackOff(), nil); err != nil {
			return err
		}
	}
}

func (q relayQuorum) needed() int { return protocol.Majority(len(q.roster.GetKeepers())) }

// settled reports whether a majority has a list, and has reserved nothing beyond last. Every later change then starts from it.
func (q relayQuorum) settled(answers []relayAnswer, list *pb.RelayList, last uint64) bool {
	return q.majority(answers, func(a relayAnswer) bool { return proto.Equal(a.GetRelays(), list) && a.GetReserved() <= last })
}

func (q relayQuorum) majority(answers []relayAnswer, holds func(relayAnswer) bool) bool {
	return countAnswers(answers, holds) >= q.needed()
}

func countAnswers(answers []relayAnswer, holds func(relayAnswer) bool) (count int) {
	for _, a := range answers {
		if holds(a) {
			count++
		}
	}
	return count
}

// latestOf returns the latest genuine list of the keepers' and the client's, also if a replaced key signed it.
// Of different lists with one generation, which a thief can make, it is the one that most keepers have. Anyone can strip a list of its sites, so one with them comes first.
func (q relayQuorum) latestOf(answers []relayAnswer) *pb.RelayList {
	holders := func(list *pb.RelayList) int {
		return countAnswers(answers, func(a relayAnswer) bool { return proto.Equal(a.GetRelays(), list) })
	}
	latest := q.Client.Relays()
	for _, a := range answers {
		list := a.GetRelays()
		later := cmp.Or(cmp.Compare(list.GetGeneration(), latest.GetGeneration()),
			len(list.GetSites().GetSignature())-len(latest.GetSites().GetSignature()), holders(list)-holders(latest)) > 0
		if later && protocol.Extends(q.Client.Successions(), list.GetSuccessions()) && protocol.CheckRelays(q.Client.Network(), list) == nil {
			latest = list
		}
	}
	return latest
}

// ask sends a request to some keepers, and fails unless a majority of all answers.
func (q relayQuorum) ask(ctx context.Context, keepers []*pb.Keeper, request *pb.OfferRelaysRequest) ([]relayAnswer, error) {
	answers, failures := setup.AskEach(keepers, func(k *pb.Keeper) (relayAnswer, error) {
		answer, err := q.Client.At(k.GetId()).OfferRelays(ctx, request)
		if answer.GetStale() {
			err = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "it has not heard a majority of keepers yet")
		}
		return relayAnswer{answer, k}, err
	})
	if len(answers) < q.needed() {
		return nil, fmt.Errorf("only %d of %d keepers answered about the relays: %w", len(answers), len(q.roster.GetKeepers()), failures)
	}
	return answers, nil
}

// keepersOf returns the keepers that have answered, so that one which hangs delays only a try's first step.
func keepersOf(answers []relayAnswer) (keepers []*pb.Keeper) {
	for _, a := range answers {
		keepers = append(keepers, a.keeper)
	}
	return keepers
}
