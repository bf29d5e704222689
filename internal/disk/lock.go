package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockFile = "lock"
	// lockPatience outlasts a killed process, which keeps its locks until the system has freed its memory.
	lockPatience = 10 * time.Second
	lockRetry    = 20 * time.Millisecond
)

// ErrLocked means that another process is using a folder.
var ErrLocked = errors.New("in use by another process")

// Lock claims a folder, creating it if it is missing, until the result is
// closed or the process ends. It waits up to 10 seconds for another holder to
// let go. The caller must keep the result reachable.
func Lock(path string) (io.Closer, error) {
	if _, err := OS(path); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	lock := flock.New(filepath.Join(path, lockFile))
	_, err := lock.TryLockContext(ctx, lockRetry)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%s is %w", path, ErrLocked)
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return lock, nil
}
