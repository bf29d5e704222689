package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// LockParent is LockInside for a lock that must outlast the folder. It locks the folder's parent, which it needs only to read.
func LockParent(ctx context.Context, path string) (*os.File, error) {
	whole, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	parent, err := os.Open(filepath.Dir(whole))
	if err != nil {
		return nil, fmt.Errorf("lock the parent of %s: %w", path, err)
	}
	_, err = awaitLock(ctx, func() (io.Closer, error) {
		err := hold(parent)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return parent, err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the parent of %s: %w", path, err), parent.Close())
	}
	return parent, nil
}

// Unlock ends a lock of LockInside or LockParent, also for the processes that have inherited it.
func Unlock(file *os.File) error { return letGo(file) }
