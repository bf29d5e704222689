package explorer

import "fmt"

// measure is one thing that is plotted over time.
type measure struct {
	title string
	// of gives an amount that moves as its mean over a period's epochs, and any other as the last one has it.
	of   func(period) uint64
	show func(any) string
}

// wholeWeight is the unit in which shares of the weight are plotted.
const wholeWeight = 1_000_000

func shareOfWeight(p period, weight uint64) uint64 {
	return uint64(share(weight, p.class.GetWeight()) / 100 * wholeWeight)
}

func showShare(n any) string { return percent(n, wholeWeight) }

var measures = []measure{
	{"Accepted work", func(p period) uint64 { return p.class.GetWork() }, number},
	{"Hosts with an accepted claim", func(p period) uint64 { return uint64(p.GetAccepted()) }, number},
	{"Rewards an epoch", func(p period) uint64 { return p.Moved().GetRewarded() / p.epochs() }, number},
	{"Paid out an epoch", func(p period) uint64 { return p.Moved().GetDebited() / p.epochs() }, number},
	{"Held in all accounts", period.Held, number},
	{"Burnt an epoch", func(p period) uint64 { return p.Moved().GetBurnt() / p.epochs() }, number},
	{"Weight of the heaviest host", func(p period) uint64 { return shareOfWeight(p, p.class.GetHeaviest()) }, showShare},
	{"Weight of the ten heaviest", func(p period) uint64 { return shareOfWeight(p, p.class.GetHeaviestTen()) }, showShare},
	{"Hosts with weight", func(p period) uint64 { return p.class.GetHosts() }, number},
	{"Fewest hosts with over half the weight", func(p period) uint64 { return p.class.GetHostsWithHalf() }, number},
}

// trend is the plot of a measure.
type trend struct {
	Title, Latest string
	Chart         chart
}

func trendsOver(columns []period) (trends []trend) {
	for _, m := range measures {
		trends = append(trends, m.over(columns))
	}
	return trends
}

func (m measure) over(columns []period) trend {
	var top uint64
	for _, p := range columns {
		top = max(top, m.of(p))
	}
	last := columns[len(columns)-1]
	c := chart{
		Label: m.title + " over time", Top: m.show(top),
		Ticks: []string{fmt.Sprint("epoch ", columns[0].First()), fmt.Sprint("epoch ", last.Last())},
	}
	for i, p := range columns {
		if value := m.of(p); value > 0 {
			c.stack(i, len(columns), 100, share(value, top), "amount", fmt.Sprintf("%v: %s", p, m.show(value)))
		}
	}
	return trend{m.title, m.show(m.of(last)), c}
}
