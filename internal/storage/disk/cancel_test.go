package disk_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestTheWaitForALockEndsWithItsContext(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		holder := must(disk.Lock(path))
		defer holder.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		if _, err := disk.LockContext(ctx, path); !errors.Is(err, disk.ErrLocked) || time.Since(start) > 2*time.Second {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}
