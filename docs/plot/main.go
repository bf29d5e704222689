// Command plot draws the odds for docs/security.md. It is a module of its own,
// which keeps the plotting library out of the product. Run it in its folder:
//
//	go run . > ../odds.svg
package main

import (
	"log"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/odds"
)

// The chances shown run from floor to 1.
const floor = 1e-12

// curve is a chance as a function of a percentage.
type curve struct {
	name   string
	chance func(percent float64) float64
}

func main() {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	panels := []*plot.Plot{byWeight(), byPadding()}
	canvas := vgsvg.New(11*vg.Inch, 4.5*vg.Inch)
	page := draw.New(canvas)
	// A blank plot gives the whole page a white ground, for readers with a dark theme.
	blank := plot.New()
	blank.HideAxes()
	blank.Draw(page)
	const pad = vg.Inch / 5
	tiles := plot.Align([][]*plot.Plot{panels}, draw.Tiles{Rows: 1, Cols: len(panels), PadX: pad, PadTop: pad, PadBottom: pad, PadLeft: pad, PadRight: pad}, page)
	for i, p := range panels {
		p.Draw(tiles[0][i])
	}
	if _, err := canvas.WriteTo(os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// capture is the chance that a percentage of the weight holds either committee of a claim.
func capture(percent float64) float64 {
	return odds.Capture(committee.Slots, percent/100) + odds.Capture(committee.SecondSlots, percent/100)
}

func byWeight() *plot.Plot {
	const tries = 10_000
	withVeto := func(done float64) func(float64) float64 {
		return func(weight float64) float64 { return odds.Any(odds.Accepted(done, capture(weight)), tries) }
	}
	p := panel("Any of 10,000 fakes is accepted", "attacker's share of the weight, %", 30, 50,
		curve{"votes alone, no work done", func(weight float64) float64 { return odds.Any(capture(weight), tries) }},
		curve{"with the veto, half the work done", withVeto(0.5)},
		curve{"with the veto, a quarter done", withVeto(0.25)},
	)
	p.Legend.Add("with the veto, none done: never")
	return p
}

func byPadding() *plot.Plot {
	against := func(weight float64) func(float64) float64 {
		return func(padding float64) float64 { return odds.Accepted(100/(100+padding), capture(weight)) }
	}
	p := panel("One padded claim is accepted", "score overstated by, %", 0, 40,
		curve{"attacker has 50% of the weight", against(50)},
		curve{"45%", against(45)},
		curve{"33% or less", against(33)},
	)
	p.Legend.XOffs = 90
	return p
}

func panel(title, axis string, from, to float64, curves ...curve) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, axis, "chance, at most"
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.ConstantTicks{
		{Value: 1, Label: "1"}, {Value: 1e-2, Label: "1e-2"}, {Value: 1e-4, Label: "1e-4"}, {Value: 1e-6, Label: "1e-6"},
		{Value: 1e-8, Label: "1e-8"}, {Value: 1e-10, Label: "1e-10"}, {Value: floor, Label: "1e-12"},
	}
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs, p.Legend.Padding = true, true, 4, -36, 2
	p.Add(plotter.NewGrid())
	for i, c := range curves {
		line := plotter.NewFunction(c.chance)
		line.Samples, line.Width, line.Color, line.Dashes = 100, 2, plotutil.DarkColors[i], plotutil.Dashes(i)
		p.Add(line)
		p.Legend.Add(c.name, line)
	}
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = from, to, floor, 1
	return p
}
