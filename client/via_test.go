package client

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func always() bool { return true }

func TestViaStillAsksAKeeperThatTheRosterHasDropped(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, _ := newClient(t, network, mocks, Options{})
		c.Learn(signedRoster(network, 2, network.GetKeepers()[:2]...))
		if err := claim(t, c.Via(3)); err != nil || mocks[2].claims.Load() != 1 || len(c.Keepers()) != 2 {
			t.Errorf("with a roster of %d, the dropped keeper got %d calls: %v", len(c.Keepers()), mocks[2].claims.Load(), err)
		}
		mocks[2].stop()
		if err := claim(t, c.Via(3)); !Retryable(err) {
			t.Errorf("once it has stopped, the call gives %v", err)
		}
		for _, refused := range []*Client{c.At(3), c.Via(4)} {
			if err := claim(t, refused); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
				t.Errorf("a call to an unknown keeper gives %v", err)
			}
		}
	})
}

func TestRelaysCannotHideAKeeperThatAnotherReaches(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 4)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].denies, preferred[1].denies = always, always
		preferred[2].paused.Store(true)
		if err := claim(t, c.Via(preferred[3].id)); err != nil || preferred[3].claims.Load() != 1 {
			t.Errorf("the honest relay got %d calls: %v", preferred[3].claims.Load(), err)
		}
	})
}

func TestAKeeperThatIsGoneCostsFewDialsAndNoWait(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 7)
		for _, m := range mocks {
			m.denies = always
		}
		c, _ := newClient(t, network, mocks, Options{})
		start := time.Now()
		if err := claim(t, c.Via(1)); !errors.Is(err, errKeeperGone) || total(mocks, dialsOf) > schedule.MostDenials || time.Since(start) > 0 {
			t.Errorf("after %d dials and %v of virtual time: %v", total(mocks, dialsOf), time.Since(start), err)
		}
	})
}

func TestARelayCannotHoldAnOpeningByDenyingOneKeeperAfterAnother(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 5)
		for _, keeper := range network.GetKeepers() {
			key := must[*ecdh.PrivateKey](t)(ecdh.X25519().GenerateKey(rand.Reader))
			keeper.Identity = append(make([]byte, 32), key.PublicKey().Bytes()...)
		}
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].denies = func() bool {
			time.Sleep(silenceLimit - time.Second/10)
			return true
		}
		// A mock signs as one keeper only, so the call itself need not succeed.
		ctx, cancel := context.WithTimeout(t.Context(), silenceLimit+time.Second)
		defer cancel()
		if _, err := c.PostOpening(ctx, new(pb.PostOpeningRequest)); preferred[1].claims.Load() == 0 {
			t.Errorf("the opening has not reached the next relay: %v", err)
		}
	})
}
