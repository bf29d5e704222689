package audit

import (
	"bytes"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/proof"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// checkWeights holds the epoch's snapshot to the table that the epoch before left, if that is at hand, and its own table to what keepers have signed.
func (r *replay) checkWeights(previous *Epoch) error {
	sealed := r.settled.Summary().GetSeal().GetTableHash()
	if previous != nil && previous.nextTable != nil && !bytes.Equal(sealed, previous.nextTable) {
		return discrepancy("its snapshot has table %x, but the signed weights of epoch %d make %x", sealed, previous.Number, previous.nextTable)
	}
	head := r.settled.Summary().GetWeights()
	recomputed := weights.Message(r.id, &pb.SignedWeights{Head: head})
	for _, p := range r.Proofs {
		for _, table := range proof.SignedWeights(p) {
			if table.GetHead().GetEpoch() != r.export.epoch {
				continue
			}
			if !bytes.Equal(weights.Message(r.id, table), recomputed) {
				return discrepancy("keepers signed other weights than the log makes: theirs have root %x, and the log's %x", table.GetHead().GetRoot(), head.GetRoot())
			}
			r.tally.ProvenWeights++
		}
	}
	if head == nil {
		return nil
	}
	table, err := seatsOf(r.settled.(*ledger.View).Weights())
	if err != nil {
		return discrepancy("its signed weights make no table: %v", err)
	}
	if !bytes.Equal(table.Hash(), head.GetTableHash()) {
		return discrepancy("its signed weights make table %x, but the next snapshot's is %x", table.Hash(), head.GetTableHash())
	}
	r.tally.Weights, r.tally.nextTable = int(head.GetRows()), table.Hash()
	return nil
}

// seatsOf returns the table that committees would be drawn from, if signed weights were all that there is.
func seatsOf(signed *weights.Table) (*committee.Table, error) {
	rows, err := signed.Rows(nil, int(signed.Head.GetRows()))
	if err != nil {
		return nil, err
	}
	var seats []committee.Row
	for _, row := range rows {
		if row.GetWeight() > 0 {
			seats = append(seats, committee.Row{ID: row.GetKey(), Weight: row.GetWeight(), Class: row.GetClass()})
		}
	}
	return committee.NewTableOrEmpty(seats)
}
