package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
)

// Digest names the very bytes of a file.
type Digest struct {
	Size   int64
	SHA256 [sha256.Size]byte
}

// Digest reads a file, and checks nothing.
func (a *Archive) Digest(ctx context.Context, f File) (Digest, error) {
	in, err := a.Source()(ctx, f)
	if err != nil {
		return Digest{}, err
	}
	defer in.Close()
	return copyAndDigest(io.Discard, in)
}

func copyAndDigest(to io.Writer, from io.Reader) (d Digest, err error) {
	hash := sha256.New()
	d.Size, err = io.Copy(io.MultiWriter(to, hash), from)
	hash.Sum(d.SHA256[:0])
	return d, err
}

// CopyExactly is Copy for a file whose digest is known to be that of a sound one, so it unpacks nothing.
func (a *Archive) CopyExactly(ctx context.Context, source Source, f File, want Digest) error {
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
	got, err := copyAndDigest(ownDisk{draft}, io.LimitReader(in, want.Size))
	if err != nil {
		return err
	}
	if got != want {
		return fmt.Errorf("%w: %s has other bytes than were promised", ErrBadCopy, f.Name())
	}
	return cannotStore(a.commit(draft, f))
}
