package operator

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func earningsOf(accounts []*pb.Account) (rows []csvfile.Amount) {
	for _, a := range accounts {
		rows = append(rows, csvfile.Amount{Name: a.GetName(), Key: a.GetKey(), Amount: protocol.Payable(a), Earnings: true})
	}
	return rows
}

// PayableEarnings returns the earnings that can be paid now, in order of key, and says what must wait.
func PayableEarnings(ctx context.Context, c *client.Client, least uint64) (Payable, error) {
	accounts, err := Earners(ctx, c)
	p := payableOf(earningsOf(accounts), least)
	for _, a := range accounts {
		p.NotCleared.add(a.GetEarnings() - protocol.Payable(a))
	}
	return p, err
}

// Payable is what a payout can pay now, and what it must leave for later.
type Payable struct {
	// Rows are in order of key. None has the amount 0.
	Rows []csvfile.Amount
	// Addresses has, by key, what each row's address stands for, if the payer's key has read them.
	Addresses map[string]string
	// Unreadable is due at addresses that the payer's key cannot read.
	Unreadable Withheld
	// Small is under the least amount that is paid, and OverLimit is more than the paying key may still debit.
	Small, OverLimit Withheld
	// NoAddress is owed to accounts that have none in force. NotCleared is frozen, locked or behind a held credit.
	NoAddress, NotCleared Withheld
}

// Withheld is a sum that some accounts are not paid yet.
type Withheld struct {
	Accounts int
	Amount   uint64
}

func (w *Withheld) add(amount uint64) {
	if amount > 0 {
		w.Accounts++
		w.Amount += amount
	}
}

// payableOf returns the rows that have at least some amount.
func payableOf(rows []csvfile.Amount, least uint64) (p Payable) {
	for _, row := range rows {
		if row.Amount < max(least, 1) {
			p.Small.add(row.Amount)
			continue
		}
		p.Rows = append(p.Rows, row)
	}
	return p
}

// Payouts returns what is due at each account's address. In a network that takes no addresses, it returns the Earnings.
// With the payer's ring, it also reads the addresses, and leaves out those that it cannot.
func Payouts(ctx context.Context, c *client.Client, least uint64, ring *address.Ring) (Payable, error) {
	listed, err := c.AllAccounts(ctx, &pb.ListAccountsRequest{WithAddress: true})
	if err != nil {
		return Payable{}, err
	}
	if listed.GetPayoutDelayMs() == 0 {
		return PayableEarnings(ctx, c, least)
	}
	var rows []csvfile.Amount
	for _, a := range listed.GetAccounts() {
		rows = append(rows, csvfile.Amount{Name: a.GetName(), Key: a.GetKey(), Amount: protocol.Due(a), Address: a.GetPayee().GetAddress()})
	}
	p := payableOf(rows, least)
	if ring != nil {
		p.readAddresses(ring, listed.GetAccounts())
	}
	for _, a := range listed.GetAccounts() {
		if owed := protocol.Owed(a); a.GetPayee().GetAddress() != "" {
			p.NotCleared.add(owed - min(owed, protocol.Due(a)))
		}
	}
	waiting, err := c.AccountsWithoutAddress(ctx)
	for _, a := range waiting {
		p.NoAddress.add(protocol.Owed(a))
	}
	return p, err
}

func (p *Payable) readAddresses(ring *address.Ring, accounts []*pb.Account) {
	p.Addresses = ReadAddresses(ring, slices.DeleteFunc(slices.Clone(accounts), func(a *pb.Account) bool { return protocol.Due(a) == 0 }))
	isUnreadable := func(row csvfile.Amount) bool { return p.Addresses[string(row.Key)] == "" }
	for _, row := range p.Rows {
		if isUnreadable(row) {
			p.Unreadable.add(row.Amount)
		}
	}
	p.Rows = slices.DeleteFunc(p.Rows, isUnreadable)
}

// ReadAddresses returns, by key, each account's address in force. It is empty if the ring cannot read it.
func ReadAddresses(ring *address.Ring, accounts []*pb.Account) map[string]string {
	const accountsAWorker = 256
	texts := make([]string, len(accounts))
	parallel.Runs(len(accounts), accountsAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			texts[i], _ = ring.Read(accounts[i])
		}
	})
	byKey := make(map[string]string, len(accounts))
	for i, a := range accounts {
		byKey[string(a.GetKey())] = texts[i]
	}
	return byKey
}

// FitLimit cuts a payout to what a key may still debit. It refuses a key that may not debit.
func (p *Payable) FitLimit(ctx context.Context, c *client.Client, key []byte, least uint64) error {
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil || bytes.Equal(key, protocol.OperatorKey(c.Network().GetOperatorKey(), now.GetRoster().GetSuccessions())) {
		return err
	}
	grant := protocol.FindGrant(now.GetGrants(), now.GetPaymentsKey(), key)
	at, err := Operator{Client: c}.RecordTime(ctx)
	if err != nil {
		return err
	}
	if err := protocol.CheckGrant(key, grant, at.UnixMilli(), pb.Right_RIGHT_DEBIT); err != nil {
		return err
	}
	p.cutTo(limitLeft(grant, at), max(least, 1))
	return nil
}

func limitLeft(g *pb.Grant, at time.Time) uint64 {
	return g.GetLimit() - min(g.GetLimit(), protocol.Spent(g, at.UnixMilli()))
}

// cutTo cuts the largest amounts until a sum covers them all, since one large withdrawal would otherwise stop everyone's pay.
// If the sum cannot give each account the least amount, those that are due the most get it.
func (p *Payable) cutTo(left, least uint64) {
	amounts := make([]*uint64, len(p.Rows))
	for i := range p.Rows {
		amounts[i] = &p.Rows[i].Amount
	}
	slices.SortStableFunc(amounts, func(a, b *uint64) int { return cmp.Compare(*a, *b) })
	for i, amount := range amounts {
		share := min(*amount, left/uint64(len(amounts)-i))
		if share < least {
			share = 0
		}
		p.OverLimit.add(*amount - share)
		*amount, left = share, left-share
	}
	p.Rows = slices.DeleteFunc(p.Rows, func(row csvfile.Amount) bool { return row.Amount == 0 })
}

// SetPayoutDelay sets how long hosts' new addresses wait, and credits are held. The same order brings an address key, unless that is nil.
func (o Operator) SetPayoutDelay(ctx context.Context, delay time.Duration, key *pb.AddressKey) error {
	return o.giveNow(ctx, &pb.Order{PayoutDelayMs: uint64(delay.Milliseconds()), AddressKey: key})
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
