package relay_test

import (
	"encoding/hex"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/auditor"
	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestNoReaderOfAnExportActsOnOneRelaysWord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	debit := []csvfile.Amount{{Name: "rig", Amount: 5}}
	get(n.AsOperator().Transfer(t.Context(), "in", []csvfile.Amount{{Name: "rig", Key: n.NewHost("rig").Public(), Amount: 5}}, operator.Credit))
	get(n.AsOperator().Transfer(t.Context(), "out", debit, operator.Debit))
	// The hold keeps the next epoch from beginning.
	hold := &pb.Order{Id: "hold", Epoch: 1, SeenIndex: n.Leader().GetApplied(), HoldEpoch: new(uint64(2))}
	get(n.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: n.Operator.Order(hold)}))
	e := n.Seal(n.Hosts...)
	n.Open(e, n.Hosts...)
	n.Vote(e, n.Hosts...)
	n.RunTo(2, pb.Phase_PHASE_WAITING)
	dropsDebit := lie{export: func(truth export) (export, error) {
		return slices.DeleteFunc(truth, func(m *pb.ExportResponse) bool {
			return slices.ContainsFunc(m.GetEntry().GetBatch().GetCommands(), func(c *pb.Command) bool { return c.GetOrder().GetId() == "out" })
		}), nil
	}}
	raisesTotals := lie{export: func(truth export) (export, error) {
		truth[len(truth)-1].GetAfter().GetTotals().Credited++
		return truth, nil
	}}

	t.Run("the books", func(t *testing.T) {
		if _, err := (period.Keepers{Client: n.Client}).Ending(t.Context(), 1); err != nil {
			t.Errorf("the true ones give %v", err)
		}
		_, line := n.startLiar(raisesTotals)
		if ending, err := (period.Keepers{Client: line.Client}).Ending(t.Context(), 1); err == nil {
			t.Errorf("they end with %v", ending.GetTotals())
		}
	})
	t.Run("the repeat of a debit", func(t *testing.T) {
		o := n.AsOperator()
		_, line := n.startLiar(dropsDebit)
		o.Client = line.Client
		if done, err := o.Transfer(t.Context(), "out", debit, operator.Debit); err != nil || done.Repeated != 1 {
			t.Errorf("it gives %+v (%v)", done, err)
		}
	})
	t.Run("the auditor", func(t *testing.T) {
		_, line := n.startLiar(raisesTotals)
		dir := startAuditor(t, line)
		n.awaitPassedAudit(t, dir)
		if failed := failedEpochs(dir); len(failed) > 0 {
			t.Errorf("a sound epoch has failed: %v", failed)
		}
	})
	t.Run("the auditor while the sound relay is away", func(t *testing.T) {
		_, line := n.startLiar(dropsDebit)
		var isBack atomic.Bool
		line.confinedUntil.Store(&isBack)
		dir := startAuditor(t, line)
		n.Until("it alerts", func() bool { return len(failedEpochs(dir)) > 0 })
		isBack.Store(true)
		n.awaitPassedAudit(t, dir)
	})
}

// startAuditor returns the folder of an auditor that runs until the test ends.
func startAuditor(t *testing.T, line *line) (dir string) {
	dir = t.TempDir()
	a := get(auditor.Open(line.Client, get(disk.OS(dir)), slog.New(slog.DiscardHandler)))
	var running sync.WaitGroup
	running.Go(func() { a.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return dir
}

func failedEpochs(dir string) []string { return get(filepath.Glob(filepath.Join(dir, "failed-*"))) }

// awaitPassedAudit waits until an auditor is done with the first epoch, which must have passed.
func (n *network) awaitPassedAudit(t *testing.T, dir string) {
	var progress []byte
	n.Until("it has audited the epoch", func() bool {
		progress, _ = os.ReadFile(filepath.Join(dir, "audited.json"))
		return strings.Contains(string(progress), `"epoch":1`)
	})
	ending := get(period.Keepers{Client: n.Client}.Ending(t.Context(), 1))
	if want := hex.EncodeToString(protocol.CheckpointHash(ending)); !strings.Contains(string(progress), want) {
		t.Errorf("it has gone on from %s, and the epoch ended with %s", progress, want)
	}
}
