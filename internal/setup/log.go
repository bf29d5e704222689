package setup

import (
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// BootstrapLog makes an empty log a founding member of a new record.
func BootstrapLog(log *wal.Log, members []uint64) error {
	if consensus.SignsVotes {
		return engine.Bootstrap(log, members)
	}
	return replica.Bootstrap(log, members)
}

// SignsVotes reports whether a log is for package engine, and not for Raft.
func SignsVotes(log *wal.Log) bool {
	return engine.Wrote(log.SnapshotData()) || log.Empty() && consensus.SignsVotes
}

// PeekLog opens a log that a keeper may be using, and changes nothing in it.
func PeekLog(dir disk.FS) (*consensus.Peeked, error) {
	log, err := wal.Peek(dir)
	if err != nil {
		return nil, err
	}
	peek := replica.Peek
	if SignsVotes(log) {
		peek = engine.Peek
	}
	peeked, err := peek(log)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return peeked, nil
}

// peekState reads no more of such a log than the Machine's last stored state.
func peekState(dir disk.FS) ([]byte, error) {
	snapshot, err := wal.PeekSnapshot(dir)
	switch {
	case err != nil:
		return nil, err
	case snapshot == nil:
		return nil, consensus.ErrNotFilled
	case engine.Wrote(snapshot.GetData()):
		return engine.StateOf(snapshot.GetData())
	}
	return replica.StateOf(snapshot.GetData())
}
