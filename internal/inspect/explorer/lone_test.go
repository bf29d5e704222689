package explorer

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestAPageSaysSoIfTheExplorerReachesOnlyOneKeeperOfAQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const warning = "Only one keeper could be reached"
	s := newSite(t, keepertest.Options{Keepers: 3})
	if page := textOf(s.fetch("/epochs")); strings.Contains(page, warning) {
		t.Errorf("with all keepers in reach, the page says %s", page)
	}
	c, err := client.New(s.Network, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != s.Network.GetKeepers()[0].GetAddress() {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	s.must(c, err)
	defer c.Close()
	s.x = New(t.Context(), c)
	s.Until("the page says so", func() bool { return strings.Contains(textOf(s.fetch("/epochs")), warning) })
}
