package backup

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

func TestAFileThatTheStoreDamagedAsItTookItIsWrittenAgain(t *testing.T) {
	t.Parallel()
	m := newMarket(t)
	data := m.settle(1)
	for _, next := range []string{"another keeper tries", "another keeper has just named the epoch in the manifest"} {
		store := new(buckettest.Server)
		var damaged atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			store.ServeHTTP(w, r)
			if path := r.URL.Path[1:]; r.Method == http.MethodPut && strings.HasSuffix(path, ".record") && !damaged.Swap(true) {
				content := slices.Clone(store.Get(path))
				content[len(content)/2] ^= 1
				store.Set(path, content)
			}
		}))
		t.Cleanup(server.Close)
		place := get(buckettest.Place(t.TempDir(), server.URL, "assay"))
		newStream := func() *Stream {
			return &Stream{Bucket: get(bucket.Open(t.Context(), place, nil)), Data: data, Network: m.Network, Genesis: m.Genesis}
		}
		stream := newStream()
		wantError(t, "failed to keep what it took", stream.CopyEpochs(t.Context(), nil))
		if next == "another keeper tries" {
			stream = newStream()
		} else {
			store.Set("assay/"+manifestFile, Manifest{Version: manifestVersion, Epoch: 1}.encode(m.Network))
		}
		get(0, stream.CopyEpochs(t.Context(), nil))
		if b := get(Open(place)); b.Epoch != 1 || b.Verify(t.Context()) != nil {
			t.Errorf("if %s, the backup has %d epochs: %v", next, b.Epoch, b.Verify(t.Context()))
		}
	}
}
