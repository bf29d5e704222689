package epochs

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEveryLayoutOfARecordHasOneFingerprint(t *testing.T) {
	h := playHistory(t, 300, 2)
	fingerprint := func(s *Store) []byte {
		table := get(s.archive.Table(record(2)))
		defer table.Close()
		return get(s.Fingerprint(record(2), table))
	}
	changes, _ := h.store(1)
	whole, _ := h.store(2)
	firstLayout, _ := h.store(2)
	get(0, firstLayout.archive.WriteTable(record(2), func(yield func(archive.Row, error) bool) {
		before := &pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: h.settled[1].Before()}}
		after := &pb.ExportResponse{Item: &pb.ExportResponse_After{After: h.settled[1].After()}}
		for position, item := range []proto.Message{before, after} {
			yield(archive.Row{Key: archive.PositionKey(uint64(position)), Value: get(proto.Marshal(item))}, nil)
		}
	}))
	if want := fingerprint(changes); !bytes.Equal(fingerprint(whole), want) || !bytes.Equal(fingerprint(firstLayout), want) {
		t.Errorf("the fingerprints are %x, %x and %x", want, fingerprint(whole), fingerprint(firstLayout))
	}
}
