package relay_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/auditor"
	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	_, dropsDebits := n.startLiar(lie{export: func(truth export) (export, error) {
		return slices.DeleteFunc(truth, func(m *pb.ExportResponse) bool {
			return slices.ContainsFunc(m.GetEntry().GetBatch().GetCommands(), func(c *pb.Command) bool { return c.GetOrder().GetId() == "out" })
		}), nil
	}})

	t.Run("the books", func(t *testing.T) {
		if _, err := (period.Keepers{Client: n.Client}).Ending(t.Context(), 1); err != nil {
			t.Errorf("the true ones give %v", err)
		}
		_, line := n.startLiar(lie{export: func(truth export) (export, error) {
			truth[len(truth)-1].GetAfter().GetTotals().Credited++
			return truth, nil
		}})
		if ending, err := (period.Keepers{Client: line.Client}).Ending(t.Context(), 1); err == nil {
			t.Errorf("they end with %v", ending.GetTotals())
		}
	})
	t.Run("the repeat of a debit", func(t *testing.T) {
		o := n.AsOperator()
		o.Client = dropsDebits.Client
		if done, err := o.Transfer(t.Context(), "out", debit, operator.Debit); err != nil || done.Repeated != 1 {
			t.Errorf("it gives %+v (%v)", done, err)
		}
	})
	t.Run("the auditor", func(t *testing.T) {
		_, line := n.startLiar(lie{export: func(truth export) (export, error) {
			truth[len(truth)-1].GetAfter().GetTotals().Credited++
			return truth, nil
		}})
		dir := t.TempDir()
		a := get(auditor.Open(line.Client, get(disk.OS(dir)), slog.New(slog.DiscardHandler)))
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			a.Run(ctx)
		}()
		n.Until("it has audited the epoch", func() bool {
			progress, _ := os.ReadFile(filepath.Join(dir, "audited.json"))
			return strings.Contains(string(progress), `"epoch":1`)
		})
		stop()
		<-ended
		if failed := get(filepath.Glob(filepath.Join(dir, "failed-*"))); len(failed) > 0 {
			t.Errorf("a sound epoch has failed: %v", failed)
		}
	})
}
