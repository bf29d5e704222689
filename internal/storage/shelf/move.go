package shelf

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// Contents knows what an archive's files hold.
type Contents interface {
	// Fingerprint is the same for all sound copies of a file.
	Fingerprint(archive.File, *archive.Table) ([]byte, error)
	// ReadEssentials reads all of a file that must stay at hand once it has been moved.
	ReadEssentials(archive.File, *archive.Table) error
}

// Copies lists the files that the bucket has.
func (s *Shelf) Copies() ([]archive.File, error) { return archive.List(s.bucket.Folder("")) }

// Source reads the bucket with no stub to check it by.
func (s *Shelf) Source(ctx context.Context, f archive.File) (io.ReadCloser, error) {
	return archive.FolderSource(s.bucket.Until(ctx).Folder(""))(ctx, f)
}

// Copy makes sure that the bucket has a file, unless that has been moved already.
func (s *Shelf) Copy(f archive.File, contents Contents) error {
	return s.withLocal(f, func(local *io.SectionReader) error { return s.upload(s.bucket, f, local, contents) })
}

// Move is Copy, and then puts a stub in the file's place. Calls for one file must not overlap.
func (s *Shelf) Move(f archive.File, contents Contents) error { return s.move(s.bucket, f, contents) }

// MoveUntil is Move, with calls to the bucket that end when ctx does. The file then stays.
func (s *Shelf) MoveUntil(ctx context.Context, f archive.File, contents Contents) error {
	return s.move(s.bucket.Until(ctx), f, contents)
}

func (s *Shelf) move(store *bucket.Bucket, f archive.File, contents Contents) error {
	return s.withLocal(f, func(local *io.SectionReader) error {
		if err := s.upload(store, f, local, contents); err != nil {
			return err
		}
		s.missing.Delete(f.Name())
		stub, err := s.newStub(f, local, contents)
		if err != nil {
			return err
		}
		return disk.WriteFile(s.FS, f.Name(), stub.encode())
	})
}

func (s *Shelf) withLocal(f archive.File, use func(*io.SectionReader) error) error {
	local, err := s.FS.Open(f.Name())
	if err != nil {
		return err
	}
	defer local.Close()
	size, err := local.Size()
	if err != nil || readStub(local, f.Name()) != nil {
		return err
	}
	return use(io.NewSectionReader(local, 0, size))
}

// upload returns nil only once it has read a sound file's very bytes from the bucket.
func (s *Shelf) upload(store *bucket.Bucket, f archive.File, local *io.SectionReader, contents Contents) error {
	fault := store.Compare(f.Name(), local)
	if errors.Is(fault, bucket.ErrFailed) {
		return fault
	}
	table, err := archive.ReadTable(local, local.Size(), f, s.Path(f.Name()))
	if err == nil {
		err = table.VerifyChecksums()
	}
	if err != nil || fault == nil {
		return err
	}
	if !errors.Is(fault, fs.ErrNotExist) {
		if err := s.checkReplaceable(store, f, table, contents); err != nil {
			return err
		}
	}
	return store.Put(f.Name(), local)
}

// checkReplaceable refuses to write over a sound file that says something else. It may be the last copy of another history.
func (s *Shelf) checkReplaceable(store *bucket.Bucket, f archive.File, local *archive.Table, contents Contents) error {
	ours, err := contents.Fingerprint(f, local)
	if err != nil {
		return err
	}
	err = archive.View(store.Folder("")).Check(f, func(stored *archive.Table) error {
		theirs, err := contents.Fingerprint(f, stored)
		if err == nil && !bytes.Equal(ours, theirs) {
			return fmt.Errorf("%s is forged or of another history: move it away", store.Path(f.Name()))
		}
		return err
	})
	if _, damaged := errors.AsType[*disk.CorruptError](err); damaged {
		s.badCopies.Add(1)
		return nil
	}
	return err
}

func (s *Shelf) newStub(f archive.File, local *io.SectionReader, contents Contents) (*stub, error) {
	reads := &recorder{ReaderAt: local}
	table, err := archive.ReadTable(reads, local.Size(), f, s.Path(f.Name()))
	if err != nil {
		return nil, err
	}
	if err := contents.ReadEssentials(f, table); err != nil {
		return nil, err
	}
	made := &stub{stubID: stubID{name: f.Name()}, size: local.Size(), kept: reads.pieces, fingerprint: []byte(rand.Text())}
	chunk := make([]byte, bucket.ChunkBytes)
	for offset := int64(0); offset < made.size && err == nil; offset += bucket.ChunkBytes {
		chunk = chunk[:min(bucket.ChunkBytes, made.size-offset)]
		_, err = local.ReadAt(chunk, offset)
		made.sums = append(made.sums, sumsOf(chunk)...)
	}
	return made, err
}

// recorder notes the ranges that are read.
type recorder struct {
	io.ReaderAt
	pieces []piece
}

func (r *recorder) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.ReaderAt.ReadAt(p, offset)
	r.pieces = append(r.pieces, piece{offset, slices.Clone(p[:n])})
	return n, err
}
