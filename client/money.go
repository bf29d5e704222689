package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/speakers"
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
	type answer = *pb.PostOrderResponse
	n := need[answer]{isPost: true, gist: func(a answer) string { return fmt.Sprint(a.GetShort()) }}
	if debits(r.GetOrder()) {
		n.keepers = c.debitKeepers // guard: debit-keepers
	}
	if onlyHolds(r.GetOrder()) {
		holds := func(s *pb.GetStatusResponse) bool { return s.GetEpoch().GetHoldEpoch() == r.GetOrder().GetHoldEpoch() }
		n.alone = func(ctx context.Context, said opinion[answer]) bool {
			return said.err == nil && c.nobodyDenies(ctx, said.keeper, holds)
		}
	}
	var first opinion[answer]
	repeat := repeater(r)
	hash := sync.OnceValue(func() []byte { return protocol.OrderContentHash(r.GetOrder()) })
	agreed, err := confirm(ctx, c, func(ctx context.Context, keeper *Client) (answer, error) {
		if keeper != c && first.err == nil {
			return keeper.recallOr(ctx, r.GetOrder(), hash, repeat)
		} else if keeper != c {
			return repeat(ctx, keeper)
		}
		first.answer, first.err = c.postOrder(ctx, r)
		return first.answer, first.err
	}, n)
	switch {
	case err == nil:
		return &pb.PostOrderResponse{Repeated: first.answer.GetRepeated(), Short: agreed.GetShort()}, nil
	case pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT && isKeepersRefusal(first.err) && first.err.Error() != err.Error():
		// A repeat may only be told that the order is void. Callers act on the reason, so that stays the agreed one.
		return nil, fmt.Errorf("%s\n%w", first.err.Error(), err)
	}
	return nil, err
}

func debits(o *pb.Order) bool {
	return slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 })
}

// CheckDebitKeepers fails if an order debits, and too few keepers serve to confirm that. PostOrder would take the funds all the same.
func (c *Client) CheckDebitKeepers(ctx context.Context, order *pb.Order) error {
	if !debits(order) {
		return nil
	}
	n := need[*pb.GetSettingsResponse]{gist: anyGist[*pb.GetSettingsResponse], keepers: c.debitKeepers}
	_, err := confirm(ctx, c, asking((*Client).GetSettings, new(pb.GetSettingsRequest)), n)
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

// leastRecalled is the rows from which an order is named to further keepers, and not sent again.
const leastRecalled = 100

// recallOr asks a keeper by its hash whether it has carried out a large order. It repeats the order unless so, as also to a keeper of version 6.
func (c *Client) recallOr(ctx context.Context, o *pb.Order, hash func() []byte, repeat question[*pb.PostOrderResponse]) (*pb.PostOrderResponse, error) {
	if len(o.GetTransfers()) < leastRecalled {
		return repeat(ctx, c)
	}
	recall := &pb.PostOrderRequest{Recall: &pb.OrderRecall{Id: o.GetId(), ContentHash: hash()}}
	answer, keeper, err := whoAnswers(ctx, c.unobserved(), asking((*Client).postOrder, recall))
	// A repeat that names other rows to leave out is refused, and the keeper must say so itself.
	if isKeepersRefusal(err) || err == nil && !o.GetSkipShort() && !slices.Equal(answer.GetShort(), o.GetLeaveOut()) {
		return repeat(ctx, c)
	}
	speakers.Note(ctx, keeper)
	return answer, err
}

// confirmGist makes a look-up until two keepers give answers with the same gist.
func confirmGist[Q, R any](ctx context.Context, c *Client, lookUp func(*Client, context.Context, Q) (R, error), request Q, gist func(R) string) (R, error) {
	return confirm(ctx, c, asking(lookUp, request), need[R]{gist: gist})
}

// Identify is GetAccounts for a caller that will send funds to the keys. Two keepers have given the same keys and names.
func (c *Client) Identify(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return confirmGist(ctx, c, (*Client).GetAccounts, r, func(answer *pb.GetAccountsResponse) string {
		return gistOf(answer.GetAccounts(), func(*pb.Account) uint64 { return 0 })
	})
}

// ConfirmAccount is GetAccount for a caller that judges an order by the account. Two keepers have given the same one.
func (c *Client) ConfirmAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return confirmGist(ctx, c, (*Client).GetAccount, r, func(answer *pb.GetAccountResponse) string { return answer.GetAccount().String() })
}

// agreedAccounts returns a list in which two keepers have given the same payees and amounts.
func (c *Client) agreedAccounts(ctx context.Context, which *pb.ListAccountsRequest, amount func(*pb.Account) uint64) (*pb.ListAccountsResponse, error) {
	return confirmGist(ctx, c, (*Client).listAccountsOfOneEpoch, which, func(answer *pb.ListAccountsResponse) string {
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
	all, err := confirmGist(ctx, c, (*Client).listAccountsOfOneEpoch, &pb.ListAccountsRequest{All: true}, func(all *pb.ListAccountsResponse) string {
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
