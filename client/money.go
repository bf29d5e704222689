package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PostOrder carries out the operator's or an owner's order. It returns no one keeper's word:
// a debit takes as many keepers as Options.DebitKeepers says, and any other or a refusal takes two. If too few answer, the error is [Retryable].
// An order of nothing but a hold or a release also succeeds while only one keeper serves.
func (c *Client) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	if c.namesKeeper() { // guard: one-keepers-word
		return c.postOrder(ctx, r)
	}
	// A repeat is answered from the keeper's own record. If the first answer was false, it also carries the order out.
	repeats := agreement[*pb.PostOrderResponse]{
		ask:  repeater(r),
		gist: func(answer *pb.PostOrderResponse) string { return fmt.Sprint(answer.GetShort()) },
	}
	if debits(r.GetOrder()) {
		repeats.needs = c.debitKeepers // guard: debit-keepers
	}
	if onlyHolds(r.GetOrder()) {
		repeats.lone = func(ctx context.Context, keeper uint64, _ *pb.PostOrderResponse) bool {
			return c.nobodyDenies(ctx, keeper, func(s *pb.GetStatusResponse) bool { return s.GetEpoch().GetHoldEpoch() == r.GetOrder().GetHoldEpoch() })
		}
	}
	first, agreed := repeats.afterOne(ctx, c)
	switch {
	case agreed.err == nil:
		return &pb.PostOrderResponse{Repeated: first.answer.GetRepeated(), Short: agreed.answer.GetShort()}, nil
	case pb.ReasonOf(agreed.err) == pb.Reason_REASON_CONFLICT && isKeepersRefusal(first.err) && first.err.Error() != agreed.err.Error():
		// A repeat may only be told that the order is void. Callers act on the reason, so that stays the agreed one.
		return nil, fmt.Errorf("%s\n%w", first.err.Error(), agreed.err)
	}
	return nil, agreed.err
}

func debits(o *pb.Order) bool {
	return slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 })
}

// CheckDebitKeepers fails if an order debits, and too few keepers serve to confirm that. PostOrder would take the funds all the same.
func (c *Client) CheckDebitKeepers(ctx context.Context, order *pb.Order) error {
	if !debits(order) {
		return nil
	}
	_, err := agreement[*pb.GetSettingsResponse]{
		ask: func(ctx context.Context, keeper *Client) (*pb.GetSettingsResponse, error) {
			return keeper.GetSettings(ctx, new(pb.GetSettingsRequest))
		},
		gist:  func(*pb.GetSettingsResponse) string { return "" },
		needs: c.debitKeepers,
	}.reach(ctx, c)
	return err
}

// debitKeepers returns how many of a roster's keepers must have a debit.
func (c *Client) debitKeepers(of int) int {
	return cmp.Or(c.options.DebitKeepers, protocol.DebitKeepers(of))
}

// repeater returns a function that posts an order. Large ones take turns, or together they could be too slow for the link.
func repeater(r *pb.PostOrderRequest) func(context.Context, *Client) (*pb.PostOrderResponse, error) {
	const bytesAtOnce = envelope.MaxRequest / 8
	room, size := semaphore.NewWeighted(bytesAtOnce), int64(min(proto.Size(r), bytesAtOnce))
	return func(ctx context.Context, keeper *Client) (*pb.PostOrderResponse, error) {
		if err := room.Acquire(ctx, size); err != nil {
			return nil, err
		}
		defer room.Release(size)
		return keeper.postOrder(ctx, r)
	}
}

// Identify is GetAccounts for a caller that will send funds to the keys. Two keepers have given the same keys and names.
func (c *Client) Identify(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return confirm(ctx, c, (*Client).GetAccounts, r, func(answer *pb.GetAccountsResponse) string {
		return gistOf(answer.GetAccounts(), func(*pb.Account) uint64 { return 0 })
	})
}

// ConfirmAccount is GetAccount for a caller that judges an order by the account. Two keepers have given the same one.
func (c *Client) ConfirmAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return confirm(ctx, c, (*Client).GetAccount, r, func(answer *pb.GetAccountResponse) string { return answer.GetAccount().String() })
}

// agreedAccounts returns a list in which two keepers have given the same payees and amounts.
func (c *Client) agreedAccounts(ctx context.Context, which *pb.ListAccountsRequest, amount func(*pb.Account) uint64) (*pb.ListAccountsResponse, error) {
	// The network file may list servers that have gone.
	if _, err := c.GetSettings(ctx, new(pb.GetSettingsRequest)); err != nil {
		return nil, err
	}
	return confirm(ctx, c, (*Client).listAccountsOfOneEpoch, which, func(answer *pb.ListAccountsResponse) string {
		return fmt.Sprint(answer.GetPayoutDelayMs(), answer.GetBooks().GetTotals(), gistOf(answer.GetAccounts(), amount))
	})
}

// AccountsWithoutAddress returns the hosts and owners that would be paid if they had an address in force. Two keepers agree on who they are.
func (c *Client) AccountsWithoutAddress(ctx context.Context) ([]*pb.Account, error) {
	waiting := func(all *pb.ListAccountsResponse) []*pb.Account {
		return slices.DeleteFunc(slices.Clone(all.GetAccounts()), func(a *pb.Account) bool {
			return a.GetPayee().GetAddress() != "" || len(a.GetOwner()) > 0 || protocol.Owed(a) == 0
		})
	}
	all, err := confirm(ctx, c, (*Client).listAccountsOfOneEpoch, &pb.ListAccountsRequest{All: true}, func(all *pb.ListAccountsResponse) string {
		return gistOf(waiting(all), func(a *pb.Account) uint64 { return a.GetPayee().GetWithdrawal() })
	})
	return waiting(all), err
}

// gistOf hashes who the accounts are, with an amount for each.
func gistOf(accounts []*pb.Account, amount func(*pb.Account) uint64) string {
	var gist []byte
	for _, a := range accounts {
		encrypted := a.GetPayee().GetEncrypted()
		gist = canon.New("payee").Bytes(gist).Bytes(a.GetKey()).Text(a.GetName()).Bytes(a.GetOwner()).Uint(amount(a)).
			Text(a.GetPayee().GetAddress()).Uint(encrypted.GetKeyNumber()).Bytes(encrypted.GetForPayer()).Sum()
	}
	return string(gist)
}
