package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Route is the path under which Handler serves files by name.
const Route = "/archive/"

// Handler serves the archive's files to an HTTPSource. It checks no identity, so
// it belongs on the peer port.
func (a *Archive) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Route+"{name}", func(w http.ResponseWriter, r *http.Request) {
		f, ok := ParseName(r.PathValue("name"))
		if !ok {
			http.Error(w, "not the name of an archive file", http.StatusBadRequest)
			return
		}
		in, err := a.Source()(r.Context(), f)
		content := bufio.NewReader(in)
		if err == nil {
			defer in.Close()
			_, err = content.Peek(1) // only a read shows that a bucket has lost the file
		}
		if _, damaged := errors.AsType[*disk.CorruptError](err); damaged || errors.Is(err, fs.ErrNotExist) {
			http.NotFound(w, r)
			return
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		// A transfer that is cut short fails the receiver's check.
		_, _ = io.Copy(w, content)
	})
	return mux
}

// HTTPSource reads from the Handler of the server at origin, a URL with no path.
func HTTPSource(client *http.Client, origin string) Source {
	return func(ctx context.Context, f File) (io.ReadCloser, error) {
		url := origin + Route + f.Name()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		if response.StatusCode == http.StatusOK {
			return response.Body, nil
		}
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		if response.StatusCode == http.StatusNotFound {
			return nil, fmt.Errorf("%s: %w", url, fs.ErrNotExist)
		}
		return nil, fmt.Errorf("%s: %s: %q", url, response.Status, reason)
	}
}
