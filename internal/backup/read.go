package backup

import (
	"errors"
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Checkpoint returns the state after the last epoch in the backup.
func (b *Backup) Checkpoint() (*pb.Checkpoint, error) {
	if b.Epoch == 0 {
		return b.Genesis, nil
	}
	record, err := b.archive.Table(archive.File{Epoch: b.Epoch, Part: archive.Record})
	if err != nil {
		return nil, err
	}
	defer record.Close()
	value, _, err := record.Get(archive.PositionKey(record.Len() - 1))
	if err != nil {
		return nil, err
	}
	last := new(pb.ExportResponse)
	if err := proto.Unmarshal(value, last); err != nil || last.GetAfter() == nil {
		return nil, fmt.Errorf("the record of epoch %d in %s does not end with a checkpoint", b.Epoch, b.dir)
	}
	return last.GetAfter(), nil
}

var errEnough = errors.New("the reader has stopped")

// Export yields what a keeper would export for an epoch.
func (b *Backup) Export(epoch uint64, withOpenings bool) iter.Seq2[*pb.ExportResponse, error] {
	return func(yield func(*pb.ExportResponse, error) bool) {
		if epoch == 0 || epoch > b.Epoch {
			yield(nil, fmt.Errorf("%s holds epochs up to %d, and not epoch %d", b.dir, b.Epoch, epoch))
			return
		}
		network := &pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: b.Network}}
		err := epochs.NewStore(b.archive).Export(epoch, withOpenings, func(item *pb.ExportResponse) error {
			if item.GetBefore() != nil && !yield(network, nil) || !yield(item, nil) {
				return errEnough
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			yield(nil, err)
		}
	}
}
