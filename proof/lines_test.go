package proof_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vectors"
)

func TestVectorsOfLines(t *testing.T) {
	var v examples
	if err := vectors.Load("lines.json", &v); err != nil {
		t.Fatal(err)
	}
	network := decode(t, v.Network, new(pb.Network))
	for _, c := range v.Proofs {
		if _, err := proof.Verify(network, decode(t, c.Message, new(pb.Proof))); (err == nil) != c.Valid {
			t.Errorf("proof with %s: %v", c.Name, err)
		}
	}
	lines := decode(t, v.Proofs[0].Message, new(pb.Proof)).GetStatement().GetLines()
	if !bytes.Equal(protocol.LinesHash(protocol.NetworkID(network), lines), v.GroupMessage) {
		t.Error("the group's message differs")
	}
}
