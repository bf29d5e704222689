package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The log is the same as that of a cartel which opens slowly, so only a word from the keepers could tell the two apart.
func TestKnownIssueKeepersThatSlowDownAbandonTheRest(t *testing.T) {
	n, queue := sealedQueue(t, 240)
	n.Log(queue[:120]...)
	late := 120 - takeEachSecond(n, queue[120:], 1)
	knownbug.Want(t, late == 0, "%d openings that waited at the keepers came too late", late)
}
