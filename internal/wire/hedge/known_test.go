package hedge

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// With two paths, both can end in one site. journal/spare-copies.md has the pay that its loss then costs.
func TestKnownIssueCrowdsHaveTwoPaths(t *testing.T) {
	paths := Paths(100_000, 50)
	knownbug.Want(t, paths == mostPaths, "each of 100,000 hosts has %d paths", paths)
}
