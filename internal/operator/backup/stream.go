package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// idFile has the number under which the record lists the backup. Only one that a keeper has streamed to has it.
	idFile = "id"
	// An ID has nine digits.
	leastID, mostID = 100_000_000, 999_999_999
)

// Stream is a backup as a running keeper feeds it. Other keepers can feed it too, and commands can read it.
type Stream struct {
	// Folder is the backup, and Data the keeper's data folder.
	Folder, Data string
	// Bucket, if set, is the backup in place of Folder. KeepersBucket is the one that has the keeper's old epochs, if any.
	Bucket, KeepersBucket *bucket.Bucket
	Network               *pb.Network
	Genesis               *pb.Checkpoint
	// KeepOpenings is how many of the latest epochs keep their openings.
	KeepOpenings uint64

	// log follows start, which is the end of the backup's last epoch. These belong to Append.
	log   *Log
	start *pb.Checkpoint
	// noted is the ID that Append last put in fedFile.
	noted uint64
	// doubted is that of inBucket. Only CopyEpochs changes it.
	doubted atomic.Uint64
}

func (s *Stream) place() place {
	if s.Bucket != nil {
		return inBucket{Bucket: s.Bucket, scratch: s.Data, doubted: s.doubted.Load()}
	}
	return inFolder(s.Folder)
}

// CopyEpochs implements [backups.Target].
func (s *Stream) CopyEpochs(ctx context.Context, listed backups.Listed) error {
	if err := s.create(ctx, listed); err != nil {
		return err
	}
	b, err := openShared(ctx, s.place(), s.Network, s.Genesis)
	if err != nil {
		return err
	}
	defer b.Close()
	b.KeepersBucket = s.KeepersBucket
	u, err := b.newUpdate(s.Data, s.KeepOpenings)
	if err != nil {
		return err
	}
	first := max(b.Epoch, 1)
	err = u.run(ctx)
	if errors.Is(err, bucket.ErrFailed) {
		s.doubted.CompareAndSwap(0, first)
	} else if err == nil {
		s.doubted.Store(0)
	}
	return err
}

// create starts the backup and gives it an ID, unless it has one. That takes the lock, so that keepers agree on the ID.
func (s *Stream) create(ctx context.Context, listed backups.Listed) error {
	if err := s.place().has(path.Join(entriesFolder, idFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.checkNoneAwaited(ctx, listed); err != nil {
		return err
	}
	b, err := openOrCreate(s.place(), s.Network, s.Genesis)
	if err != nil {
		return err
	}
	defer b.Close()
	if _, err := readID(ctx, b.log.store); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return b.log.store.Put(ctx, idFile, fmt.Appendln(nil, leastID+b.place.newID()%(mostID-leastID+1)))
}

func readID(ctx context.Context, s store) (uint64, error) {
	text, err := s.Get(ctx, idFile)
	if err != nil {
		return 0, err
	}
	id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil || id < leastID {
		return 0, &disk.CorruptError{Path: s.Path(idFile), Reason: "it holds no backup's ID"}
	}
	return id, nil
}

// Append implements [backups.Target]. It finds out anew each time what the folder holds, since it may have been swapped or emptied.
func (s *Stream) Append(ctx context.Context, log backups.Log) (*pb.Backup, error) {
	if err := s.findStart(); err != nil {
		return nil, err
	}
	id, err := readID(ctx, s.log.store)
	if err != nil {
		return nil, err
	}
	if err := s.noteFed(id); err != nil {
		return nil, err
	}
	word, err := s.log.Append(ctx, s.start, log)
	word.Id = id
	return word, explainForeign(err, s.Data, s.place().path(""))
}

// findStart reads where the backup's last epoch ends. It needs no lock, since the manifest is written after the epochs that it names.
func (s *Stream) findStart() error {
	b := &Backup{place: s.place(), Network: s.Network}
	err := b.readManifest()
	if err != nil || b.Epoch+1 == s.start.GetEpoch() {
		return err
	}
	end := s.Genesis
	if b.Epoch > 0 {
		folder, err := b.place.sub(setup.ArchiveFolder)
		if err != nil {
			return err
		}
		if end, err = b.storeOf(archive.View(folder)).End(b.Epoch); err != nil {
			return err
		}
	}
	if err := b.openLog(); err != nil {
		return err
	}
	s.log, s.start = b.log, end
	return nil
}
