//go:build external

package bucket_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

func TestABucketOfSeaweedFSIsAFolder(t *testing.T) {
	server := buckettest.StartSeaweed(t, map[string][]string{"user": {"a/prefix"}}, run.ReservePort)
	checkIsAFolder(t, get(bucket.Open(t.Context(), server.Place("user", "a/prefix"), nil)))
}
