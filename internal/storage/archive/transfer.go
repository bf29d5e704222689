package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// ErrBadCopy means that a Source sent a damaged file. Another may have it whole.
var ErrBadCopy = errors.New("the copy was refused")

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
// that is there. So it also repairs a damaged file.
func (a *Archive) Copy(ctx context.Context, source Source, f File) error {
	in, err := source(ctx, f)
	if err != nil {
		return err
	}
	defer in.Close()
	draft, err := a.newDraft(f)
	if err != nil {
		return err
	}
	defer draft.Discard()
	size, err := io.Copy(draft, io.LimitReader(in, MaxFileBytes))
	if err != nil {
		return err
	}
	table, err := readTable(draft, size, f, f.Name(), directories{})
	if err == nil {
		err = table.verify()
	}
	// The damage is the source's, and must not pass for damage to this disk.
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		return fmt.Errorf("%w: %s", ErrBadCopy, damage.Error())
	}
	if err != nil {
		return err
	}
	return a.commit(draft, f)
}

// Fill copies the files that are missing from epochs first to last. Openings and
// proofs are copied from epoch firstOpenings on, and only if the source has them.
// After a failure, the next call resumes where this one stopped. Calls may run
// side by side, each on its own range.
func (a *Archive) Fill(ctx context.Context, source Source, first, last, firstOpenings uint64) error {
	for epoch := first; epoch <= last; epoch++ {
		for _, part := range parts {
			if part.prunable() && epoch < firstOpenings {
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
	err := a.Copy(ctx, source, f)
	if f.Part.prunable() && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
