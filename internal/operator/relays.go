package operator

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// OfferRelays gives every keeper a list of relays, and returns the latest list that any of them has.
// A majority must answer, so the result is never older than one that was offered with success before.
// Keepers that are down get the list from the relays.
func (o Operator) OfferRelays(ctx context.Context, list *pb.RelayList) (*pb.RelayList, error) {
	keepers := o.Client.Keepers()
	took, failures := setup.AskEach(keepers, func(k *pb.Keeper) (uint64, error) {
		answer, err := o.Client.At(k.GetId()).OfferRelays(ctx, &pb.OfferRelaysRequest{Relays: list})
		if held := answer.GetRelays(); held != nil && held.GetGeneration() == list.GetGeneration() && !proto.Equal(held, list) {
			err = pb.Refuse(pb.Reason_REASON_CONFLICT, "it has another list of generation %d; use its network file", held.GetGeneration())
		}
		return k.GetId(), err
	})
	if len(took) < protocol.Majority(len(keepers)) {
		return nil, fmt.Errorf("only %d of %d keepers took the list of relays: %w", len(took), len(keepers), failures)
	}
	return o.Client.Relays(), nil
}
