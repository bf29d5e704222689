package keeper

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	cacheControl = "Cache-Control"
	immutable    = "public, max-age=31536000, immutable"
	changeable   = "no-store"
)

// markCacheable tells HTTP caches which answers of the record service can
// never change: those about a settled epoch, and a claim's final outcome.
func (k *Keeper) markCacheable(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.HTTPMethod() != http.MethodGet {
			return next(ctx, request)
		}
		// The epoch must be settled before it is read, not merely after.
		about, _ := request.Any().(interface{ GetEpoch() uint64 })
		numbered := about != nil && about.GetEpoch() != 0
		settled := numbered && about.GetEpoch() < k.core.Position().Open
		response, err := next(ctx, request)
		if err != nil {
			if wire, ok := errors.AsType[*connect.Error](err); ok {
				wire.Meta().Set(cacheControl, changeable)
			}
			return nil, err
		}
		response.Header().Set(cacheControl, changeable)
		if verdict, _ := response.Any().(*pb.GetVerdictResponse); settled || numbered && isFinal(verdict) {
			response.Header().Set(cacheControl, immutable)
		}
		return response, nil
	}
}
