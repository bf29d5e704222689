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

func collectFunds(to chan<- prometheus.Metric, t *pb.Totals) {
	for name, amount := range map[string]uint64{
		"credited": t.GetCredited(), "debited": t.GetDebited(), "rewarded": t.GetRewarded(),
		"fees": t.GetFees(), "burnt": t.GetBurnt(), "held": protocol.AllHeld(t),
	} {
		to <- prometheus.MustNewConstMetric(funds, prometheus.GaugeValue, float64(amount), name)
	}
}

// rewardsOf returns what a settled epoch has rewarded.
func (s *Sources) rewardsOf(number uint64) (uint64, error) {
	before, err := s.totalsAfter(number - 1)
	if err != nil {
		return 0, err
	}
	after, err := s.totalsAfter(number)
	return protocol.TotalsSince(before, after).GetRewarded(), err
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
