package upgrade_test

import (
	"testing"

	"kestrelgrid.example/assay/protocol"
)

func TestAnOpenEpochOfTheReleaseOfVersion5SettlesUnderItsRules(t *testing.T) {
	t.Parallel()
	n, number := settleAlone(t, protocol.Version5, "released-voting")
	accepted := 0
	for h, err := range n.client.Hosts(n.ctx, number) {
		check(t, err)
		if isAccepted(h.GetClaim()) {
			accepted++
		}
	}
	if accepted != 3 {
		t.Errorf("%d of the three opened claims are accepted", accepted)
	}
}
