//go:build external

package bucket_test

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestABucketOfSeaweedFSIsAFolder(t *testing.T) {
	server := buckettest.StartSeaweed(t, map[string][]string{"user": {"a/prefix"}}, run.ReservePort)
	checkIsAFolder(t, get(bucket.Open(t.Context(), server.Place("user", "a/prefix"), nil)))
}

func TestAFileThatRotsInSeaweedFSIsDamagedAndCanBeWrittenAgain(t *testing.T) {
	server := buckettest.StartSeaweed(t, map[string][]string{"user": {"prefix"}}, run.ReservePort)
	b, data := get(bucket.Open(t.Context(), server.Place("user", "prefix"), nil)), noise(5000)
	get(0, b.Put("other", content([]byte("other"))))
	get(0, b.Put("file", content(data)))
	server.FlipBit(data)
	_, err := disk.ReadFile(b.Folder(""), "file")
	if _, damaged := errors.AsType[*disk.CorruptError](err); !damaged {
		t.Errorf("the rotten file gives %v", err)
	}
	get(0, b.Put("file", content(data)))
}
