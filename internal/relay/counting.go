package relay

import (
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
)

// countingClient adds up the bytes of its answers' bodies as they come.
type countingClient struct {
	connect.HTTPClient
	bytes *atomic.Int64
}

func (c countingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		response.Body = countedBody{response.Body, c.bytes}
	}
	return response, err
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}
