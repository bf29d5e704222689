package epochs

import (
	"errors"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// WeightsHead returns the head in an epoch's summary, or says why it has none.
func WeightsHead(e *pb.Epoch) (*pb.WeightsHead, error) {
	switch {
	case e.GetPhase() != pb.Phase_PHASE_SETTLED:
		return nil, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d is not settled, so it has left no weights yet", e.GetNumber())
	case e.GetWeights() == nil:
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d was settled under rules %d, and keepers sign weights only from rules %d on",
			e.GetNumber(), protocol.FormatOf(e), protocol.Version7)
	}
	return e.GetWeights(), nil
}

// weightsOf returns nil unless the epoch has left a table.
func weightsOf(epoch ledger.Record) *weights.Table {
	if view, isView := epoch.(*ledger.View); isView {
		return view.Weights()
	}
	return nil
}

func (l live) Weights(use func(*weights.Table) error) error {
	if _, err := WeightsHead(l.Summary()); err != nil {
		return err
	}
	return use(weightsOf(l.record))
}

func (w *writer) putWeights(table *weights.Table) {
	w.note(w.putRow([]byte{sectionTree}, table.Blocks))
	rows, err := table.Rows(nil, int(table.Head.GetRows()))
	w.note(err)
	for _, row := range rows {
		w.put(textKey(sectionWeights, row.GetKey()), row)
	}
}

func (e stored) Weights(use func(*weights.Table) error) error {
	head, err := WeightsHead(e.summary)
	if err != nil {
		return err
	}
	err = e.read(func(i index) error {
		blocks, _, err := i.table.Get([]byte{sectionTree})
		if err != nil {
			return err
		}
		return use(&weights.Table{Head: head, Blocks: blocks, Rows: i.weightRows})
	})
	if errors.Is(err, weights.ErrMisfit) {
		return e.damaged(archive.Index, err)
	}
	return err
}

func (i index) weightRows(from []byte, limit int) (rows []*pb.WeightRow, _ error) {
	for r, err := range i.table.Scan(textKey(sectionWeights, from)) {
		if err == nil && r.Key[0] != sectionWeights {
			break
		}
		row := new(pb.WeightRow)
		if err := i.decode(archive.Index, r.Value, err, row); err != nil {
			return nil, err
		}
		rows = append(rows, row)
		if len(rows) == limit {
			break
		}
	}
	return rows, nil
}
