//go:build external

package shelving_test

import (
	"errors"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestANetworkInSeaweedFS(t *testing.T) {
	writable := map[string][]string{}
	for _, user := range []string{"keeper-1", "keeper-2", "keeper-3"} {
		writable[user] = []string{"epochs/" + user, "backup"}
	}
	server := buckettest.StartSeaweed(t, writable, run.ReservePort)
	n := playInBuckets(t, func(keeper uint64, prefix string) string { return server.Place(fmt.Sprint("keeper-", keeper), prefix) })

	others := get(bucket.Open(t.Context(), n.place(2, "epochs/keeper-1/archive"), nil)).Folder(t.TempDir())
	name := get(others.List())[0]
	for _, err := range []error{others.Remove(name), disk.WriteFile(others, name, []byte("other bytes"))} {
		if !errors.Is(err, bucket.ErrFailed) {
			t.Errorf("keeper 2's change to keeper 1's %s gives %v", name, err)
		}
	}
	n.refillAndFoundAgain()
}
