package period

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Backup is the part of a network's backup that its books are read from.
type Backup interface {
	Ending(epoch uint64) (*pb.Checkpoint, error)
	Lines(epoch uint64) ([]*pb.Line, error)
	Rest(context.Context) ([]*pb.Line, *pb.Checkpoint, error)
}

// ended counts the log after a backup's last epoch as one more epoch, which settles with its last entry.
// So it closes with the figures that a refounded network opens with.
type ended struct {
	backup Backup
	stored uint64
	rest   []*pb.Line
	last   *pb.Checkpoint
}

// OfBackup returns the Source of a network that has ended, given the last epoch that its backup stores.
func OfBackup(ctx context.Context, b Backup, stored uint64) (Source, error) {
	rest, last, err := b.Rest(ctx)
	return ended{b, stored, rest, last}, err
}

func (e ended) Reach(context.Context) (uint64, int64, error) {
	return e.stored + 1, e.last.GetStamp(), nil
}

func (e ended) SettledAt(ctx context.Context, epoch uint64) (int64, error) {
	ending, err := e.Ending(ctx, epoch)
	return ending.GetStamp(), err
}

func (e ended) Ending(_ context.Context, epoch uint64) (*pb.Checkpoint, error) {
	if epoch > e.stored {
		return e.last, nil
	}
	return e.backup.Ending(epoch)
}

func (e ended) SumLines(ctx context.Context, first, last uint64, progress func(uint64)) (epochs.Sums, error) {
	sums := epochs.Sums{}
	for epoch := first; epoch <= last && ctx.Err() == nil; epoch++ {
		lines, err := e.linesOf(epoch)
		if err != nil {
			return nil, err
		}
		for _, line := range lines {
			sums.AddLine(line)
		}
		progress(1)
	}
	return sums, ctx.Err()
}

func (e ended) linesOf(epoch uint64) ([]*pb.Line, error) {
	if epoch > e.stored {
		return e.rest, nil
	}
	return e.backup.Lines(epoch)
}
