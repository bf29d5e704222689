package host

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// alarmedByLateClaim restarts a host with a lower target, lands the first process's claim after the second's,
// lets then act, and reports whether the host saw a twin.
func alarmedByLateClaim(t *testing.T, dir func(*Config), then func(*record)) bool {
	t.Helper()
	r, delayed := newRecord(t, testScore), make(chan *pb.PostClaimRequest, 1)
	var holding sync.Once
	old := r.start(0, Plan{Target: 2 * testScore}, dir, func(c *Config) {
		c.API = claimsThrough{c.API, func(q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
			holding.Do(func() { delayed <- q })
			return new(pb.PostClaimResponse), nil
		}}
	})
	late := <-delayed
	synctest.Wait()
	old.stop()
	h := r.start(0, honest, dir)
	r.until(claimed)
	synctest.Wait()
	if _, err := r.PostClaim(t.Context(), late); err != nil {
		t.Fatal(err)
	}
	then(r)
	r.settle()
	return strings.Contains(h.log.String(), "running elsewhere")
}

func TestALateClaimThatTheSavedOutputsCoverIsNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if alarmedByLateClaim(t, onDisk(memdisk.New()), func(*record) {}) {
			t.Error("the host took its own earlier claim for another process's")
		}
	})
}

func TestARestartedHostSeesATwinByTheNextEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTwin := func(r *record) {
			r.start(0, Plan{Target: 3 * testScore})
			r.settle()
		}
		if !alarmedByLateClaim(t, onDisk(memdisk.New()), startTwin) {
			t.Error("the host missed another process")
		}
	})
}

func TestALateClaimWhoseOutputsWereLostIsNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if alarmedByLateClaim(t, func(*Config) {}, func(*record) {}) {
			t.Error("with no saved outputs, the host took its own earlier claim for another process's")
		}
	})
}
