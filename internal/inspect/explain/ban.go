package explain

import (
	"context"
	"encoding/hex"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// BanOn returns an account's ban or its owner's, as protocol.BanOf does. The account may be nil.
func BanOn(ctx context.Context, api ScoreAPI, a *pb.Account) (*pb.Ban, error) {
	if len(a.GetOwner()) == 0 {
		return protocol.BanOf(a, nil), nil
	}
	owner, err := api.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(a.GetOwner())})
	return protocol.BanOf(a, owner.GetAccount()), err
}
