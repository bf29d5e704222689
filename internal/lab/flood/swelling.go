package flood

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// Swelling returns a keeper's calls whose bodies grow the most when they are decoded: lists of empty messages.
func Swelling() []Call {
	const questions, relays = 2_000_000, 250_000
	batch, _ := proto.Marshal(&pb.ForwardRequest{Questions: slices.Repeat([]*pb.Question{{}}, questions)})
	list, _ := proto.Marshal(&pb.FollowRequest{Relays: &pb.RelayList{Relays: slices.Repeat([]*pb.Relay{{}}, relays)}})
	return []Call{post(api.UplinkServiceForwardProcedure, batch, true), post(api.UplinkServiceFollowProcedure, list, true)}
}

// RelayedBriefs returns a relay's calls whose answers are the largest for their size. One names keeper 1, and one leaves the choice.
func RelayedBriefs(epoch uint64) (calls []Call) {
	for keeper := range uint64(2) {
		q, _ := envelope.NewQuestion(api.NodeServiceGetBriefsProcedure, &pb.GetBriefsRequest{
			Epoch: epoch, Round: protocol.FirstRound, Claims: make([]uint32, protocol.MaxVotes),
		})
		q.Keeper = keeper
		body, _ := proto.Marshal(&pb.AskRequest{Question: q})
		calls = append(calls, post(api.RelayServiceAskProcedure, body, false))
	}
	return calls
}
