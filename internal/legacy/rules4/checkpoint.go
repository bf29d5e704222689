package rules4

import (
	"bytes"
	"fmt"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkpoint returns the state that the epoch after the open one starts from.
func (l *Ledger) checkpoint(accounts []*pb.Account, origin *pb.TableOrigin) *pb.Checkpoint {
	next := l.Number() + 1
	return &pb.Checkpoint{
		Version: l.rules(), Epoch: next, Index: l.index, Stamp: l.now, PreviousHash: l.beforeHash,
		Params: l.nextParams, Roster: l.roster, HoldEpoch: l.summary.GetHoldEpoch(), DueAt: l.summary.GetDueAt() + l.windows.periodMs,
		Accounts: accounts, Totals: l.totals.message(), TableOrigin: origin, Module: l.nextModule, PaymentsKey: l.paymentsKey,
		FactCount: l.nextFact(), FactsHash: l.factsHash, NextRoster: l.nextRoster,
		Orders: l.lastingOrders(next), Cutoffs: l.lastingCutoffs(next),
	}
}

// checkCheckpoint refuses a checkpoint that the rules cannot run from.
func checkCheckpoint(c *pb.Checkpoint) error {
	if c.GetVersion() < protocol.Version2 && rules2.HoldsRules2State(c) {
		return malformed("it has fields that rules 1 do not")
	}
	if c.GetVersion() < protocol.Version3 && protocol.HoldersHash(c) != nil || c.GetVersion() < protocol.Version4 && len(c.GetCutoffs()) > 0 || len(c.GetBackups()) > 0 {
		return malformed("it has fields that rules %d do not", c.GetVersion())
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
	if err := checkNextRoster(c); err != nil {
		return err
	}
	if err := checkAccounts(c.GetAccounts()); err != nil {
		return err
	}
	return checkTies(c.GetAccounts())
}

func checkAccounts(accounts []*pb.Account) error {
	names := make(map[string]bool, len(accounts))
	var last []byte
	for _, a := range accounts {
		if err := checkIdentity(a.GetKey(), a.GetName()); err != nil {
			return err
		}
		switch {
		case bytes.Compare(last, a.GetKey()) >= 0:
			return malformed("key %x is repeated or out of order", a.GetKey())
		case a.GetName() != "" && names[a.GetName()]:
			return malformed("the name %q is used twice", a.GetName())
		case a.GetStaked() != 0:
			return malformed("key %x has a stake between epochs", a.GetKey())
		}
		last, names[a.GetName()] = a.GetKey(), true
	}
	return nil
}

func weightTable(c *pb.Checkpoint) (*committee.Table, error) {
	rows := make([]committee.Row, 0, len(c.GetAccounts()))
	for _, a := range c.GetAccounts() {
		if a.GetWeight() > 0 {
			rows = append(rows, committee.Row{ID: a.GetKey(), Weight: a.GetWeight()})
		}
	}
	table, err := committee.NewTable(rows)
	if err != nil {
		return nil, fmt.Errorf("weight table: %w", err)
	}
	return table, nil
}
