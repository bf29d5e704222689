package backup

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueAnEpochInTheBackupsLogHasNoExport(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	get(m.backUp(dir, m.settle(1)))
	whole := get(Open(dir))
	defer whole.Close()
	logged := piece{after: markAt(m.Genesis)}
	for item, err := range whole.Export(1, false) {
		if e := get(item, err).GetEntry(); e != nil {
			logged.entries = append(logged.entries, replica.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))})
		}
	}
	b := get(OpenOrCreate(t.TempDir(), m.Network, m.Genesis))
	defer b.Close()
	get(0, b.log.store.Put(t.Context(), logged.span().name(), logged.encode(b.log.network)))
	if open := get(b.Books(t.Context())).GetEpoch(); open != 2 {
		t.Fatalf("the log ends in epoch %d", open)
	}
	var failure error
	for _, err := range b.Export(1, false) {
		failure = err
	}
	knownbug.Want(t, failure == nil, "the export of the settled epoch gives %v", failure)
}
