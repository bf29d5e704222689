package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Ban bans hosts or owners, given by name or key, and returns their accounts as they were.
// Before it signs, it tells warn of each holder whom that leaves with over a third.
func (o Operator) Ban(ctx context.Context, names []string, terms *pb.Ban, warn func(Holder)) ([]*pb.Account, error) {
	if err := protocol.CheckBanReason(terms.GetReason()); err != nil {
		return nil, err
	}
	now, accounts, err := o.prepareBans(ctx, names)
	if err != nil {
		return nil, err
	}
	lifted, err := liftedBy(ctx, o.Client, accounts)
	if err != nil {
		return nil, err
	}
	for _, holder := range lifted {
		warn(holder)
	}
	order := new(pb.Order)
	for _, a := range accounts {
		order.Bans = append(order.Bans, &pb.Ban{Key: a.GetKey(), Reason: terms.GetReason(), Until: terms.GetUntil()})
	}
	_, err = o.give(ctx, now, order)
	return accounts, err
}

// Unban lifts any bans of hosts or owners, and returns their accounts as they were. It also voids the bans of them that are still on their way.
func (o Operator) Unban(ctx context.Context, names []string) ([]*pb.Account, error) {
	now, accounts, err := o.prepareBans(ctx, names)
	if err != nil {
		return nil, err
	}
	order := new(pb.Order)
	for _, a := range accounts {
		order.Unbans = append(order.Unbans, a.GetKey())
	}
	_, err = o.give(ctx, now, order)
	return accounts, err
}

// prepareBans returns the settings, and each account once.
func (o Operator) prepareBans(ctx context.Context, names []string) (_ *pb.GetSettingsResponse, accounts []*pb.Account, _ error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, nil, err
	}
	if protocol.RulesOf(now.GetEpoch()) < protocol.Version7 {
		return nil, nil, errors.New("there are bans only from rules 7; see `assay upgrade`")
	}
	seen := map[string]bool{}
	for some := range slices.Chunk(names, protocol.MaxAccounts) {
		found, err := o.identify(ctx, some)
		if err != nil {
			return nil, nil, err
		}
		for _, a := range found {
			if !seen[string(a.GetKey())] {
				accounts = append(accounts, a)
			}
			seen[string(a.GetKey())] = true
		}
	}
	return now, accounts, nil
}

// Holder is an owner, or a host that has none, with its share of a class's weight before and after a ban.
type Holder struct {
	Key           []byte
	Class         string
	Before, After float64
}

func liftedBy(ctx context.Context, c *client.Client, banned []*pb.Account) ([]Holder, error) {
	weighted, err := c.WeightedAccounts(ctx)
	if err != nil {
		return nil, err
	}
	earlier, err := c.Bans(ctx)
	if err != nil {
		return nil, err
	}
	before := unbanned(weighted, earlier)
	return liftedOverAThird(before, unbanned(before, banned)), nil
}

// unbanned returns the accounts that are neither among some others nor their machines.
func unbanned(accounts, others []*pb.Account) []*pb.Account {
	banned := map[string]bool{}
	for _, a := range others {
		banned[string(a.GetKey())] = true
	}
	return slices.DeleteFunc(slices.Clone(accounts), func(a *pb.Account) bool { return banned[string(a.GetKey())] || banned[string(a.GetOwner())] })
}

// liftedOverAThird returns the holders whose share rises and is then over a third, which is enough to keep committees from a verdict.
func liftedOverAThird(before, after []*pb.Account) (lifted []Holder) {
	was := sharesOf(before)
	for place, share := range sharesOf(after) {
		if share > 1.0/3 && share > was[place] {
			lifted = append(lifted, Holder{Key: []byte(place.holder), Class: place.class, Before: was[place], After: share})
		}
	}
	slices.SortFunc(lifted, func(a, b Holder) int {
		return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(b.After, a.After), slices.Compare(a.Key, b.Key))
	})
	return lifted
}

type holderInClass struct{ holder, class string }

func sharesOf(accounts []*pb.Account) map[holderInClass]float64 {
	weights, totals := map[holderInClass]uint64{}, map[string]uint64{}
	for _, a := range accounts {
		weights[holderInClass{cmp.Or(string(a.GetOwner()), string(a.GetKey())), a.GetClass()}] += a.GetWeight()
		totals[a.GetClass()] += a.GetWeight()
	}
	shares := make(map[holderInClass]float64, len(weights))
	for place, weight := range weights {
		shares[place] = float64(weight) / float64(max(totals[place.class], 1))
	}
	return shares
}
