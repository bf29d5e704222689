package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lookups is how many calls for accounts are made at once.
const lookups = 256

// identify returns the account of each of a few hosts. Two keepers have given the same.
func (o Operator) identify(ctx context.Context, hosts []string) ([]*pb.Account, error) {
	return accountsOf(ctx, o.Client.Wary(), hosts)
}

// accountsOf returns the account of each of up to protocol.MaxAccounts hosts, and fails if one has none.
func accountsOf(ctx context.Context, c *client.Client, hosts []string) ([]*pb.Account, error) {
	answer, err := c.GetAccounts(ctx, &pb.GetAccountsRequest{Hosts: hosts})
	if err != nil {
		return nil, err
	}
	if len(answer.GetAccounts()) != len(hosts) {
		return nil, fmt.Errorf("a keeper gave %d accounts for %d names", len(answer.GetAccounts()), len(hosts))
	}
	return answer.GetAccounts(), nil
}

// accountsOrNil is accountsOf with nil for a host that has no account.
func accountsOrNil(ctx context.Context, c *client.Client, hosts []string) ([]*pb.Account, error) {
	accounts, err := accountsOf(ctx, c, hosts)
	if pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return accounts, err
	}
	if len(hosts) == 1 {
		return []*pb.Account{nil}, nil
	}
	for one := range slices.Chunk(hosts, 1) {
		account, err := accountsOrNil(ctx, c, one)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, account...)
	}
	return accounts, nil
}

// accountsByKey reads the accounts of some transfers' keys, as many with each call as the keepers allow. A key that has none gets nil.
func accountsByKey(ctx context.Context, c *client.Client, transfers []*pb.Transfer) (map[string]*pb.Account, error) {
	byKey := make(map[string]*pb.Account, len(transfers))
	var keys []string
	for _, t := range transfers {
		if _, seen := byKey[string(t.GetHost())]; !seen {
			byKey[string(t.GetHost())] = nil
			keys = append(keys, string(t.GetHost()))
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for some := range slices.Chunk(keys, protocol.MaxAccounts) {
		group.Go(func() error {
			var hosts []string
			for _, key := range some {
				hosts = append(hosts, hex.EncodeToString([]byte(key)))
			}
			accounts, err := accountsOrNil(ctx, c, hosts)
			mu.Lock()
			defer mu.Unlock()
			for i, a := range accounts {
				byKey[some[i]] = a
			}
			return err
		})
	}
	return byKey, group.Wait()
}

// eachAccount is eachTransfer for a check that needs the account of the transfer's key.
func eachAccount(ctx context.Context, c *client.Client, order *pb.Order, check func(context.Context, *pb.Transfer, *pb.Account) error) error {
	accounts, err := accountsByKey(ctx, c, order.GetTransfers())
	if err != nil {
		return err
	}
	return eachTransfer(ctx, order, func(ctx context.Context, t *pb.Transfer) error {
		if a := accounts[string(t.GetHost())]; a != nil {
			return check(ctx, t, a)
		}
		return nil
	})
}
