package serve

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	cacheControl = "Cache-Control"
	immutable    = "public, max-age=31536000, immutable"
	changeable   = "no-store"
	// networkParameter is the query parameter by which a URL names its network.
	networkParameter = "network"
)

// checkNetwork refuses a URL that names another network. Only a URL that names this one can
// get an immutable answer: a new network may take over the address, and counts its epochs from 1.
func (c *call) checkNetwork(w http.ResponseWriter, r *http.Request) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	own, named := c.server.config.Network, r.URL.Query().Get(networkParameter)
	if named != "" && named != own {
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this keeper serves network %s, not %.64q", own, named)
	}
	if named == own && r.Method != http.MethodPost {
		c.cacheHeader = w.Header()
	}
	return nil
}

// markImmutable lets caches keep a call's answer, if its URL names the network.
func markImmutable(ctx context.Context) {
	if header := callOf(ctx).cacheHeader; header != nil {
		header.Set(cacheControl, immutable)
	}
}

// KeepOutOfCaches says that a call's answer can change, even if it is about a settled epoch.
func KeepOutOfCaches(ctx context.Context) {
	// The questions of a relay's batch share one call, which has no header, and must not write to it.
	if c := callOf(ctx); c != nil && c.cacheHeader != nil {
		c.cacheHeader = nil
	}
}

// CannotChange reports whether an answer about a claim stays as it is. An acceptance
// makes the claim final, but its verdict is still to come.
func CannotChange(answer *pb.GetVerdictResponse) bool {
	return protocol.Final(answer.GetVerdict().GetOutcome()) || protocol.Final(answer.GetResolution().GetOutcome())
}

// markCacheable finds the answers of the record service that can never change:
// those about a settled epoch, and a claim's final outcome.
func (s *Server) markCacheable(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// The epoch must be settled before it is read, not merely after.
		about, _ := request.Any().(interface{ GetEpoch() uint64 })
		numbered := about != nil && about.GetEpoch() != 0
		settled := numbered && about.GetEpoch() < s.config.OpenEpoch()
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		verdict, _ := response.Any().(*pb.GetVerdictResponse)
		if settled || numbered && CannotChange(verdict) {
			markImmutable(ctx)
		}
		return response, nil
	}
}
