package explorer

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// detail is what has been read of one sealed epoch.
type detail struct {
	epoch  uint64
	facts  factLog
	census censusTaker
}

// details keeps the newest epoch whatever else is opened. That one may be open, and then only a quorum could tell it again.
type details struct {
	mu     sync.Mutex
	newest *detail
	older  *lru.Cache[uint64, *detail]
}

func (d *details) of(e *pb.Epoch) *detail {
	d.mu.Lock()
	defer d.mu.Unlock()
	fresh := &detail{epoch: e.GetNumber()}
	switch {
	case d.newest == nil:
		d.newest = fresh
	case d.newest.epoch < fresh.epoch:
		d.older.Add(d.newest.epoch, d.newest)
		d.newest = fresh
	case d.newest.epoch > fresh.epoch:
		if kept, ok := d.older.Get(fresh.epoch); ok {
			return kept
		}
		d.older.Add(fresh.epoch, fresh)
		return fresh
	}
	return d.newest
}
