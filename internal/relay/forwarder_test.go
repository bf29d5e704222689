package relay

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/dial"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// dialsOfProbes returns when a relay dials while it probes a keeper for some time. The function plays each connection's far end.
func dialsOfProbes(t *testing.T, length time.Duration, farEnd func(net.Conn)) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		start, dials := time.Now(), make(chan time.Duration, 100)
		r := &Relay{log: slog.New(slog.DiscardHandler), config: Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			dials <- time.Since(start)
			near, far := net.Pipe()
			go farEnd(far)
			return near, nil
		}}}
		web := r.newHTTPClient(&pb.Keeper{Id: 1}, new(atomic.Pointer[net.Conn]))
		for time.Since(start) < length {
			ctx, cancel := context.WithTimeout(t.Context(), silenceLimit)
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://keeper.invalid", nil)
			if response, err := web.Do(request); err == nil {
				t.Error("it was answered", response.Body.Close())
			}
			cancel()
			time.Sleep(probeEvery)
		}
		for len(dials) > 0 {
			times = append(times, <-dials)
		}
		time.Sleep(time.Minute) // lets the last dial run out
	})
	return times
}

func TestARelaySoonRepeatsADialThatAForwarderHasLost(t *testing.T) {
	dials := dialsOfProbes(t, dialLimit, func(far net.Conn) { _, _ = io.Copy(io.Discard, far) })
	if len(dials) < 2 || dials[1] > dial.RedialEvery+probeEvery {
		t.Errorf("it dialled after %v", dials)
	}
}

func TestARelayWaitsForAKeeperThatHasQueuedItsHandshake(t *testing.T) {
	notice := []byte{21, 3, 3, 0, 2, 1, 90} // as package listen sends it
	dials := dialsOfProbes(t, dialLimit-silenceLimit, func(far net.Conn) {
		_ = tls.Server(far, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if slices.Contains(hello.SupportedProtos, wantsNotices) {
				_, _ = far.Write(notice)
			}
			_, _ = io.Copy(io.Discard, far)
			return nil, io.EOF
		}}).Handshake()
	})
	if len(dials) != 1 {
		t.Errorf("it dialled after %v", dials)
	}
}
