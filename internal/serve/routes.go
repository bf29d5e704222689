package serve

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
	// These start the paths of the API's services, of gRPC's reflection and of downloads.
	servicesPath   = "/assay."
	reflectionPath = "/grpc.reflection."
	downloadsPath  = "/v1/epochs/"
)

// Options returns the codecs and interceptors for a service's handler. The given limits hold for its
// procedures, and one that has none is a look-up. Like Handle, it must be called before Run.
func (s *Server) Options(limits map[string]*Limits) connect.HandlerOption {
	for procedure, l := range limits {
		s.limits[procedure] = l
	}
	return connect.WithHandlerOptions(
		connect.WithInterceptors(interceptor{s}),
		// Hashes and signatures do not compress, and clients ask for gzip by default.
		connect.WithCompression("gzip", nil, nil),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			l := s.limitsOf(spec.Procedure)
			return append(codecs(l), connect.WithReadMaxBytes(int(l.MaxBody)))
		}),
	)
}

// Handle adds a service, as in s.Handle(api.NewSomeServiceHandler(service, s.Options(limits))).
func (s *Server) Handle(path string, handler http.Handler) { s.mux.Handle(path, handler) }

func (s *Server) route() {
	config, options := s.config, s.Options(nil)
	names := []string{api.NodeServiceName, api.RecordServiceName}
	s.Handle(api.NewNodeServiceHandler(config.Node, options))
	s.HandleFramed(api.NodeServiceName, config.Node)
	s.HandleFramed(api.RecordServiceName, config.Record)
	// Caching comes first, so that it sees a refusal from any other interceptor.
	caching := connect.WithInterceptors(connect.UnaryInterceptorFunc(s.markCacheable))
	path, records := api.NewRecordServiceHandler(config.Record, caching, options)
	s.Handle(path, records)
	s.Handle(api.RecordServiceExportProcedure, inBulk(records))
	if config.Proof != nil {
		s.Handle(api.NewProofServiceHandler(config.Proof, options))
		s.HandleFramed(api.ProofServiceName, config.Proof)
		names = append(names, api.ProofServiceName)
	}
	if config.Admin != nil {
		s.Handle(api.NewAdminServiceHandler(config.Admin, options))
		names = append(names, api.AdminServiceName)
	}
	if config.Operator != nil {
		s.Handle(api.NewOperatorServiceHandler(config.Operator, options))
		names = append(names, api.OperatorServiceName)
	}
	reflector := grpcreflect.NewStaticReflector(names...)
	small, plain := connect.WithReadMaxBytes(int(reflections.MaxBody)), connect.WithCompression("gzip", nil, nil)
	s.Handle(grpcreflect.NewHandlerV1(reflector, small, plain))
	s.Handle(grpcreflect.NewHandlerV1Alpha(reflector, small, plain))

	s.routeDownloads()
	s.mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "openapi.json", time.Time{}, strings.NewReader(pb.OpenAPI))
	})
	s.Handle("GET "+metricsPath, promhttp.HandlerFor(config.Gatherer, promhttp.HandlerOpts{DisableCompression: true}))
	s.mux.HandleFunc("GET "+livePath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	s.mux.HandleFunc("GET "+readyPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := config.Health(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
}

// dispatch hands an admitted call to its route.
func (s *Server) dispatch(c *call, w http.ResponseWriter, r *http.Request) {
	// This is what `curl -d` sends, and Connect would answer it with a bare status.
	if r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
		http.Error(w, "send JSON with Content-Type: application/json, as curl --json does", http.StatusUnsupportedMediaType)
		return
	}
	if err := c.checkNetwork(w, r); err != nil {
		s.Refuse(w, r, err)
		return
	}
	// Setting a deadline fails only if the client has gone, which the call finds out by itself.
	if c.limits.Stream || c.limits.Timeout > 0 {
		var deadline time.Time
		if c.limits.Timeout > 0 {
			deadline = time.Now().Add(c.limits.Timeout)
		}
		_ = http.NewResponseController(w).SetWriteDeadline(deadline)
	}
	s.mux.ServeHTTP(w, r)
}
