package disk

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked means that another process is using a folder.
var ErrLocked = errors.New("in use by another process")

// Lock claims a folder, creating it if it is missing, until the result is
// closed or the process ends. The caller must keep the result reachable.
func Lock(path string) (io.Closer, error) {
	if _, err := OS(path); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, "lock"))
	held, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	if !held {
		return nil, fmt.Errorf("%s is %w", path, ErrLocked)
	}
	return lock, nil
}
