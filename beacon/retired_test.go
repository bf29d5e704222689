package beacon

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The deals of each change of keepers are on the public record, and the group's key never changes.
func TestKnownIssueRetiredKeysGiveEveryFutureSeed(t *testing.T) {
	founders, shares := dealt(t, []uint64{1}, 1)
	earlier := ceremonyOf([]uint64{2, 3}, founders)
	public := reshareAll(t, earlier, shares, 2)
	retired, shares := finishAll(t, earlier, public)
	later := ceremonyOf([]uint64{4, 5}, retired)
	present, _ := finishAll(t, later, reshareAll(t, later, shares, 3))

	// The thief has no share, but only the identities of keepers 2 and 3.
	_, stolen := finishAll(t, earlier, public)
	err := Verify(present.Key(), message, signed(t, retired, stolen))
	knownbug.Want(t, err != nil, "two retired identities and their old deals sign for the present keepers")
}
