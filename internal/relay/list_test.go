package relay_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// hasty returns a client whose calls give up at their first failure.
func (l *line) hasty() *client.Client { return l.Share(client.Options{Patience: time.Nanosecond}) }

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

func TestAHostFindsTheRelayThatTookItsOwnRelaysAddress(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 0)
	listener := listen()
	port := get(listener.(*net.TCPListener).File()) // it holds the address while no relay runs
	defer port.Close()
	first := n.addRelayAt(listener, relay.Config{})
	host := n.connect(n.file(), n.address(first), false)
	n.stops[first]()
	n.removeRelay(first)
	n.addRelayAt(get(net.FileListener(port)), relay.Config{})
	n.awaitService(host.hasty())
}

func TestAFileWhoseRelaysAreGoneWorksWhileOneOfItsKeepersIsUp(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	old := n.file()
	n.addRelay()
	n.stops[1]()
	n.removeRelay(1)
	n.Stop(1)
	n.Leader()
	c := get(client.New(old, client.Options{}))
	defer c.Close()
	if _, err := c.GetEpoch(t.Context(), new(pb.GetEpochRequest)); err != nil {
		t.Errorf("the first call gives %v", err)
	}
}

func TestACallForOneKeeperGoesToNoOtherOnceTheLastRelayIsRemoved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3}, 1)
	l := n.connect(n.file(), n.address(1), true)
	via := []*client.Client{l.Via(1), l.Via(2), l.Via(3)}
	n.removeRelay(1)
	l.Follow(&pb.Followed{Relays: n.list})
	for i, c := range via {
		if got := get(c.GetStatus(t.Context(), new(pb.GetStatusRequest))).GetKeeper(); got != uint64(i+1) {
			t.Errorf("keeper %d answered for keeper %d", got, i+1)
		}
	}
}

func TestARelayGoesOnWhileItCannotStoreARoster(t *testing.T) {
	testmode.Full(t)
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
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 0)
	id := n.addRelayAt(listen(), relay.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(4 * time.Second)
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	n.awaitService(n.connect(n.file(), n.address(id), false).Client)
}

func TestAnIdleClientThatKeepsUpOutlivesItsRelay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	idle := n.connect(n.file(), n.address(1), false)
	go idle.KeepUp(t.Context())
	n.addRelay()
	n.Until("it has the list", func() bool { return len(idle.Relays().GetRelays()) == 2 })
	n.stops[1]()
	n.removeRelay(1)
	n.awaitService(idle.Client)
}

func TestARemovedRelayHasTheLatestListAfterEveryKeeperIsReplaced(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 0)
	stored := make(chan *pb.Roster, 2)
	removed := n.addRelayAt(listen(), relay.Config{OnRoster: func(r *pb.Roster) { stored <- r }})
	old := n.file()
	returning := n.connect(old, n.address(removed), false)
	n.removeRelay(removed)
	n.Until("the removed relay is not ready", func() bool {
		_, err := n.Client.ProbeRelay(t.Context(), old.GetRelays().GetRelays()[0])
		return err != nil
	})
	n.Change(0, 2)
	n.Start(2)
	n.Until("it has the roster", func() bool { return len(stored) > 0 })
	n.Until("the new keeper votes", func() bool { return len(n.Status(1).GetMembers()) == 2 && n.Status(2).GetHoldsShare() })
	n.Change(1, 0)
	n.Until("the new keeper is alone", func() bool { return slices.Equal(n.Status(2).GetMembers(), []uint64{2}) })
	n.Stop(1)
	n.changeRelays(operator.RelayChange{Add: []string{n.Reserve(9).API}})
	n.Until("a returning host is given the list", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // the listed relay does not run
		defer cancel()
		_, _ = returning.GetEpoch(ctx, new(pb.GetEpochRequest))
		return returning.Relays().GetGeneration() == n.list.GetGeneration()
	})
}
