package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// patience is how long a read of one range may take, and how long any other call may make no progress.
	patience = 15 * time.Second
	// tries is how often the library sends a request that the store fails.
	tries = 2
	// A larger file is uploaded in parts of partBytes.
	partBytes = 1 << 30
)

var (
	// ErrFailed means that the store did not do what it was asked. It may do so later.
	ErrFailed = errors.New("the bucket failed")
	// ErrDiffers means that a stored file has other bytes than it should.
	ErrDiffers = errors.New("it has other bytes than were written")

	errStalled = fmt.Errorf("no answer for %v", patience)
)

// call runs a request, and ends it once it has not called progress for a while.
func (b *Bucket) call(verb, name string, request func(ctx context.Context, progress func()) error) error {
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	watch := time.AfterFunc(patience, func() { cancel(errStalled) })
	defer watch.Stop()
	err := request(ctx, func() { watch.Reset(patience) })
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		return &fs.PathError{Op: verb, Path: b.Path(name), Err: fs.ErrNotExist}
	case errors.Is(err, ErrDiffers):
		return fmt.Errorf("%s: %w", b.Path(name), err)
	}
	return fmt.Errorf("%w to %s %s: %s", ErrFailed, verb, b.Path(name), cmp.Or(context.Cause(ctx), err).Error())
}

// watched is local content, of which each read counts as progress.
type watched struct {
	io.ReaderAt
	progress func()
}

func (w watched) ReadAt(p []byte, offset int64) (int, error) {
	w.progress()
	return w.ReaderAt.ReadAt(p, offset)
}

// Put stores a file in place of any other, and returns nil only once it has read all of it back.
func (b *Bucket) Put(name string, content *io.SectionReader) error {
	err := b.call("write", name, func(ctx context.Context, progress func()) error {
		body := io.NewSectionReader(watched{content, progress}, 0, content.Size())
		options := minio.PutObjectOptions{PartSize: partBytes, DisableContentSha256: true}
		_, err := b.client.Client.PutObject(ctx, b.name, b.key(name), body, body.Size(), options)
		return err
	})
	if err == nil {
		err = b.Compare(name, content)
	}
	if err != nil && !errors.Is(err, ErrFailed) {
		return fmt.Errorf("%w to keep what it took: %s", ErrFailed, err.Error())
	}
	return err
}

// Compare reads a whole file, and fails with ErrDiffers unless it has the given content.
func (b *Bucket) Compare(name string, content *io.SectionReader) error {
	return b.read(name, func(ctx context.Context, progress func()) error {
		body, _, _, err := b.client.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		size, err := io.Copy(comparer{io.NewSectionReader(watched{content, progress}, 0, content.Size())}, body)
		if err == nil && size != content.Size() {
			return ErrDiffers
		}
		return err
	})
}

// comparer takes only the bytes that its reader has next.
type comparer struct{ expected io.Reader }

func (c comparer) Write(p []byte) (int, error) {
	expected := make([]byte, len(p))
	if _, err := io.ReadFull(c.expected, expected); err != nil || !bytes.Equal(p, expected) {
		return 0, ErrDiffers
	}
	return len(p), nil
}

// Range reads part of a file, and returns fewer bytes only if the file ends there. It also returns the file's size, unless it read nothing.
func (b *Bucket) Range(name string, offset, length int64) (data []byte, size int64, _ error) {
	err := b.read(name, func(ctx context.Context, _ func()) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return err
		}
		body, info, header, err := b.client.GetObject(ctx, b.name, b.key(name), options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil
		} else if err != nil {
			return err
		}
		defer body.Close()
		// A store may send a file whole if the range covers it.
		sent := cmp.Or(header.Get("Content-Range"), fmt.Sprintf("bytes 0-%d/%d", info.Size-1, info.Size))
		var first, last int64
		if _, err := fmt.Sscanf(sent, "bytes %d-%d/%d", &first, &last, &size); err != nil || first != offset || last+1 < first || last >= offset+length {
			return fmt.Errorf("it sent the range %q", sent)
		}
		data = make([]byte, last+1-first)
		_, err = io.ReadFull(body, data)
		return err
	})
	return data, size, err
}

func (b *Bucket) listPrefix() string { return strings.TrimPrefix(b.prefix+"/", "/") }

// List returns the sorted names of the files, without those under longer prefixes.
func (b *Bucket) List() ([]string, error) {
	objects, err := b.ListFrom("")
	return slices.Sorted(maps.Keys(objects)), err
}

// Object is what a listing says of a file.
type Object struct {
	Size int64
	ETag string
}

// ListFrom returns, by name, the files of List from the given name on. It may add some before that.
func (b *Bucket) ListFrom(first string) (map[string]Object, error) {
	options, objects := minio.ListObjectsOptions{Prefix: b.listPrefix()}, map[string]Object{}
	if first != "" {
		options.StartAfter = options.Prefix + first[:len(first)-1]
	}
	err := b.call("list", "", func(ctx context.Context, progress func()) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return object.Err
			}
			progress()
			if !strings.HasSuffix(object.Key, "/") {
				objects[strings.TrimPrefix(object.Key, options.Prefix)] = Object{object.Size, object.ETag}
			}
		}
		return ctx.Err()
	})
	return objects, err
}

// Remove deletes a file, if it is there.
func (b *Bucket) Remove(name string) error {
	return b.call("delete", name, func(ctx context.Context, _ func()) error {
		return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	})
}
