package posts

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const keptFinds = 256

var errFetching = &pb.Refusal{
	Reason: pb.Reason_REASON_UNAVAILABLE, Message: "this ballot's epoch is being read from the bucket", RetryAfterMs: 500,
}

// distantBallots looks up ballots of epochs in the bucket. No post waits for that, since it would hold up the rest of its batch.
type distantBallots struct {
	mu       sync.Mutex
	underWay map[[32]byte]bool
	finds    *lru.Cache[[32]byte, find]
}

type find struct {
	logged court.LoggedBallot
	err    error
}

func newDistantBallots() *distantBallots {
	finds, _ := lru.New[[32]byte, find](keptFinds) // it fails only for a size below 1
	return &distantBallots{underWay: map[[32]byte]bool{}, finds: finds}
}

// take returns what an earlier call's read has found. If there is nothing yet, it starts read unless too many run, and returns errFetching.
func (d *distantBallots) take(hash [32]byte, read func() (court.LoggedBallot, error)) (court.LoggedBallot, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if found, ok := d.finds.Peek(hash); ok {
		d.finds.Remove(hash)
		return found.logged, found.err
	}
	if !d.underWay[hash] && len(d.underWay) < ballotReaders {
		d.underWay[hash] = true
		go func() {
			logged, err := panics.CatchValue(read)
			d.mu.Lock()
			defer d.mu.Unlock()
			d.finds.Add(hash, find{logged, err})
			delete(d.underWay, hash)
		}()
	}
	return nil, errFetching
}
