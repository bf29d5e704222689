package main

import (
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
)

// notARelay returns an address at which something else listens.
func notARelay(t *testing.T) string {
	t.Helper()
	server := httptest.NewServer(nil)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestARelayIsAddedOnceAndItsIDIsNeverUsedAgain(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	first, second := notARelay(t), notARelay(t)
	expectOn(t, c, relaysCommand(), 0, "no relays", "list")
	expectOn(t, c, relaysCommand(), exitBadInput, "not HOST:PORT", "add", first, "nowhere")
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", first)
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", first)
	expectOn(t, c, relaysCommand(), exitUnavailable, "down", "list")
	expectOn(t, c, statusCommand(), 0, "leader")
	expectOn(t, c, relaysCommand(), exitBadInput, "no relay 7", "remove", "7")
	expectOn(t, c, relaysCommand(), 0, "No relay is left", "remove", "1")
	expectOn(t, c, relayCommand(), exitBadInput, "does not list relay 1", "--keys", string(c.Layout.Relay(1)))
	expectOn(t, c, relayCommand(), exitBadInput, "relay's keys", "--keys", string(c.Layout.Keys(1)))

	// An old copy of the network file does not take the list back.
	if err := setup.WriteNetwork(c.Layout.Network(), c.Network, c.Network.GetKeepers()); err != nil {
		t.Fatal(err)
	}
	expectOn(t, c, relaysCommand(), 0, "Relay 3 is listed", "add", second)
	network, err := client.ReadNetwork(c.Layout.Network())
	if err != nil || len(network.GetRelays().GetRelays()) != 1 {
		t.Errorf("the file lists %v (%v)", network.GetRelays(), err)
	}
}
