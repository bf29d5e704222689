package envelope

import (
	"crypto/rand"
	"errors"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A host that only one keeper serves has that one fetch a second keeper's answer to Watch. docs/bulletins.md states the format.

// witnessProcedure is no call of the schema, so no other signed answer can pass for a witness's.
const witnessProcedure = "witness"

// NewNonce returns a random number for a question.
func NewNonce() []byte {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // it never fails
	return nonce
}

// WitnessQuestion returns what a second keeper is asked for a request.
func WitnessQuestion(r *pb.WatchRequest) *pb.Question {
	return &pb.Question{Procedure: witnessProcedure, Request: r.GetHost(), Nonce: r.GetWitnessNonce()}
}

// IsForWitness reports whether a question is a well-formed one of WitnessQuestion.
func IsForWitness(q *pb.Question) bool {
	const keySize = 32
	return q.GetProcedure() == witnessProcedure && len(q.GetRequest()) == keySize && len(q.GetNonce()) == nonceSize
}

// Witnessed returns the answer that one of the keepers has signed for a request, and that keeper.
func Witnessed(network []byte, keepers []*pb.Keeper, r *pb.WatchRequest, witness *pb.AskResponse) (*pb.WatchResponse, uint64, error) {
	if witness == nil || witness.GetAnswer().GetRefused() {
		return nil, 0, errors.New("it brings no second keeper's answer")
	}
	if err := Check(network, keepers, WitnessQuestion(r), witness); err != nil {
		return nil, 0, err
	}
	answer := new(pb.WatchResponse)
	return answer, witness.GetAttestation().GetKeeper(), Read(witness.GetAnswer(), witness.GetAttestation(), answer)
}
