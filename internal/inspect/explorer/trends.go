package explorer

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/assay/protocol"
)

// measure is one thing that is plotted over time.
type measure struct {
	title string
	// of gives an amount that moves as its mean over a period's epochs, and any other as the last one has it.
	of   func(period) *big.Int
	show func(*big.Int) string
}

// wholeWeight is the unit in which shares of the weight are plotted.
const wholeWeight = 1_000_000

func shareOfWeight(p period, weight uint64) uint64 {
	return uint64(share(weight, p.class.GetWeight()) / 100 * wholeWeight)
}

func showShare(n *big.Int) string { return percent(n.Int64(), wholeWeight) }

func bigOf(n uint64) *big.Int { return new(big.Int).SetUint64(n) }

func (p period) mean(sum protocol.Sum) *big.Int {
	return new(big.Int).Div(sum.Big(), bigOf(p.epochs()))
}

// untimed is plotted for an epoch that had no verdict, or whose rules kept no times.
const untimed = -1

func (p period) verdictTime(ms int64) *big.Int {
	if p.GetVerdictTimes() == nil {
		ms = untimed
	}
	return big.NewInt(ms)
}

func showTime(ms *big.Int) string {
	if ms.Int64() == untimed {
		return "not timed"
	}
	return span(ms.Int64())
}

var measures = []measure{
	{"Accepted work", func(p period) *big.Int { return bigOf(p.class.GetWork()) }, humanize.BigComma},
	{"Hosts with an accepted claim", func(p period) *big.Int { return bigOf(uint64(p.GetAccepted())) }, humanize.BigComma},
	{"Time to verdict, median", func(p period) *big.Int { return p.verdictTime(p.GetVerdictTimes().GetMedianMs()) }, showTime},
	{"Time to verdict, 99%", func(p period) *big.Int { return p.verdictTime(p.GetVerdictTimes().GetP99Ms()) }, showTime},
	{"Rewards an epoch", func(p period) *big.Int { return p.mean(p.Moved().Rewarded) }, humanize.BigComma},
	{"Paid out an epoch", func(p period) *big.Int { return p.mean(p.Moved().Debited) }, humanize.BigComma},
	{"Held in all accounts", func(p period) *big.Int { return bigOf(p.Held()) }, humanize.BigComma},
	{"Burnt an epoch", func(p period) *big.Int { return p.mean(p.Moved().Burnt) }, humanize.BigComma},
	{"Weight of the heaviest host", func(p period) *big.Int { return bigOf(shareOfWeight(p, p.class.GetHeaviest())) }, showShare},
	{"Weight of the ten heaviest", func(p period) *big.Int { return bigOf(shareOfWeight(p, p.class.GetHeaviestTen())) }, showShare},
	{"Hosts with weight", func(p period) *big.Int { return bigOf(p.class.GetHosts()) }, humanize.BigComma},
	{"Fewest hosts with over half the weight", func(p period) *big.Int { return bigOf(p.class.GetHostsWithHalf()) }, humanize.BigComma},
}

// trend is the plot of a measure.
type trend struct {
	Title, Latest string
	Chart         chart
	// Values are the plot's, for those who cannot point at a bar.
	Values []plotted
}

type plotted struct{ Period, Text string }

func trendsOver(columns []period) (trends []trend) {
	for _, m := range measures {
		trends = append(trends, m.over(columns))
	}
	return trends
}

func (m measure) over(columns []period) trend {
	values := make([]*big.Int, len(columns))
	for i, p := range columns {
		values[i] = m.of(p)
	}
	top := slices.MaxFunc(values, (*big.Int).Cmp)
	last := columns[len(columns)-1]
	c := chart{
		Label: m.title + " over time", Top: m.show(top),
		Ticks: []string{fmt.Sprint("epoch ", columns[0].First()), fmt.Sprint("epoch ", last.Last())},
	}
	var table []plotted
	for i, p := range columns {
		table = append(table, plotted{p.String(), m.show(values[i])})
		if value := values[i]; value.Sign() > 0 {
			height, _ := new(big.Rat).SetFrac(value, top).Float64()
			c.stack(i, len(columns), 100, 100*height, "amount", fmt.Sprintf("%v: %s", p, m.show(value)))
		}
	}
	return trend{m.title, m.show(m.of(last)), c, table}
}
