package disk_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestAFolderHasOneHolderAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "data")
		first := must(disk.Lock(path))
		if _, err := disk.Lock(path); !errors.Is(err, disk.ErrLocked) || !strings.Contains(err.Error(), path) {
			t.Fatalf("a second lock gave %v", err)
		}
		check(t, first.Close())
		check(t, must(disk.Lock(path)).Close())
	})
}

func TestLockWaitsForAHolderThatIsEnding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir()
		dying := must(disk.Lock(path))
		time.AfterFunc(8*time.Second, func() { _ = dying.Close() })
		next, err := disk.Lock(path)
		check(t, err)
		check(t, next.Close())
	})
}
