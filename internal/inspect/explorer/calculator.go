package explorer

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"kestrelgrid.example/assay/odds"
)

// maxCalculatorSlots keeps the sums behind one page short.
const maxCalculatorSlots = 16384

// field is one input of the calculator.
type field struct {
	Key, Label, Value, Step string
	Min, Max                int
	// set stores a number that is in range.
	set func(float64)
}

func percentField(key, label string, share *float64) field {
	return field{key, label, fmt.Sprintf("%.6g", 100**share), "any", 0, 100, func(x float64) { *share = x / 100 }}
}

func wholeField(key, label string, n *int, most int) field {
	return field{key, label, strconv.Itoa(*n), "1", 1, most, func(x float64) { *n = int(x) }}
}

// read takes the field's value from a query, if it is there.
func (f *field) read(query url.Values) error {
	if !query.Has(f.Key) {
		return nil
	}
	f.Value = query.Get(f.Key)
	x, err := strconv.ParseFloat(f.Value, 64)
	if inRange := x >= float64(f.Min) && x <= float64(f.Max); err != nil || !inRange {
		return fmt.Errorf("“%s” must be a number from %d to %s", f.Label, f.Min, number(f.Max))
	}
	if f.Step == "1" && x != float64(int(x)) {
		return fmt.Errorf("“%s” must be a whole number", f.Label)
	}
	f.set(x)
	return nil
}

func (*Explorer) calculator(_ context.Context, r *http.Request) (page, error) {
	setting := odds.DefaultSetting()
	view := struct {
		Fields []field
		Report odds.Report
		Error  error
	}{Fields: []field{
		percentField("attacker", "Attacker's weight, %", &setting.Attacker),
		percentField("silent", "Silent weight, %", &setting.Silent),
		percentField("work", "Real work in a padded claim, %", &setting.WorkDone),
		wholeField("claims", "Claims that the attacker tries", &setting.Claims, 1_000_000_000),
		wholeField("slots", "Slots, for the odds of a quorum", &setting.Slots, maxCalculatorSlots),
	}}
	for i := range view.Fields {
		if err := view.Fields[i].read(r.URL.Query()); view.Error == nil {
			view.Error = err
		}
	}
	if view.Error == nil {
		view.Report, view.Error = odds.Compute(setting)
	}
	p := page{template: "odds", Title: "Odds", Section: "Odds", Data: view}
	if view.Error != nil {
		p.status = http.StatusBadRequest
	}
	return p, nil
}
