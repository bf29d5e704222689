// Package explorer serves a network's record as web pages.
//
// It is a client of the keepers' public API, so viewers never reach a keeper.
// They share its reads, and its calls have a budget that no number of viewers
// can raise. All that a page says is absent was confirmed by a quorum after the
// page was asked for.
package explorer

import (
	"context"
	"embed"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// docs/explorer.md states these limits.
const (
	maxViewers = 4096
	// pageTimeout bounds the making of one page, waiting for the budget included.
	pageTimeout = 8 * time.Second
	// heldTimeout bounds its second making, from what is held, if the first finds no quorum.
	heldTimeout = 4 * time.Second
	// roundGap is the least time between two makings of a page, and between two surveys.
	roundGap = 100 * time.Millisecond
	// headGap is the same for quorum reads of the open epoch. Nearly every page waits for one.
	headGap = 20 * time.Millisecond
)

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// Explorer is the web site of one network.
type Explorer struct {
	// ReadNetwork returns the network file as it is now, since only that tells of a new certificate authority.
	// By default it is the one that the client began with.
	ReadNetwork func() (*pb.Network, error)

	record    *record
	mux       *http.ServeMux
	answers   rounds[answer]
	viewers   chan struct{}
	downloads *semaphore.Weighted
}

// New returns an explorer that reads through c until ctx ends.
func New(ctx context.Context, c *client.Client) *Explorer {
	x := &Explorer{
		ReadNetwork: func() (*pb.Network, error) { return c.Network(), nil },
		record:      newRecord(ctx, c), mux: http.NewServeMux(),
		viewers: make(chan struct{}, maxViewers), downloads: semaphore.NewWeighted(downloadsAtOnce),
	}
	for pattern, read := range map[string]pageReader{
		"/{$}":                            (*Explorer).live,
		"/epochs":                         (*Explorer).epochs,
		"/epochs/{epoch}":                 (*Explorer).epoch,
		"/epochs/{epoch}/hosts":           (*Explorer).hosts,
		"/epochs/{epoch}/hosts/{host...}": (*Explorer).claim,
		"/epochs/{epoch}/claims/{claim}":  (*Explorer).claimByIndex,
		"/hosts":                          latestHosts("all"),
		"/escalations":                    latestHosts("escalated"),
		"/hosts/{host...}":                (*Explorer).history,
		"/owners/{host}":                  (*Explorer).owner,
		"/bans":                           (*Explorer).bans,
		"/books":                          (*Explorer).books,
		"/ranking":                        (*Explorer).latestRanking,
		"/epochs/{epoch}/ranking":         (*Explorer).ranking,
		"/weights":                        (*Explorer).weights,
		"/keepers":                        (*Explorer).keepers,
		"/odds":                           (*Explorer).calculator,
		"/search":                         (*Explorer).search,
		"/":                               (*Explorer).nothing,
	} {
		x.mux.Handle("GET "+pattern, x.handler(read))
		// A host's name may end in a slash.
		if !strings.HasSuffix(pattern, "/") && !strings.HasSuffix(pattern, "$}") && !strings.Contains(pattern, "{host") {
			x.mux.Handle("GET "+pattern+"/{$}", x.handler((*Explorer).withoutSlash))
		}
	}
	x.mux.HandleFunc("GET /hosts/{host}/statement.csv", x.download)
	x.mux.Handle("GET /proof/{epoch}/{host...}", forAnyOrigin(http.HandlerFunc(x.weightProof)))
	x.mux.Handle("GET /network.json", forAnyOrigin(http.HandlerFunc(x.networkFile)))
	x.mux.Handle("GET /assets/{file}", forAnyOrigin(http.FileServerFS(assets)))
	return x
}

func (x *Explorer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Referrer-Policy", "no-referrer")
	// A stored page could show "no verdict" after there is one.
	w.Header().Set("Cache-Control", "no-store")
	x.mux.ServeHTTP(w, r)
}

// pageReader reads what one page shows.
type pageReader func(*Explorer, context.Context, *http.Request) (page, error)

// handler makes a page once for all the viewers who are waiting for it.
func (x *Explorer) handler(read pageReader) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case x.viewers <- struct{}{}:
			defer func() { <-x.viewers }()
		default:
			x.render(problem(errBusy)).write(w)
			return
		}
		// The copy outlives this viewer, since later rounds are read with it.
		asked := r.Clone(x.record.ctx)
		made, err := x.answers.join(r.URL.RequestURI(), func() answer { return x.render(x.readPage(asked, read)) })
		if err != nil {
			made = x.render(problem(err))
		}
		made.write(w)
	}
}

func (*Explorer) withoutSlash(_ context.Context, r *http.Request) (page, error) {
	to := url.URL{Path: strings.TrimSuffix(r.URL.Path, "/"), RawQuery: r.URL.RawQuery}
	return page{redirect: to.String()}, nil
}

func (*Explorer) nothing(context.Context, *http.Request) (page, error) {
	return page{}, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "there is no page at this address")
}

// Serve serves the explorer over plain HTTP until ctx ends, and closes the listener.
func (x *Explorer) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: x, MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 2*(pageTimeout+heldTimeout) + 10*time.Second, IdleTimeout: time.Minute,
	}
	// Over plain HTTP, each request under way has a connection of its own.
	return listen.Serve(ctx, server, listener, listen.Limit(maxViewers))
}
