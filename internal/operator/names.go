package operator

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// withOldNames returns a copy of some rows, in which a name stays as it was typed if an account has just that
// name. Earlier releases gave names with spaces at their ends, or with accents that are not composed.
func (o Operator) withOldNames(ctx context.Context, given []csvfile.Amount) ([]csvfile.Amount, error) {
	rows := slices.Clone(given)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for i := range rows {
		if protocol.CheckName(rows[i].Typed) == nil {
			group.Go(func() error { return o.keepOldName(ctx, &rows[i]) })
		}
	}
	return rows, group.Wait()
}

func (o Operator) keepOldName(ctx context.Context, row *csvfile.Amount) error {
	nameOf := func(host string) (string, error) {
		found, err := o.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: host})
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			return "", nil
		}
		return found.GetAccount().GetName(), err
	}
	if name, err := nameOf(cmp.Or(hex.EncodeToString(row.Key), row.Typed)); name != row.Typed {
		return err
	}
	if row.Key == nil {
		switch twin, err := nameOf(row.Name); {
		case err != nil:
			return err
		case twin != "":
			return pb.Refuse(pb.Reason_REASON_MALFORMED, "%q and %q are the names of two accounts: give the key of the one that you mean", row.Typed, twin)
		}
	}
	row.Name = row.Typed
	return nil
}

// withKeys returns a copy of some transfers in which each host that is given by name alone has the key that has that name now.
func (o Operator) withKeys(ctx context.Context, given []*pb.Transfer) ([]*pb.Transfer, error) {
	transfers, err := o.withAccounts(ctx, given)
	return withoutAddedNames(given, transfers), err
}

// findHosts gives a new order's rows their keys. An earlier try may be carried out meanwhile, and a name pass on after it.
// It reports whether that may have happened, and the order must then be made again as a repeat.
func (o Operator) findHosts(ctx context.Context, p part, first bool) (overtaken bool, err error) {
	order, given := p.order, p.order.GetTransfers()
	byName := slices.ContainsFunc(given, func(t *pb.Transfer) bool { return t.GetHost() == nil })
	if order.Transfers, err = o.withKeys(ctx, given); err != nil {
		return false, err
	}
	// The keepers refuse a first part themselves, before anything has moved.
	if !first {
		err = o.refuseUnnamedMachines(ctx, given, order.GetTransfers())
	}
	if err != nil || !byName {
		return false, err
	}
	return o.isOvertaken(ctx, p)
}

// withoutAddedNames takes the name from each row that was given by key, or one that its account gets later would make a repeat differ.
func withoutAddedNames(given, found []*pb.Transfer) []*pb.Transfer {
	transfers := slices.Clone(found)
	for i, t := range given {
		if _, isKey := protocol.ParseKey(protocol.CanonicalHost(t.GetName())); isKey && t.GetHost() == nil {
			transfers[i] = proto.CloneOf(found[i])
			transfers[i].Name = ""
		}
	}
	return transfers
}

// withAccounts returns a copy of some transfers in which each that has no key has the key and name of its account.
func (o Operator) withAccounts(ctx context.Context, given []*pb.Transfer) ([]*pb.Transfer, error) {
	transfers := slices.Clone(given)
	var keyless []*pb.Transfer
	for i, t := range given {
		if t.GetHost() == nil {
			transfers[i] = proto.CloneOf(t)
			keyless = append(keyless, transfers[i])
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for some := range slices.Chunk(keyless, protocol.MaxAccounts) {
		group.Go(func() error { return o.findKeys(ctx, some) })
	}
	return transfers, group.Wait()
}

func (o Operator) findKeys(ctx context.Context, transfers []*pb.Transfer) error {
	var names []string
	for _, t := range transfers {
		names = append(names, t.GetName())
	}
	accounts, err := o.identify(ctx, names)
	for i, account := range accounts {
		transfers[i].Host, transfers[i].Name = account.GetKey(), account.GetName()
	}
	return err
}
