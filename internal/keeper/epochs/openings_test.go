package epochs

import (
	"crypto/sha256"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnUpgradedEpochExportsBothKindsOfOpening(t *testing.T) {
	h := playHistory(t, 0, 1)
	outputs, proof := []byte("outputs"), []byte("a proof")
	digest := sha256.Sum256(proof)
	// entries holds an opening that was logged whole, and one that was logged with a digest.
	entries := func(oldProof, newProof []byte) []*pb.Entry {
		entry := func(version uint32, o *pb.Opening) *pb.Entry {
			return &pb.Entry{Batch: &pb.Batch{Version: version, Commands: []*pb.Command{{Kind: &pb.Command_Opening{Opening: o}}}}}
		}
		return []*pb.Entry{
			entry(protocol.Version2, &pb.Opening{Epoch: 1, Outputs: outputs, Proof: oldProof}),
			entry(protocol.Version3, &pb.Opening{Epoch: 1, Outputs: outputs, Proof: newProof, ProofDigest: digest[:]}),
		}
	}
	s := NewStore(get(archive.Open(memdisk.New())), protocol.NetworkID(h.net.Network))
	get(0, s.Write(h.settled[0], func(yield func(*pb.Entry, error) bool) {
		for _, entry := range entries([]byte("an old proof"), nil) {
			yield(entry, nil)
		}
	}))
	if wanted := get(s.Proofs(1)); !slices.Equal(wanted, []proofs.Digest{digest}) {
		t.Fatalf("it wants the proofs %x", wanted)
	}
	get(0, s.archive.WriteProofs(1, func(yield func(archive.Row, error) bool) { yield(archive.Row{Key: digest[:], Value: proof}, nil) }))
	for withOpenings, want := range map[bool][]*pb.Entry{true: entries([]byte("an old proof"), proof), false: entries(nil, nil)} {
		var got []*pb.Entry
		get(0, s.Export(h.net.Network, 1, withOpenings, func(item *pb.ExportResponse) error {
			if item.GetEntry() != nil {
				got = append(got, item.GetEntry())
			}
			return nil
		}))
		if !slices.EqualFunc(got, want, func(a, b *pb.Entry) bool { return proto.Equal(a, b) }) {
			t.Errorf("with openings %v, it exports %v", withOpenings, got)
		}
	}
}
