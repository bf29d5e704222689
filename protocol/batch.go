package protocol

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxBatchOpenings bounds a batch's openings, repeats included. An export adds a proof to each, and must fit the batch in one item.
const MaxBatchOpenings = 512

// encodings spares every keeper a copy of each batch for the collector.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

// BatchHash returns what a keeper signs to propose a batch. It covers every field but the signature and
// openings' proofs, which only an export has. It fails if the batch cannot be encoded.
func BatchHash(network []byte, b *pb.Batch) ([]byte, error) {
	signed := &pb.Batch{Version: b.GetVersion(), Keeper: b.GetKeeper(), Nonce: b.GetNonce(), Commands: slices.Clone(b.GetCommands()), Witnesses: b.GetWitnesses()}
	for i, command := range signed.GetCommands() {
		if o := command.GetOpening(); len(o.GetProof()) > 0 {
			signed.Commands[i] = &pb.Command{Kind: &pb.Command_Opening{Opening: WithoutProof(o)}}
		}
	}
	room := encodings.Get().(*[]byte)
	defer encodings.Put(room)
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend((*room)[:0], signed)
	if err != nil {
		return nil, err
	}
	*room = encoded
	sum := canon.New("batch").Bytes(network).SumAfter(encoded)
	return sum[:], nil
}

// WithoutProof returns a copy of an opening that has all but its proof.
func WithoutProof(o *pb.Opening) *pb.Opening {
	return &pb.Opening{
		Epoch: o.GetEpoch(), SealId: o.GetSealId(), Host: o.GetHost(), Score: o.GetScore(), Root: o.GetRoot(),
		Outputs: o.GetOutputs(), Signature: o.GetSignature(), Signer: o.GetSigner(), ProofDigest: o.GetProofDigest(),
	}
}

// WholeOpeningHash names an opening with all that its host's signature leaves out.
func WholeOpeningHash(network []byte, o *pb.Opening) []byte {
	const room = 1024 // on the stack
	return append(make(canon.Frame, 0, room), canon.New("whole-opening")...).Bytes(OpeningHash(network, o)).Bytes(o.GetSigner()).Bytes(o.GetSignature()).
		Bytes(o.GetOutputs()).Bytes(o.GetProofDigest()).Sum()
}

// NewWitness returns a keeper's word on some openings, less its signature.
func NewWitness(network []byte, keeper uint64, openings []*pb.Opening) *pb.Witness {
	w := &pb.Witness{Keeper: keeper, Openings: make([][]byte, len(openings))}
	for i, o := range openings {
		w.Openings[i] = WholeOpeningHash(network, o)
	}
	return w
}

// WitnessHash returns what a keeper signs once it has checked openings whole.
func WitnessHash(network []byte, w *pb.Witness) []byte {
	f := canon.New("witness").Bytes(network).Uint(w.GetKeeper()).Uint(uint64(len(w.GetOpenings())))
	for _, hash := range w.GetOpenings() {
		f = f.Bytes(hash)
	}
	return f.Sum()
}

// Witness returns the given keeper's signed word on some openings.
func (s Signer) Witness(keeper uint64, openings []*pb.Opening) *pb.Witness {
	w := NewWitness(s.Network, keeper, openings)
	w.Signature = s.Sign(WitnessHash(s.Network, w))
	return w
}

// SignBatch fills in the signature of a batch, which must name the signer's keeper.
func (s Signer) SignBatch(b *pb.Batch) error {
	hash, err := BatchHash(s.Network, b)
	if err != nil {
		return err
	}
	b.Signature = s.Sign(hash)
	return nil
}
