package client

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestClientUsesAProxyWhoseOwnPortHasTLS(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux takes its authorities from SSL_CERT_FILE")
	}
	// This name is in the certificate of httptest. Nothing dials it.
	if !hasProxy(t, "https://example.com:3128") {
		return
	}
	proxy := httptest.NewTLSServer(nil)
	proxy.Close()
	authorities := filepath.Join(t.TempDir(), "authorities.pem")
	must[any](t)(nil, os.WriteFile(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", authorities)
	network, mocks := startMocks(t, 1)
	c, _ := newClient(t, network, mocks, Options{Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go tunnel(t.Context(), tls.Server(far, proxy.TLS), dialMocks(mocks))
		return near, nil
	}})
	if err := claim(t, c.At(1)); err != nil {
		t.Error(err)
	}
}
