package operator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// makeRepeat gives an order the content that was carried out under its ID, or fails if its rows do not stand for that.
// Accounts may have closed since, and their names have passed to other keys.
func (o Operator) makeRepeat(ctx context.Context, order *pb.Order, past *pb.PastOrder) error {
	given := order.GetTransfers()
	current, unknown := o.withAccounts(ctx, given)
	if unknown != nil && pb.ReasonOf(unknown) != pb.Reason_REASON_NOT_FOUND {
		return unknown
	}
	// Earlier releases left the added names in.
	if unknown == nil && (takeIfCarriedOut(order, withoutAddedNames(given, current), past) || takeIfCarriedOut(order, current, past)) {
		return nil
	}
	if unknown == nil && takeIfAlreadyPaid(order, withoutAddedNames(given, current), past) {
		return nil
	}
	longer := &pb.Order{ListHash: csvfile.ListHash(protocol.MaxTransfers + 1), Earnings: order.GetEarnings(), Deposit: order.GetDeposit()}
	if unknown == nil && takeIfCarriedOut(longer, withoutAddedNames(given, current), past) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the ID %q has a different order, a longer list. These rows WERE carried out as part of it, so do not give them again. "+
			"To repeat the command, leave a row after them", past.GetId())
	}
	named := slices.ContainsFunc(given, func(t *pb.Transfer) bool { return t.GetName() != "" })
	if past.GetEpoch() == 0 {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "an order with the ID %q WAS carried out before this network was founded, so do not give it under "+
			"another ID. These rows cannot be matched with it, as a name may have closed or passed on: give each with both the key that it had and its name. "+
			"If they do not match even so, it may be another order, as the old network's statements would show", past.GetId())
	}
	// The epoch is read after the names, since a settlement may have come between.
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	if (named || slices.ContainsFunc(given, isWithheld)) && past.GetEpoch() < now.GetEpoch().GetNumber() {
		first, err := o.carriedOut(ctx, past)
		if err != nil {
			return errNeedsEpoch(past, err)
		}
		logged := first.GetTransfers()
		if slices.EqualFunc(given, logged, standsFor) && (takeIfCarriedOut(order, logged, past) || takeIfAlreadyPaid(order, logged, past)) {
			return nil
		}
	}
	return cmp.Or(unknown, errOtherOrder(past))
}

func errNeedsEpoch(past *pb.PastOrder, err error) error {
	return fmt.Errorf("the order %q was carried out in epoch %d, which is needed to tell whom its names stood for: %w", past.GetId(), past.GetEpoch(), err)
}

func errOtherOrder(past *pb.PastOrder) error {
	return pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d", past.GetId(), past.GetEpoch())
}

// takeIfCarriedOut gives an order the transfers if it then has a past order's content. Before rules 4 no order had a list's hash.
func takeIfCarriedOut(order *pb.Order, transfers []*pb.Transfer, past *pb.PastOrder) bool {
	hashes := [][]byte{order.GetListHash()}
	if csvfile.HasLaterPart(order) || bytes.Equal(order.GetListHash(), csvfile.ListHash(protocol.MaxTransfers)) {
		hashes = append(hashes, nil)
	}
	for _, whole := range hashes {
		if hasContentOf(&pb.Order{Transfers: transfers, ListHash: whole, Earnings: order.GetEarnings(), Deposit: order.GetDeposit()}, past) {
			order.Transfers, order.ListHash = transfers, whole
			return true
		}
	}
	return false
}

func hasContentOf(order *pb.Order, past *pb.PastOrder) bool {
	return bytes.Equal(protocol.OrderContentHash(order), past.GetContentHash())
}

// carriedOut returns a past order from the log of its epoch, or nil if it was another network's.
// Its hash proves an order. One server could leave it out, so it is absent only if two lack it, or the only one does.
func (o Operator) carriedOut(ctx context.Context, past *pb.PastOrder) (*pb.Order, error) {
	order, err := orderIn(ctx, o.Client, past)
	if order != nil || err != nil {
		return order, err
	}
	var lacking int
	for server := range o.Client.EachServer() {
		order, failure := orderIn(ctx, server, past)
		if failure == nil {
			lacking++
		}
		if order != nil || lacking > 1 {
			return order, nil
		}
		err = cmp.Or(err, failure)
	}
	return nil, err
}

func orderIn(ctx context.Context, c *client.Client, past *pb.PastOrder) (*pb.Order, error) {
	for item, err := range c.ExportWithoutOpenings(ctx, past.GetEpoch()) {
		if err != nil {
			return nil, err
		}
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if order := command.GetOrder(); order.GetId() == past.GetId() && hasContentOf(order, past) {
				return order, nil
			}
		}
	}
	return nil, nil
}

// standsFor reports whether a transfer as it was given, perhaps by name alone, can have become one in an order.
func standsFor(given, ordered *pb.Transfer) bool {
	// A name from an earlier release reads as a tidy one once its account has closed.
	names := []string{ordered.GetName(), csvfile.Name(strings.TrimSpace(ordered.GetName()))}
	sameHost := slices.Contains(names, given.GetName())
	if given.GetHost() != nil {
		sameHost = sameHost && bytes.Equal(given.GetHost(), ordered.GetHost())
	} else {
		host := protocol.CanonicalHost(given.GetName())
		sameHost = sameHost || host == fmt.Sprintf("%x", ordered.GetHost()) || slices.Contains(names, host)
	}
	// A public address that has been replaced since is withheld now, and was not then.
	sameAddress := given.GetAddress() == ordered.GetAddress() || isWithheld(given) && address.Exposes(ordered.GetAddress(), nil)
	return sameHost && sameAddress && given.GetCredit() == ordered.GetCredit() && given.GetDebit() == ordered.GetDebit()
}
