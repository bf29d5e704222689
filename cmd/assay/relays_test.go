package main

import (
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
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
	expectOn(t, c, relaysCommand(), exitBadInput, "not a HOST:PORT", "add", first, "nowhere")
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", first)
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", first)
	expectOn(t, c, relaysCommand(), exitUnavailable, "down", "list")
	expectOn(t, c, statusCommand(), 0, "leader")
	expectOn(t, c, statusCommand(), 0, "NO RELAY SERVES")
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

func wantRelaysAt(t *testing.T, c *keepertest.Cluster, addresses ...string) {
	t.Helper()
	file, err := client.ReadNetwork(c.Layout.Network())
	noError(t, err)
	held, err := c.AsOperator().LatestRelays(t.Context())
	noError(t, err)
	if len(held.GetRelays()) != len(addresses) || len(setup.UnlistedAddresses(held, addresses)) > 0 || !proto.Equal(held, file.GetRelays()) {
		t.Errorf("want relays at %v; the keepers have {%v} and the file {%v}", addresses, held, file.GetRelays())
	}
}

func TestARelayIsRefusedWhereNoneCanServe(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	keeper := c.Network.GetKeepers()[0]
	for _, address := range []string{keeper.GetAddress(), keeper.GetPeerAddress(), strings.Replace(keeper.GetAddress(), "127.0.0.1", "LocalHost", 1)} {
		expectOn(t, c, relaysCommand(), exitBadInput, "a port of its own", "add", address)
	}
	for _, address := range []string{"0.0.0.0:7400", "[::]:7400", "224.0.0.1:7400"} {
		expectOn(t, c, relaysCommand(), exitBadInput, "others can reach", "add", address)
	}
	wantRelaysAt(t, c)
}

func TestAChangeOfRelaysCanBeRepeatedWhereverItStopped(t *testing.T) {
	t.Parallel()
	c, first, second := keepertest.New(t, keepertest.Options{}), notARelay(t), notARelay(t)
	firstFile := textOf(t, c.Layout.Network())
	_, err := c.Layout.AddRelays(c.Operator, c.Authority, nil, []string{first}) // the keys are written, and no keeper hears of them
	noError(t, err)
	expectOn(t, c, relaysCommand(), 0, "Relay 3 is listed", "add", first, second)

	noError(t, os.WriteFile(c.Layout.Network(), []byte(firstFile), 0o600)) // the keepers have the list, and the file has not
	expectOn(t, c, relaysCommand(), 0, "Relay 3 is listed", "add", first, second)
	wantRelaysAt(t, c, first, second)
	for range 2 {
		expectOn(t, c, relaysCommand(), 0, "left: 1", "remove", "2")
	}
	wantRelaysAt(t, c, second)
}

func TestAnOldFileChangesTheRelaysAndReplacesTheKey(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, address := keepertest.New(t, keepertest.Options{Keepers: 3}), notARelay(t)
	firstFile := textOf(t, c.Layout.Network())
	for id := uint64(1); id <= 2; id++ {
		c.Change(id, id+3)
		c.Start(id + 3)
		c.Until("the new keeper has its share and votes", func() bool {
			c.Status(3) // which shows the client the roster
			status := c.Status(id + 3)
			return status.GetHoldsShare() && slices.Equal(status.GetMembers(), []uint64{id + 1, id + 2, id + 3})
		})
		c.Stop(id)
		c.Leader()
	}
	noError(t, os.WriteFile(c.Layout.Network(), []byte(firstFile), 0o600))
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", address)
	noError(t, os.WriteFile(c.Layout.Network(), []byte(firstFile), 0o600))
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	wantRelaysAt(t, c, address)
}

func TestAReplacementThatIsRepeatedWithAKeepersFileKeepsTheRelays(t *testing.T) {
	t.Parallel()
	c, address := keepertest.New(t, keepertest.Options{}), notARelay(t)
	expectOn(t, c, relaysCommand(), 0, "Relay 1 is listed", "add", address)
	next, err := keys.Generate(c.Layout.OperatorKey() + keys.NextSuffix)
	noError(t, err)
	heir, err := c.AsOperator().HandOver(t.Context(), signing.AtHand(next))
	noError(t, err)
	keepersFile := proto.CloneOf(c.Network)
	keepersFile.Successions = heir.Signer.Successions
	noError(t, setup.WriteNetwork(c.Layout.Network(), keepersFile, keepersFile.GetKeepers()))

	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	wantRelaysAt(t, c, address)
}
