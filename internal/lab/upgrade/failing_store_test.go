package upgrade_test

import (
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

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
	testmode.Full(t)
	t.Parallel()
	for _, mishap := range buckettest.Mishaps {
		t.Run(string(mishap), func(t *testing.T) {
			t.Parallel()
			store := storeOf(t, unpackFolder(t, protocol.Version2, "backup"), "assay/")
			server := httptest.NewServer(store)
			defer server.Close()
			place := get(buckettest.Place(t.TempDir(), server.URL, "assay"))
			want := get(refoundAndRestore(t, place))
			for request := range store.FailEachCall(mishap) {
				if got, err := refoundAndRestore(t, place); err == nil && got != want {
					t.Errorf("request %d failed, and something was lost in silence", request)
				}
			}
		})
	}
}
