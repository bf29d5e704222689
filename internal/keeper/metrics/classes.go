package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var classCounts = prometheus.NewDesc("class_counts", "Each class's part in the last settled epoch, if that had several.", []string{"class", "of"}, nil)

// collectClasses sends the figures of a settled epoch that each class has in units of its own.
func collectClasses(to chan<- prometheus.Metric, settled *settlement) {
	var unbacked float64
	rates, weightedRates := map[string]float64{}, map[string]float64{}
	for _, class := range protocol.Classes(settled.Epoch) {
		e, excused := protocol.InClass(settled.Epoch, class), settled.excused[class]
		staying, params := e.GetStayingWeight(), e.GetParams()
		if !params.GetTrial() {
			unbacked = max(unbacked, float64(staying-e.GetBackedWeight()-excused.weight)/float64(max(staying, 1)))
			// The ledger converts weights by the same ratios when the cost or the work phase changes.
			ratePerUnit := float64(params.GetCost()) / seconds(params.GetWorkMs())
			rates[params.GetPuzzle()] += float64(e.GetTotalPace()+excused.pace) * ratePerUnit
			weightedRates[params.GetPuzzle()] += float64(e.GetBackedWeight()+excused.pace) * ratePerUnit
		}
		if len(e.GetClasses()) > 0 {
			collectClass(to, e, class)
		}
	}
	to <- prometheus.MustNewConstMetric(unbackedRatio, prometheus.GaugeValue, unbacked)
	for puzzle, rate := range rates {
		to <- prometheus.MustNewConstMetric(workRate, prometheus.GaugeValue, rate, puzzle)
		to <- prometheus.MustNewConstMetric(weightedWorkRate, prometheus.GaugeValue, weightedRates[puzzle], puzzle)
	}
}

func collectClass(to chan<- prometheus.Metric, e *pb.Epoch, class string) {
	part := protocol.PartOf(e.GetSeal(), class)
	counts := map[string]uint64{
		"claims": uint64(part.Claims), "validators": uint64(protocol.Validators(e, class)), "small": 0,
		"total_pace": e.GetTotalPace(), "staying_weight": e.GetStayingWeight(), "backed_weight": e.GetBackedWeight(),
	}
	if part.Small {
		counts["small"] = 1
	}
	for of, count := range counts {
		to <- prometheus.MustNewConstMetric(classCounts, prometheus.GaugeValue, float64(count), protocol.ClassName(class), of)
	}
}
