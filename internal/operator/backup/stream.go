package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/storage/bucket"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	proof proof
	// scrubbed is when Append last had some pieces read again.
	scrubbed time.Time
	// id is that of the backup which those are of. It is noted in fedFile.
	id uint64
	// doubted is that of inBucket. Only CopyEpochs changes it.
	doubted atomic.Uint64
}

// pin returns the place as it is now, and a function that lets go of it. A folder that stayed open could not be unmounted.
func (s *Stream) pin() (_ stampedPlace, release func() error, _ error) {
	if s.Bucket != nil {
		return inBucket{Bucket: s.Bucket, scratch: s.Data, doubted: s.doubted.Load()}, func() error { return nil }, nil
	}
	held, err := pinFolder(s.Folder)
	return held, held.close, err
}

// pinBackup is pin for a place that holds a backup with an ID. For any other it fails with fs.ErrNotExist.
func (s *Stream) pinBackup() (_ stampedPlace, id uint64, release func() error, _ error) {
	at, release, err := s.pin()
	if err != nil {
		return nil, 0, nil, err
	}
	id, err = idFedAt(s.Data, at)
	if err != nil {
		return nil, 0, nil, errors.Join(err, release())
	}
	return at, id, release, nil
}

// CopyEpochs implements [backups.Target].
func (s *Stream) CopyEpochs(ctx context.Context, listed backups.Listed) error {
	at, _, release, err := s.pinBackup()
	if errors.Is(err, fs.ErrNotExist) {
		if err := s.create(ctx, listed); err != nil {
			return err
		}
		at, _, release, err = s.pinBackup()
	}
	if err != nil {
		return err
	}
	return errors.Join(s.copyEpochsTo(ctx, at), release())
}

func (s *Stream) copyEpochsTo(ctx context.Context, at place) error {
	b, err := openShared(ctx, at, s.Network, s.Genesis)
	if err != nil {
		return err
	}
	defer b.Close()
	b.KeepersBucket = s.KeepersBucket
	if err := b.raiseRetention(s.KeepOpenings); err != nil {
		return err
	}
	u, err := b.newUpdate(s.Data, s.KeepOpenings)
	if err != nil {
		return err
	}
	err = u.run(ctx)
	if err == nil || errors.Is(err, backups.ErrGap) {
		s.doubted.Store(0)
	} else if errors.Is(err, bucket.ErrFailed) && b.copying > 0 {
		s.doubted.Store(b.copying)
	}
	return err
}

// create starts the backup and gives it an ID, unless the place may be the mount point of one that is away.
func (s *Stream) create(ctx context.Context, listed backups.Listed) error {
	var at place = inFolder(s.Folder)
	if s.Bucket != nil {
		at = inBucket{Bucket: s.Bucket, scratch: s.Data}
	}
	if err := s.checkMayCreate(ctx, at, listed); err != nil {
		return err
	}
	b, err := openOrCreate(at, s.Network, s.Genesis, mendDamage)
	if err != nil {
		return err
	}
	defer b.Close()
	return giveID(ctx, b.log.store)
}

func (s *Stream) checkMayCreate(ctx context.Context, at place, listed backups.Listed) error {
	// A mount point has no manifest. Whatever this place has held, it gets a new ID, so it is not taken for that.
	if err := at.has(manifestFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fed, err := fedAt(s.Data, at)
	if err != nil || fed == 0 && s.Bucket != nil {
		return err
	}
	list, err := listed(ctx)
	if err := errors.Join(err, checkNotAway(at, fed, list)); err != nil || s.Bucket != nil {
		return err
	}
	return checkMayBeginIn(at, list)
}

// Append implements [backups.Target]. It finds out anew each time what the place holds, since it may have been swapped or emptied.
func (s *Stream) Append(ctx context.Context, log backups.Log, listed backups.Listed) (*pb.Backup, error) {
	at, id, release, err := s.pinBackup()
	if err != nil {
		return nil, err
	}
	if err := s.identify(ctx, at, id, listed); err != nil {
		return nil, errors.Join(err, release())
	}
	word, err := s.appendTo(ctx, at, log)
	return word, errors.Join(err, release())
}

// identify is given the ID that a place holds, and notes which backup is fed. An ID that is new to this keeper may be a rotten one.
func (s *Stream) identify(ctx context.Context, at place, id uint64, listed backups.Listed) error {
	if id == s.id {
		return nil
	}
	if fed, _ := fedAt(s.Data, at); fed != id { // a bad note is written again
		list, err := listed(ctx)
		if err != nil {
			return err
		}
		if id, err = mendDigit(at, id, list); err != nil {
			return err
		}
	}
	if err := noteFed(s.Data, at, id); err != nil {
		return err
	}
	s.id, s.start, s.proof = id, nil, proof{}
	return nil
}

func (s *Stream) appendTo(ctx context.Context, at stampedPlace, log backups.Log) (*pb.Backup, error) {
	if err := s.findStart(at, log); err != nil {
		return nil, explainForeign(err, s.Data, at.path(""))
	}
	entries, err := at.sub(entriesFolder)
	if err != nil {
		return nil, err
	}
	s.log.store = folderStore{entries}
	if err := s.log.doubtChanged(at); err != nil {
		return nil, err
	}
	if time.Since(s.scrubbed) >= scrubEvery {
		s.log.doubtNext()
		s.scrubbed = time.Now()
	}
	word, err := s.log.appendOrConfirm(ctx, s.start, log)
	if err == nil {
		err = s.checkFoundable(at)
	}
	if err != nil {
		return nil, explainForeign(err, s.Data, at.path(""))
	}
	// A bucket cannot be held open, and a folder that is can still be emptied.
	word.Id, err = idAt(at)
	if err == nil && word.GetId() != s.id {
		err = fmt.Errorf("backup %d took the place of backup %d in %s during a write", word.GetId(), s.id, at.path(""))
	}
	return word, err
}

// findStart reads where the backup's last epoch ends. It needs no lock, since the manifest is written after the epochs that it names.
func (s *Stream) findStart(at place, log backups.Log) error {
	b := &Backup{place: at, Network: s.Network, KeepersBucket: s.KeepersBucket}
	err := b.readManifest()
	if err != nil {
		return unfoundable(err)
	}
	if b.Epoch+1 == s.start.GetEpoch() {
		return nil
	}
	end := s.Genesis
	if b.Epoch > 0 {
		if log.Start.GetEpoch() <= b.Epoch {
			return errBackupAhead
		}
		if end, err = b.endAsKeepers(s.Data); err != nil {
			return unfoundable(err)
		}
	}
	if err := b.openLog(); err != nil {
		return err
	}
	if s.log != nil {
		b.log.own = s.log.own
	}
	s.log, s.start = b.log, end
	return nil
}
