package keeper

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"kestrelgrid.example/assay/internal/listen"
)

const (
	// readTimeout bounds a TLS handshake, and the reading of one request.
	readTimeout = 30 * time.Second
	// answerTimeout bounds a request from its start to the end of its answer.
	answerTimeout = maxWait + 30*time.Second
	exportTimeout = time.Hour
	idleTimeout   = 5 * time.Minute
)

// serve runs the API until ctx ends. It then drops every connection at once:
// all posts are safe to repeat, and clients move to another keeper.
func (k *Keeper) serve(ctx context.Context, plain net.Listener) error {
	server := &http.Server{
		Handler: k.admitRequests(refuseForms(k.mux)), TLSConfig: k.identity.APIConfig(),
		ReadTimeout: readTimeout, WriteTimeout: answerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 8 * kib,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 * kib, MaxReceiveBufferPerConnection: 2 * mib,
			SendPingTimeout: 2 * maxWait, WriteByteTimeout: readTimeout,
		},
		ErrorLog: slog.NewLogLogger(k.log.Handler(), slog.LevelDebug),
	}
	if err := listen.Serve(ctx, server, plain, k.limits.connections); err != nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}
