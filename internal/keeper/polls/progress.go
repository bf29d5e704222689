package polls

import (
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// progressCache shares the answer to GetProgress, which takes a pass over all
// claims and which many hosts ask for at the same moment.
type progressCache struct {
	mu           sync.Mutex
	epoch, index uint64
	answer       *pb.GetProgressResponse
}

// of returns the progress as of a view, or later in the same epoch. One pass serves all
// who waited while the one before was made, so they keep at most one core busy.
func (c *progressCache) of(view *ledger.View, latest func() *ledger.View) (*pb.GetProgressResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch == view.Number() && c.index >= view.Index() {
		return c.answer, nil
	}
	if newer := latest(); newer.Number() == view.Number() {
		view = newer
	}
	answer, err := view.Progress()
	if err == nil {
		c.epoch, c.index, c.answer = view.Number(), view.Index(), answer
	}
	return answer, err
}
