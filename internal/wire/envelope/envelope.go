// Package envelope is what clients, relays and keepers must compute alike for a call to pass
// through a relay that nobody trusts. A question is sealed if it holds a secret, and its answer
// is a leaf of a tree that a keeper signs. docs/relays.md states the formats.
package envelope

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/merkle"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const nonceSize = 16

// Hash is a node of a tree.
type Hash = merkle.Hash

// NewQuestion returns a call that has never been asked before.
func NewQuestion(procedure string, request proto.Message) (*pb.Question, error) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	question := &pb.Question{Procedure: procedure, Request: encoded, Nonce: NewNonce()}
	_, err = KindOf(question)
	return question, err
}

// Seal returns a question in a form that only one keeper can read.
func Seal(network []byte, q *pb.Question, to *pb.Keeper) (*pb.Question, error) {
	sealed, err := beacon.Encrypt(to.GetIdentity(), sealInfo(network), q.GetRequest())
	return &pb.Question{Procedure: q.GetProcedure(), Request: sealed, Nonce: q.GetNonce(), Keeper: to.GetId()}, err
}

// Unsealer returns the function by which a keeper reads the requests that are sealed to it.
func Unsealer(network []byte, keeper beacon.Identity) func(request []byte) ([]byte, error) {
	return keeper.Decrypter(sealInfo(network))
}

func sealInfo(network []byte) []byte { return canon.New("sealed-request").Bytes(network).Sum() }

// NewAnswer encodes a response or, if err is set, the refusal in it.
func NewAnswer(response proto.Message, err error) *pb.Answer {
	refusal, refused := errors.AsType[*pb.Refusal](err)
	if refused {
		response = refusal
	}
	content, err := proto.Marshal(response)
	if err != nil {
		return NewAnswer(nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "the answer cannot be encoded"))
	}
	return &pb.Answer{Content: content, Refused: refused}
}

// Read decodes an answer into a response, or returns the refusal that it holds.
func Read(answer *pb.Answer, attestation *pb.Attestation, response proto.Message) error {
	if answer.GetRefused() {
		refusal := new(pb.Refusal)
		if err := bounded.Small.Unmarshal(answer.GetContent(), refusal); err != nil {
			return err
		}
		return refusal
	}
	if err := bounded.Answer.Unmarshal(answer.GetContent(), response); err != nil {
		return err
	}
	watched, isWatch := response.(*pb.WatchResponse)
	if !isWatch {
		return nil
	}
	watched.Epoch, watched.Now = new(pb.Epoch), attestation.GetNow()
	return bounded.Small.Unmarshal(attestation.GetEpoch(), watched.GetEpoch())
}

// Leaf binds an answer to every byte of its question.
func Leaf(q *pb.Question, a *pb.Answer) Hash {
	asked := canon.New("question").Text(q.GetProcedure()).Bytes(q.GetNonce()).Uint(q.GetKeeper()).SumAfter(q.GetRequest())
	tag := "response"
	if a.GetRefused() {
		tag = "refusal"
	}
	return canon.New(tag).Bytes(asked[:]).SumAfter(a.GetContent())
}

// Attest signs a tree. The attestation must have all its other fields.
func Attest(signer protocol.Signer, a *pb.Attestation, tree merkle.Tree) *pb.Attestation {
	a.Signature = signer.Sign(attestationHash(signer.Network, a, tree.Root()))
	return a
}

func attestationHash(network []byte, a *pb.Attestation, root Hash) []byte {
	return canon.New("attestation").Bytes(network).Uint(a.GetKeeper()).Uint(uint64(a.GetNow())).Bytes(a.GetEpoch()).Bytes(root[:]).Sum()
}

// Check refuses a reply that none of the keepers has signed for this very question.
func Check(network []byte, keepers []*pb.Keeper, q *pb.Question, reply *pb.AskResponse) error {
	a := reply.GetAttestation()
	if q.GetKeeper() != 0 && q.GetKeeper() != a.GetKeeper() {
		return fmt.Errorf("its answer is not from keeper %d", q.GetKeeper())
	}
	root, err := merkle.Climb(Leaf(q, reply.GetAnswer()), reply.GetPosition(), reply.GetPath())
	if err != nil {
		return err
	}
	key := protocol.FindKeeper(keepers, a.GetKeeper()).GetKey()
	if !IsSigned(key, attestationHash(network, a, root), a.GetSignature()) {
		return errors.New("no keeper has signed its answer")
	}
	return nil
}
