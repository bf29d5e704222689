package frames

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
)

func TestAStreamsBeatsNeedNoPingAndItsSilenceGetsOne(t *testing.T) {
	const quiet, beats = 15 * time.Second, 3
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority("test")
		if err != nil {
			t.Fatal(err)
		}
		config := pkitest.Identity(authority, 1, pkitest.SigningKey(1), "127.0.0.1").APIConfig()
		config.SessionTicketsDisabled = true // a pipe has no room for them
		near, far := net.Pipe()
		defer far.Close()
		c := NewClient(tls.Client(near, &tls.Config{InsecureSkipVerify: true}), Timeouts{Ping: quiet, Idle: time.Hour}) //nolint:gosec // both ends are here
		go func() {
			_ = c.Stream(t.Context(), "/", new(emptypb.Empty), new(emptypb.Empty), 0, func() error { return nil })
		}()
		server, start := tls.Server(far, config), time.Now()
		reader := &Reader{From: server}
		call, _ := reader.Next()
		go func() {
			for range beats {
				time.Sleep(quiet + time.Second)
				_, _ = server.Write(Signal(Part, call.Call).Bytes)
			}
		}()
		next, err := reader.Next()
		if want := beats*(quiet+time.Second) + 2*quiet; next.Kind != Ping || time.Since(start) != want {
			t.Errorf("after %v came %+v, %v; want a ping after %v", time.Since(start), next, err, want)
		}
	})
}
