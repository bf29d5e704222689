package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// journal/bug-96a-stale-look-ups.md says why three keepers must bear this.
func TestKnownIssueAFarFollowerOfThreeSlowsTheOthersReads(t *testing.T) {
	const far, oneWayMs = 3, 450
	c := running(t, 3)
	c.divert = func(m Message) bool {
		if m.From == far || m.To == far {
			c.flying = append(c.flying, flight{m, c.nowMs + oneWayMs})
		}
		return m.From == far || m.To == far
	}
	c.run(5 * time.Second)
	took := c.readMs(2)
	knownbug.Want(t, took < oneWayMs, "a read at the near follower took %d ms of virtual time", took)
}
