package bucket

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	// cutOffTries is how many reads of a file must end early, in a row, for it to count as damaged.
	cutOffTries = 3
	// otherFilesTried is how many other files may be read to see that the store works.
	otherFilesTried = 4
)

// read is call for a request that reads a file. A store that finds its own copy rotten begins a normal answer, and ends it early.
// So does one that is failing. It is damage only if it keeps happening while the store sends other files in between.
func (b *Bucket) read(name string, request func(ctx context.Context, progress func()) error) error {
	for try := 1; ; try++ {
		cutOff := false
		err := b.call("read", name, func(ctx context.Context, progress func()) error {
			err := request(ctx, progress)
			cutOff = errors.Is(err, io.ErrUnexpectedEOF)
			return err
		})
		if !cutOff || !b.sendsOtherThan(name) {
			return err
		}
		if try == cutOffTries {
			return &disk.CorruptError{Path: b.Path(name), Reason: "the store cuts every read of it short, and sends other files"}
		}
	}
}

// sendsOtherThan reports whether the store sends the start of another file under this prefix.
func (b *Bucket) sendsOtherThan(name string) bool {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	tried := 0
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.listPrefix()}) {
		if object.Err != nil || tried == otherFilesTried {
			return false
		}
		if object.Key == b.key(name) || strings.HasSuffix(object.Key, "/") {
			continue
		}
		if b.readFirstByte(ctx, object.Key) == nil {
			return true
		}
		tried++
	}
	return false
}

func (b *Bucket) readFirstByte(ctx context.Context, key string) error {
	body, _, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, make([]byte, 1))
	return err
}
