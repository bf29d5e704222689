package metrics

import (
	"maps"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// gaugesOf returns a metric's values, by their labels.
func gaugesOf(t *testing.T, name string, e *pb.Epoch) map[string]float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(to chan<- prometheus.Metric) { collectClasses(to, &settlement{Epoch: e}) }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]float64{}
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, m := range family.GetMetric() {
			var labels []string
			for _, label := range m.GetLabel() {
				labels = append(labels, label.GetValue())
			}
			counts[strings.Join(labels, " ")] = m.GetGauge().GetValue()
		}
	}
	return counts
}

func TestEachClassHasItsOwnCountsOnceThereAreSeveral(t *testing.T) {
	e := &pb.Epoch{
		Params: protocol.DefaultParams(), Counts: &pb.Counts{Validators: 9}, Seal: &pb.Seal{Claims: 5},
		TotalPace: 500, StayingWeight: 400, BackedWeight: 300,
	}
	if got := gaugesOf(t, "class_counts", e); len(got) > 0 {
		t.Errorf("a lone class has the counts %v", got)
	}
	e.Classes = []*pb.ClassEpoch{{Name: "gpu", Params: protocol.DefaultParams(), Validators: 2, TotalPace: 50, StayingWeight: 40, BackedWeight: 30}}
	e.Seal.Classes = []*pb.SealedClass{{Name: "gpu", Claims: 3, Small: true}}
	want := map[string]float64{
		"main claims": 5, "main validators": 7, "main small": 0, "main total_pace": 500, "main staying_weight": 400, "main backed_weight": 300,
		"gpu claims": 3, "gpu validators": 2, "gpu small": 1, "gpu total_pace": 50, "gpu staying_weight": 40, "gpu backed_weight": 30,
	}
	if got := gaugesOf(t, "class_counts", e); !maps.Equal(got, want) {
		t.Errorf("the counts are %v, not %v", got, want)
	}
}

func TestALargeClassHidesNoSmallOneThatIsCutOff(t *testing.T) {
	gpu := &pb.ClassEpoch{Name: "gpu", Params: protocol.DefaultParams(), Validators: 20, StayingWeight: 40}
	e := &pb.Epoch{
		Params: protocol.DefaultParams(), Counts: &pb.Counts{Validators: 1000}, StayingWeight: 400, BackedWeight: 396, Classes: []*pb.ClassEpoch{gpu},
	}
	for trial, want := range map[bool]float64{false: 1, true: 0.01} {
		gpu.Params.Trial = trial
		if got := gaugesOf(t, "unbacked_weight_ratio", e)[""]; got != want {
			t.Errorf("with trial %v the ratio is %v, not %v", trial, got, want)
		}
	}
}
