// Package lsm opens Pebble with settings that suit a keeper's data.
package lsm

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"kestrelgrid.example/assay/experiments/storage/gauge"
)

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Open uses large memtables, and no compression because hashes and signatures do
// not compress. With blobs, large values are kept out of compactions.
func Open(dir string, blobs bool) *pebble.DB {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quiet{pebble.DefaultLogger},
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		LBaseMaxBytes:               512 << 20,
		L0StopWritesThreshold:       1000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: blobs, MinimumSize: 1024, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.2,
		}
	}
	return gauge.Must(pebble.Open(dir, options))
}
