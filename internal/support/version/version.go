// Package version says which release this program is.
package version

import (
	"cmp"
	"runtime/debug"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// release is set by the linker in a release build.
var release string

// String returns the release's name, or else the version that Go recorded for the module.
var String = sync.OnceValue(func() string {
	var module string
	if build, ok := debug.ReadBuildInfo(); ok {
		module = build.Main.Version
	}
	return cmp.Or(release, module, "unknown")
})

// Metric returns the gauge build_info, which is always 1 and has the version as a label.
func Metric() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": String()}}
	return prometheus.NewGaugeFunc(options, func() float64 { return 1 })
}
