package explorer

import (
	"fmt"
	"math"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The size of a chart does not grow with the network.
const (
	claimColumns   = 100
	turnoutColumns = 50
	maxTimeColumns = 40
)

// chart is columns of stacked bars. Its lengths are in percent of the plot, so it fits any width.
type chart struct {
	// Label describes it to those who cannot see it. Top is the value at full height.
	Label, Top string
	Bars       []bar
	// Ticks are spread evenly from one end of the axis to the other.
	Ticks  []string
	Legend []part
}

type bar struct {
	X, Y, Width, Height float64
	Class, Title        string
}

// part is how many things have a mark.
type part struct {
	mark
	Count int
}

// tally counts claims by outcome.
type tally [len(marks)]int

// parts lists the outcomes that occur, with claims that have none last.
func (t tally) parts() (parts []part) {
	for i := range t {
		if o := (i + 1) % len(t); t[o] > 0 {
			parts = append(parts, part{marks[o], t[o]})
		}
	}
	return parts
}

// standing is parts for where claims stand now, when most that were undecided may have been resolved.
func (t tally) standing() []part {
	parts := t.parts()
	for i := range parts {
		if parts[i].mark == marks[pb.Outcome_OUTCOME_UNDECIDED] {
			parts[i].Name = "not resolved yet"
		}
	}
	return parts
}

func (t tally) total() (sum int) {
	for _, n := range t {
		sum += n
	}
	return sum
}

func hundredths(x float64) float64 { return math.Round(100*x) / 100 }

// column adds the i-th of n columns.
func (c *chart) column(i, n int, parts []part, top int, title string) {
	y := 100.0
	for _, p := range parts {
		y = c.stack(i, n, y, share(p.Count, top), p.Class, fmt.Sprintf("%s: %s %s", title, number(p.Count), p.Name))
	}
}

// stack puts a bar on a base in the i-th of n columns, and returns its upper end. One too small to see is drawn as 1.5% high.
func (c *chart) stack(i, n int, base, height float64, class, title string) float64 {
	width, height := 100/float64(n), max(height, 1.5)
	y := max(base-height, 0)
	c.Bars = append(c.Bars, bar{
		X: hundredths((float64(i) + 0.08) * width), Y: hundredths(y), Width: hundredths(0.84 * width), Height: hundredths(height),
		Class: class, Title: title,
	})
	return y
}

// strip lays parts side by side, as one bar.
func strip(parts []part, whole int) (bars []bar) {
	x := 0.0
	for _, p := range parts {
		width := share(p.Count, whole)
		bars = append(bars, bar{X: hundredths(x), Width: hundredths(width), Height: 100, Class: p.Class, Title: number(p.Count) + " " + p.Name})
		x += width
	}
	return bars
}

func tallyOf(claims []standing) (t tally) {
	for i := range claims {
		t[claims[i].Outcome()]++
	}
	return t
}

// claimChart shows the outcomes along a claim list that is too long for a square each.
func claimChart(claims []standing) chart {
	size := (len(claims) + claimColumns - 1) / claimColumns
	c := chart{
		Label: "Outcomes along the sealed claim list", Top: count(size, "claim") + " a column",
		Ticks: []string{"claim 0", number(len(claims) - 1)}, Legend: tallyOf(claims).standing(),
	}
	columns := slices.Collect(slices.Chunk(claims, size))
	for i, column := range columns {
		c.column(i, len(columns), tallyOf(column).standing(), size, fmt.Sprintf("Claims %s to %s", number(i*size), number(i*size+len(column)-1)))
	}
	return c
}

// timing is the distribution of the time from the seal to a verdict.
type timing struct {
	Chart                   chart
	MedianMs, P99Ms, LastMs int64
}

// timingOf returns nil if there is no verdict. Facts are in order of time.
func timingOf(facts []fact) *timing {
	verdicts := slices.DeleteFunc(slices.Clone(facts), func(f fact) bool { return !protocol.IsVerdict(f.Outcome) })
	if len(verdicts) == 0 {
		return nil
	}
	rank := func(percent int) int64 { return verdicts[(len(verdicts)*percent+99)/100-1].AfterMs }
	t := &timing{MedianMs: rank(50), P99Ms: rank(99), LastMs: rank(100)}
	step := timeStep(t.LastMs)
	// Four ticks follow the one at zero, so each needs a whole number of columns.
	columns := make([]tally, (t.LastMs/step/4+1)*4)
	var all tally
	top := 0
	for _, f := range verdicts {
		column := &columns[f.AfterMs/step]
		column[f.Outcome]++
		all[f.Outcome]++
		top = max(top, column.total())
	}
	t.Chart = chart{Label: "Histogram of the time from the seal to each verdict", Top: count(top, "verdict"), Legend: all.parts()}
	for i, column := range columns {
		t.Chart.column(i, len(columns), column.parts(), top, span(int64(i)*step)+" to "+span(int64(i+1)*step))
	}
	for i := range int64(5) {
		t.Chart.Ticks = append(t.Chart.Ticks, span(i*step*int64(len(columns))/4))
	}
	return t
}

// timeStep returns the smallest round width at which maxTimeColumns columns reach past lastMs.
func timeStep(lastMs int64) int64 {
	for scale := int64(1); ; scale *= 10 {
		for _, step := range []int64{scale, 2 * scale, 5 * scale} {
			if lastMs/step < maxTimeColumns {
				return step
			}
		}
	}
}

// turnoutChart lays validators along the weight line, heaviest first, and
// shows for each equal part of it the share of its slots that have voted.
func turnoutChart(e *pb.Epoch, members []member) chart {
	var voted, seated [turnoutColumns]float64
	from := 0.0
	for _, m := range members {
		// Classes have weights in other units, so each is as wide as its claims.
		part := protocol.PartOf(e.GetSeal(), m.Class)
		width := float64(turnoutColumns)
		if all := protocol.SealedClaims(e.GetSeal()); part.Claims < all {
			width *= float64(part.Claims) / float64(all)
		}
		to := from + width*float64(m.Weight)/float64(max(part.Stretch.Weight, 1))
		for i := int(from); m.Slots > 0 && i < turnoutColumns && float64(i) < to; i++ {
			overlap := min(to, float64(i+1)) - max(from, float64(i))
			seated[i] += overlap
			voted[i] += overlap * float64(m.Voted) / float64(m.Slots)
		}
		from = to
	}
	c := chart{Label: "Share of slots voted along the weight line", Top: "100% of slots", Ticks: []string{"heaviest", "half the weight", "lightest"}}
	for i := range turnoutColumns {
		if seated[i] > 0 {
			done := int(math.Round(100 * voted[i] / seated[i]))
			parts := []part{{mark{Class: "voted", Name: "in 100 slots voted"}, done}, {mark{Class: "waiting", Name: "in 100 slots silent"}, 100 - done}}
			title := fmt.Sprintf("Weight from %s to %s", percent(i, turnoutColumns), percent(i+1, turnoutColumns))
			c.column(i, turnoutColumns, occurring(parts), 100, title)
		}
	}
	return c
}

func occurring(parts []part) []part {
	return slices.DeleteFunc(parts, func(p part) bool { return p.Count == 0 })
}
