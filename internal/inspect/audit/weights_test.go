package audit

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// proveWeight has the keepers sign a table, and prove the first host's row.
func (w *world) proveWeight(table *weights.Table) []*pb.Proof {
	p := must(table.Prove(protocol.Key(w.Hosts[0].Public())))
	message := weights.Message(w.Operator.Network, p.GetTable())
	p.Table.Signature = must(ledger.CombineBLS(w.Genesis.GetRoster(), message, map[uint64][]byte{1: w.shares[0].Sign(message), 2: w.shares[1].Sign(message)}))
	return []*pb.Proof{{Version: 1, Weight: p}}
}

func TestTheAuditHoldsSignedWeightsToTheLog(t *testing.T) {
	h := newHistory(t)
	table := h.settled.(*ledger.View).Weights()
	last := expect(t, Options{Proofs: h.proveWeight(table)}, h.files).Epochs[1]
	if last.Weights == 0 || last.ProvenWeights != 1 {
		t.Errorf("it checked %d rows and %d proofs", last.Weights, last.ProvenWeights)
	}

	forged := h.files[1].clone()
	rows := cloneAll(must(table.Rows(nil, len(h.Hosts))))
	rows[0].Weight++
	signed := h.proveWeight(weights.NewTable(forged.summary.GetWeights(), rows))
	expect(t, Options{}, []*file{forged}, "the export gives weights.root")
	expect(t, Options{Proofs: signed}, h.files, "keepers signed other weights than the log makes")
}
