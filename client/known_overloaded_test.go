package client

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueShortCallsStayWithAnOverloadedKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = overload
		start := time.Now()
		err := claimWithin(t, c, time.Second)
		for err != nil && time.Since(start) < 2*attemptLimit {
			err = claimWithin(t, c, time.Second)
		}
		knownbug.Want(t, err == nil, "after %v beside two idle keepers, a call gives %v", time.Since(start), err)
	})
}
