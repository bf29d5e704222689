package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// ErrBadCopy means that a Source sent a damaged file. Another may have it whole.
var ErrBadCopy = errors.New("the copy was refused")

// ErrCannotStore means that this archive's own disk failed during a copy, so no other Source can help.
var ErrCannotStore = errors.New("the copy cannot be stored")

// Source opens another archive's file. If it has none, the error matches
// fs.ErrNotExist.
type Source func(ctx context.Context, f File) (io.ReadCloser, error)

// FolderSource reads an archive's folder, which another process may be using.
func FolderSource(dir disk.FS) Source {
	return func(_ context.Context, f File) (io.ReadCloser, error) {
		file, err := dir.Open(f.Name())
		if err != nil {
			return nil, err
		}
		return struct {
			io.Reader
			io.Closer
		}{io.NewSectionReader(file, 0, MaxFileBytes), file}, nil
	}
}

// Source reads this archive.
func (a *Archive) Source() Source { return FolderSource(a.dir) }

// Copy fetches a file, checks every byte and stores it durably, replacing any
// that is there. So it also repairs a damaged file. The copy must pass any further checks too.
func (a *Archive) Copy(ctx context.Context, source Source, f File, checks ...Check) error {
	return a.CopyWithin(ctx, anyRoom, source, f, func(Sum, int64) []Check { return slices.Concat([]Check{(*Table).Verify}, checks) })
}

var anyRoom = slices.Values([]uint64{0})

// copyBytes is how much of a file is read or written at a time.
const copyBytes = 256 << 10

// ChecksFor says what a copy with some sum and size must pass.
type ChecksFor func(sum Sum, size int64) []Check

// CopyWithin is Copy for a file that may be forged. It runs only the checks that it is given, in one room after another while they fail with ErrNoRoom.
func (a *Archive) CopyWithin(ctx context.Context, rooms iter.Seq[uint64], source Source, f File, checksFor ChecksFor) error {
	in, err := source(ctx, f)
	if err != nil {
		return err
	}
	defer in.Close()
	draft, err := a.newDraft(f)
	if err != nil {
		return cannotStore(err)
	}
	defer draft.Discard()
	sum := newSummer()
	size, err := io.CopyBuffer(io.MultiWriter(ownDisk{draft}, sum), io.LimitReader(in, MaxFileBytes), make([]byte, copyBytes))
	if err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return cannotStore(err)
	}
	err = checkCopy(untilDone{ctx, draft}, size, f, rooms, checksFor(sum.finish(), size))
	if errors.Is(err, ErrNoRoom) && ctx.Err() != nil {
		return ctx.Err() // the wait for a larger room was cut short
	}
	// The damage is the source's, and must not pass for damage to this disk.
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		return fmt.Errorf("%w: %s", ErrBadCopy, damage.Error())
	}
	if err != nil {
		return err
	}
	return cannotStore(a.name(draft, f))
}

func checkCopy(in io.ReaderAt, size int64, f File, rooms iter.Seq[uint64], checks []Check) error {
	err := ErrNoRoom
	for room := range rooms {
		var table *Table
		table, err = readTable(in, size, f, f.Name(), directories{}, room)
		for i := 0; i < len(checks) && err == nil; i++ {
			err = checks[i](table)
		}
		if !errors.Is(err, ErrNoRoom) {
			break
		}
	}
	return err
}

func cannotStore(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrCannotStore, err)
}

// untilDone ends the checks of a copy with their context. A small forged file can unpack for a long time.
type untilDone struct {
	ctx context.Context //nolint:containedctx // ReadAt takes none
	in  io.ReaderAt
}

func (u untilDone) ReadAt(p []byte, offset int64) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	return u.in.ReadAt(p, offset)
}

// ownDisk tells a failed write from a failed read of the source.
type ownDisk struct{ io.Writer }

func (d ownDisk) Write(p []byte) (int, error) {
	n, err := d.Writer.Write(p)
	return n, cannotStore(err)
}

// Fill copies the files that are missing from epochs first to last, from a source that has verified them. Openings and
// proofs are copied from epoch firstOpenings on, and only if the source has them.
// After a failure, the next call resumes where this one stopped. Calls may run
// side by side, each on its own range.
func (a *Archive) Fill(ctx context.Context, source Source, first, last, firstOpenings uint64) error {
	for epoch := first; epoch <= last; epoch++ {
		for _, part := range parts {
			if part.Prunable() && epoch < firstOpenings {
				continue
			}
			if err := a.fill(ctx, source, File{epoch, part}); err != nil {
				return fmt.Errorf("copy %s of epoch %d: %w", part, epoch, err)
			}
		}
	}
	return nil
}

func (a *Archive) fill(ctx context.Context, source Source, f File) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if has, err := a.Exists(f); has || err != nil {
		return err
	}
	err := a.CopyWithin(ctx, anyRoom, source, f, func(Sum, int64) []Check { return []Check{(*Table).VerifyChecksums} })
	if f.Part.Prunable() && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
