package observer

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const accountReaders = 64

// readAccounts records the accounts that some keys have after the last epoch. The next one must be held.
func (o *observer) readAccounts(ctx context.Context, keys []protocol.Key) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(accountReaders)
	for part := range slices.Chunk(keys, protocol.MaxAccounts) {
		group.Go(func() error {
			accounts, err := o.fetchAccounts(ctx, part)
			if err != nil {
				return fmt.Errorf("read the accounts: %w", err)
			}
			read := &history.Event_Accounts{Accounts: &history.Accounts{Accounts: accounts}}
			o.record.Write(&history.Event{AtUs: o.record.Now(), Epoch: o.Scenario.Epochs, Kind: read})
			return nil
		})
	}
	return group.Wait()
}

// fetchAccounts gives a key that has no account an empty one.
func (o *observer) fetchAccounts(ctx context.Context, keys []protocol.Key) ([]*pb.Account, error) {
	request := new(pb.GetAccountsRequest)
	for _, key := range keys {
		request.Hosts = append(request.Hosts, hex.EncodeToString(key[:]))
	}
	response, err := o.Client.GetAccounts(ctx, request)
	switch {
	case pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND:
		return response.GetAccounts(), err
	case len(keys) == 1:
		return []*pb.Account{{Key: keys[0][:]}}, nil
	}
	first, err := o.fetchAccounts(ctx, keys[:1])
	if err != nil {
		return nil, err
	}
	rest, err := o.fetchAccounts(ctx, keys[1:])
	return append(first, rest...), err
}
