package client

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Keepers 1 and 4 share a site, which is lost.
func TestALostSiteCostsAQuestionOneTripAndTheOpeningNone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 6)
		network.Relays.Sites = new(pb.Sites)
		for id := uint64(1); id <= 3; id++ {
			network.Relays.Sites.Sites = append(network.Relays.Sites.Sites, &pb.Site{Name: fmt.Sprint(id), Keepers: []uint64{id, id + 3}})
		}
		for _, keeper := range network.GetKeepers() {
			key := must[*ecdh.PrivateKey](t)(ecdh.X25519().GenerateKey(rand.Reader))
			keeper.Identity = append(make([]byte, 32), key.PublicKey().Bytes()...)
		}
		var asked []uint64
		for _, m := range mocks {
			m.reaches, m.onQuestion = mocks, func(_ context.Context, q *pb.Question) { asked = append(asked, q.GetKeeper()) }
			m.denies = func() bool { return asked[len(asked)-1]%3 == 1 }
		}
		c, _ := newClient(t, network, mocks, Options{})
		openedAt := map[uint64]bool{}
		for range 100 {
			others, done := c.besideHome([]uint64{0})
			asked = nil
			must[any](t)(nil, claim(t, others))
			done()
			questions := len(asked)
			must[*pb.PostOpeningResponse](t)(c.PostOpening(t.Context(), new(pb.PostOpeningRequest)))
			if questions > 2 || len(asked) != questions+1 {
				t.Fatalf("it asked keepers %v, and then opened at %v", asked[:questions], asked[questions:])
			}
			openedAt[asked[questions]] = true
		}
		if len(openedAt) != 4 {
			t.Errorf("all openings went to %v", openedAt)
		}
	})
}
