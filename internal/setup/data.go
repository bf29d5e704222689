package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/storage/wal"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// What a data folder holds.
const (
	ArchiveFolder = "archive"
	LogFolder     = "log"
	// OpeningsFolder holds the proofs of openings until they are in the archive.
	OpeningsFolder = "openings"
)

// Data is an open data folder.
type Data struct {
	// Log must be closed by the caller.
	Log *wal.Log
	// Archive is the folder of settled epochs.
	Archive disk.FS
}

// OpenData opens a keeper's data folder, which may be empty. It refuses the
// folder of another keeper or network, whose votes and log are not this one's.
func OpenData(dir disk.FS, network *pb.Network, id uint64) (*Data, error) {
	if err := claim(dir, network, id); err != nil {
		return nil, err
	}
	if err := checkNotOutgrown(dir); err != nil {
		return nil, err
	}
	archive, err := dir.Sub(ArchiveFolder)
	if err != nil {
		return nil, err
	}
	logFolder, err := dir.Sub(LogFolder)
	if err != nil {
		return nil, err
	}
	log, err := wal.Open(logFolder, wal.Options{})
	if err != nil {
		return nil, err
	}
	return &Data{Log: log, Archive: archive}, nil
}

// PlaceOf returns the part of a bucket that is one keeper's alone.
func PlaceOf(b *bucket.Bucket, keeper uint64) *bucket.Bucket {
	return b.Within(fmt.Sprint("keeper-", keeper))
}

// KeeperOf returns the ID of the keeper whose data folder this is.
func KeeperOf(data string) (uint64, error) {
	found, err := readOwner(data)
	return found.keeper, err
}

// ReadArchive returns the archive's folder in a data folder of the network, which a keeper may be using. The keeper's bucket may be nil.
func ReadArchive(data string, network *pb.Network, keepers *bucket.Bucket) (disk.FS, error) {
	found, err := readOwner(data)
	if err != nil {
		return nil, err
	}
	if !found.isOf(network) {
		return nil, fmt.Errorf("%s is a data folder of another network", data)
	}
	if keepers != nil {
		keepers = PlaceOf(keepers, found.keeper).Within(ArchiveFolder)
	}
	folder, err := disk.OS(filepath.Join(data, ArchiveFolder))
	return shelf.New(folder, keepers), err
}

// ReadSettled returns the checkpoint after the last epoch that a keeper is sure to have archived, or
// nil if there is none. The keeper may be using its folder. One that waits to be filled cannot tell.
func ReadSettled(data string) (*pb.Checkpoint, error) {
	path := filepath.Join(data, LogFolder)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, consensus.ErrNotFilled
	}
	log, err := disk.OS(path)
	if err != nil {
		return nil, err
	}
	state, err := peekState(log)
	if err != nil || len(state) == 0 {
		return nil, err
	}
	checkpoint := new(pb.Checkpoint)
	return checkpoint, proto.Unmarshal(state, checkpoint)
}

// Found makes the data folder of one of a new network's first keepers. It is
// for set-up only: a keeper that lost its disk starts empty and is refilled.
func Found(path string, network *pb.Network, genesis *pb.Checkpoint, id uint64) error {
	lock, err := disk.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	dir, err := disk.OS(path)
	if err != nil {
		return err
	}
	data, err := OpenData(dir, network, id)
	if err != nil {
		return err
	}
	return errors.Join(BootstrapLog(data.Log, genesis), data.Log.Close())
}

// IDs returns the keepers' IDs, in order.
func IDs(keepers []*pb.Keeper) []uint64 {
	ids := make([]uint64, len(keepers))
	for i, k := range keepers {
		ids[i] = k.GetId()
	}
	return ids
}
