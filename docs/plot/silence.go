package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
)

// run is one line of bench/silence/point.sh.
type run struct {
	build, slow string
	point       plotter.XY
}

func readRuns(path string) (runs []run, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range rows[1:] {
		silent, badShare := strconv.ParseFloat(row[2], 64)
		seconds, badTime := strconv.ParseFloat(row[3], 64)
		if err := errors.Join(badShare, badTime); err != nil {
			return nil, err
		}
		runs = append(runs, run{row[0], row[1], plotter.XY{X: 100 * silent, Y: seconds}})
	}
	return runs, nil
}

// timesPanel shows each run with or without the slow host as a point, by build.
func timesPanel(title string, runs []run, slow string) *plot.Plot {
	p := panel(title, "silent share of the weight, %", "seal to final, p99, s")
	var builds []string
	points := map[string]plotter.XYs{}
	for _, r := range runs {
		if !slices.Contains(builds, r.build) {
			builds = append(builds, r.build)
		}
		if r.slow == slow {
			points[r.build] = append(points[r.build], r.point)
		}
	}
	for i, build := range builds {
		dots, err := plotter.NewScatter(points[build])
		must(err)
		dots.Color, dots.Shape = plotutil.DarkColors[i], plotutil.Shape(i)
		p.Add(dots)
		p.Legend.Add(build, dots)
	}
	p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs = false, -8, -80
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, 100, 0, 65
	return p
}
