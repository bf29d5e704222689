// Package relay holds hosts' connections in the keepers' place. It passes calls on in batches, and
// serves what all hosts read from a copy that one keeper feeds. It has no record, and nobody trusts
// it: package envelope says how clients check what it passes back.
package relay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// holdLimit is how long a relay holds its calls while no keeper serves it. An election ends
// sooner, and then no host has to move: every other relay would have been waiting too.
const holdLimit = 3 * time.Second

// A host's calls allocate burstPerHost from the seal on. burstGarbage is how much more garbage may gather between two collections.
const burstPerHost, burstGarbage = 48 << 10, 512 << 20

// Config is what a relay needs.
type Config struct {
	Network *pb.Network
	Keys    keys.Folder
	// Memory is the limit of the whole process in bytes; headroom.DefaultLimit if 0.
	Memory int64
	Logger *slog.Logger
	// Dial opens the TCP connections to keepers; a net.Dialer does if it is nil.
	Dial dial.Func
	// OnRoster, if set, is told of later rosters, one call at a time. The relay goes on while it blocks.
	OnRoster func(*pb.Roster)
}

// Relay is one relay.
type Relay struct {
	config   Config
	identity *keys.Relay
	log      *slog.Logger

	keepers atomic.Pointer[[]*uplink]
	// batchers take the questions that any keeper can answer.
	batchers *batchers
	// exporter calls the keepers for exports and modules, which are too large for batches.
	exporter *client.Client
	modules  modules
	notes    serve.NoteDoor

	state                  atomic.Pointer[state]
	revised, marked, facts wake.Signal
	// serving is closed once the relay is first ready.
	serving  chan struct{}
	toReport wake.Nudge

	signers *bulletins.Signers
	bursts  headroom.Bursts
	metrics *metrics
	server  *serve.Server
	running sync.WaitGroup
}

// Open checks a relay's keys against the network file.
func Open(config Config) (*Relay, error) {
	identity, err := config.Keys.Relay()
	if err != nil {
		return nil, fmt.Errorf("read the relay's keys: %w", err)
	}
	if !bytes.Equal(protocol.FindRelay(config.Network.GetRelays(), identity.ID()).GetTlsKeyHash(), identity.KeyHash()) {
		return nil, fmt.Errorf("the network file does not list relay %d with these keys; copy the file that `assay relays add` wrote", identity.ID())
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	r := &Relay{config: config, identity: identity, serving: make(chan struct{}), toReport: make(wake.Nudge, 1)}
	r.log = cmp.Or(config.Logger, slog.Default()).With("relay", identity.ID())
	if r.exporter, err = client.New(config.Network, client.Options{Direct: true, NoProxy: true, Dial: config.Dial}); err != nil {
		return nil, err
	}
	r.keepers.Store(new([]*uplink))
	r.state.Store(&state{network: config.Network, relays: config.Network.GetRelays(), trouble: "no keeper has fed it yet"})
	r.batchers = r.newBatchers(r.leastBusy)
	r.notes.Network, r.notes.Pass = protocol.NetworkID(config.Network), r.passNotes
	r.metrics = newMetrics(r)
	plain := plainService{Caller: r.callPlainly, relay: r}
	r.server = serve.New(serve.Config{
		Network: r.networkID(), TLS: identity.APIConfig(), Memory: config.Memory, Node: plain, Record: plain, Proof: plain,
		Operator: r.newOperatorService(), NeverWaits: isNote,
		OpenEpoch: func() uint64 { return r.state.Load().epoch.GetNumber() }, Health: r.health, Logger: r.log,
		Metrics: prometheus.WrapRegistererWithPrefix(metricsPrefix, r.metrics.registry), Gatherer: r.metrics.registry,
	})
	r.server.Handle(api.NewRelayServiceHandler(r, r.server.Options(serve.RelayLimits())))
	r.server.HandleFramed(api.RelayServiceName, r)
	r.serveBulletins()
	r.bursts.Bytes = func() int { return min(r.server.KnownKeys()*burstPerHost, burstGarbage) }
	return r, nil
}

// ID returns the relay's ID.
func (r *Relay) ID() uint64 { return r.identity.ID() }

// Serving returns a channel that is closed once a keeper has first fed the relay.
func (r *Relay) Serving() <-chan struct{} { return r.serving }

// Run serves a plain TCP listener until ctx ends, and closes it.
func (r *Relay) Run(ctx context.Context, listener net.Listener) error {
	r.log.Info("starting", "network", r.config.Network.GetName(), "api", listener.Addr())
	headroom.Reserve(burstGarbage)
	defer r.exporter.Close()
	defer r.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.connectTo(ctx, r.config.Network.GetKeepers())
	r.running.Go(func() { r.follow(ctx) })
	r.running.Go(func() { _ = r.signers.Run(ctx) }) // it never fails
	if r.config.OnRoster != nil {
		go r.reportRosters(ctx) // Run does not wait for it, since its disk may hang
	}
	return r.server.Run(ctx, listener)
}

func (r *Relay) networkID() string { return hex.EncodeToString(protocol.NetworkID(r.config.Network)) }

// health says why the relay cannot serve, or returns nil.
func (r *Relay) health() error {
	if trouble := r.state.Load().trouble; trouble != "" {
		return unavailable(trouble)
	}
	return nil
}

func unavailable(why any) error {
	return &pb.Refusal{
		Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: envelope.FeedBeat.Milliseconds(),
		Message: fmt.Sprint("this relay is not served by the keepers: ", why),
	}
}
