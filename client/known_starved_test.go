package client

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The keeper answers each probe before a rival is asked, so it counts as slow and not as silent.
func TestKnownIssueStarvedKeeperHoldsAClaim(t *testing.T) {
	const work = 5 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		starved := preferred[0]
		starved.onClaim = answerAfter(work)
		starved.delay.Store(int64(800 * time.Millisecond))
		start := time.Now()
		if err := claim(t, c); err != nil {
			t.Fatal(err)
		}
		took := time.Since(start)
		knownbug.Want(t, took < work, "a claim took %v, and four idle keepers got it %d times", took, total(preferred[1:], claimsOf))
	})
}
