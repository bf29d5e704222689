// Package serve is the network side of the API: routes, codecs, errors on the wire,
// and the admission of calls. It knows nothing of the record. A keeper or a relay
// gives it the generated handler interfaces, and returns refusals from them as they are.
package serve

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/socket"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/frames"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	// Of the memory limit, livePart may be in use and the rest is for garbage. Connections may
	// take connectionsPart. Calls get what is left, and leastCallsPart even if the record is too large.
	livePart        = 0.7
	connectionsPart = 0.4
	leastCallsPart  = 0.1
	// checkpointsPart bounds the checkpoints that exports hold. It counts as part of the record.
	checkpointsPart = 0.1

	evictionInterval = 250 * time.Millisecond
)

// Config is what a Server needs.
type Config struct {
	// Network is the network's ID in hex.
	Network string
	TLS     *tls.Config
	// Memory is the limit of the whole process in bytes; headroom.DefaultLimit if 0.
	Memory int64

	// The services. Node and Record are required.
	Node     api.NodeServiceHandler
	Record   api.RecordServiceHandler
	Proof    api.ProofServiceHandler
	Admin    api.AdminServiceHandler
	Operator api.OperatorServiceHandler

	// OpenEpoch returns the open epoch as this server has it. Answers about earlier ones never change.
	OpenEpoch func() uint64
	// Health says why the server is not ready, or returns nil.
	Health func() error
	// Guard, if set, runs each call of a service. It may refuse the call, or replace its error.
	Guard func(procedure string, call func() error) error
	// NeverWaits, if set, picks out requests that are answered from memory. In frames, those need no goroutine of their own.
	NeverWaits func(request proto.Message) bool

	// Metrics takes the server's own metrics, and Gatherer gives all that /metrics shows.
	Metrics  prometheus.Registerer
	Gatherer prometheus.Gatherer
	Logger   *slog.Logger
}

// Server serves the API.
type Server struct {
	config      Config
	mux         *http.ServeMux
	methods     frames.Methods
	limits      map[string]*Limits
	memory      *admit.Memory
	metrics     *metrics
	checkpoints checkpointsRoom
	// bulletins is nil unless that service has been registered.
	bulletins *Bulletins
}

// New returns a server with all routes of the API.
func New(config Config) *Server {
	if config.Memory == 0 {
		config.Memory = headroom.DefaultLimit()
	}
	if config.Guard == nil {
		config.Guard = func(_ string, call func() error) error { return call() }
	}
	if config.NeverWaits == nil {
		config.NeverWaits = func(proto.Message) bool { return false }
	}
	s := &Server{config: config, mux: http.NewServeMux(), methods: frames.Methods{}, limits: limitsByPath(), memory: admit.NewMemory(0)}
	s.checkpoints.Weighted = semaphore.NewWeighted(s.part(checkpointsPart))
	s.fitCalls(0)
	s.metrics = newMetrics(s)
	s.route()
	return s
}

// Run serves a plain TCP listener until ctx ends. It then drops every connection
// at once: all posts are safe to repeat, and clients move to another server.
func (s *Server) Run(ctx context.Context, plain net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headroom.AfterCollections(ctx, s.fitCalls)
	go s.evictStalled(ctx)
	if s.bulletins != nil {
		go s.bulletins.publish(ctx)
	}

	server := s.newHTTPServer()
	server.TLSConfig = s.config.TLS
	s.offerFrames(server)
	s.chargeHTTP2(server)
	connections := listen.Limit(s.part(connectionsPart) / connectionBytes)
	s.metrics.showFullness("connections", connections.Used)
	if err := listen.Serve(ctx, server, listener{socket.Listener(plain), s.memory}, connections); err != nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}

func (s *Server) newHTTPServer() *http.Server {
	return &http.Server{
		Handler:     http.HandlerFunc(s.serveCall),
		ReadTimeout: readTimeout, WriteTimeout: answerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 * kib, MaxReceiveBufferPerConnection: 2 * mib,
			MaxReceiveBufferPerStream: streamWindow,
			SendPingTimeout:           2 * MaxWait, WriteByteTimeout: readTimeout,
		},
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
}

// KnownKeys returns how many known keys have posted on the connections that are open.
func (s *Server) KnownKeys() int { return s.memory.KnownKeys() }

func (s *Server) part(share float64) int64 { return int64(share * float64(s.config.Memory)) }

// fitCalls gives calls the memory that nothing else uses, given all that the collector found in use.
// So the limit also covers the record, connections, and anything that calls hold beyond their estimate.
func (s *Server) fitCalls(live int64) {
	others := max(live-s.memory.Used(), 0)
	s.memory.Resize(max(s.part(livePart)-others, s.part(leastCallsPart)))
}

func (s *Server) evictStalled(ctx context.Context) {
	for wake.Tick(ctx, evictionInterval, nil) {
		s.memory.EvictStalled()
	}
}
