package metrics

import (
	"encoding/hex"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var (
	excusedWork = prometheus.NewDesc("excused_work_ratio",
		"The highest share of a class's work that leases and pauses excused in the last settled epoch.", nil, nil)
	poolUsed = prometheus.NewDesc("pool_used_ratio",
		"The lowest rate of a class in that epoch, over what a reset of its reward pool would give.", nil, nil)
	idleSlots = prometheus.NewDesc("idle_slots_ratio",
		"The highest share of a class's slots that covered no sample in that epoch, since its weight was as far below its peak.", nil, nil)
)

// settlement is a settled epoch, with what was excused in each class. That is no sign of a flood, so it raises no alert for one.
type settlement struct {
	*pb.Epoch
	rewards uint64
	excused map[string]excused
}

// excused is the pace that leased and paused hosts did not show, and their weight that it would have backed.
type excused struct{ pace, weight uint64 }

func (c *epochCollector) readSettlement(number uint64) (*settlement, error) {
	epoch, err := c.Core.Epoch(number)
	if err != nil {
		return nil, err
	}
	s := &settlement{Epoch: epoch.Summary(), excused: map[string]excused{}}
	for _, a := range c.Core.View().Before().GetAccounts() {
		if a.GetAbsence().GetExcusedWeight() == 0 {
			continue
		}
		host, err := epoch.Host(hex.EncodeToString(a.GetKey()))
		p := host.GetPayout()
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND { // its weight has faded to nothing
			p = &pb.Payout{Excused: true, ExcusedWeight: a.GetAbsence().GetExcusedWeight()}
		} else if err != nil {
			return nil, err
		}
		if p.GetExcused() {
			s.excused[a.GetClass()] = s.excused[a.GetClass()].with(p)
		}
	}
	return s, nil
}

func (e excused) with(p *pb.Payout) excused {
	unbacked := func(weight uint64) uint64 { return weight - min(weight, p.GetPace()) }
	return excused{e.pace + unbacked(protocol.PaidWeight(p)), e.weight + unbacked(p.GetWeight())}
}

func collectMarket(to chan<- prometheus.Metric, settled *settlement) {
	mostExcused, leastUsed, mostIdle := 0.0, 1.0, 0.0
	for _, class := range protocol.Classes(settled.Epoch) {
		e, away := protocol.InClass(settled.Epoch, class), settled.excused[class].pace
		all := e.GetTotalPace() + away
		mostExcused = max(mostExcused, float64(away)/float64(max(all, 1)))
		mostIdle = max(mostIdle, float64(e.GetIdleSlots())/committee.Slots)
		if paid := protocol.RateOf(e.GetParams(), e.GetPeakPace()); paid.Lowered() {
			leastUsed = min(leastUsed, paid.Effective()/protocol.RateOf(e.GetParams(), all).Effective())
		}
	}
	to <- prometheus.MustNewConstMetric(excusedWork, prometheus.GaugeValue, mostExcused)
	to <- prometheus.MustNewConstMetric(poolUsed, prometheus.GaugeValue, leastUsed)
	to <- prometheus.MustNewConstMetric(idleSlots, prometheus.GaugeValue, mostIdle)
}
