package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
)

// useProxy has a transport reach an address through the proxy that the environment names for it, if any.
func useProxy(transport *http.Transport, address string) error {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	transport.Proxy = http.ProxyURL(proxy)
	if proxy == nil || proxy.Scheme != "https" {
		return err
	}
	// The transport's own TLS settings accept only the server. The proxy is known by the machine's authorities.
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := transport.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, &tls.Config{ServerName: proxy.Hostname()}), nil
	}
	return nil
}
