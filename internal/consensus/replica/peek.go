package replica

import (
	"errors"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// ErrNotFilled means that a log has been given no snapshot yet, not even the first.
var ErrNotFilled = errors.New("the other keepers have not filled it yet")

// PeekState returns the Machine's last stored state from a log that a keeper
// may be using. It is empty until the first compaction.
func PeekState(log disk.FS) ([]byte, error) {
	snapshot, err := wal.PeekSnapshot(log)
	if err != nil {
		return nil, err
	}
	if snapshot == nil {
		return nil, ErrNotFilled
	}
	_, state, err := decodeSnapshot(snapshot.GetData())
	return state, err
}
