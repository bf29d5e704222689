package setup

import (
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// FoundedOnRaft reports whether a network's record began on Raft, as those of rules 6 and earlier did.
func FoundedOnRaft(genesis *pb.Checkpoint) bool { return genesis.GetVersion() < protocol.Version7 }

// BootstrapLog makes an empty log a founding member of a new record.
func BootstrapLog(log *wal.Log, genesis *pb.Checkpoint) error {
	founders := IDs(genesis.GetRoster().GetKeepers())
	if FoundedOnRaft(genesis) {
		return replica.Bootstrap(log, founders)
	}
	return engine.Bootstrap(log, founders)
}

// PeekLog opens a log that a keeper may be using, and changes nothing in it.
func PeekLog(dir disk.FS) (*consensus.Peeked, error) {
	log, err := wal.Peek(dir)
	if err != nil {
		return nil, err
	}
	peek := replica.Peek
	if engine.Wrote(log.SnapshotData()) {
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
