package metrics

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rereadGap is the wait after the last settled epoch could not be read.
const rereadGap = time.Minute

var (
	listed        = prometheus.NewDesc("listed", "1 for each keeper of the roster, and of one that is to follow it.", []string{"keeper"}, nil)
	openCounts    = prometheus.NewDesc("epoch_counts", "The open epoch's running counts.", []string{"of"}, nil)
	settledCounts = prometheus.NewDesc("settled_counts", "The last settled epoch's counts.", []string{"of"}, nil)
	unbackedRatio = prometheus.NewDesc("unbacked_weight_ratio",
		"The largest share of a class's weight that had no accepted work behind it at the last settlement.", nil, nil)
	workRate = prometheus.NewDesc("work_rate",
		"All pace of the last settled epoch, times the cost, for each second of its work phase.", []string{"puzzle"}, nil)
	weightedWorkRate = prometheus.NewDesc("weighted_work_rate",
		"The part of the work rate that has weight behind it. A lease or a pause excuses only that part.", []string{"puzzle"}, nil)
)

// epochCollector reports on the open epoch and on the one before it. What is known only
// at an epoch's end would be gone from the open one before any scrape saw it.
type epochCollector struct {
	*Sources
	settled atomic.Pointer[settlement]
}

func (c *epochCollector) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{listed, openCounts, settledCounts, unbackedRatio, workRate, weightedWorkRate, classCounts, excusedWork, poolUsed, idleSlots, funds, settledRewards} {
		to <- desc
	}
}

func (c *epochCollector) Collect(to chan<- prometheus.Metric) {
	state := c.Latest.State()
	for _, k := range state.Keepers() {
		to <- prometheus.MustNewConstMetric(listed, prometheus.GaugeValue, 1, fmt.Sprint(k.GetId()))
	}
	if view := c.Core.View(); !view.Upgrading() {
		collectFunds(to, view.Figures().GetBooks().GetTotals())
	}
	open, settled := state.Epoch, c.settled.Load()
	collectCounts(to, openCounts, open.GetCounts())
	// Older rules have no pace, and another meaning for backed weight.
	if settled == nil || settled.GetNumber()+1 != open.GetNumber() || protocol.RulesOf(settled.Epoch) < protocol.Version3 {
		return
	}
	collectCounts(to, settledCounts, settled.GetCounts())
	collectClasses(to, settled)
	collectMarket(to, settled)
	to <- prometheus.MustNewConstMetric(settledRewards, prometheus.GaugeValue, float64(settled.rewards))
}

// collectCounts sends a series for each number in counts.
func collectCounts(to chan<- prometheus.Metric, desc *prometheus.Desc, counts *pb.Counts) {
	message := counts.ProtoReflect()
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if field.Kind() == protoreflect.Uint32Kind || field.Kind() == protoreflect.Uint64Kind {
			to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(message.Get(field).Uint()), string(field.Name()))
		}
	}
}

// Run keeps the last settled epoch at hand, so that no scrape waits for the archive.
func (c *epochCollector) Run(ctx context.Context) error {
	for {
		revised := c.Latest.OnRevision.Wait()
		if last, held := c.Latest.OpenEpoch()-1, c.settled.Load(); last > 0 && (held == nil || held.GetNumber() != last) {
			c.read(last)
		}
		if !wake.Sleep(ctx, rereadGap, revised) {
			return nil
		}
	}
}

func (c *epochCollector) read(number uint64) {
	settled, err := c.readSettlement(number)
	if err == nil {
		settled.rewards, err = c.rewardsOf(number)
	}
	if err != nil {
		c.Logger.Warn("cannot read the last settled epoch for the metrics", "epoch", number, "reason", err)
		return
	}
	c.settled.Store(settled)
}
