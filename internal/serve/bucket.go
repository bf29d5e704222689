package serve

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// NoBucketHeader marks a relay's batch whose look-ups must not wait for a bucket.
const NoBucketHeader = "Assay-No-Bucket"

// ReachBucket must be called before a call waits for the bucket. It fails if the call has asked not to.
func ReachBucket(ctx context.Context) error {
	if c := callOf(ctx); c != nil && c.noBucket {
		return connect.NewError(connect.CodeAborted, errors.New("a look-up needs the bucket"))
	}
	return nil
}

// NeededBucket reports whether an error is that of ReachBucket, in this process or another.
func NeededBucket(err error) bool { return connect.CodeOf(err) == connect.CodeAborted }
