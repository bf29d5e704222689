package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// OfferRelays gives every keeper a list of relays, and returns the latest list that any of them has.
// A majority must answer, so the result is never older than one that was offered with success before.
// Keepers that are down get the list from the relays.
func (o Operator) OfferRelays(ctx context.Context, list *pb.RelayList) (*pb.RelayList, error) {
	keepers := o.Client.Keepers()
	failures := make([]error, len(keepers))
	var offering sync.WaitGroup
	for i, k := range keepers {
		offering.Go(func() {
			answer, err := o.Client.At(k.GetId()).OfferRelays(ctx, &pb.OfferRelaysRequest{Relays: list})
			if held := answer.GetRelays(); held != nil && held.GetGeneration() == list.GetGeneration() && !proto.Equal(held, list) {
				err = pb.Refuse(pb.Reason_REASON_CONFLICT, "keeper %d has another list of generation %d; use its network file", k.GetId(), held.GetGeneration())
			}
			failures[i] = err
		})
	}
	offering.Wait()
	answered := 0
	for _, err := range failures {
		if err == nil {
			answered++
		}
	}
	if answered < protocol.Majority(len(keepers)) {
		return nil, fmt.Errorf("only %d of %d keepers took the list of relays: %w", answered, len(keepers), errors.Join(failures...))
	}
	return o.Client.Relays(), nil
}
