package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Lease excuses hosts, given by name or key, from claiming for some epochs. It reports whether the order had been carried out before the call.
func (o Operator) Lease(ctx context.Context, id string, hosts []string, epochs uint64) (repeated bool, _ error) {
	if err := protocol.CheckName(id); err != nil {
		return false, fmt.Errorf("the ID: %w", err)
	}
	now, err := o.settingsWith(ctx, id)
	if err != nil {
		return false, err
	}
	order, unknown := o.leaseOrder(ctx, id, hosts, epochs)
	if unknown != nil && pb.ReasonOf(unknown) != pb.Reason_REASON_NOT_FOUND {
		return false, unknown
	}
	err = chooseRepeated(now, func(past *pb.PastOrder) error {
		if unknown == nil && hasContentOf(order, past) {
			return nil
		}
		first, err := o.repeatLease(ctx, past, hosts, epochs)
		order = cmp.Or(first, order)
		return err
	})
	if now.GetOrder() == nil {
		err = cmp.Or(err, unknown)
	}
	if err != nil {
		return false, err
	}
	_, err = o.give(ctx, now, order)
	return now.GetOrder() != nil, err
}

func (o Operator) leaseOrder(ctx context.Context, id string, hosts []string, epochs uint64) (*pb.Order, error) {
	order := &pb.Order{Id: id}
	for some := range slices.Chunk(hosts, protocol.MaxAccounts) {
		accounts, err := o.identify(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, a := range accounts {
			order.Leases = append(order.Leases, &pb.Lease{Host: a.GetKey(), Epochs: epochs})
		}
	}
	return order, nil
}

// repeatLease returns the lease that was carried out, if the hosts stood for its keys then. Their accounts may have closed since.
func (o Operator) repeatLease(ctx context.Context, past *pb.PastOrder, hosts []string, epochs uint64) (*pb.Order, error) {
	keys, err := o.keysByNameIn(ctx, past.GetEpoch())
	if err != nil {
		return nil, errNeedsEpoch(past, err)
	}
	order := &pb.Order{Id: past.GetId()}
	for _, host := range hosts {
		key, named := keys[host]
		if !named {
			key = keys[protocol.CanonicalHost(host)]
		}
		if given, isKey := protocol.ParseKey(protocol.CanonicalHost(host)); isKey && key == nil {
			key = given[:]
		}
		order.Leases = append(order.Leases, &pb.Lease{Host: key, Epochs: epochs})
	}
	switch {
	case hasContentOf(order, past):
		return order, nil
	case past.GetEpoch() == 0:
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "an order with the ID %q WAS carried out before this network was founded. "+
			"If this repeats it, give each host by the key that it had", past.GetId())
	}
	return nil, errOtherOrder(past)
}

// keysByNameIn returns the names that accounts had in a settled epoch, and none for any other.
func (o Operator) keysByNameIn(ctx context.Context, epoch uint64) (map[string][]byte, error) {
	now, err := o.settings(ctx)
	if err != nil || epoch == 0 || epoch >= now.GetEpoch().GetNumber() {
		return nil, err
	}
	keys := map[string][]byte{}
	for item, err := range o.Client.ExportWithoutOpenings(ctx, epoch) {
		if before := item.GetBefore(); before != nil {
			err = o.Client.CheckCheckpoint(ctx, epoch, before)
		} else if after := item.GetAfter(); after != nil {
			err = o.Client.CheckCheckpoint(ctx, epoch+1, after)
		}
		if err != nil && !errors.Is(err, client.ErrNoCheckpointHash) {
			return nil, err
		}
		for _, a := range slices.Concat(item.GetBefore().GetAccounts(), item.GetAfter().GetAccounts()) {
			keys[a.GetName()] = a.GetKey()
		}
		// An account that opened and closed in the epoch is in neither checkpoint.
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			for _, t := range command.GetOrder().GetTransfers() {
				if keys[t.GetName()] == nil {
					keys[t.GetName()] = t.GetHost()
				}
			}
		}
	}
	delete(keys, "")
	return keys, nil
}
