package observer

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/dial"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	metricsPath = "/metrics"
	// maxAnswer is how much of an answer is read.
	maxAnswer = 256 << 10
)

// web makes plain HTTPS requests to keepers, to see their answers as they are sent.
type web struct {
	keepers map[uint64]site
}

type site struct {
	address string
	client  *http.Client
}

func newWeb(network *pb.Network, connect dial.Func) *web {
	w := &web{keepers: map[uint64]site{}}
	for _, k := range network.GetKeepers() {
		transport := &http.Transport{TLSClientConfig: pki.KeeperConfig(k.GetId(), k.GetKey()), ForceAttemptHTTP2: true, DialContext: connect}
		w.keepers[k.GetId()] = site{k.GetAddress(), &http.Client{Transport: transport}}
	}
	return w
}

// request is a GET, or a POST if it has a content type.
type request struct {
	path, contentType string
	body              []byte
}

// fetch returns as much of an answer as arrives before ctx ends, whatever its status.
func (w *web) fetch(ctx context.Context, keeper uint64, r request) []byte {
	method, site := http.MethodGet, w.keepers[keeper]
	if r.contentType != "" {
		method = http.MethodPost
	}
	sent, err := http.NewRequestWithContext(ctx, method, "https://"+site.address+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil
	}
	if r.contentType != "" {
		sent.Header.Set("Content-Type", r.contentType)
	}
	response, err := site.client.Do(sent)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)) // a stream ends only with ctx
	return answer
}

func (w *web) close() {
	for _, site := range w.keepers {
		site.client.CloseIdleConnections()
	}
}
