package client

import (
	"testing"
	"time"
)

func TestKeeperThatAnswersNothingButProbesIsSoonLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = answerAfter(10 * time.Minute)
		preferred[0].holdsWatch.Store(true)
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) > 8*time.Second || preferred[1].claims.Load() != 1 {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}
