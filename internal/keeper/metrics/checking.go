package metrics

import "github.com/prometheus/client_golang/prometheus"

func checkingGauges(s *Sources) []gauge {
	return []gauge{
		{"checkers", "Checkers that serve it.", func() float64 { return float64(s.Checking().GetCheckers()) }},
		{"wrong_checkers", "Checkers that it has found wrong, and gives no work.", func() float64 { return float64(s.Checking().GetWrongCheckers()) }},
		{"sample_cores", "Its own cores for samples, and its checkers'.", func() float64 { return float64(s.Checking().GetCores()) }},
		{"sample_cores_needed", "What would settle its last epoch within the period, with no votes and one keeper down.",
			func() float64 { return float64(s.Checking().GetCoresNeeded()) }},
	}
}

func checkedSamplesCounter(s *Sources) prometheus.Collector {
	options := counter("checker_samples_total", "Samples that its checkers have run.")
	return prometheus.NewCounterFunc(options, func() float64 { return float64(s.CheckerSamples()) })
}
