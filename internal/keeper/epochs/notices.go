package epochs

import (
	"math"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (w *writer) putNotices(epoch *ledger.View) {
	for i, notice := range epoch.Notices() {
		w.put(numberKey(sectionNotices, uint64(i)), notice)
	}
}

// Notices returns those of a stored epoch.
func (s *Store) Notices(number uint64) ([]*pb.Notice, error) {
	return page[pb.Notice](stored{store: s, number: number}, []byte{sectionNotices}, math.MaxInt)
}
