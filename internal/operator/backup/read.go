package backup

import (
	"errors"
	"fmt"
	"iter"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Checkpoint returns the state after the last epoch in the backup.
func (b *Backup) Checkpoint() (*pb.Checkpoint, error) {
	if b.Epoch == 0 {
		return b.Genesis, nil
	}
	store, err := b.storeWith(b.Epoch)
	if err != nil {
		return nil, err
	}
	_, after, err := store.Checkpoints(b.Epoch)
	return after, err
}

// storeWith returns the stored epochs, if the given one was sealed by the network of the backup's network file.
func (b *Backup) storeWith(number uint64) (*epochs.Store, error) {
	if number == 0 || number > b.Epoch {
		return nil, fmt.Errorf("%s holds epochs up to %d, and not epoch %d", b.dir, b.Epoch, number)
	}
	store := epochs.NewStore(b.archive)
	epoch, err := store.Epoch(number)
	if err != nil {
		return nil, err
	}
	if !epochs.SealedBy(protocol.NetworkID(b.Network), epoch) {
		return nil, b.damaged("epoch %d does not match its network file", number)
	}
	return store, nil
}

var errEnough = errors.New("the reader has stopped")

// Export yields what a keeper would export for an epoch.
func (b *Backup) Export(epoch uint64, withOpenings bool) iter.Seq2[*pb.ExportResponse, error] {
	return func(yield func(*pb.ExportResponse, error) bool) {
		store, err := b.storeWith(epoch)
		if err != nil {
			yield(nil, err)
			return
		}
		err = store.Export(b.Network, epoch, withOpenings, func(item *pb.ExportResponse) error {
			if !yield(item, nil) {
				return errEnough
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			yield(nil, err)
		}
	}
}
