package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// planGoodbye notes that a key leaves at settlement. A key with neither weight
// nor a claim has nothing to leave, and so cannot use goodbyes to fill the log.
func (l *Ledger) planGoodbye(g *pb.Goodbye) (plan, error) {
	if err := l.needEpoch(g.GetEpoch()); err != nil {
		return plan{}, err
	}
	e, key := l.epoch, protocol.Key(g.GetHost())
	a := l.bank.byKey[key]
	if a == nil || a.weight == 0 && e.claims[key] == nil || e.leaving[key] {
		return plan{}, nil
	}
	return plan{change: func() { e.leaving[key] = true }}, nil
}
