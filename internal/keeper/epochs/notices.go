package epochs

import (
	"iter"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (w *writer) putNotices(epoch *ledger.View) {
	var place uint64
	for notice := range epoch.Notices(0) {
		w.put(numberKey(sectionNotices, place), notice)
		place++
	}
}

// Notices yields those of a stored epoch. An error ends them.
func (s *Store) Notices(number uint64) iter.Seq2[*pb.Notice, error] {
	return func(yield func(*pb.Notice, error) bool) {
		for r, err := range scan[pb.Notice](stored{store: s, number: number}, []byte{sectionNotices}) {
			if !yield(r.value, err) {
				return
			}
		}
	}
}
