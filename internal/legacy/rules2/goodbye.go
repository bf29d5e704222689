package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// runGoodbye notes that a key leaves at settlement. A key with neither weight
// nor a claim has nothing to leave, and so cannot use goodbyes to fill the log.
func (l *Ledger) runGoodbye(g *pb.Goodbye) Result {
	if err := l.needEpoch(g.GetEpoch()); err != nil {
		return Result{Err: err}
	}
	e, key := l.epoch, protocol.Key(g.GetHost())
	a := l.bank.byKey[key]
	if a == nil || a.weight == 0 && e.claims[key] == nil || e.leaving[key] {
		return Result{}
	}
	e.leaving[key] = true
	return Result{Changes: true}
}
