package recordsim

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The liar gives a large item to two followers, and tells them, but not the leader, that it holds it too. It drips bytes
// to the leader, which therefore spreads the item only after they have complained. See journal/simulating-the-record.md.
func TestKnownIssueALiarsLargeItemReplacesASoundLeader(t *testing.T) {
	for _, seed := range []uint64{631364, 634648} {
		_, err := Run(borne[0], seed, nil)
		if broken, is := errors.AsType[*Violation](err); err != nil && (!is || broken.Promise != SoundLeadersStay) {
			t.Fatalf("seed %d: %v", seed, err)
		}
		knownbug.Want(t, err == nil, "seed %d: %v", seed, err)
	}
}
