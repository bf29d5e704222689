package proof_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vectors"
)

// The second verifier's tests make these vectors.
func TestVectorsOfWeights(t *testing.T) {
	var v struct {
		examples
		Tables []example
	}
	if err := vectors.Load("weights.json", &v); err != nil || len(v.Proofs)*len(v.Tables) == 0 {
		t.Fatal(err)
	}
	network := decode(t, v.Network, new(pb.Network))
	for _, c := range slices.Concat(v.Proofs, v.Tables) {
		if _, err := proof.Verify(network, decode(t, c.Message, new(pb.Proof))); (err == nil) != c.Valid {
			t.Errorf("%s: %v", c.Name, err)
		}
	}
}
