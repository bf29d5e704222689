package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	fetchTimeout       = time.Minute
	largestNetworkFile = 1 << 20
	mostRedirects      = 10
)

// FetchNetwork downloads the file of the network that has an ID.
func FetchNetwork(ctx context.Context, from string, id []byte) (*pb.Network, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, from, nil)
	if err != nil {
		return nil, err
	}
	if err := checkAuthentic(request.URL); err != nil {
		return nil, err
	}
	web := http.Client{Timeout: fetchTimeout, CheckRedirect: checkRedirect}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", from, response.Status)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, largestNetworkFile))
	if err != nil {
		return nil, err
	}
	network, err := protocol.ParseNetwork(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", from, err)
	}
	if found := protocol.NetworkID(network); !bytes.Equal(found, id) {
		return nil, fmt.Errorf("%s has the network with the ID %x, not %x", from, found, id)
	}
	return network, nil
}

// checkAuthentic refuses a URL whose answer could be changed on its way. Keepers come and go, so a network's ID does not cover their list.
func checkAuthentic(u *url.URL) error {
	address, _ := netip.ParseAddr(u.Hostname())
	if u.Scheme == "https" || u.Scheme == "http" && address.IsLoopback() {
		return nil
	}
	return fmt.Errorf("%q must start with https://, or with http:// and a loopback address", u)
}

func checkRedirect(next *http.Request, earlier []*http.Request) error {
	if len(earlier) >= mostRedirects {
		return errors.New("too many redirects")
	}
	return checkAuthentic(next.URL)
}
