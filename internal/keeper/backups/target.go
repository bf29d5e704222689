package backups

import (
	"context"
	"errors"
	"iter"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Log is the part of a keeper's log that is committed and not archived.
type Log struct {
	// Start is the checkpoint that it follows, and End the index of its last entry.
	Start *pb.Checkpoint
	End   uint64
	// Entries yields those from one index to another, inclusive.
	Entries func(from, to uint64) iter.Seq2[consensus.Entry, error]
}

// Listed returns the backups that the record knows to exist, as a quorum has it. Other keepers' words add none until two say that it has an epoch.
type Listed func(ctx context.Context) ([]*pb.Backup, error)

// ErrGap means that a backup lacks an old epoch which the keeper lacks too. It has all that a new network needs.
var ErrGap = errors.New("the backup goes on without an old epoch")

// ErrUnfoundable means that a file which a new network would need is lost or damaged. CopyEpochs writes it again if it can.
var ErrUnfoundable = errors.New("no network could be founded from it")

// Target is a backup. Each method is called by one goroutine, and either may hang. Several keepers may feed one backup.
type Target interface {
	// Append stores the entries that the backup lacks. It returns how far the backup durably holds this very log, and fails unless a network could be founded from it up to there.
	Append(ctx context.Context, log Log, listed Listed) (*pb.Backup, error)
	// CopyEpochs stores the archived epochs that the backup lacks. It starts a backup if there is none, but never in the place of a listed one.
	CopyEpochs(ctx context.Context, listed Listed) error
}
