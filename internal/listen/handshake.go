package listen

import (
	"context"
	"crypto/tls"
	"fmt"
	"runtime"
	"time"

	"kestrelgrid.example/assay/internal/keeper/admit"
)

// queueHandshakes returns settings under which TLS handshakes take turns on half
// of the cores. Thousands at once would all finish late, and starve the clients
// that are connected already.
//
// A turn lasts from a client's whole greeting to the server's reply. That is
// where the key exchange and the signature are computed, and nothing in it
// waits for the client, so a client that stalls holds up no other.
func queueHandshakes(config *tls.Config, timeout time.Duration) *tls.Config {
	gate := admit.NewGate(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// A handshake that is begun has the other half of its time to finish.
		ctx, cancel := context.WithTimeout(hello.Context(), timeout/2)
		defer cancel()
		c := unwrap(hello.Conn)
		if err := gate.Enter(ctx, admit.Known, c.source, 1); err != nil {
			return nil, fmt.Errorf("wait for a turn at the handshake: %w", err)
		}
		c.turn.Store(gate)
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return queued
}

func (c *connection) endTurn() {
	if gate := c.turn.Swap(nil); gate != nil {
		gate.Leave(1)
	}
}
