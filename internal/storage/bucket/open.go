// Package bucket keeps files in S3-compatible object storage. It believes no write until it has read it back.
//
// A missing file is an error that matches fs.ErrNotExist, and one that has rotted in the store is a *disk.CorruptError.
// Any other failure of the store matches ErrFailed.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"kestrelgrid.example/assay/internal/support/dial"
)

// Form is how a place in a bucket is given.
const Form = "s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION&credentials=FILE"

const (
	scheme        = "s3://"
	defaultRegion = "us-east-1"
	// idleConnections is enough for the reads behind one page of a statement.
	idleConnections = 128
)

// IsURL reports whether a place is in a bucket, and not a folder on this machine.
func IsURL(place string) bool { return strings.HasPrefix(place, scheme) }

// Bucket is the files under one prefix of a bucket. It is safe for concurrent use.
type Bucket struct {
	// ctx ends all calls. It is kept here, since files are read through interfaces that take none.
	ctx          context.Context
	client       minio.Core
	name, prefix string
}

// Open checks a place in the Form, and sends nothing. Without a file of credentials, it takes AWS_ACCESS_KEY_ID and
// AWS_SECRET_ACCESS_KEY from the environment. It never asks a cloud's metadata service. connect may be nil.
func Open(ctx context.Context, place string, connect dial.Func) (*Bucket, error) {
	at, endpoint, err := parse(place)
	if err != nil {
		return nil, fmt.Errorf("a bucket is given as %s, and %w", Form, err)
	}
	keys, err := findKeys(at.Query().Get("credentials"))
	if err != nil {
		return nil, err
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleConnections
	if connect != nil {
		transport.DialContext, transport.Proxy = connect, nil
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: secure, Transport: strictTransport{transport},
		Region: cmp.Or(at.Query().Get("region"), defaultRegion), MaxRetries: tries,
	})
	if err != nil {
		return nil, fmt.Errorf("the bucket's endpoint: %w", err)
	}
	return &Bucket{ctx: ctx, client: minio.Core{Client: client}, name: at.Host, prefix: path.Clean("/" + at.Path)[1:]}, nil
}

// parse quotes nothing of the place in its errors, since someone may have put a secret there.
func parse(place string) (at, endpoint *url.URL, _ error) {
	at, err := url.Parse(place)
	if err != nil || !IsURL(place) || at.User != nil {
		return nil, nil, errors.New("this is something else")
	}
	if s3utils.CheckValidBucketNameStrict(at.Host) != nil {
		return nil, nil, errors.New("its name has 3 to 63 of a-z, 0-9, dots and hyphens")
	}
	for setting := range at.Query() {
		if !slices.Contains([]string{"endpoint", "region", "credentials"}, setting) {
			return nil, nil, errors.New("it has no other settings")
		}
	}
	endpoint, err = url.Parse(at.Query().Get("endpoint"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" || endpoint.User != nil {
		return nil, nil, errors.New("it needs an endpoint that starts with https:// or http://, with no path")
	}
	return at, endpoint, nil
}

// Within returns the files under a longer prefix.
func (b *Bucket) Within(name string) *Bucket {
	inner := *b
	inner.prefix = b.key(name)
	return &inner
}

func (b *Bucket) key(name string) string { return path.Join(b.prefix, name) }

// Path names a file for a message.
func (b *Bucket) Path(name string) string { return scheme + path.Join(b.name, b.key(name)) }

// Server returns the endpoint's HOST:PORT.
func (b *Bucket) Server() string { return b.client.EndpointURL().Host }

// Until returns the same files, with calls that end when another context does.
func (b *Bucket) Until(ctx context.Context) *Bucket {
	bounded := *b
	bounded.ctx = ctx
	return &bounded
}
