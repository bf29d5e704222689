package upgrade_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func readExport(path string) (items []*pb.ExportResponse) {
	for in := bytes.NewBuffer(get(os.ReadFile(path))); in.Len() > 0; {
		item := new(pb.ExportResponse)
		items = append(items, get(item, protodelim.UnmarshalFrom(in, item)))
	}
	return items
}

// replayUpgraded returns the epoch that an export's entries settle if they have today's version from an index on.
func replayUpgraded(items []*pb.ExportResponse, from uint64) (settled ledger.Record) {
	l := get(ledger.New(items[0].GetNetwork(), items[1].GetBefore(), ledger.CombineBLS))
	for _, item := range items {
		entry := proto.CloneOf(item.GetEntry())
		if entry == nil {
			continue
		}
		if entry.GetIndex() >= from {
			entry.Batch.Version = protocol.Version
		}
		settled = get(l.Apply(entry)).Settled
	}
	return settled
}

func TestAnUpgradeFromRules3ChangesNothingForHosts(t *testing.T) {
	t.Parallel()
	const places = 25
	items := readExport(filepath.Join(unpackFolder(t, protocol.Version3, "cheats"), "exports", epochName(2)))
	first, last := items[1].GetBefore().GetIndex()+1, items[len(items)-1].GetAfter()
	for place := range uint64(places + 1) {
		from := first + (last.GetIndex()-first)*place/places
		settled := replayUpgraded(items, from)
		e, after := settled.Summary(), settled.After()
		if protocol.RulesOf(e) != protocol.Version || e.GetRules() != protocol.Version3 || after.GetVersion() != protocol.Version {
			t.Errorf("upgraded at entry %d, the epoch is %v", from, e)
		}
		sameAccounts := slices.EqualFunc(after.GetAccounts(), last.GetAccounts(), func(a, b *pb.Account) bool { return proto.Equal(a, b) })
		if !sameAccounts || !bytes.Equal(after.GetFactsHash(), last.GetFactsHash()) {
			t.Errorf("upgraded at entry %d, the epoch ends in %v", from, after)
		}
	}
}
