package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The mount point of a volume that is away looks like a new folder. So a keeper notes in its data folder which backup it last fed, and where.
const (
	fedFile   = "fed-backup"
	fedFormat = "%d %q\n"
)

// addressOf spells out where a place is.
func addressOf(at place) (string, error) {
	if b, isBucket := at.(inBucket); isBucket {
		return b.path("") + " at " + b.Server(), nil
	}
	return filepath.Abs(at.path(""))
}

// noteFed durably notes that a place holds the backup with an ID.
func noteFed(data string, at place, id uint64) error {
	address, err := addressOf(at)
	if err != nil {
		return err
	}
	return disk.Replace(filepath.Join(data, fedFile), fmt.Appendf(nil, fedFormat, id, address), 0o600)
}

// fedAt returns the ID of the backup that a keeper last fed, if that was in the given place. Otherwise it returns 0.
func fedAt(data string, at place) (id uint64, _ error) {
	path := filepath.Join(data, fedFile)
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var noted string
	if _, err := fmt.Sscanf(string(note), fedFormat, &id, &noted); err != nil {
		return 0, &disk.CorruptError{Path: path, Reason: "it names no backup; delete it to start a new one"}
	}
	address, err := addressOf(at)
	// Version 5 noted a folder as it was typed.
	if _, isBucket := at.(inBucket); noted == address || !isBucket && noted == at.path("") {
		return id, err
	}
	return 0, err
}

// idFedAt is idAt, but writes a damaged ID again from the keeper's note. A missing one stays so: the place may be a mount point.
func idFedAt(data string, at place) (uint64, error) {
	id, damage := idAt(at)
	if !isDamage(damage) {
		return id, damage
	}
	fed, err := fedAt(data, at)
	if fed == 0 || err != nil {
		return 0, errors.Join(damage, err)
	}
	return fed, putIDAt(at, fed)
}

// checkNotAway fails if a place that has no ID has held a backup that is still listed.
func checkNotAway(at place, fed uint64, listed []*pb.Backup) error {
	if fed == 0 || !slices.ContainsFunc(listed, func(b *pb.Backup) bool { return b.GetId() == fed }) {
		return nil
	}
	return fmt.Errorf("%s no longer holds backup %d: mount it again or, if it is gone for good, run `assay keeper backup --replaces %[2]d` on this place, and then `assay backups forget %[2]d`", at.path(""), fed)
}

// checkMayBeginIn is given a folder with no backup in it, and fails if that may be the mount point of a known one.
func checkMayBeginIn(at place, known []*pb.Backup) error {
	if slices.ContainsFunc(known, hasWorked) {
		return errNoBackupIn(at)
	}
	return nil
}

func hasWorked(b *pb.Backup) bool { return b.GetId() != ledger.UnopenedBackup }

func errNoBackupIn(at place) error {
	return fmt.Errorf("%s holds no backup: if its volume is away, mount it again; to start one there, run `assay keeper backup` without --verify", at.path(""))
}

// CheckInPlace fails if a known backup that a keeper has fed is missing from its place.
// In a network that streams to a backup, it also fails for any place that is to be verified and holds none.
func CheckInPlace(location, data string, listed []*pb.Backup, toVerify bool) error {
	listed = slices.DeleteFunc(slices.Clone(listed), func(b *pb.Backup) bool { return !backups.IsReal(b) })
	at, err := placeAt(location, data)
	if err != nil {
		return err
	}
	id, err := idFedAt(data, at)
	if err == nil {
		_, err = mendDigit(at, id, listed)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fed, err := fedAt(data, at)
	if err := errors.Join(err, checkNotAway(at, fed, listed)); err != nil {
		return err
	}
	if streams := fed != 0 || slices.ContainsFunc(listed, hasWorked); !streams || !toVerify {
		return nil
	}
	// One that was damaged may have been deleted, to be written again.
	for _, name := range []string{manifestFile, networkFile, genesisFile} {
		if err := at.has(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errNoBackupIn(at)
}
