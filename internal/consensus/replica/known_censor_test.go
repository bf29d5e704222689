package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The leader and two other keepers go on serving, so no deadline moves while the post is held.
func TestKnownIssueCensorHoldsALatePost(t *testing.T) {
	const spareOfASafePost = 1500 * time.Millisecond
	c := naming(t, 5)
	c.divert = censor(2, 3)
	took := c.insist(time.Minute, small, 2, 3)
	knownbug.Want(t, took <= spareOfASafePost, "a post through two followers was held for %v", took)
}
