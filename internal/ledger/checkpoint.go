package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Genesis returns the checkpoint that a new network starts from. Of each account it takes
// all but the stake, the misled epoch and the weighted epoch, which is 1 for a weight or a marked host. If one with weight has no bond yet,
// it locks that as far as the balance reaches. Reward that rules 2 had left unpaid is added to the balance.
// If the params name a module, the caller adds it to the checkpoint.
func Genesis(params *pb.Params, roster *pb.Roster, accounts []*pb.Account, holdEpoch uint64, classes ...*pb.Class) (*pb.Checkpoint, error) {
	c := &pb.Checkpoint{Version: protocol.Version, Epoch: 1, Params: params, Roster: roster, HoldEpoch: holdEpoch, Totals: new(pb.Totals)}
	c.Classes = withTimetable(classes, params)
	for _, from := range bank.WithBansInForce(accounts) {
		room := bank.MaxSupply - c.Totals.Credited
		if from.GetBalance() > room || from.GetUnpaid() > room-from.GetBalance() || from.GetBond() > room-from.GetBalance()-from.GetUnpaid() {
			return nil, malformed("the balances add up to more than %d", uint64(bank.MaxSupply))
		}
		a := proto.CloneOf(from)
		a.Balance, a.Bond, a.Staked, a.Unpaid, a.WeightedEpoch = from.GetBalance()+from.GetBond()+from.GetUnpaid(), 0, 0, 0, 0
		a.MisledEpoch = 0
		c.Totals.Credited += a.Balance
		if a.Weight > 0 {
			params := cmp.Or(protocol.FindClass(classes, a.GetClass()).GetParams(), params)
			a.Bond, a.WeightedEpoch = min(a.Balance, cmp.Or(from.GetBond(), protocol.Bond(params, a.Weight))), 1
			a.Balance -= a.Bond
		} else if protocol.IsMarkedHost(from) || a.GetAbsence().GetExcusedWeight() > 0 {
			a.WeightedEpoch = 1
		}
		c.Accounts = append(c.Accounts, a)
	}
	slices.SortFunc(c.Accounts, func(a, b *pb.Account) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
	if err := checkCheckpoint(c); err != nil {
		return nil, err
	}
	table, err := weightTable(c)
	if err != nil {
		return nil, err
	}
	if table.Len() == 0 && params.GetSmallBelow() == 0 {
		return nil, malformed("no host has weight, so small_below cannot be 0: the first to come would hold every committee")
	}
	return c, nil
}

// checkpoint returns the state that the epoch after the open one starts from. It takes the accounts as the open one leaves them.
func (l *Ledger) checkpoint(accounts []*pb.Account, origin func(class string) *pb.TableOrigin) *pb.Checkpoint {
	for _, a := range accounts {
		l.fitNextClasses(a)
	}
	next := &pb.Checkpoint{
		Epoch: l.number() + 1, Index: l.index, Stamp: l.now, PreviousHash: l.beforeHash,
		Params: l.nextParams, Roster: l.roster, HoldEpoch: l.summary.GetHoldEpoch(), DueAt: l.summary.GetDueAt() + l.windows.periodMs,
		Accounts: accounts, TableOrigin: origin(protocol.MainClass), Module: l.nextModule,
		FactCount: l.nextFact(), FactsHash: l.factsHash(), NextRoster: l.nextRoster, Dealing: l.dealing, NextDealing: l.nextDealing,
		Backups: l.backups.selfListed, BackupsClosed: l.backups.closed, ListedBackups: l.backups.listed, BackupWords: l.backups.words,
		Shadow: l.shadow, Classes: withOrigins(l.nextClasses, origin),
	}
	l.bankWriter().Store(next)
	return next
}

// checkCheckpoint refuses a checkpoint that the rules cannot run from.
func checkCheckpoint(c *pb.Checkpoint) error {
	if err := protocol.CheckVersion("it", c.GetVersion()); err != nil {
		return err
	}
	if err := protocol.CheckParams(c.GetParams()); err != nil {
		return err
	}
	if origin := c.GetTableOrigin().GetParams(); origin != nil {
		if err := protocol.CheckParams(origin); err != nil {
			return err
		}
	}
	if err := protocol.CheckKeepers(c.GetRoster().GetKeepers()); err != nil {
		return err
	}
	return cmp.Or(checkNextRoster(c), checkReadyKeepers(c), checkClasses(c), bank.CheckCheckpoint(c), checkShadow(c))
}

func weightTable(c *pb.Checkpoint) (*committee.Table, error) {
	rows := make([]committee.Row, 0, len(c.GetAccounts()))
	for _, a := range c.GetAccounts() {
		if a.GetWeight() > 0 {
			rows = append(rows, committee.Row{ID: a.GetKey(), Weight: a.GetWeight(), Class: a.GetClass()})
		}
	}
	table, err := committee.NewTableOrEmpty(rows)
	if err != nil {
		return nil, fmt.Errorf("weight table: %w", err)
	}
	return table, nil
}
