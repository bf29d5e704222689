package rules2

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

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
