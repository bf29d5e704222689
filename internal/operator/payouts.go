package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earnings returns the earnings that can be paid now, in order of key. An amount may be 0.
func Earnings(ctx context.Context, c *client.Client) (rows []weights.Amount, _ error) {
	accounts, err := Earners(ctx, c)
	for _, a := range accounts {
		rows = append(rows, weights.Amount{Name: a.GetName(), Key: a.GetKey(), Amount: protocol.Payable(a), Earnings: true})
	}
	return rows, err
}

// Payouts returns what is due at each account's address. In a network that takes no addresses, it returns the Earnings.
func Payouts(ctx context.Context, c *client.Client) (rows []weights.Amount, _ error) {
	listed, err := c.AllAccounts(ctx, &pb.ListAccountsRequest{WithAddress: true})
	if err != nil {
		return nil, err
	}
	if listed.GetPayoutDelayMs() == 0 {
		return Earnings(ctx, c)
	}
	for _, a := range listed.GetAccounts() {
		rows = append(rows, weights.Amount{Name: a.GetName(), Key: a.GetKey(), Amount: protocol.Due(a), Address: a.GetPayee().GetAddress()})
	}
	return rows, nil
}

// FitLimit cuts the largest amounts until a key's grant covers them all. One large withdrawal would otherwise stop everyone's payout.
func FitLimit(ctx context.Context, c *client.Client, key []byte, rows []weights.Amount) error {
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	grant := protocol.FindGrant(now.GetGrants(), now.GetPaymentsKey(), key)
	if grant == nil {
		return err
	}
	left := grant.GetLimit() - min(grant.GetLimit(), protocol.Spent(grant, time.Now().UnixMilli()))
	amounts := make([]*uint64, len(rows))
	for i := range rows {
		amounts[i] = &rows[i].Amount
	}
	slices.SortStableFunc(amounts, func(a, b *uint64) int { return cmp.Compare(*a, *b) })
	for i, amount := range amounts {
		*amount = min(*amount, left/uint64(len(amounts)-i))
		left -= *amount
	}
	return nil
}

// SetPayoutDelay sets how long hosts' new addresses wait, and credits are held. Waits that have begun stay as they are.
func (o Operator) SetPayoutDelay(ctx context.Context, delay time.Duration) error {
	return o.giveNow(ctx, &pb.Order{PayoutDelayMs: uint64(delay.Milliseconds())})
}

// SetFrozen stops the payouts of some accounts, given by name or key, or lets them go on.
func (o Operator) SetFrozen(ctx context.Context, accounts []string, frozen bool) error {
	found, err := o.Client.Identify(ctx, &pb.GetAccountsRequest{Hosts: accounts})
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, a := range found.GetAccounts() {
		keys = append(keys, a.GetKey())
	}
	if frozen {
		return o.giveNow(ctx, &pb.Order{Freeze: keys})
	}
	return o.giveNow(ctx, &pb.Order{Thaw: keys})
}

func (o Operator) giveNow(ctx context.Context, order *pb.Order) error {
	now, err := o.settings(ctx)
	if err == nil {
		_, err = o.give(ctx, now, order)
	}
	return err
}
