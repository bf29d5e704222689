package host

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueOwnHigherClaimLandsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, delayed := newRecord(t, testScore), make(chan *pb.PostClaimRequest, 1)
		var holding sync.Once
		old := r.start(0, Plan{Target: 2 * testScore}, func(c *Config) {
			c.API = claimsThrough{c.API, func(q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
				holding.Do(func() { delayed <- q })
				return new(pb.PostClaimResponse), nil
			}}
		})
		late := <-delayed
		old.stop()
		h := r.start(0, honest)
		r.until(claimed)
		synctest.Wait()
		if _, err := r.PostClaim(t.Context(), late); err != nil {
			t.Fatal(err)
		}
		r.settle()
		knownbug.Want(t, !strings.Contains(h.log.String(), "running elsewhere"), "the host took its own earlier claim for another process's")
	})
}
