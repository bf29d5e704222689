package keepertest

import (
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestHostsClaimAgainWhenAnOutageRestartsTheWork(t *testing.T) {
	c := New(t, Options{})
	e := c.SealClaims(c.Hosts[0].Claim, func(e *pb.Epoch) *pb.PostClaimRequest {
		if e.GetAttempt() == 0 {
			c.Advance(10 * time.Second)
		}
		return c.Hosts[1].Claim(e)
	})
	if e.GetAttempt() == 0 {
		t.Fatalf("the work did not begin again: {%v}", e)
	}
	c.Open(e, c.Hosts[:2]...)
}
