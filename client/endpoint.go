package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// maxAnswer bounds one message. The largest is an export's checkpoint.
const maxAnswer = 256 << 20

// target says where an endpoint is, and how it proves itself. Routing and retries know no more of it.
type target struct {
	// id is unique among a client's endpoints, and is what Client.At takes.
	id      uint64
	name    string
	address string
	secure  *tls.Config
}

// keeperTargets returns a target for each keeper, which only that keeper's certificate satisfies.
func keeperTargets(keepers []*pb.Keeper, trust *pki.Trust) []target {
	targets := make([]target, len(keepers))
	for i, keeper := range keepers {
		id := keeper.GetId()
		secure := trust.KeeperConfig(id)
		// All that a client sends is public or sealed already, so a post-quantum exchange would protect nothing.
		secure.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}
		targets[i] = target{id: id, name: fmt.Sprint("keeper ", id), address: keeper.GetAddress(), secure: secure}
	}
	return targets
}

// endpoint is one server of the API.
type endpoint struct {
	link
	id   uint64
	name string
	// contested is held by the one call that looks for an endpoint to take this one's place.
	contested sync.Mutex
	// kept makes the endpoint a user of its own link once Client.At has asked for it. The link then closes only when idle for long.
	kept sync.Once
	// silentAt is when another endpoint last answered while this one did not.
	silentAt atomic.Pointer[time.Time]
}

func newEndpoint(t target, dial dialFunc) *endpoint {
	return &endpoint{id: t.id, name: t.name, link: link{address: t.address, secure: t.secure, dial: dial, born: time.Now()}}
}

// All endpoints share these services, and so their buffers: a process may have thousands of clients.
// A call goes to the endpoint that is bound to its context.
var (
	serviceOptions = connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxAnswer))
	nodeService    = assayv1connect.NewNodeServiceClient(boundEndpoint{}, "https://endpoint.invalid", serviceOptions)
	recordService  = assayv1connect.NewRecordServiceClient(boundEndpoint{}, "https://endpoint.invalid", serviceOptions)
)

func (*endpoint) node() assayv1connect.NodeServiceClient     { return nodeService }
func (*endpoint) record() assayv1connect.RecordServiceClient { return recordService }

// boundEndpoint is the key of a context's endpoint, and the HTTP client that sends to it.
type boundEndpoint struct{}

func (boundEndpoint) Do(r *http.Request) (*http.Response, error) {
	return r.Context().Value(boundEndpoint{}).(*endpoint).Do(r)
}

func (e *endpoint) bind(ctx context.Context) context.Context {
	return context.WithValue(ctx, boundEndpoint{}, e)
}

// probe asks for the endpoint's status, which it gives without the log. An error means that no answer came.
func (e *endpoint) probe(ctx context.Context) (ready bool, err error) {
	status, err := e.record().GetStatus(e.bind(ctx), new(pb.GetStatusRequest))
	if connect.IsWireError(err) {
		return connect.CodeOf(err) == connect.CodeResourceExhausted, nil
	}
	return status.GetReady(), err
}
