package ledger_test

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/legacy/recall"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// replayedHistory is the settled epochs of a released log.
type replayedHistory struct {
	endings   []*pb.Checkpoint
	lines     [][]*pb.Line
	transfers map[uint64][]*pb.Order
}

func (h *replayedHistory) Ending(epoch uint64) (*pb.Checkpoint, error) { return h.endings[epoch], nil }
func (h *replayedHistory) Lines(epoch uint64) ([]*pb.Line, error) {
	return slices.Clone(h.lines[epoch-1]), nil
}
func (h *replayedHistory) Transfers(epoch uint64) ([]*pb.Order, error) {
	return h.transfers[epoch], nil
}

func (h *replayedHistory) add(applied ledger.Applied) {
	byKey := map[protocol.Key][]*pb.Line{}
	for _, a := range slices.Concat(applied.Settled.Before().GetAccounts(), applied.Settled.After().GetAccounts()) {
		byKey[protocol.Key(a.GetKey())] = applied.Lines(protocol.Key(a.GetKey()))
	}
	h.endings = append(h.endings, applied.Settled.After())
	h.lines = append(h.lines, slices.Concat(slices.Collect(maps.Values(byKey))...))
}

// Beside each log are the earnings that the release of rules 4 gave for the same history. testdata/README.md has more.
func TestAnUpgradeGivesTheEarningsThatRules4WouldHaveKept(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(*logs, "earnings", "*.gz"))
	forgetful := 0
	for _, path := range paths {
		n, h := replayWithHistory(t, readLog(t, path))
		n.Log()
		forgotten, err := recall.Forgotten(t.Context(), h, n.Open().Stopped())
		must(t, err)
		forgetful += min(len(forgotten.GetEarnings()), 1)
		kept := n.Open().Stopped().Books.GetAccounts()
		n.Upgrade(forgotten)
		got, want := map[string]uint64{}, map[string]uint64{}
		for a := range n.Open().Earners(bank.Range{}) {
			got[hex.EncodeToString(a.GetKey())] = a.GetEarnings()
		}
		text, err := os.ReadFile(strings.TrimSuffix(path, ".gz") + ".json")
		must(t, cmp.Or(err, json.Unmarshal(text, &want)))
		// Rules 3 took an owner's fees and its machines' burns from its deposit. Earnings that they showed are never lowered.
		for _, a := range kept {
			if key := hex.EncodeToString(a.GetKey()); a.GetEarnings() > want[key] {
				want[key] = a.GetEarnings()
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s gives %v, not %v", path, got, want)
		}
	}
	t.Logf("%d of %d histories had forgotten some", forgetful, len(paths))
	equal(t, "some had", forgetful > 0, true)
}

func replayWithHistory(t *testing.T, log releasedLog) (*ledgertest.Net, recall.History) {
	n := replayed(t, log, 0)
	h := &replayedHistory{endings: []*pb.Checkpoint{log.genesis}, transfers: map[uint64][]*pb.Order{}}
	for _, entry := range log.entries {
		epoch := n.Open().Number()
		applied, err := n.Apply(entry)
		must(t, err)
		for i, command := range entry.GetBatch().GetCommands() {
			if o := command.GetOrder(); o != nil && applied.Results[i].Changes {
				h.transfers[epoch] = append(h.transfers[epoch], o)
			}
		}
		if applied.Settled != nil {
			h.add(applied)
		}
	}
	n.Now = n.Open().Now()
	return n, h
}
