//go:build external && linux

package deploy

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// aMinute is enough refusals for the rules on overload.
const aMinute = 660

// caller has one connection to a server.
type caller struct {
	*node
	connection *http.Client
}

func (n *node) dial() caller {
	transport := &http.Transport{TLSClientConfig: n.web.Transport.(*http.Transport).TLSClientConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	return caller{n, &http.Client{Transport: transport}}
}

// post returns the answer's status, or 0.
func (c caller) post(ctx context.Context, procedure string, body io.Reader, size int) int {
	request := get(http.NewRequestWithContext(ctx, http.MethodPost, c.url+procedure, body))
	request.Header.Set("Content-Type", "application/json")
	request.ContentLength = int64(size)
	response, err := c.connection.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// outgrow begins more large uploads than the connection has room for, until enough have been turned away.
func (n *network) outgrow(c caller) {
	const uploads, size = 16, 1 << 20
	ctx, cancel := context.WithCancel(n.t.Context())
	var uploading sync.WaitGroup
	defer uploading.Wait()
	defer cancel()
	turnedAway := c.prefix() + "turned_away_total"
	enough := c.value(turnedAway) + aMinute
	for range uploads {
		uploading.Go(func() {
			for ctx.Err() == nil {
				body, unsent := io.Pipe()
				stop := context.AfterFunc(ctx, func() { _ = unsent.Close() })
				c.post(ctx, api.NodeServicePostOrderProcedure, body, size)
				stop()
			}
		})
	}
	n.Until("calls are turned away", func() bool { return c.value(turnedAway) >= enough })
}

func TestServersWithNoRoomForHostsAlertButNotForAStranger(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.addRelay()
	for i, alert := range []string{"AssayKeeperOverloaded", "AssayRelayOverloaded"} {
		c := n.nodes[i].dial()
		scrapeDuring := func(event func()) *prometheus {
			return n.prometheus().scrapeRising(25, event, c.prefix()+"turned_away_total", c.prefix()+"crowded_out_total")
		}
		scrapeDuring(func() { n.outgrow(c) }).wantFiring()

		claim := string(get(protojson.Marshal(n.Hosts[i].Claim(n.Epoch()))))
		if status := c.post(t.Context(), api.NodeServicePostClaimProcedure, strings.NewReader(claim), len(claim)); status != http.StatusOK {
			t.Fatalf("a host's claim has status %d", status)
		}
		scrapeDuring(func() { n.outgrow(c) }).wantFiring(alert)
		c.connection.CloseIdleConnections()
	}
}
