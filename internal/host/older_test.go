package host

import (
	"bytes"
	"crypto/tls"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAHostBesideKeepersThatItCannotTrustSaysToRunTheirRelease(t *testing.T) {
	authority, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	// Keepers of versions 1 and 2 present their certificate alone.
	certificate, key, err := authority.Issue(1, []string{"127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		t.Fatal(err)
	}
	old := httptest.NewUnstartedServer(http.NotFoundHandler())
	old.TLS, old.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, log.New(t.Output(), "", 0)
	old.StartTLS()
	defer old.Close()
	keeper := &pb.Keeper{Id: 1, Key: pkitest.KeyOf(1), Address: old.Listener.Addr().String(), PeerAddress: "127.0.0.1:1"}
	c, err := client.New(&pb.Network{Keepers: []*pb.Keeper{keeper}}, client.Options{Patience: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var logged bytes.Buffer
	_, err = c.Watch(t.Context(), new(pb.WatchRequest))
	pause := newRetrier()
	pause.wait(t.Context(), slog.New(slog.NewTextHandler(&logged, nil)), "follow the record", err)
	for _, want := range []string{`level=ERROR msg="the keepers must be upgraded"`, "Start the keepers' release on this folder"} {
		if !strings.Contains(logged.String(), want) {
			t.Errorf("%q is not in %s", want, &logged)
		}
	}
}
