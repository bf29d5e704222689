//go:build !purego

package puzzle

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// The other tests run only the fastest path that this processor has.
func TestSlowerProcessorsGiveTheSameResults(t *testing.T) {
	testmode.Full(t)
	lanes, pairs, aes := haveLanes, havePairs, haveAES
	t.Cleanup(func() { haveLanes, havePairs, haveAES = lanes, pairs, aes })
	haveAES = false
	t.Run("no AES", TestPicksMatchNaiveTwin)
	for name, has := range map[string][2]bool{"lanes alone": {lanes, false}, "pairs alone": {false, pairs}, "neither": {}} {
		haveLanes, havePairs = has[0], has[1]
		t.Run(name, func(t *testing.T) {
			TestComputeEqualsOneUnitAtATime(t)
			TestHashBlocksEqualsSHA256(t)
			TestHashShortEqualsSHA256(t)
			TestWorkAtTheHighestCostCanBeCancelled(t)
		})
	}
}
