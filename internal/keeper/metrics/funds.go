package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var (
	funds          = prometheus.NewDesc("funds", "The books' totals, and what all accounts hold.", []string{"total"}, nil)
	settledRewards = prometheus.NewDesc("settled_rewards", "The last settled epoch's rewards.", nil, nil)
)

func collectFunds(to chan<- prometheus.Metric, totals *pb.Totals) {
	t := protocol.TotalsOf(totals)
	for name, sum := range map[string]protocol.Sum{
		"credited": t.Credited, "debited": t.Debited, "rewarded": t.Rewarded,
		"fees": t.Fees, "burnt": t.Burnt, "held": {Low: t.Held()},
	} {
		amount, _ := sum.Big().Float64()
		to <- prometheus.MustNewConstMetric(funds, prometheus.GaugeValue, amount, name)
	}
}

// rewardsOf returns what a settled epoch has rewarded.
func (s *Sources) rewardsOf(number uint64) (uint64, error) {
	before, err := s.totalsAfter(number - 1)
	if err != nil {
		return 0, err
	}
	after, err := s.totalsAfter(number)
	return after.GetRewarded() - before.GetRewarded(), err
}

func (s *Sources) totalsAfter(number uint64) (*pb.Totals, error) {
	if number == 0 {
		return new(pb.Totals), nil
	}
	if epoch := s.Core.InMemory(number); epoch != nil {
		return epoch.After().GetTotals(), nil
	}
	figures, err := s.Core.Store().Figures(number)
	return figures.GetBooks().GetTotals(), err
}
