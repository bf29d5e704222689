package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Genesis returns the checkpoint that a new network starts from. Of each
// account it takes the key, name, weight, balance and unpaid reward, and it
// locks the bond for the weight as far as the balance reaches.
func Genesis(params *pb.Params, roster *pb.Roster, accounts []*pb.Account, holdEpoch uint64) (*pb.Checkpoint, error) {
	c := &pb.Checkpoint{Version: protocol.Version, Epoch: 1, Params: params, Roster: roster, HoldEpoch: holdEpoch, Totals: new(pb.Totals)}
	for _, from := range accounts {
		if from.GetBalance() > maxSupply-c.Totals.Credited {
			return nil, malformed("the balances add up to more than %d", uint64(maxSupply))
		}
		c.Totals.Credited += from.GetBalance()
		a := account{name: from.GetName(), balance: from.GetBalance(), weight: from.GetWeight(), unpaid: min(from.GetUnpaid(), maxSupply)}
		if a.weight > 0 {
			a.bond, a.weightedEpoch = min(a.balance, protocol.Bond(params, a.weight)), 1
			a.balance -= a.bond
		}
		message := a.message()
		message.Key = from.GetKey()
		c.Accounts = append(c.Accounts, message)
	}
	slices.SortFunc(c.Accounts, compareAccounts)
	if err := checkCheckpoint(c); err != nil {
		return nil, err
	}
	if _, err := weightTable(c); err != nil {
		return nil, err
	}
	return c, nil
}

// checkpoint returns the state that the epoch after the open one starts from.
func (l *Ledger) checkpoint() *pb.Checkpoint {
	e := l.epoch
	next := e.Number() + 1
	c := &pb.Checkpoint{
		Version: l.rules, Epoch: next, Index: l.index, Stamp: l.now,
		Params: l.nextParams, Roster: l.roster, HoldEpoch: l.holdEpoch,
		Accounts: l.bank.sweep(next), Totals: l.bank.totals(),
		FactCount: e.nextFact(), FactsHash: l.factsHash,
		Orders:       slices.DeleteFunc(l.orders, func(o *pb.PastOrder) bool { return orderExpired(o.GetEpoch(), next) }),
		PreviousHash: e.beforeHash,
	}
	if l.rules >= protocol.Version2 {
		c.DueAt, c.TableOrigin = e.summary.GetDueAt()+e.windows.periodMs, e.nextTableOrigin()
	}
	return c
}

// checkCheckpoint refuses a checkpoint that the rules cannot run from.
func checkCheckpoint(c *pb.Checkpoint) error {
	if err := protocol.CheckVersion("it", c.GetVersion()); err != nil {
		return err
	}
	if c.GetVersion() < protocol.Version2 && holdsRules2State(c) {
		return malformed("it has fields that rules 1 do not")
	}
	if err := protocol.CheckParams(c.GetParams()); err != nil {
		return err
	}
	if err := protocol.CheckKeepers(c.GetRoster().GetKeepers()); err != nil {
		return err
	}
	names := make(map[string]bool, len(c.GetAccounts()))
	var last []byte
	for _, a := range c.GetAccounts() {
		if err := checkIdentity(a.GetKey(), a.GetName()); err != nil {
			return err
		}
		if bytes.Compare(last, a.GetKey()) >= 0 {
			return malformed("key %x is repeated or out of order", a.GetKey())
		}
		if a.GetName() != "" && names[a.GetName()] {
			return malformed("the name %q is used twice", a.GetName())
		}
		last, names[a.GetName()] = a.GetKey(), true
	}
	return nil
}

// checkIdentity checks a host's key, and its name if it has one.
func checkIdentity(key []byte, name string) error {
	if err := checkKey(key); err != nil || name == "" {
		return err
	}
	return protocol.CheckName(name)
}

func weightTable(c *pb.Checkpoint) (*committee.Table, error) {
	var rows []committee.Row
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
