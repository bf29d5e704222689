// Command plot draws the odds for docs/security.md, and the measured times in silence.csv for the journal.
// It is a module of its own, which keeps the plotting library out of the product. Run it in its folder:
//
//	go run .
package main

import (
	"bytes"
	"log"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"kestrelgrid.example/assay/odds"
	"kestrelgrid.example/assay/puzzle"
)

// The chances shown run from floor to 1.
const floor = 1e-12

// curve is a function of a percentage.
type curve struct {
	name  string
	value func(percent float64) float64
}

func main() {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	must(save("../odds.svg", byPadding(), byWeight(), bySilence()))
	runs, err := readRuns("silence.csv")
	must(err)
	must(save("../../journal/silence.svg", timesPanel("4,000 hosts", runs, "none"), timesPanel("One slow host holds 30% of the weight", runs, "slow")))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// save writes panels side by side.
func save(path string, panels ...*plot.Plot) error {
	canvas := vgsvg.New(vg.Length(len(panels))*4*vg.Inch, 4*vg.Inch)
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
	var picture bytes.Buffer
	if _, err := canvas.WriteTo(&picture); err != nil {
		return err
	}
	return os.WriteFile(path, picture.Bytes(), 0o644)
}

func byWeight() *plot.Plot {
	padded := func(percent float64) func(float64) float64 {
		return func(weight float64) float64 { return accepted(percent, weight) }
	}
	p := oddsPanel("A padded claim is accepted, by weight", "attacker's share of the weight, %", 20, 80,
		curve{"overstated by 5%", padded(5)},
		curve{"10%", padded(10)},
		curve{"20%", padded(20)},
	)
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs = false, false, -8, 4
	return p
}

func byPadding() *plot.Plot {
	against := func(weight float64) func(float64) float64 {
		return func(padding float64) float64 { return accepted(padding, weight) }
	}
	p := oddsPanel("A padded claim is accepted, by padding", "score overstated by, %", 0, 40,
		curve{"attacker has 50%", against(50)},
		curve{"45%", against(45)},
		curve{"none", against(0)},
	)
	p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs = false, -12, -36
	return p
}

// accepted bounds the chance that a padded claim is accepted, given percentages.
func accepted(padding, weight float64) float64 {
	return odds.AcceptedWithSecond(100/(100+padding), weight/100)
}

func bySilence() *plot.Plot {
	p := panel("Keepers' samples for an honest claim", "silent share of the weight, %", "samples",
		curve{"one committee", func(silent float64) float64 {
			alone, _ := odds.KeeperSamples(silent / 100)
			return alone
		}},
		curve{"with a second", func(silent float64) float64 {
			_, withSecond := odds.KeeperSamples(silent / 100)
			return withSecond
		}},
	)
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, 60, 0, puzzle.Samples
	return p
}

func oddsPanel(title, axis string, from, to float64, curves ...curve) *plot.Plot {
	p := panel(title, axis, "chance, at most", curves...)
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.ConstantTicks{
		{Value: 1, Label: "1"}, {Value: 1e-2, Label: "1e-2"}, {Value: 1e-4, Label: "1e-4"}, {Value: 1e-6, Label: "1e-6"},
		{Value: 1e-8, Label: "1e-8"}, {Value: 1e-10, Label: "1e-10"}, {Value: floor, Label: "1e-12"},
	}
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = from, to, floor, 1
	return p
}

func panel(title, xAxis, yAxis string, curves ...curve) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, xAxis, yAxis
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs, p.Legend.Padding = true, true, 4, -8, 2
	p.Add(plotter.NewGrid())
	for i, c := range curves {
		line := plotter.NewFunction(c.value)
		line.Samples, line.Width, line.Color, line.Dashes = 61, 2, plotutil.DarkColors[i], plotutil.Dashes(i)
		p.Add(line)
		p.Legend.Add(c.name, line)
	}
	return p
}
