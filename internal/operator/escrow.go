package operator

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// escrowRules is the first version under which every keeper's release gives escrows.
const escrowRules = 6

// withEscrows returns a handover that surely gives shares to some keepers that have not confirmed theirs. Otherwise it returns an unprovenDeal.
func (o Operator) withEscrows(ctx context.Context, h *pb.Handover, absent []*pb.Keeper, proposal *signedRoster) (*pb.Handover, error) {
	ceremony := keys.Ceremony(h.GetRoster(), h.GetOldCommits())
	var dealers []*pb.Keeper
	for _, deal := range h.GetDeals() {
		id, _ := ceremony.Check(deal) // collectDeals has checked it
		dealers = append(dealers, &pb.Keeper{Id: id})
	}
	byDealer, err := setup.AskEach(dealers, func(dealer *pb.Keeper) (escrows [][]byte, _ error) {
		deal := h.GetDeals()[slices.Index(dealers, dealer)]
		for _, k := range absent {
			request := proposal.reshareRequest()
			request.Absent, request.Deal = k.GetId(), deal
			answer, err := o.Client.At(dealer.GetId()).Reshare(ctx, request)
			if err != nil || ceremony.CheckEscrow(deal, k.GetId(), answer.GetEscrow()) != nil {
				return nil, unprovenDeal{dealer.GetId(), err}
			}
			escrows = append(escrows, answer.GetEscrow())
		}
		return escrows, nil
	})
	h = proto.CloneOf(h)
	h.Escrows = slices.Concat(byDealer...)
	return h, err
}
