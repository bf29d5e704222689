package client

import (
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAClientThatShunsAKeeperStillHedges(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), new(pb.PostClaimRequest)))
		c.Shun([]uint64{preferred[0].id})
		must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), new(pb.PostClaimRequest)))
		preferred[1].paused.Store(true)
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) > silenceLimit/2 {
			t.Errorf("with its new keeper hung, a post took %v of virtual time: %v", time.Since(start), err)
		}
		time.Sleep(2 * returnAfter)
		for range 2 {
			must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), new(pb.PostClaimRequest)))
			time.Sleep(time.Minute)
		}
		if claims := preferred[0].claims.Load(); claims != 1 {
			t.Errorf("the shunned keeper got %d more posts", claims-1)
		}
	})
}
