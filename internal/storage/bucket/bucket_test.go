package bucket_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func noise(size int) []byte {
	data := make([]byte, size)
	get(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func content(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// checkIsAFolder is run on a real server too, so it also holds the test server to that one's ways.
func checkIsAFolder(t *testing.T, b *bucket.Bucket) {
	t.Helper()
	folder, large := b.Folder(t.TempDir()), noise(3<<20+5)
	files := map[string][]byte{"empty": {}, "large": large, "small": []byte("small")}
	get(0, disk.WriteFile(get(folder.Sub("inner")), "small", []byte("inner")))
	for name, data := range files {
		get(0, disk.WriteFile(folder, name, data))
		if !bytes.Equal(get(disk.ReadFile(folder, name)), data) {
			t.Errorf("the %s file has changed", name)
		}
	}
	for _, other := range [][]byte{large[1:], large[:len(large)-1], append(large, 0)} {
		if err := b.Compare("large", content(other)); !errors.Is(err, bucket.ErrDiffers) {
			t.Errorf("other content gives %v", err)
		}
	}
	if past, _, err := b.Range("small", 100, 1); len(past) > 0 || err != nil {
		t.Errorf("past its end, a file has %q, %v", past, err)
	}
	get(0, errors.Join(folder.Remove("small"), folder.Remove("small")))
	if _, err := folder.Open("small"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted file gives %v", err)
	}
	if names := get(folder.List()); !slices.Equal(names, []string{"empty", "large"}) {
		t.Errorf("it lists %q", names)
	}
}

func TestABucketIsAFolder(t *testing.T) {
	checkIsAFolder(t, new(buckettest.Server).Open(t, "assay/a/prefix"))
}

func TestAWriteSucceedsOnlyIfItCanBeReadBack(t *testing.T) {
	for _, fault := range buckettest.Faults {
		synctest.Test(t, func(t *testing.T) {
			server := new(buckettest.Server)
			server.Fail(fault)
			err := server.Open(t, "assay").Put("file", content(noise(100)))
			if errors.Is(err, bucket.ErrFailed) == (fault == buckettest.Slow) || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a store that is %s gives %v", fault, err)
			}
		})
	}
}

func TestARunOfSmallReadsTakesFewRequests(t *testing.T) {
	server, data := new(buckettest.Server), noise(8<<20)
	server.Set("assay/file", data)
	file := get(server.Open(t, "assay").Folder("").Open("file"))
	for offset, piece := 0, make([]byte, 5000); offset+len(piece) < len(data); offset += len(piece) {
		if get(file.ReadAt(piece, int64(offset))); !bytes.HasPrefix(data[offset:], piece) {
			t.Fatalf("it has other bytes at offset %d", offset)
		}
	}
	if requests := server.Requests.Load(); requests > 13 {
		t.Errorf("8 MB took %d requests", requests)
	}
}

func TestABadPlaceIsExplainedAndNotQuoted(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for place, want := range map[string]string{
		"folder":                                          "something else",
		"s3://me:SESAME@assay" + endpoint:                 "something else",
		"s3://127.0.0.1:1/assay":                          "its name",
		"s3://assay":                                      "needs an endpoint",
		"s3://assay?endpoint=127.0.0.1:1":                 "needs an endpoint",
		"s3://assay" + endpoint + "&secret=SESAME":        "no other settings",
		"s3://assay" + endpoint:                           "set AWS_ACCESS_KEY_ID",
		"s3://assay" + endpoint + "&credentials=/no/such": "/no/such",
	} {
		if _, err := bucket.Open(t.Context(), place, nil); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SESAME") {
			t.Errorf("%s gives %v", place, err)
		}
	}
}

func TestOnlyTheStoresOwnAnswerSaysThatThereIsNothing(t *testing.T) {
	for body, status := range map[string]int{
		"<Error><Code>InternalError</Code></Error>": http.StatusOK,
		"<html><body>maintenance</body></html>":     http.StatusOK,
		"404 page not found":                        http.StatusNotFound,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(server.Close)
		b := get(bucket.Open(t.Context(), get(buckettest.Place(t.TempDir(), server.URL, "assay")), nil))
		_, err := b.List()
		if status == http.StatusNotFound {
			_, _, err = b.Range("file", 0, 1)
		}
		if !errors.Is(err, bucket.ErrFailed) {
			t.Errorf("%q gives %v", body, err)
		}
	}
}

func TestAProfileInTheEnvironmentHidesNoCredentials(t *testing.T) {
	t.Setenv("AWS_PROFILE", "other")
	if _, err := bucket.Open(t.Context(), get(buckettest.Place(t.TempDir(), "http://127.0.0.1:1", "assay")), nil); err != nil {
		t.Error(err)
	}
}
