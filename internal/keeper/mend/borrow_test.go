package mend

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// archiveWith returns one whose first epoch has a row with some content. With none it is empty.
func archiveWith(t *testing.T, content string) *archive.Archive {
	a, err := archive.Open(memdisk.New())
	if err != nil {
		t.Fatal(err)
	}
	if content == "" {
		return a
	}
	w, err := a.Begin(1)
	if err == nil {
		_ = w.Append(archive.Record, []byte(content)) // Commit repeats any error
		err = w.Commit()
	}
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// packer names the digests of one archive, and sends the files of another.
type packer struct{ names, sends *archive.Archive }

// packers is a way to keepers 1 and 2.
type packers [2]packer

func (all packers) RoundTrip(r *http.Request) (*http.Response, error) {
	asked := all[1]
	if first, _ := url.Parse(peer.URL(1, "")); r.URL.Host == first.Host {
		asked = all[0]
	}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	if strings.HasPrefix(r.URL.Path, digestsPath) {
		asked.sends = asked.names
	}
	New(Config{Archive: asked.sends}).Register(mux)
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestOneFaultyPackerGetsNoFileIntoAnArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound, forged, empty := archiveWith(t, "sound"), archiveWith(t, "false"), archiveWith(t, "")
		for name, c := range map[string]struct {
			first  packer
			copied bool
		}{
			"is sound":             {packer{sound, sound}, true},
			"has a forged file":    {packer{forged, forged}, false},
			"sends a forged file":  {packer{sound, forged}, false},
			"sends no file":        {packer{sound, empty}, false},
			"never has the record": {packer{empty, empty}, false},
		} {
			own := archiveWith(t, "")
			m := New(Config{Archive: own, Peers: func() *http.Client { return &http.Client{Transport: packers{c.first, {sound, sound}}} }})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			err := m.copyPacked(ctx, 1, [...]uint64{1, 2})
			cancel()
			if has, _ := own.Has(1); has != c.copied || (err == nil) != c.copied {
				t.Errorf("if the first packer %s, the epoch is stored: %t (%v)", name, has, err)
			}
			for item, err := range own.Stream(1, archive.Record, 0) {
				if err == nil && !bytes.Equal(item, []byte("sound")) {
					t.Errorf("if the first packer %s, the record has %q", name, item)
				}
			}
		}
	})
}
