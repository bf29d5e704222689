package keeper

import (
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// progressLife is how long one answer to GetProgress is shared. An answer is
// never shared past a call to a second committee, so a stale one only makes a
// host cast a vote that is no longer needed.
const progressLife = 100 * time.Millisecond

// progressCache shares the answer to GetProgress, which takes a pass over all
// claims and which every host asks for at the same moment.
type progressCache struct {
	mu       sync.Mutex
	revision uint64
	called   uint32
	madeAt   time.Time
	answer   *pb.GetProgressResponse
}

// of returns the progress of an epoch that is locked for reading.
func (c *progressCache) of(e *ledger.Epoch) *pb.GetProgressResponse {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.revision != e.Revision() || c.called != e.Called() || time.Since(c.madeAt) > progressLife {
		c.revision, c.called, c.madeAt, c.answer = e.Revision(), e.Called(), time.Now(), e.Progress()
	}
	return c.answer
}
