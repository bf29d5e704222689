package operator

import (
	"context"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Lease excuses hosts, given by name or key, from claiming for some epochs. It reports whether the order had been carried out before the call.
func (o Operator) Lease(ctx context.Context, id string, hosts []string, epochs uint64) (repeated bool, _ error) {
	if err := protocol.CheckName(id); err != nil {
		return false, fmt.Errorf("the ID: %w", err)
	}
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	if err != nil {
		return false, err
	}
	order := &pb.Order{Id: id}
	for some := range slices.Chunk(hosts, protocol.MaxAccounts) {
		accounts, err := o.identify(ctx, some)
		if now.GetOrder() != nil && pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			accounts, err = o.lastHolders(ctx, some)
		}
		if err != nil {
			return false, err
		}
		for _, a := range accounts {
			order.Leases = append(order.Leases, &pb.Lease{Host: a.GetKey(), Epochs: epochs})
		}
	}
	_, err = o.giveUnderID(ctx, now, order)
	return now.GetOrder() != nil, err
}

// lastHolders is identify for accounts that may have closed. It suits only a repeat, which the keepers refuse if a key is wrong.
func (o Operator) lastHolders(ctx context.Context, hosts []string) (accounts []*pb.Account, _ error) {
	for _, host := range hosts {
		statement, err := o.Client.ListStatement(ctx, &pb.ListStatementRequest{Host: host, PageSize: 1})
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, &pb.Account{Key: statement.GetHost()})
	}
	return accounts, nil
}
