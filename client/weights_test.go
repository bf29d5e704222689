package client

import (
	"context"
	"encoding/hex"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// mockWeights serves a table in which alice, bob and carol have the keys 1, 3 and 5. Every epoch has such a table.
type mockWeights struct {
	network []byte
	// lie changes a request before it is answered truly, and forge the answer.
	lie   func(*pb.ProveWeightRequest)
	forge func(*pb.WeightRow)
}

var mockKeys = map[string]protocol.Key{"alice": {1}, "bob": {3}, "carol": {5}}

func (w mockWeights) table(epoch uint64) (*weights.Table, []byte) {
	var rows []*pb.WeightRow
	for _, name := range []string{"alice", "bob", "carol"} {
		rows = append(rows, &pb.WeightRow{Key: new(mockKeys[name])[:], Name: name, Weight: 10 * epoch})
	}
	table := weights.NewTable(&pb.WeightsHead{Epoch: epoch, Classes: []*pb.ClassWeight{{}}}, rows)
	return table, groupShare.Sign(weights.Message(w.network, &pb.SignedWeights{Head: table.Head}))
}

func (m *mock) ProveWeight(_ context.Context, r *pb.ProveWeightRequest) (*pb.ProveWeightResponse, error) {
	if m.weights.lie != nil {
		m.weights.lie(r)
	}
	key, isKey := protocol.ParseKey(r.GetHost())
	if !isKey {
		key, isKey = mockKeys[r.GetHost()]
	}
	if !isKey {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})
	}
	table, signature := m.weights.table(r.GetEpoch())
	p, err := table.Prove(key)
	p.Table.Signature = signature
	if m.weights.forge != nil {
		m.weights.forge(p.GetRow())
	}
	return &pb.ProveWeightResponse{Proof: &pb.Proof{Weight: p}}, err
}

func (m *mock) ListWeights(_ context.Context, r *pb.ListWeightsRequest) (*pb.ListWeightsResponse, error) {
	asked := &pb.ProveWeightRequest{Epoch: r.GetEpoch()}
	if m.weights.lie != nil {
		m.weights.lie(asked)
	}
	table, signature := m.weights.table(asked.GetEpoch())
	page, err := table.Page(0)
	page.Table.Signature = signature
	if m.weights.forge != nil {
		m.weights.forge(page.GetRows()[1])
	}
	return &pb.ListWeightsResponse{Page: page}, err
}

func TestOneFaultyKeeperProvesNoFalseWeightOrAbsence(t *testing.T) {
	inHex := func(key protocol.Key) string { return hex.EncodeToString(key[:]) }
	for name, faulty := range map[string]mockWeights{
		"a higher weight":       {forge: func(row *pb.WeightRow) { row.Weight++ }},
		"an earlier epoch":      {lie: func(r *pb.ProveWeightRequest) { r.Epoch-- }},
		"another's row":         {lie: func(r *pb.ProveWeightRequest) { r.Host = "alice" }},
		"another key's absence": {lie: func(r *pb.ProveWeightRequest) { r.Host = inHex(protocol.Key{4}) }},
		"no such host":          {lie: func(r *pb.ProveWeightRequest) { r.Host = "nobody" }},
	} {
		for _, host := range []string{"bob", inHex(mockKeys["bob"])} {
			t.Run(name, func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					c, liar, sound := liarFirst(t)
					liar.weights = faulty
					for _, m := range append(sound, liar) {
						m.weights.network = protocol.NetworkID(c.Network())
					}
					want := &pb.WeightRow{Key: new(mockKeys["bob"])[:], Name: "bob", Weight: 20}
					if _, row, err := c.ProveWeight(t.Context(), 2, host); !proto.Equal(row, want) {
						t.Errorf("%s has the row %v: %v", host, row, err)
					}
					if _, rows, err := c.At(liar.id).Weights(t.Context(), 2); err == nil && !proto.Equal(rows[1], want) {
						t.Errorf("the table has the rows %v", rows)
					}
				})
			})
		}
	}
}
