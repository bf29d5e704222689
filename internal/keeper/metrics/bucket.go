package metrics

import "github.com/prometheus/client_golang/prometheus"

// bucketGauges describe this keeper's own bucket. Without one they are 0.
func bucketGauges(s *Sources) []gauge {
	status := s.Mover.Status
	return []gauge{
		{"bucket_failing", "1 while it cannot write or read its bucket.", func() float64 { return one(status().Trouble != nil) }},
		{"bucket_lacks_epochs", "Settled epochs that it has yet to copy to its bucket.", func() float64 { return float64(status().Lacks) }},
		{"bucket_read_seconds", "How long its last probe of an old epoch took.", func() float64 { return status().ProbeTook.Seconds() }},
	}
}

func badCopiesCounter(s *Sources) prometheus.Collector {
	options := counter("bucket_bad_copies_total", "Reads that found a file of its bucket lost or changed.")
	return prometheus.NewCounterFunc(options, func() float64 { return float64(s.Mover.Status().BadCopies) })
}
