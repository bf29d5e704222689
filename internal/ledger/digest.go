package ledger

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Nothing here is hashed or decides anything. It is what readers of the books are shown.

// Figures returns the epoch's figures, which while it is open are only its books after the View's entry.
func (v *View) Figures() *pb.Figures {
	if v.after == nil {
		return &pb.Figures{Books: &pb.Books{Epoch: v.number(), Stamp: v.now, Totals: v.bank.Totals.Message()}}
	}
	figures := SettledFigures(v.summary, v.after)
	// Figures are stored, and every release must store the same ones.
	if v.hasRules7() {
		figures.VerdictTimes = v.verdictTimes()
	}
	return figures
}

// verdictTimes returns nil if there is no verdict. Facts are in order of time.
func (v *View) verdictTimes() *pb.VerdictTimes {
	verdicts := slices.DeleteFunc(slices.Clone(v.facts), func(f *pb.Fact) bool { return !protocol.IsVerdict(f.GetOutcome()) })
	if len(verdicts) == 0 {
		return nil
	}
	within := func(percent int) int64 {
		return verdicts[(len(verdicts)*percent+99)/100-1].GetStamp() - v.summary.GetSealedAt()
	}
	return &pb.VerdictTimes{MedianMs: within(50), P99Ms: within(99)}
}

// SettledFigures returns the figures of an epoch of any rules, given the checkpoint that it ended in.
func SettledFigures(epoch *pb.Epoch, after *pb.Checkpoint) *pb.Figures {
	f := &pb.Figures{
		Books:    &pb.Books{Epoch: epoch.GetNumber(), Settled: true, Stamp: epoch.GetSettledAt(), Totals: bank.TotalsOf(after.GetTotals()).Message()},
		Accepted: epoch.GetCounts().GetPassed() + epoch.GetCounts().GetUpheld(), Accounts: uint64(len(after.GetAccounts())),
	}
	for _, class := range protocol.Classes(epoch) {
		f.Classes = append(f.Classes, classFigures(class, protocol.InClass(epoch, class).GetTotalPace(), after.GetAccounts()))
	}
	return f
}

func classFigures(class string, work uint64, accounts []*pb.Account) *pb.ClassFigures {
	const ten = 10
	f := &pb.ClassFigures{Name: class, Work: work}
	var weights []uint64
	for _, a := range accounts {
		if a.GetWeight() > 0 && a.GetClass() == class {
			weights = append(weights, a.GetWeight())
			f.Weight += a.GetWeight()
		}
	}
	slices.Sort(weights)
	var sum uint64
	for _, weight := range slices.Backward(weights) {
		sum += weight
		f.Hosts++
		f.Heaviest = max(f.Heaviest, weight)
		if f.Hosts <= ten {
			f.HeaviestTen = sum
		}
		if sum > f.Weight/2 {
			f.HostsWithHalf = cmp.Or(f.HostsWithHalf, f.Hosts)
		}
	}
	return f
}
