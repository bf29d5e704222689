package auditor

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestAnAuditorIsReadyWhileItsLastTrySucceeded(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	a := get(Open(c.Client, get(disk.OS(t.TempDir())), slog.New(slog.DiscardHandler)))
	probe := func(path string) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		a.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		return answer
	}
	if live, ready := probe("/livez").Code, probe("/readyz").Code; live != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("before its first try, the probes give %d and %d", live, ready)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		a.Run(ctx)
	}()
	c.Until("the auditor is ready", func() bool { return probe("/readyz").Code == http.StatusOK })
	stop()
	<-ended
	a.noteTry(errors.New("the disk is full"))
	if answer := probe("/readyz"); answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), "the disk is full") {
		t.Errorf("after a failed try, it answers %d: %s", answer.Code, answer.Body)
	}
}
