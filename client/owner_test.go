package client_test

import (
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOneFaultyKeeperPassesNoRefusedOwnersOrderOffAsDone(t *testing.T) {
	order := &pb.OwnerOrder{Nonce: 1, Owner: []byte("owner"), Machine: []byte("machine"), NewSigner: []byte("new")}
	lie := &pb.Account{Owner: order.GetOwner(), Signer: order.GetNewSigner()}
	truth := &pb.Account{Owner: order.GetOwner(), Signer: []byte("old")}
	client.BesideAFalseAccount(t, lie, truth, func(t *testing.T, c *client.Client) {
		if machine, err := owner.Send(t.Context(), c, order); err == nil {
			t.Errorf("four keepers refused the order, and it is reported as done: %v", machine)
		}
	})
}
