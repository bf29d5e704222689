package explain

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/internal/support/paging"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// BanOn returns an account's ban or its owner's, as protocol.BanOf does. The account may be nil.
func BanOn(ctx context.Context, api ScoreAPI, a *pb.Account) (*pb.Ban, error) {
	if len(a.GetOwner()) == 0 {
		return protocol.BanOf(a, nil), nil
	}
	owner, err := api.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(a.GetOwner())})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		err = nil
	}
	return protocol.BanOf(a, owner.GetAccount()), err
}

// lastRecord returns a host's latest record up to an epoch, or nil.
func lastRecord(ctx context.Context, api ScoreAPI, host string, epoch uint64) (*pb.HostRecord, error) {
	get := func(token string) (*pb.ListHistoryResponse, error) {
		return api.ListHistory(ctx, &pb.ListHistoryRequest{Host: host, PageSize: 1, PageToken: cmp.Or(token, strconv.FormatUint(epoch, 10))})
	}
	for record, err := range paging.Items((*pb.ListHistoryResponse).GetHosts, get) {
		return record, err
	}
	return nil, nil
}

// pastBan follows the operator's orders, to learn which ban stood on a host in a settled epoch. An account has only the present one.
type pastBan struct {
	api   ScoreAPI
	epoch *pb.Epoch
	// host and owner have their keys, and their bans as of the last order.
	host, owner *pb.Account
	// claimedIn is the epoch of the host's last record, if that has a claim. No ban had begun by then, whatever a restart of the work makes the stamps say.
	claimedIn uint64
	// isKnown says that an order has named one of them, and that no later one was too long to be listed.
	isKnown bool
}

// read takes the orders from the host's last record on, which may be nil. A ban ends a host's weight, so none that counts is older.
func (b *pastBan) read(ctx context.Context, last *pb.HostRecord) error {
	if last.GetClaim() != nil {
		b.claimedIn = last.GetEpoch()
	}
	get := func(token string) (*pb.ListOrdersResponse, error) {
		return b.api.ListOrders(ctx, &pb.ListOrdersRequest{FirstEpoch: last.GetEpoch(), LastEpoch: b.epoch.GetNumber(), PageToken: token})
	}
	for order, err := range paging.Items((*pb.ListOrdersResponse).GetOrders, get) {
		if err != nil {
			return err
		}
		if slices.Contains(order.GetLongLists(), "unbans") || slices.Contains(order.GetLongLists(), "bans") && protocol.BanOf(b.host, b.owner) == nil {
			b.host.Ban, b.owner.Ban, b.isKnown = nil, nil, false
		}
		for _, a := range []*pb.Account{b.host, b.owner} {
			if err := b.apply(ctx, order, a); err != nil {
				return err
			}
		}
	}
	return b.dropEnded(ctx, b.epoch.GetNumber())
}

func (b *pastBan) apply(ctx context.Context, order *pb.OrderSummary, a *pb.Account) error {
	isOwn := func(key []byte) bool { return bytes.Equal(key, a.GetKey()) }
	at := slices.IndexFunc(order.GetOrder().GetBans(), func(ban *pb.Ban) bool { return isOwn(ban.GetKey()) })
	if at < 0 && !slices.ContainsFunc(order.GetOrder().GetUnbans(), isOwn) {
		return nil
	}
	if err := b.dropEnded(ctx, order.GetEpoch()); err != nil {
		return err
	}
	found, err := b.api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: order.GetEpoch()})
	if err != nil {
		return err
	}
	from := order.GetEpoch()
	if order.GetStamp() > protocol.ChallengeAt(found.GetEpoch()) || from == b.claimedIn {
		from++
	}
	b.isKnown = true
	switch {
	case from > b.epoch.GetNumber() && protocol.BannedIn(a.GetBan(), b.epoch.GetNumber()): // the work began under the earlier ban
	case at < 0:
		a.Ban = nil
	default:
		ordered := order.GetOrder().GetBans()[at]
		a.Ban = &pb.Ban{Reason: ordered.GetReason(), Until: ordered.GetUntil(), FromEpoch: cmp.Or(a.GetBan().GetFromEpoch(), from)}
	}
	return nil
}

// dropEnded drops the bans whose time had come when an epoch opened.
func (b *pastBan) dropEnded(ctx context.Context, epoch uint64) error {
	for _, a := range []*pb.Account{b.host, b.owner} {
		if a.GetBan().GetUntil() == 0 || epoch == 1 {
			continue
		}
		before, err := b.api.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch - 1})
		if err != nil {
			return err
		}
		if a.GetBan().GetUntil() <= before.GetEpoch().GetSettledAt() {
			a.Ban = nil
		}
	}
	return nil
}
