package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PostOrder carries out the operator's or an owner's order. It returns no one keeper's word:
// a debit takes as many keepers as Options.DebitKeepers says, and any other or a refusal takes two. If too few answer, the error is [Retryable].
// Repeated says that two keepers had the order before the call, which takes a look-up.
// An order of nothing but a hold or a release has none, and also succeeds while only one keeper serves.
func (c *Client) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	if c.namesKeeper() || onlyHolds(r.GetOrder()) {
		return c.CarryOut(ctx, r)
	}
	repeated, err := c.hasCarriedOut(ctx, r)
	if Retryable(err) {
		return nil, err
	}
	answer, err := c.CarryOut(ctx, r) // an order that cannot be looked up gets its own refusal
	if err != nil {
		return nil, err
	}
	return &pb.PostOrderResponse{Repeated: repeated, Short: answer.GetShort()}, nil
}

// hasCarriedOut reports whether an order can succeed only as a repeat.
func (c *Client) hasCarriedOut(ctx context.Context, r *pb.PostOrderRequest) (bool, error) {
	if o := r.GetOwnerOrder(); o != nil {
		owner, err := c.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(o.GetOwner())})
		return owner.GetAccount().GetNonce() >= o.GetNonce(), err
	}
	if r.GetOrder() == nil { // it only recalls one
		return true, nil
	}
	now, err := c.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: r.GetOrder().GetId()})
	return now.GetOrder() != nil && protocol.FindRepeated(append(now.GetOtherOrders(), now.GetOrder()), r.GetOrder()) != nil, err
}

// CarryOut is PostOrder without its look-up, for a caller that has made its own or needs none.
// Its Repeated is only a hint, from the first keeper that was asked.
func (c *Client) CarryOut(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	if c.namesKeeper() { // guard: one-keepers-word
		return c.postOrder(ctx, r)
	}
	type answer = *pb.PostOrderResponse
	n := need{isPost: true}
	var w waiver[answer]
	if debits(r.GetOrder()) {
		n.keepers = c.debitKeepers // guard: debit-keepers
	}
	if onlyHolds(r.GetOrder()) {
		holds := func(s *pb.GetStatusResponse) bool { return s.GetEpoch().GetHoldEpoch() == r.GetOrder().GetHoldEpoch() }
		w.alone = func(ctx context.Context, said opinion[answer]) bool {
			return said.err == nil && c.nobodyDenies(ctx, said.keeper, holds)
		}
	}
	var first opinion[answer]
	repeat := repeater(r)
	hash := sync.OnceValue(func() []byte { return protocol.OrderContentHash(r.GetOrder()) })
	post := func(ctx context.Context, keeper *Client) (answer, error) {
		if keeper != c && first.err == nil {
			return keeper.recallOr(ctx, r.GetOrder(), hash, repeat)
		} else if keeper != c {
			return repeat(ctx, keeper)
		}
		first.answer, first.err = c.postOrder(ctx, r)
		return first.answer, first.err
	}
	// Only the first keeper can tell whether the order is new, so that is not compared.
	agreed, err := confirmUnless(ctx, c, keeping(post, func(a answer) answer { return &pb.PostOrderResponse{Short: a.GetShort()} }), n, w)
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
	nothing := func(*pb.GetSettingsResponse) *pb.GetSettingsResponse { return new(pb.GetSettingsResponse) }
	_, err := confirm(ctx, c, keeping(asking((*Client).GetSettings, new(pb.GetSettingsRequest)), nothing), need{keepers: c.debitKeepers})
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

// Identify is GetAccounts for a caller that will send funds to the keys. Two keepers have given the same answer.
func (c *Client) Identify(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return c.Wary().GetAccounts(ctx, r)
}

// ConfirmAccount is GetAccount for a caller that judges an order by the account. Two keepers have given the same one.
func (c *Client) ConfirmAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return c.Wary().GetAccount(ctx, r)
}

// AccountsWithoutAddress returns the hosts and owners that would be paid if they had an address in force. Two keepers have given the same.
func (c *Client) AccountsWithoutAddress(ctx context.Context) ([]*pb.Account, error) {
	all, err := c.Accounts(ctx, &pb.ListAccountsRequest{All: true})
	return slices.DeleteFunc(all, func(a *pb.Account) bool {
		return a.GetPayee().GetAddress() != "" || len(a.GetOwner()) > 0 || protocol.Owed(a) == 0
	}), err
}
