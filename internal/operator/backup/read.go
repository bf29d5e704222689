package backup

import (
	"fmt"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Checkpoint returns the state after the last epoch in the backup.
func (b *Backup) Checkpoint() (*pb.Checkpoint, error) { return b.checkpointAfter(b.Epoch) }

func (b *Backup) checkpointAfter(number uint64) (*pb.Checkpoint, error) {
	if number == 0 {
		return b.Genesis, nil
	}
	store, err := b.storeWith(number)
	if err != nil {
		return nil, err
	}
	_, after, err := store.Checkpoints(number)
	if err != nil {
		return nil, err
	}
	return after, store.CheckEnd(after)
}

// Ending returns the state after an epoch.
func (b *Backup) Ending(number uint64) (*pb.Checkpoint, error) { return b.checkpointAfter(number) }

// Lines returns every line of an epoch, each account's oldest first.
func (b *Backup) Lines(number uint64) ([]*pb.Line, error) {
	store, err := b.storeWith(number)
	if err != nil {
		return nil, err
	}
	return store.AllLines(number)
}

// Transfers returns the orders that moved funds in an epoch.
func (b *Backup) Transfers(number uint64) ([]*pb.Order, error) {
	store, err := b.storeWith(number)
	if err != nil {
		return nil, err
	}
	return store.Transfers(number)
}

func (b *Backup) storeOf(a *archive.Archive) *epochs.Store {
	stored := epochs.NewStore(a, protocol.NetworkID(b.Network))
	stored.NewLedger = func(from *pb.Checkpoint) (*rules4.Ledger, error) {
		return rules4.New(b.Network, from, ledger.CombineBLS)
	}
	return stored
}

// storeWith returns the stored epochs, if the given one was sealed by the network of the backup's network file.
func (b *Backup) storeWith(number uint64) (*epochs.Store, error) {
	if number == 0 || number > b.Epoch {
		return nil, b.errEndsAt(b.Epoch, number)
	}
	store := b.storeOf(b.archive)
	_, err := store.Epoch(number)
	return store, err
}

func (b *Backup) errEndsAt(last, wanted uint64) error {
	return fmt.Errorf("%s holds epochs up to %d, and not epoch %d", b.place.path(""), last, wanted)
}

// presentArchive also shows the epochs that keepers have added since the backup was opened.
func (b *Backup) presentArchive() (*archive.Archive, error) {
	folder, err := b.place.sub(setup.ArchiveFolder)
	if err != nil {
		return nil, err
	}
	return archive.View(folder), nil
}
