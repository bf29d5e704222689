package upgrade_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/protocol"
)

// oddStore gives an odd answer to one request, and to its repeats.
type oddStore struct {
	buckettest.Server
	status int
	body   string

	mu sync.Mutex
	// left counts down to the request that fails, whose URL is then failing.
	left    int
	failing string
}

// failAt chooses the request that fails next, and reports whether the last choice was reached.
func (s *oddStore) failAt(request int) (reached bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reached = s.failing != ""
	s.left, s.failing = request, ""
	return reached
}

func (s *oddStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	s.left--
	if s.left == 0 {
		s.failing = r.URL.String()
	}
	fails := s.failing == r.URL.String()
	s.mu.Unlock()
	// Other bytes in the place of a file are damage, and not a failed call.
	if !fails || s.status == http.StatusOK && !r.URL.Query().Has("list-type") {
		s.Server.ServeHTTP(w, r)
		return
	}
	w.WriteHeader(s.status)
	_, _ = io.WriteString(w, s.body)
}

// refoundAndRestore returns the books of a backup, and the names of the files that it restores.
func refoundAndRestore(t *testing.T, place string) (string, error) {
	b, err := backup.Open(place)
	if err != nil {
		return "", err
	}
	defer b.Close()
	books, err := b.Books(t.Context())
	if err != nil {
		return "", err
	}
	if books.Unrecalled != nil {
		t.Errorf("a failed call was taken for damage: %v", books.Unrecalled)
	}
	data := t.TempDir()
	err = b.Restore(t.Context(), data, b.Network)
	return fmt.Sprintf("%x %q", get(proto.Marshal(books.Checkpoint)), get(fs.Glob(os.DirFS(data), "archive/*"))), err
}

func TestWhicheverCallToTheStoreFailsARefoundingAndARestoreAreWholeOrFail(t *testing.T) {
	t.Parallel()
	for status, body := range map[int]string{
		http.StatusForbidden: "<Error><Code>AccessDenied</Code></Error>",
		http.StatusOK:        "<Error><Code>InternalError</Code></Error>",
		http.StatusNotFound:  "404 page not found",
	} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			store, files := &oddStore{status: status, body: body}, os.DirFS(unpackFolder(t, protocol.Version2, "backup"))
			check(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					store.Set("assay/"+path, get(fs.ReadFile(files, path)))
				}
				return err
			}))
			server := httptest.NewServer(store)
			defer server.Close()
			place := get(buckettest.Place(t.TempDir(), server.URL, "assay"))
			want := get(refoundAndRestore(t, place))
			for request, reached := 1, true; reached; request++ {
				store.failAt(request)
				if got, err := refoundAndRestore(t, place); err == nil && got != want {
					t.Errorf("request %d failed, and something was lost in silence", request)
				}
				reached = store.failAt(0)
			}
		})
	}
}
