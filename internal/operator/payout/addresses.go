package payout

import (
	"context"
	"fmt"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol/address"
)

// signedBy is an account's address, as the record knows it.
type signedBy struct {
	account key
	signed  string
}

// addressed finds the addresses that payments from a script's files or from the record lack.
// One whose tag is no longer in force cannot be sent, and is to go back to its account.
func (r *run) addressed(ctx context.Context, payments []*payment) (sendable, homeless []*payment, err error) {
	var inForce map[signedBy]string
	for _, m := range payments {
		if m.Address == "" && !address.IsTag(m.Signed) {
			m.Address = m.Signed
		}
		if m.Address == "" && m.Signed != "" && inForce == nil {
			if inForce, err = r.readAddresses(ctx); err != nil {
				return nil, nil, err
			}
		}
		if m.Address == "" {
			m.Address = inForce[signedBy{m.Account, m.Signed}]
		}
		if m.Address == "" && m.Signed != "" {
			homeless = append(homeless, m)
		} else {
			sendable = append(sendable, m)
		}
	}
	return sendable, homeless, nil
}

func (r *run) readAddresses(ctx context.Context) (map[signedBy]string, error) {
	ring, err := operator.OpenRing(ctx, r.Payer.Client, r.Payer.Key().Private)
	if err != nil {
		return nil, fmt.Errorf("the payments key: %w", err)
	}
	listed, err := r.Payer.Client.AllAccounts(ctx, &pb.ListAccountsRequest{WithAddress: true})
	if err != nil {
		return nil, err
	}
	byKey, texts := operator.ReadAddresses(ring, listed.GetAccounts()), map[signedBy]string{}
	for _, a := range listed.GetAccounts() {
		texts[signedBy{key(a.GetKey()), a.GetPayee().GetAddress()}] = byKey[string(a.GetKey())]
	}
	return texts, nil
}
