package keeper

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	livePath    = "/livez"
	readyPath   = "/readyz"
	metricsPath = "/metrics"
)

func (k *Keeper) routes() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithInterceptors(interceptor{k}, connect.UnaryInterceptorFunc(k.refuseWhileLagging)),
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
		// Hashes and signatures do not compress, and clients ask for gzip by default.
		connect.WithCompression("gzip", nil, nil),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(int(k.limits.laneOf(spec.Procedure).maxBytes))}
		}),
	)
	mux := http.NewServeMux()
	unary := func(path string, handler http.Handler) { mux.Handle(path, statingLength(handler)) }
	unary(api.NewNodeServiceHandler(nodeService{k}, options))
	unary(api.NewAdminServiceHandler(adminService{k}, options))
	unary(api.NewOperatorServiceHandler(operatorService{k}, options))
	unary(api.NewProofServiceHandler(k.prover, options))
	// It comes first, so that it sees a refusal from any other interceptor.
	caching := connect.WithInterceptors(connect.UnaryInterceptorFunc(k.markCacheable))
	path, records := api.NewRecordServiceHandler(recordService{k}, caching, options)
	unary(path, records)
	mux.Handle(api.RecordServiceStreamFactsProcedure, withTimeout(records, 0))
	mux.Handle(api.RecordServiceExportProcedure, withTimeout(inBulk(records), exportTimeout))
	k.routeDownloads(mux)
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "openapi.json", time.Time{}, strings.NewReader(pb.OpenAPI))
	})

	reflector := grpcreflect.NewStaticReflector(api.NodeServiceName, api.RecordServiceName, api.ProofServiceName,
		api.AdminServiceName, api.OperatorServiceName)
	small := connect.WithReadMaxBytes(int(k.limits.lookups.maxBytes))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, small))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, small))

	mux.Handle("GET "+metricsPath, promhttp.HandlerFor(k.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET "+livePath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET "+readyPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := k.health(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return k.forNetwork(mux)
}

// withTimeout replaces answerTimeout for a stream. Zero sets no limit.
func withTimeout(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var deadline time.Time
		if timeout > 0 {
			deadline = time.Now().Add(timeout)
		}
		// This fails only if the client has gone, which the stream finds out by itself.
		_ = http.NewResponseController(w).SetWriteDeadline(deadline)
		next.ServeHTTP(w, r)
	})
}
