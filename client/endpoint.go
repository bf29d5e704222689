package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// maxAnswer bounds one message. The largest is an export's checkpoint.
const maxAnswer = 256 << 20

// target says which keeper or relay an endpoint is, and where.
type target struct {
	id      uint64
	relay   bool
	address string
	// key is a keeper's key in the roster, or the hash of a relay's TLS key.
	key []byte
	// stranger is set if any server will do. Nothing is taken from it but what the operator has signed.
	stranger bool
	// carrier is set if a keeper stands in for a relay.
	carrier bool
}

func (t target) name() string {
	if t.relay {
		return fmt.Sprint("relay ", t.id)
	}
	return fmt.Sprint("keeper ", t.id)
}

func (t target) passesOn() bool { return t.relay || t.carrier }

// keeper returns the keeper's ID, or 0 if it only passes calls on.
func (t target) keeper() uint64 {
	if t.passesOn() {
		return 0
	}
	return t.id
}

// secure returns settings that only the target's own certificate satisfies, and only in the given network.
func (t target) secure(network []byte) *tls.Config {
	config := pki.KeeperConfig(t.id, t.key)
	pki.RequireNetwork(config, network)
	if t.relay {
		config = pki.RelayConfig(t.id, t.key)
	}
	if t.stranger {
		config.VerifyConnection = nil
	}
	// All that a client sends is public or sealed already, so a post-quantum exchange would protect nothing.
	// Every server of TLS 1.3 has P-256, and Go makes such a key in a quarter of the time of one for X25519.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	// Otherwise an opening would be cut into small records, with a system call and a packet for each.
	config.DynamicRecordSizingDisabled = true
	return config
}

// endpoint is one server of the API.
type endpoint struct {
	link
	// kept makes the endpoint a user of its own link once Client.At has asked for it. The link then closes only when idle for long.
	kept sync.Once
	// leftAt is when a call or a client last left it, and faultAt when it last lied or its stream fell behind.
	leftAt, faultAt atomic.Pointer[time.Time]
	// strangerAskedAt is when another server at its address was last asked for the list of relays.
	strangerAskedAt atomic.Pointer[time.Time]
}

func (e *endpoint) avoid() { e.leftAt.Store(new(time.Now())) }

// avoided reports whether the endpoint was lately left. Going back to it may cost a copy.
func (e *endpoint) avoided() bool { return isRecent(e.leftAt.Load()) || isRecent(e.faultAt.Load()) }

func isRecent(at *time.Time) bool { return at != nil && time.Since(*at) < schedule.LostEvery }

// anyEndpoint stands in every URL. A call goes to the endpoint that is bound to its context.
const anyEndpoint = "https://endpoint.invalid"

// All endpoints share these, and so their buffers: a process may have thousands of clients.
var (
	serviceOptions = envelope.ClientOptions(maxAnswer)
	callPlainly    = plainCaller(maxAnswer)
	recordStreams  = assayv1connect.NewRecordServiceClient(boundEndpoint{}, anyEndpoint, serviceOptions)
)

// unary returns the endpoint's unary calls. At a relay they become questions, and only a keeper's signed answer counts.
func (e *endpoint) unary() envelope.Caller {
	if e.passesOn() {
		return askKeeper
	}
	return callPlainly
}

// boundEndpoint is the key of a context's endpoint, and the HTTP client that sends to it.
type boundEndpoint struct{}

func (boundEndpoint) Do(r *http.Request) (*http.Response, error) {
	e := endpointOf(r.Context())
	if a, bound := r.Context().Value(boundAttempt{}).(*attempt); bound && a.endpoint == e {
		a.overHTTP.Store(true)
	}
	return e.Do(r)
}

func endpointOf(ctx context.Context) *endpoint { return ctx.Value(boundEndpoint{}).(*endpoint) }

func (e *endpoint) bind(ctx context.Context) context.Context {
	return context.WithValue(ctx, boundEndpoint{}, e)
}

// probe is that of a lane, for a caller that holds no connection and has no deadline.
func (e *endpoint) probe(limit time.Duration) error {
	e.use()
	defer e.release()
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return lane{endpoint: e}.probe(ctx)
}
