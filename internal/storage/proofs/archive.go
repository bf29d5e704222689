package proofs

import (
	"bytes"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// Gather has this keeper fetch a settled epoch's proofs for Archive. The digests are all that its log holds.
func (s *Store) Gather(epoch uint64, digests []Digest) {
	s.reads.push(func() error {
		s.files.reload(epoch)
		return nil
	}, 0)
	s.fetcher.forget(epoch, epoch)
	s.fetcher.update(epoch, func(w *wanted) { w.logged, w.refill = digests, true })
	s.config.Wake()
}

// Archive stores an epoch's proofs in the archive, keyed by digest, if Gather has
// got them all. After an error the keeper must halt.
func (s *Store) Archive(epoch uint64) error {
	var digests []Digest
	var complete bool
	s.fetcher.update(epoch, func(w *wanted) { digests, complete = w.logged, w.refill && w.progress() == Progress{} })
	if !complete {
		return nil
	}
	err := s.config.Archive.WriteProofs(epoch, func(yield func(archive.Row, error) bool) {
		for _, digest := range Sorted(digests) {
			var err error
			proof, found := s.files.read(epoch, digest)
			if !found {
				err = errDamaged
			}
			if !yield(archive.Row{Key: digest[:], Value: proof}, err) {
				return
			}
		}
	})
	if errors.Is(err, errDamaged) {
		s.Gather(epoch, digests)
		return nil
	}
	return err
}

// Sorted returns each digest once, in the order of the archive.
func Sorted(digests []Digest) []Digest {
	sorted := slices.Clone(digests)
	slices.SortFunc(sorted, func(a, b Digest) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(sorted)
}

var errDamaged = errors.New("a proof was damaged since it was stored")

// Forget drops all that is held for epochs first to last, outside the archive.
// It must not run beside an Archive of one of them.
func (s *Store) Forget(first, last uint64) {
	s.fetcher.forget(first, last)
	s.reads.push(func() error {
		s.archived.close() // its file may have been pruned
		return s.files.remove(first, last)
	}, 0)
}

// archivedProofs reads the archive for keepers that have yet to gather an epoch.
// It keeps the last table open, since fetches come in runs.
type archivedProofs struct {
	archive *archive.Archive
	epoch   uint64
	table   *archive.Table
}

// read takes a file that cannot be read for one that lacks the proof. The archive's scan finds it.
func (a *archivedProofs) read(epoch uint64, digest Digest) (proof []byte, found bool) {
	var err error
	if a.table == nil || a.epoch != epoch {
		a.close()
		a.epoch = epoch
		a.table, err = a.archive.Table(archive.File{Epoch: epoch, Part: archive.Proofs})
	}
	if err == nil {
		proof, found, err = a.table.Get(digest[:])
	}
	if err != nil {
		a.close() // the file may be replaced
	}
	return proof, found
}

func (a *archivedProofs) close() {
	if a.table != nil {
		_ = a.table.Close() // it was only read
		a.table = nil
	}
}
