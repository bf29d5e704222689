package buckettest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/storage/bucket"
)

// Place returns a place in a bucket of the server at an endpoint. It writes credentials to a folder.
func Place(folder, endpoint, bucketAndPrefix string) (string, error) {
	return placeOf("test", folder, endpoint, bucketAndPrefix)
}

func placeOf(user, folder, endpoint, bucketAndPrefix string) (string, error) {
	credentials := filepath.Join(folder, "bucket-credentials")
	err := os.WriteFile(credentials, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %[1]s\n", user), 0o600)
	return "s3://" + bucketAndPrefix + "?" + url.Values{"endpoint": {endpoint}, "credentials": {credentials}}.Encode(), err
}

// Dial connects to the server with no socket, whatever the address. So it works in virtual time.
func (s *Server) Dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		_ = (&http.Server{Handler: s}).Serve(&oneConnection{far}) //nolint:gosec // Only its own caller reaches it.
	}()
	return near, nil
}

type oneConnection struct{ net.Conn }

func (o *oneConnection) Accept() (net.Conn, error) {
	conn := o.Conn
	o.Conn = nil
	if conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*oneConnection) Close() error { return nil }

func (*oneConnection) Addr() net.Addr { return new(net.TCPAddr) }

// Test is a testing.TB. The program's test networks use this package, so it does not import that one.
type Test interface {
	Context() context.Context
	TempDir() string
	Fatal(...any)
}

// Open returns a bucket of the server, which it reaches by Dial until the test ends.
func (s *Server) Open(tb Test, bucketAndPrefix string) *bucket.Bucket {
	place, err := Place(tb.TempDir(), "http://127.0.0.1:1", bucketAndPrefix)
	if err != nil {
		tb.Fatal(err)
	}
	b, err := bucket.Open(tb.Context(), place, s.Dial)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}
