// Package period closes the books of a run of settled epochs, account by account, and finds the epochs of some dates.
// An epoch belongs to the moment of its settlement, so periods that touch share no line and leave none out.
package period

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Source is a network's record.
type Source interface {
	// Reach returns the last settled epoch, and the time up to which the record is known.
	Reach(ctx context.Context) (epoch uint64, stamp int64, _ error)
	// SettledAt returns the stamp of an epoch's settlement.
	SettledAt(ctx context.Context, epoch uint64) (int64, error)
	// Ending returns the state after an epoch, or for 0 the genesis.
	Ending(ctx context.Context, epoch uint64) (*pb.Checkpoint, error)
	// SumLines adds up some epochs' lines. It tells progress each time that so many more are done.
	SumLines(ctx context.Context, first, last uint64, progress func(epochs uint64)) (epochs.Sums, error)
}

// SettledBefore returns the last epoch, up to a settled one, that settled before a stamp, or 0 if none did.
func SettledBefore(ctx context.Context, s Source, stamp int64, upTo uint64) (uint64, error) {
	low, high := uint64(0), upTo
	for low < high {
		middle := (low + high + 1) / 2
		at, err := s.SettledAt(ctx, middle)
		if err != nil {
			return 0, err
		}
		if at < stamp {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

// Account is one account's books. Its opening figures and its movements, which have signs, add up to its closing figures.
// A deposit is all that it holds beside its earnings. An owner's is negative while its earnings are with its machines.
type Account struct {
	Key   string `json:"key"`
	Name  string `json:"name"`
	Owner string `json:"owner"`

	OpeningEarnings uint64 `json:"opening_earnings"`
	OpeningDeposit  int64  `json:"opening_deposit"`
	// Imported is the balance that it was given when the network went live.
	Imported        json.Number `json:"imported"`
	Credits         json.Number `json:"credits"`
	Debits          json.Number `json:"debits"`
	Rewards         json.Number `json:"rewards"`
	Fees            json.Number `json:"fees"`
	Burns           json.Number `json:"burns"`
	Funding         json.Number `json:"funding"`
	Sweeps          json.Number `json:"sweeps"`
	ClosingEarnings uint64      `json:"closing_earnings"`
	ClosingDeposit  int64       `json:"closing_deposit"`

	FirstEpoch uint64 `json:"first_epoch"`
	LastEpoch  uint64 `json:"last_epoch"`
	// Dates says which settlements count, and in what time zone. It is the caller's to set.
	Dates string `json:"dates"`
}

// Books is the accounts of a period, in order of key, and the network's totals at its two ends.
type Books struct {
	Accounts         []Account
	Opening, Closing *pb.Totals
	// Stamp is when the last epoch ended.
	Stamp int64
}

// Close returns the books of epochs first to last. With first one more than last, they show no movement.
func Close(ctx context.Context, s Source, first, last uint64, progress func(epochs uint64)) (*Books, error) {
	opening, err := s.Ending(ctx, first-1)
	if err != nil {
		return nil, err
	}
	closing, err := s.Ending(ctx, last)
	if err != nil {
		return nil, err
	}
	sums, err := s.SumLines(ctx, first, last, progress)
	if err != nil {
		return nil, err
	}
	before, after := byKey(opening, sums), byKey(closing, sums)
	books := &Books{Opening: opening.GetTotals(), Closing: closing.GetTotals(), Stamp: closing.GetStamp()}
	for _, key := range sums.Keys() {
		if first == 1 && last > 0 {
			// The founding funds are opening figures, though they have lines too.
			founded := sums[key].Of(pb.LineKind_LINE_KIND_OPENING)
			founded.Sub(founded, new(big.Int).SetUint64(protocol.Total(before[key])))
		}
		a, err := closeAccount(key, before[key], after[key], sums[key])
		if err != nil {
			return nil, err
		}
		a.FirstEpoch, a.LastEpoch = first, last
		books.Accounts = append(books.Accounts, a)
	}
	return books, nil
}

// byKey also gives a place among the sums to each account that holds or is owed anything.
func byKey(c *pb.Checkpoint, sums epochs.Sums) map[protocol.Key]*pb.Account {
	accounts := make(map[protocol.Key]*pb.Account, len(c.GetAccounts()))
	for _, a := range c.GetAccounts() {
		accounts[protocol.Key(a.GetKey())] = a
		if protocol.Total(a) > 0 || a.GetEarnings() > 0 {
			sums.Account(a.GetKey(), "")
		}
	}
	return accounts
}

// closeAccount takes nil for an account that did not exist.
func closeAccount(key protocol.Key, before, after *pb.Account, sums *epochs.AccountSums) (Account, error) {
	held := new(big.Int).SetUint64(protocol.Total(before))
	moved := func(kinds ...pb.LineKind) json.Number {
		sum := new(big.Int)
		for _, kind := range kinds {
			sum.Add(sum, sums.Of(kind))
		}
		held.Add(held, sum)
		return json.Number(sum.String())
	}
	a := Account{
		Key: hex.EncodeToString(key[:]), Name: sums.Name,
		OpeningEarnings: before.GetEarnings(), OpeningDeposit: depositOf(before),
		ClosingEarnings: after.GetEarnings(), ClosingDeposit: depositOf(after),
	}
	a.Imported = moved(pb.LineKind_LINE_KIND_OPENING)
	a.Credits = moved(pb.LineKind_LINE_KIND_CREDIT)
	a.Debits = moved(pb.LineKind_LINE_KIND_DEBIT)
	a.Rewards = moved(pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY)
	a.Fees = moved(pb.LineKind_LINE_KIND_FEE)
	a.Burns = moved(pb.LineKind_LINE_KIND_BURN)
	a.Funding = moved(pb.LineKind_LINE_KIND_FUNDING)
	a.Sweeps = moved(pb.LineKind_LINE_KIND_SWEEP)
	for _, known := range []*pb.Account{before, after} {
		if known.GetName() != "" {
			a.Name = known.GetName()
		}
		if len(known.GetOwner()) > 0 {
			a.Owner = hex.EncodeToString(known.GetOwner())
		}
	}
	if !held.IsUint64() || held.Uint64() != protocol.Total(after) {
		return a, fmt.Errorf("the books do not add up: the lines of key %s lead to %d, but it held %d", a.Key, held, protocol.Total(after))
	}
	return a, nil
}

func depositOf(a *pb.Account) int64 { return int64(protocol.Total(a)) - int64(a.GetEarnings()) }
