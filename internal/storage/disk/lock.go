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

// Lock is TryLock, but waits up to 10 seconds for another holder to let go.
func Lock(path string) (io.Closer, error) { return LockContext(context.Background(), path) }

// LockContext is Lock, but also gives up when ctx ends.
func LockContext(ctx context.Context, path string) (io.Closer, error) {
	return LockAs(ctx, path, lockFile)
}

// LockAs is LockContext for one job in a folder that has other uses. The name is that of the job's lock file.
func LockAs(ctx context.Context, path, name string) (io.Closer, error) {
	return awaitLock(ctx, func() (io.Closer, error) { return tryLock(path, name) })
}

func awaitLock(ctx context.Context, try func() (io.Closer, error)) (io.Closer, error) {
	giveUp := time.Now().Add(lockPatience)
	for {
		lock, err := try()
		if !errors.Is(err, ErrLocked) || time.Now().After(giveUp) || ctx.Err() != nil {
			return lock, err
		}
		time.Sleep(lockRetry)
	}
}

// TryLock claims a folder, creating it if it is missing, until the result is
// closed or the process ends. The caller must keep the result reachable.
func TryLock(path string) (io.Closer, error) { return tryLock(path, lockFile) }

func tryLock(path, name string) (io.Closer, error) {
	if _, err := OS(path); err != nil {
		return nil, err
	}
	if folder := openIfHosted(path); folder != nil {
		folder.touch(name)
		_ = folder.Close()
	}
	lock := flock.New(filepath.Join(path, name))
	held, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	if !held {
		return nil, fmt.Errorf("%s is %w", path, ErrLocked)
	}
	return lock, nil
}
