package backup

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnEpochThatIsOnlyInTheLogHasTheSameExport(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	get(m.backUp(dir, m.settle(1)))
	whole := get(Open(dir))
	defer whole.Close()
	logged := piece{after: markAt(m.Genesis)}
	want := get(exportOf(t, whole, 1, false))
	for _, item := range want {
		if e := item.GetEntry(); e != nil {
			logged.entries = append(logged.entries, consensus.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))})
		}
	}
	b := get(OpenOrCreate(t.TempDir(), "", m.Network, m.Genesis))
	defer b.Close()
	get(0, b.log.store.Put(t.Context(), logged.span().name(), logged.encode(b.log.network)))
	if open := get(b.Books(t.Context())).GetEpoch(); open != 2 {
		t.Fatalf("the log ends in epoch %d", open)
	}
	got, err := exportOf(t, b, 1, false)
	if !slices.EqualFunc(got, want, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) || err != nil {
		t.Errorf("the export has %d items, and differs from the keepers' of %d (%v)", len(got), len(want), err)
	}
	for epoch, reason := range map[uint64]string{1: "--without-openings", 2: "up to 1, and not epoch 2"} {
		if _, err := exportOf(t, b, epoch, true); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("epoch %d with openings gives %v", epoch, err)
		}
	}
}

func exportOf(t *testing.T, b *Backup, epoch uint64, withOpenings bool) (items []*pb.ExportResponse, _ error) {
	for item, err := range b.Export(t.Context(), epoch, withOpenings) {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}
