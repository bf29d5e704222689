package backup

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// A backup can found a network if Backup.read and Backup.Checkpoint pass, and its log leads on from there. A founder goes through
// just these, and so does a keeper before it says how far a backup reaches. journal/bugs/132-backup-on-no-evidence.md has the reasons.

// restsPerProof is how many times as long as a proof took it is trusted, though a file may rot and keep its stamp.
const restsPerProof = 100

// proof says that a new network could start from the end of a backup's last epoch.
type proof struct {
	epoch uint64
	// files has, by folder and name, the stamp that each file had before it was read.
	files   map[string]map[string]stamp
	expires time.Time
}

// checkFoundable fails unless a new network could start from the backup's last epoch. While no file that this takes has changed, it reads none.
func (s *Stream) checkFoundable(at stampedPlace) error {
	if holds, err := s.proof.holds(at); holds || err != nil {
		return err
	}
	renewed, err := s.prove(at)
	if err != nil {
		s.proof.expires = time.Time{}
		return unfoundable(err)
	}
	s.proof = renewed
	return nil
}

// unfoundable asks for a copy of epochs, unless the cause is another history, which no copy replaces.
func unfoundable(cause error) error {
	if epochs.IsForeign(cause) {
		return cause
	}
	return fmt.Errorf("%w: %w", backups.ErrUnfoundable, cause)
}

func (p proof) holds(at stampedPlace) (bool, error) {
	if !time.Now().Before(p.expires) {
		return false, nil
	}
	for folder, stamps := range p.files {
		stampOf, err := at.stamper(folder, slices.Min(slices.Collect(maps.Keys(stamps))))
		if err != nil {
			return false, err
		}
		if changed, err := stampOf.changed(stamps); len(changed) > 0 || err != nil {
			return false, err
		}
	}
	return true, nil
}

// prove opens the backup as a founder does, but takes no lock.
func (s *Stream) prove(at stampedPlace) (proof, error) {
	began, noted := time.Now(), noting{at, map[string]stamper{}, map[string]map[string]stamp{setup.ArchiveFolder: {}}}
	b := &Backup{place: noted, KeepersBucket: s.KeepersBucket}
	if err := b.read(); err != nil {
		return proof{}, err
	}
	if err := b.isOf(s.Network); err != nil {
		return proof{}, err
	}
	if _, err := b.Checkpoint(); err != nil {
		return proof{}, err
	}
	// findStart compares an ending only when it is new, and this one may have been written over since.
	if b.Epoch > 0 && b.Epoch == s.proof.epoch {
		if _, err := b.endAsKeepers(s.Data); err != nil {
			return proof{}, err
		}
	}
	// A founder would start from the next epoch once its index is there.
	noted.files[setup.ArchiveFolder][archive.File{Epoch: b.Epoch + 1, Part: archive.Index}.Name()] = missing
	return proof{b.Epoch, noted.files, time.Now().Add(max(scrubEvery, restsPerProof*time.Since(began)))}, nil
}

// noting is a place that notes the stamp of each file before it is first read. It is for one goroutine.
type noting struct {
	stampedPlace
	stampers map[string]stamper
	files    map[string]map[string]stamp
}

func (n noting) note(folder, name string) (err error) {
	if _, noted := n.files[folder][name]; noted {
		return nil
	}
	if n.stampers[folder] == nil {
		if n.stampers[folder], err = n.stamper(folder, ""); err != nil {
			return err
		}
	}
	if n.files[folder] == nil {
		n.files[folder] = map[string]stamp{}
	}
	n.files[folder][name], err = n.stampers[folder](name)
	return err
}

func (n noting) read(name string) ([]byte, error) {
	if err := n.note("", name); err != nil {
		return nil, err
	}
	return n.stampedPlace.read(name)
}

func (n noting) sub(name string) (disk.FS, error) {
	folder, err := n.stampedPlace.sub(name)
	return notingFolder{folder, name, n}, err
}

type notingFolder struct {
	disk.FS
	name string
	in   noting
}

func (f notingFolder) Open(name string) (disk.File, error) {
	if err := f.in.note(f.name, name); err != nil {
		return nil, err
	}
	return f.FS.Open(name)
}
