package keeper

import (
	"context"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	cacheControl = "Cache-Control"
	immutable    = "public, max-age=31536000, immutable"
	changeable   = "no-store"
	// networkParameter is the query parameter by which a URL names its network.
	networkParameter = "network"
)

// answerHeaderKey holds the header of the answer to a GET whose URL names this network.
type answerHeaderKey struct{}

// networkID is how URLs and the status name the network.
func (k *Keeper) networkID() string { return hex.EncodeToString(k.signer.Network) }

// forNetwork refuses a URL that names another network. Only a URL that names this one can
// get an immutable answer: a new network may take over the address, and counts its epochs from 1.
func (k *Keeper) forNetwork(next http.Handler) http.Handler {
	own := k.networkID()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(cacheControl, changeable)
		named := r.URL.Query().Get(networkParameter)
		if named != "" && named != own {
			refusal := pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this keeper serves network %s, not %.64q", own, named)
			k.writeRefusal(w, r, refusal)
			return
		}
		if named == own && r.Method != http.MethodPost {
			r = r.WithContext(context.WithValue(r.Context(), answerHeaderKey{}, w.Header()))
		}
		next.ServeHTTP(w, r)
	})
}

// markImmutable lets caches keep a request's answer, if its URL names the network.
func markImmutable(ctx context.Context) {
	if header, named := ctx.Value(answerHeaderKey{}).(http.Header); named {
		header.Set(cacheControl, immutable)
	}
}

// markCacheable finds the answers of the record service that can never change:
// those about a settled epoch, and a claim's final outcome.
func (k *Keeper) markCacheable(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// The epoch must be settled before it is read, not merely after.
		about, _ := request.Any().(interface{ GetEpoch() uint64 })
		numbered := about != nil && about.GetEpoch() != 0
		settled := numbered && about.GetEpoch() < k.openEpoch()
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		verdict, _ := response.Any().(*pb.GetVerdictResponse)
		if settled || numbered && isFinal(verdict) {
			markImmutable(ctx)
		}
		return response, nil
	}
}

// statingLength gives a Content-Length to answers that are written at one go, as Connect's unary
// ones are. Without it, a proxy that speaks HTTP/1.0 takes an answer that was cut short for whole.
// gRPC marks the end of an answer by itself.
func statingLength(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			w = lengthWriter{w}
		}
		next.ServeHTTP(w, r)
	})
}

type lengthWriter struct{ http.ResponseWriter }

func (w lengthWriter) Write(body []byte) (int, error) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	return w.ResponseWriter.Write(body)
}

func (w lengthWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
