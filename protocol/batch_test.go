package protocol_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// It also fails if either message gains a field that is not set here.
func TestABatchsHashCoversAllButItsSignatureAndProofs(t *testing.T) {
	one := []byte{1}
	opening := &pb.Opening{Epoch: 1, SealId: one, Host: one, Score: 1, Root: one, Outputs: one, Proof: one, Signature: one, ProofDigest: one, Signer: one}
	batch := &pb.Batch{
		Version: 1, Keeper: 1, Nonce: 1, Signature: one, Witnesses: []*pb.Witness{{}},
		Commands: []*pb.Command{{Kind: &pb.Command_Opening{Opening: opening}}},
	}
	hashes := func() (ofBatch, ofOpening []byte) {
		ofBatch, err := protocol.BatchHash(nil, batch)
		if err != nil {
			t.Fatal(err)
		}
		return ofBatch, protocol.WholeOpeningHash(nil, opening)
	}
	wholeBatch, wholeOpening := hashes()
	for _, message := range []proto.Message{opening, batch} {
		m := message.ProtoReflect()
		for i := range m.Descriptor().Fields().Len() {
			field := m.Descriptor().Fields().Get(i)
			was := proto.Clone(message).ProtoReflect().Get(field)
			m.Clear(field)
			ofBatch, ofOpening := hashes()
			leftOut := field.FullName() == "assay.v1.Batch.signature" || field.FullName() == "assay.v1.Opening.proof"
			if bytes.Equal(ofBatch, wholeBatch) != leftOut || message == opening && bytes.Equal(ofOpening, wholeOpening) != leftOut {
				t.Fatalf("%s should be left out of the hashes: %t", field.FullName(), leftOut)
			}
			m.Set(field, was)
		}
	}
}
