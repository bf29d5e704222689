package relay_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// awaitService waits until a client's call succeeds.
func (n *network) awaitService(c *client.Client) {
	n.t.Helper()
	n.Until("the client is served", func() bool {
		_, err := c.GetEpoch(n.t.Context(), new(pb.GetEpochRequest))
		return err == nil
	})
}

func TestARemovedRelaySendsItsHostsToTheNext(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	old := n.address(1)
	host := n.connect(n.file(), old, false)
	next := n.addRelay()
	n.removeRelay(1)
	n.Until("the removed relay is not ready", func() bool {
		status, _ := n.fetch(old, "/readyz")
		return status == http.StatusServiceUnavailable
	})
	n.awaitService(host.Client)
	if got := host.dialled.Load(); got != n.address(next) {
		t.Errorf("the host calls %v", got)
	}
}

func TestANewListOfRelaysEndsThePollsOfHostsThatLackIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	host := n.connect(n.file(), n.address(1), false)
	revision, ended := n.Epoch().GetRevision(), make(chan error, 1)
	go func() {
		_, err := host.Watch(t.Context(), &pb.WatchRequest{AfterRevision: revision, WaitMs: serve.MaxWait.Milliseconds()})
		ended <- err
	}()
	n.addRelay()
	select {
	case err := <-ended:
		if err != nil || len(host.Relays().GetRelays()) != 2 {
			t.Errorf("the host has %v (%v)", host.Relays(), err)
		}
	case <-time.After(serve.MaxWait * 2 / 3):
		t.Error("the poll is still held")
	}
}

func TestARelayGoesOnWhileItCannotStoreARoster(t *testing.T) {
	t.Parallel()
	n, storing := newNetwork(t, keepertest.Options{Keepers: 3}, 0), make(chan struct{}, 1)
	id := n.addRelayAt(listen(), relay.Config{OnRoster: func(*pb.Roster) {
		storing <- struct{}{}
		<-t.Context().Done()
	}})
	n.Change(3, 0)
	n.Stop(3)
	<-storing
	n.Play()
	want := n.Epoch().GetChallenge()
	n.Until("the relay has the next epoch", func() bool {
		status, _ := n.Client.ProbeRelay(t.Context(), n.list.GetRelays()[id-1])
		return bytes.Equal(status.GetEpoch().GetChallenge(), want)
	})
}

func TestARelayReachesKeepersThroughASlowNameServer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 0)
	id := n.addRelayAt(listen(), relay.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(4 * time.Second)
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	n.awaitService(n.connect(n.file(), n.address(id), false).Client)
}
