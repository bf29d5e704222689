package mend

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/wake"
)

// largeRecord is the size of a record of 100,000 hosts, whose fingerprint takes 30 s.
const largeRecord = 260 << 20

// port is a keeper's peer port. Like the real one, it ends a request that is silent for 20 s.
type port struct{ http.Handler }

type watchedWriter struct {
	*httptest.ResponseRecorder
	silence *time.Timer
}

func (w watchedWriter) Flush() { w.silence.Reset(20 * time.Second) }

func (p port) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	w := watchedWriter{httptest.NewRecorder(), time.AfterFunc(20*time.Second, cancel)}
	defer w.silence.Stop()
	p.ServeHTTP(w, r.WithContext(ctx))
	return w.Result(), ctx.Err()
}

// besideOneThat returns a keeper whose donor, keeper 1, has one other keeper beside it.
func besideOneThat(fingerprints func(context.Context) error) *Mender {
	mux := http.NewServeMux()
	mux.HandleFunc(ofFingerprint.path+"{name}", New(Config{}).answering(ofFingerprint, func(ctx context.Context, _ archive.File) ([]byte, error) {
		return []byte("sound"), fingerprints(ctx)
	}))
	return New(Config{
		Peers:  func() *http.Client { return &http.Client{Transport: port{mux}} },
		Others: func() (all, live []uint64) { return []uint64{1, 2}, []uint64{1, 2} },
	})
}

func confirm(ctx context.Context, m *Mender) error {
	return m.findSecond(ctx, new(donors), 1, copyWord{ofFingerprint, firstRecord, largeRecord, "sound"})
}

func TestAKeeperFingerprintsLargeRecordsInTurnAndIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int64
		m := besideOneThat(func(ctx context.Context) error {
			defer working.Add(-1)
			if working.Add(1) > 1 {
				t.Error("it works on two at once")
			}
			wake.Sleep(ctx, 30*time.Second, nil)
			return ctx.Err()
		})
		var streams sync.WaitGroup
		for range fillStreams {
			streams.Go(func() {
				if err := confirm(t.Context(), m); err != nil {
					t.Error(err)
				}
			})
		}
		streams.Wait()
	})
}

func TestAFingerprintThatFailsLateOrNeverEndsIsNoWord(t *testing.T) {
	for _, takes := range []time.Duration{time.Minute, 1000 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ended := make(chan struct{})
			m := besideOneThat(func(ctx context.Context) error {
				defer close(ended)
				wake.Sleep(ctx, takes, nil)
				return io.ErrUnexpectedEOF
			})
			began := time.Now()
			_, err := m.ask(t.Context(), 2, ofFingerprint, firstRecord, largeRecord)
			<-ended
			if err == nil || errors.Is(err, context.DeadlineExceeded) != (takes > time.Hour) || time.Since(began) > time.Hour {
				t.Errorf("the work has ended after %v, and the asker has: %v", time.Since(began), err)
			}
		})
	}
}
