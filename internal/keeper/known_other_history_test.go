package keeper_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// Only the scan tells another history's older epochs from the right ones, so a look-up that comes first is answered from them.
func TestKnownIssueAnotherHistorysEpochIsServedUntilTheScan(t *testing.T) {
	t.Parallel()
	c, otherHistory := forked(t, 4)
	want := get(verdictOf(t, c, 1, 2))
	copyEpochs(c.Disk(1), otherHistory, 2, 3)
	got, err := verdictOf(t, c, 1, 2)
	knownbug.Want(t, err != nil || proto.Equal(got, want), "it answers %v, not %v", got, want)
}
